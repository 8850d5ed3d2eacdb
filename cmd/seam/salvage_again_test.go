package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
)

func TestRepeatedSalvageReportsOnlyWhatThePlaceHas(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.fill()
	dir := t.TempDir()
	recipient, _ := newKey(t, false)
	s.salvage(dir, "--yes")
	s.fails(1, "not encrypted", "salvage", "--to", dir, "--yes", "--encrypt-to", recipient)
	s.salvage(dir, "--yes")

	files, err := filepath.Glob(filepath.Join(dir, "*.data"))
	must(t, err)
	must(t, os.Remove(files[0]))
	s.fails(1, "cannot be restored", "salvage", "--to", dir, "--yes")
}
