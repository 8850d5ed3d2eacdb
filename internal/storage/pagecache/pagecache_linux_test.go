package pagecache

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func written(t *testing.T, fs vfs.FS, path string, data []byte) vfs.File {
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = f.Write(bytes.Clone(data))
		err = errors.Join(err, f.Sync())
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	return f
}

func TestAReadSaysWhetherItNeedsTheDisk(t *testing.T) {
	dir, data := t.TempDir(), bytes.Repeat([]byte("seam"), 1<<18)
	f, p := written(t, vfs.Default, filepath.Join(dir, "file"), data), make([]byte, 8<<10)
	if cached, err := Read(f, p, 4, false); !cached || err != nil || !bytes.HasPrefix(data, p) {
		t.Fatalf("what was just written: cached %v, %v", cached, err)
	}
	if _, err := Read(f, p, int64(len(data))-4, true); !errors.Is(err, io.EOF) {
		t.Errorf("a read past the end: %v", err)
	}
	for _, wait := range []bool{false, true} {
		Forget(dir)
		clear(p)
		cached, err := Read(f, p, 1<<19, wait)
		if err != nil || (cached || wait) && !bytes.HasPrefix(data, p) {
			t.Fatalf("waiting %v: cached %v, %v, %.8q", wait, cached, err, p)
		} else if cached {
			t.Skip("this file system has no disk, or does not tell")
		}
	}
}

func TestAFileThatCannotTellIsRead(t *testing.T) {
	f, p := written(t, vfs.NewMem(), "file", []byte("seam")), make([]byte, 4)
	if cached, err := Read(f, p, 0, false); !cached || err != nil || string(p) != "seam" {
		t.Errorf("cached %v, %v, %q", cached, err, p)
	}
}
