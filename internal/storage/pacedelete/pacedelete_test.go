package pacedelete

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var content = bytes.Repeat([]byte("seam"), stepBytes)

func create(t *testing.T) string {
	name := filepath.Join(t.TempDir(), "table")
	if err := os.WriteFile(name, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return name
}

func remove(t *testing.T, name string) {
	fs := New()
	if err := fs.Remove(name); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(name); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("the name is still there: %v", err)
	}
	for backlog := int64(1); backlog > 0; time.Sleep(time.Millisecond) {
		fs.mu.Lock()
		backlog = fs.backlog
		fs.mu.Unlock()
	}
}

// Pebble ingests a snapshot by linking it, and then removes the first name.
func TestFileWithAnotherNameIsKeptWhole(t *testing.T) {
	t.Parallel()
	name := create(t)
	if err := os.Link(name, name+"2"); err != nil {
		t.Skip(err)
	}
	remove(t, name)
	if got, err := os.ReadFile(name + "2"); err != nil || !bytes.Equal(got, content) {
		t.Errorf("%d bytes are left: %v", len(got), err)
	}
}

func TestFileThatIsStillOpenIsKeptWhole(t *testing.T) {
	t.Parallel()
	name := create(t)
	reader, err := os.Open(name)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	remove(t, name)
	if got, err := io.ReadAll(reader); err != nil || !bytes.Equal(got, content) {
		t.Errorf("%d bytes are left: %v", len(got), err)
	}
}

func TestUnreachableFileShrinks(t *testing.T) {
	name := create(t)
	file, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := os.Remove(name); err != nil || runtime.GOOS != "linux" || !alone(file) {
		t.Skip("this file system grants no leases")
	}
	withRoom(4 * maxBacklog).shrink(doomed{file, int64(len(content)), time.Now()})
	if info, err := file.Stat(); err != nil || info.Size() != stepBytes {
		t.Errorf("it is %v: %v", info, err)
	}
}

type sized struct {
	vfs.FS
	free uint64
}

func withRoom(free uint64) *FS { return &FS{FS: sized{vfs.Default, free}} }

func (s sized) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: s.free}, nil
}

// The disk has filled up since the file was queued. Space that is on its way back must not make it count as full.
func TestQueuedFileGoesAtOnceWhenItsRoomIsNeeded(t *testing.T) {
	t.Parallel()
	name := create(t)
	file, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err = errors.Join(err, os.Remove(name)); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	withRoom(maxBacklog).shrink(doomed{file, int64(len(content)), time.Now()})
	if info, err := file.Stat(); err != nil || info.Size() != int64(len(content)) {
		t.Errorf("it was freed in steps: %v", err)
	}
}

func TestRestsShortenAsTheBacklogGrows(t *testing.T) {
	for backlog, want := range map[int64]time.Duration{0: longestRest, maxBacklog / 8: 8 * time.Millisecond, maxBacklog: time.Millisecond} {
		if got := (&FS{backlog: backlog}).rest(); got.Round(time.Millisecond) != want {
			t.Errorf("with %d bytes waiting it rests for %v, want %v", backlog, got, want)
		}
	}
}
