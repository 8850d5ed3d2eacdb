package node_test

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// scarredDisk is the real one, but that some files cannot be read in some place. While it
// is aimed at a kind of file, the next sync of one fails, and leaves such a scar.
type scarredDisk struct {
	vfs.FS
	mu    sync.Mutex
	aim   string
	scars []scar
}

type scar struct {
	file     *os.File // it is kept open, so that no other gets its inode
	from, to int64
}

func (d *scarredDisk) locked(fn func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	fn()
}

func (d *scarredDisk) addScar(path string, from, to int64) {
	if f, err := os.Open(path); err == nil {
		d.scars = append(d.scars, scar{f, from, to})
	}
}

func (d *scarredDisk) wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &scarredFile{File: f, disk: d, name: name}, nil
}

func (d *scarredDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, c)
	return d.wrap(name, f, err)
}

func (d *scarredDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	return d.wrap(name, f, err)
}

func (d *scarredDisk) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, c, opts...)
	return d.wrap(name, f, err)
}

type scarredFile struct {
	vfs.File
	disk *scarredDisk
	name string
	// written is where the last write ended, and synced where the last before a sync did.
	read, written, synced int64
}

// Fd leaves no way round ReadAt.
func (*scarredFile) Fd() uintptr { return vfs.InvalidFd }

func (f *scarredFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.read)
	if f.read += int64(n); n > 0 {
		err = nil
	}
	return n, err
}

func (f *scarredFile) ReadAt(p []byte, offset int64) (n int, err error) {
	own, _ := os.Stat(f.name)
	f.disk.locked(func() {
		if slices.ContainsFunc(f.disk.scars, func(s scar) bool {
			info, _ := s.file.Stat()
			return os.SameFile(own, info) && min(offset+int64(len(p)), info.Size()) > s.from && offset < s.to
		}) {
			err = syscall.EIO
		}
	})
	if err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}

func (f *scarredFile) Write(p []byte) (int, error) {
	f.disk.locked(func() { f.written += int64(len(p)) })
	return f.File.Write(p)
}

func (f *scarredFile) WriteAt(p []byte, offset int64) (int, error) {
	f.disk.locked(func() { f.written = offset + int64(len(p)) })
	return f.File.WriteAt(p, offset)
}

func (f *scarredFile) Sync() error { return f.SyncData() }

func (f *scarredFile) SyncData() (err error) {
	f.disk.locked(func() {
		// A sector that holds something synced stays as it was.
		fresh := (f.synced + 511) &^ 511
		if d := f.disk; d.aim != "" && strings.Contains(f.name, d.aim) && f.synced > 0 && f.written > fresh {
			d.addScar(f.name, fresh, math.MaxInt64)
			d.aim, err = "", syscall.EIO
		}
		f.synced = f.written
	})
	if err != nil {
		return err
	}
	return f.File.SyncData()
}

func TestFailedWriteThatCannotBeReadBackCostsNoStore(t *testing.T) {
	t.Parallel()
	for name, aim := range map[string]string{"raft log": "store/log/", "engine log": "store/state/1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := &scarredDisk{FS: vfs.Default}
			c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, cfg *node.Config) { cfg.FS = disk }})
			check, kv, id := write(t, c), connect(t, c.Endpoints(), nil), c.Node(0).StoreID()
			disk.locked(func() { disk.aim = aim })
			key := []byte("k")
			eventually(t, "a sync to fail", func() (failed bool) {
				key = append(key, 'k')
				_, _ = kv.Put(briefly(t), key, make([]byte, 10<<10))
				_ = kv.Split(briefly(t), key) // which syncs the engine
				disk.locked(func() { failed = disk.aim == "" })
				return failed
			})
			eventually(t, "the node to take a write", func() bool {
				select {
				case err := <-c.Node(0).Failed():
					t.Fatalf("the node has given up: %v", err)
				default:
				}
				_, err := kv.Put(briefly(t), key, nil)
				return err == nil
			})
			if check(); c.Node(0).StoreID() != id {
				t.Error("the store was replaced")
			}
		})
	}
}

func TestUnreadableSectorsThatAreNeededAreNotWrittenOver(t *testing.T) {
	t.Parallel()
	for _, scars := range []map[string]int64{
		{"log/*.log": 0},
		{"state/MANIFEST-*": 0},
		{"log/*.log": 512 << 10, "state/KEY": 0}, // the first is met first, and is not needed
	} {
		c := testcluster.Start(t, testcluster.Config{Nodes: 1})
		check, disk := write(t, c), &scarredDisk{FS: vfs.Default}
		c.Stop(0)
		for pattern, from := range scars {
			paths, _ := filepath.Glob(filepath.Join(c.Dir(0), "store", pattern))
			for _, path := range paths {
				disk.addScar(path, from, math.MaxInt64)
			}
		}
		t.Logf("with %v unreadable", scars)
		expectHeldAlone(t, node.Config{FS: disk, Dir: c.Dir(0), Listen: c.Endpoints()[0]})
		c.Restart(0) // as after the disk's repair
		check()
	}
}

func TestUnreadableEndOfALogThatWasAcknowledgedIsNotWrittenOver(t *testing.T) {
	t.Parallel()
	checkUnreadableEndIsKept(t, func(cfg *node.Config) {
		const firstMark = "\x00\x00\x00\x00\x00\x00\x00\x00\x8a\xb2\x28\x8c" // sequence 0, and its checksum
		must(t, os.WriteFile(filepath.Join(cfg.Dir, "store", "SYNCED"), []byte(firstMark), 0o600))
	})
}

func TestLoneNodeGivesUpNoAcknowledgedFrameAfterAReboot(t *testing.T) {
	t.Parallel()
	checkUnreadableEndIsKept(t, func(cfg *node.Config) { must(t, os.RemoveAll(cfg.SyncCounterDir)) })
}

// The engine is as a kill leaves it, with no note of the log's last syncs. Only the sync
// counter and the mark know of those, and forget takes one of them away.
func checkUnreadableEndIsKept(t *testing.T, forget func(*node.Config)) {
	disk := &scarredDisk{FS: vfs.Default}
	var cfg node.Config
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, first *node.Config) { cfg = *first }})
	kv, value := connect(t, c.Endpoints(), nil), bytes.Repeat([]byte("paid"), 1024)
	state, earlier := filepath.Join(c.Dir(0), "store", "state"), ""
	_, err := kv.Put(t.Context(), []byte("first"), nil)
	must(t, err)
	eventually(t, "a copy of the engine", func() bool {
		earlier = t.TempDir()
		return os.CopyFS(earlier, os.DirFS(state)) == nil
	})
	_, err = kv.Put(t.Context(), []byte("last"), value)
	must(t, err)
	c.Kill(0)
	must(t, os.RemoveAll(state))
	must(t, os.CopyFS(state, os.DirFS(earlier)))
	findValue := func() (path string, at int) {
		paths, _ := filepath.Glob(filepath.Join(c.Dir(0), "store", "log", "*.log"))
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			if at := bytes.Index(content, value); at >= 0 {
				return path, at
			}
		}
		t.Fatal("no log has the acknowledged value")
		return "", 0
	}
	path, at := findValue()
	disk.addScar(path, int64(at+1024), math.MaxInt64)
	forget(&cfg)

	expectHeldAlone(t, node.Config{FS: disk, Dir: cfg.Dir, Listen: c.Endpoints()[0], SyncCounterDir: cfg.SyncCounterDir})
	findValue()
}
