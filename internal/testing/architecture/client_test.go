package architecture

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func goCommand(t *testing.T, args ...string) string {
	sources(t) // so that Go's cache knows what the result depends on
	cmd := exec.CommandContext(t.Context(), "go", args...)
	cmd.Dir, cmd.Stderr = "../../../client", t.Output()
	out, err := cmd.Output()
	if err != nil {
		t.Fatal(err)
	}
	return string(out)
}

func TestPublicClientIsUpToDate(t *testing.T) {
	read(t, "../../../client/names.txt")
	fresh := filepath.Join(t.TempDir(), "client.go")
	if goCommand(t, "run", "../scripts/genclient", "-o", fresh); read(t, fresh) != read(t, "../../../client/client.go") {
		t.Error("client/client.go is out of date: run go generate ./client")
	}
}

func TestNodeAndPublicClientDoNotImportEachOther(t *testing.T) {
	if strings.Contains(goCommand(t, "list", "-deps", "../internal/node/..."), module+"client\n") {
		t.Error("the node imports the public client: use internal/client")
	}
	for imported := range strings.Lines(goCommand(t, "list", "-deps", "-test", ".")) {
		for _, banned := range strings.Fields("seam/internal/node seam/internal/storage pebble etcd minio prometheus hashicorp") {
			if strings.Contains(imported, banned) {
				t.Errorf("the public client or its examples import %s", imported)
			}
		}
	}
}
