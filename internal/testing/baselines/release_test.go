//go:build system

package baselines

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// shell runs a script in dir, and returns its output.
func shell(t *testing.T, dir, script string, env ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.Env = dir, append(append(os.Environ(), "GOFLAGS=-trimpath -pgo=off -modcacherw", "CGO_ENABLED=0"), env...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return string(out)
}

// release returns a repository of the working tree's files, with the tags of v0.99.0.
func release(t *testing.T) string {
	repository := t.TempDir()
	shell(t, "../../..", `git ls-files -co --exclude-standard | tar -cf - --ignore-failed-read -T - | tar -xf - -C "$TO"`, "TO="+repository)
	shell(t, repository, `git init -q && git config user.name test && git config user.email test@invalid
		git add -A && git commit -qm test && git tag v0.99.0 && make client-module`)
	return repository
}

// fromRepository has Go take Seam from $FROM. Nothing comes from the network: git may read only files, and the other modules are in the usual cache.
const fromRepository = `git config --file gitconfig "url.file://$FROM.insteadOf" https://github.com/seamkv/seam
	export GOPROXY="file://$(go env GOMODCACHE)/cache/download" GOSUMDB=off GOPRIVATE=github.com/seamkv/seam
	export GIT_CONFIG_GLOBAL=$PWD/gitconfig GIT_ALLOW_PROTOCOL=file GOMODCACHE=$PWD/_modules
`

func TestDemoRunsOutsideTheCheckout(t *testing.T) {
	repository := release(t)
	for name, install := range map[string]string{
		"archive": `make -C "$FROM" release PLATFORMS=$PLATFORM
			cp "$FROM"/dist/* . && sha256sum -c SHA256SUMS && tar -xzf seam-v0.99.0-*.tar.gz --strip-components=1
			ls $(grep -ohE '\]\(\.\./(api|examples|deploy|clients)/[^)#]*' docs/*.md | cut -c6-)`,
		"go install": fromRepository + `GOBIN=$PWD go install github.com/seamkv/seam/cmd/seam@v0.99.0`,
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			shell(t, dir, install, "FROM="+repository, "PLATFORM="+filepath.Join(runtime.GOOS, runtime.GOARCH))
			if got := shell(t, dir, "./seam version"); !strings.HasPrefix(got, "seam v0.99.0 (") {
				t.Errorf("seam version: %s", got)
			}
			if got := shell(t, dir, "./seam demo --duration 8s --rate 500 --accounts 5000"); !strings.Contains(got, "replicas agree") {
				t.Errorf("seam demo: %s", got)
			}
		})
	}
}

// The README's program must build both ways, beside one that gives the client the API's messages.
func TestProgramsBuildFromTheClientsModuleAndFromACheckout(t *testing.T) {
	repository := release(t)
	const program = `sed -n '/^package main/,/^}/p' "$FROM/README.md" >main.go
		echo 'package main; import ("github.com/seamkv/seam/api/seampb"; "github.com/seamkv/seam/client"); var _ = client.If(&seampb.Condition{})' >messages.go
		go mod init example.com/pay
	`
	t.Run("module", func(t *testing.T) {
		dir := t.TempDir()
		shell(t, dir, fromRepository+program+`go get github.com/seamkv/seam/client@v0.99.0 && go build -mod=mod`, "FROM="+repository)
		required := shell(t, dir, `cat go.mod _modules/github.com/seamkv/seam/{client,api,internal}@v0.99.0/go.mod`)
		for _, banned := range []string{"seamkv/seam v", "pebble", "etcd", "minio", "prometheus", "hashicorp", "cobra"} {
			if strings.Contains(required, banned) {
				t.Errorf("%q is among the requirements:\n%s", banned, required)
			}
		}
	})
	t.Run("checkout", func(t *testing.T) {
		shell(t, t.TempDir(), program+`go mod edit -require github.com/seamkv/seam@v0.0.0 -replace "github.com/seamkv/seam=$FROM"
			GOPROXY=off GOSUMDB=off go build -mod=mod`, "FROM="+repository)
	})
}
