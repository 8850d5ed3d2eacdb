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

// Both ways to install start from a tagged repository of the working tree's files.
func TestDemoRunsOutsideTheCheckout(t *testing.T) {
	repository := t.TempDir()
	shell(t, "../../..", `git ls-files -co --exclude-standard | tar -cf - --ignore-failed-read -T - | tar -xf - -C "$TO"`, "TO="+repository)
	shell(t, repository, `git init -q && git add -A && git -c user.name=test -c user.email=test@invalid commit -qm test && git tag v0.99.0`)
	for name, install := range map[string]string{
		"archive": `make -C "$FROM" release PLATFORMS=$PLATFORM
			cp "$FROM"/dist/* . && sha256sum -c SHA256SUMS && tar -xzf seam-v0.99.0-*.tar.gz --strip-components=1`,
		// Nothing comes from the network: git may read only files, and the other modules are in the usual cache.
		"go install": `git config --file gitconfig "url.file://$FROM.insteadOf" https://github.com/seamkv/seam
			export GOPROXY="file://$(go env GOMODCACHE)/cache/download" GOSUMDB=off GOPRIVATE=github.com/seamkv/seam
			GIT_CONFIG_GLOBAL=$PWD/gitconfig GIT_ALLOW_PROTOCOL=file GOMODCACHE=$PWD/modules GOBIN=$PWD go install github.com/seamkv/seam/cmd/seam@v0.99.0`,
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
