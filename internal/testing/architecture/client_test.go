package architecture

import (
	"maps"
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
	generated := func(dir string) map[string]string {
		files := map[string]string{}
		names, _ := filepath.Glob(filepath.Join(dir, "*.go"))
		for _, name := range names {
			if text := read(t, name); strings.HasPrefix(text, "// Code generated") {
				files[filepath.Base(name)] = text
			}
		}
		return files
	}
	fresh := t.TempDir()
	if goCommand(t, "run", "../scripts/genclient", "-o", fresh); !maps.Equal(generated(fresh), generated("../../../client")) {
		t.Error("package client is out of date: run go generate ./client")
	}
}

func TestNodeAndPublicClientDoNotImportEachOther(t *testing.T) {
	if strings.Contains(goCommand(t, "list", "-deps", "../internal/node/...", "../internal/serve/..."), module+"client\n") {
		t.Error("the node imports the public client: use internal/client")
	}
	for imported := range strings.Lines(goCommand(t, "list", "-deps", "-test", ".")) {
		for _, banned := range strings.Fields("seam/internal/node seam/internal/serve seam/internal/membership seam/internal/storage pebble etcd minio prometheus hashicorp") {
			if strings.Contains(imported, banned) {
				t.Errorf("the public client or its examples import %s", imported)
			}
		}
	}
}
