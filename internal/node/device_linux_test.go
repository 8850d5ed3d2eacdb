//go:build system

package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// loopDevice is ext4 on a loop device that can refuse writes, and lose its power.
// Every call goes to the kernel, and every error comes from it.
type loopDevice struct {
	vfs.FS
	t         *testing.T
	image     *os.File
	loop, dir string
	// aim is a part of the name of the file whose next sync is to fail, and failed is told of that.
	aim    atomic.Pointer[string]
	failed chan error
	// syncing keeps other syncs out of that moment. One might commit the journal, and leave the file system read-only.
	syncing sync.RWMutex
}

func newLoopDevice(t *testing.T) *loopDevice {
	if os.Geteuid() != 0 {
		t.Skip("a loop device needs root")
	}
	const probe = `mkfs.ext4 -q "$1/image" 4M && mkdir "$1/mount" && mount -o loop "$1/image" "$1/mount" && umount "$1/mount"`
	if out, err := exec.Command("sh", "-c", probe, "sh", t.TempDir()).CombinedOutput(); err != nil {
		t.Skipf("ext4 cannot be mounted on a loop device here: %v: %s", err, out)
	}
	image, err := os.Create(filepath.Join(t.TempDir(), "image"))
	must(t, err)
	d := &loopDevice{FS: vfs.Default, t: t, image: image, dir: t.TempDir(), failed: make(chan error, 1)}
	t.Cleanup(func() { image.Close() })
	if err := errors.Join(d.setImmutable(true), d.setImmutable(false)); err != nil {
		t.Skipf("a file cannot be made immutable here: %v", err)
	}
	d.run("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", image.Name(), "2G")
	d.loop = d.run("losetup", "--find", "--show", image.Name())
	t.Cleanup(func() {
		d.refuseWrites(false)
		_ = exec.Command("umount", d.dir).Run()
		d.run("losetup", "--detach", d.loop)
	})
	d.mount()
	return d
}

// mount has the journal commit only when asked. If it met the fault, the file system would stay read-only.
func (d *loopDevice) mount() { d.run("mount", "-o", "commit=300", d.loop, d.dir) }

// remount takes a new loop device. A mount namespace that any process has made meanwhile keeps
// the failed file system alive, and mounting the same device would only bring that back.
func (d *loopDevice) remount() {
	d.run("umount", d.dir)
	d.run("losetup", "--detach", d.loop)
	d.loop = d.run("losetup", "--find", "--show", d.image.Name())
	d.mount()
}

func (d *loopDevice) run(command ...string) string {
	out, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	if err != nil {
		d.t.Fatalf("%v: %v: %s", command, err, out)
	}
	return strings.TrimSpace(string(out))
}

// refuseWrites makes the device's image immutable, or not.
func (d *loopDevice) refuseWrites(refuse bool) {
	if err := d.setImmutable(refuse); err != nil {
		d.t.Errorf("while setting up: %v", err)
	}
}

func (d *loopDevice) setImmutable(set bool) error {
	const immutable = 0x10 // FS_IMMUTABLE_FL
	flags, err := unix.IoctlGetUint32(int(d.image.Fd()), unix.FS_IOC_GETFLAGS)
	if flags &^= immutable; set {
		flags |= immutable
	}
	return errors.Join(err, unix.IoctlSetPointerInt(int(d.image.Fd()), unix.FS_IOC_SETFLAGS, int(flags)))
}

func (d *loopDevice) cutPower(kill func()) {
	const shutdown, withoutFlush = 0x8004587d, 2 // FS_IOC_SHUTDOWN
	dir, err := os.Open(d.dir)
	must(d.t, err)
	must(d.t, errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, withoutFlush), dir.Close()))
	kill()
	d.remount()
}

func (d *loopDevice) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	return d.wrap(name, f, err)
}

func (d *loopDevice) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, opts...)
	return d.wrap(name, f, err)
}

func (d *loopDevice) OpenDir(name string) (vfs.File, error) {
	f, err := d.FS.OpenDir(name)
	return d.wrap("", f, err)
}

func (d *loopDevice) wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return loopFile{f, d, name}, nil
}

type loopFile struct {
	vfs.File
	d    *loopDevice
	name string
}

func (f loopFile) Sync() error     { return f.sync(f.File.Sync) }
func (f loopFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f loopFile) sync(sync func() error) error {
	aim := f.d.aim.Load()
	if aim == nil || !strings.Contains(f.name, *aim) || !f.d.aim.CompareAndSwap(aim, nil) {
		f.d.syncing.RLock()
		defer f.d.syncing.RUnlock()
		return sync()
	}
	f.d.syncing.Lock()
	defer f.d.syncing.Unlock()
	f.d.refuseWrites(true)
	err := sync()
	f.d.refuseWrites(false)
	f.d.failed <- err
	return err
}

// onDevices is a cluster whose nodes each have such a device, and the writes that it has acknowledged.
type onDevices struct {
	*testcluster.Cluster
	t       *testing.T
	devices []*loopDevice
	kv      *client.Client
	written int
}

var deviceValue = bytes.Repeat([]byte("v"), 10<<10)

func startOnDevices(t *testing.T, nodes int, aimed bool) *onDevices {
	c := &onDevices{t: t}
	for range nodes {
		c.devices = append(c.devices, newLoopDevice(t))
	}
	c.Cluster = testcluster.Start(t, testcluster.Config{Nodes: nodes, Prepare: func(i int, cfg *node.Config) {
		if cfg.Dir = filepath.Join(c.devices[i].dir, "data"); aimed {
			cfg.FS = c.devices[i]
		}
	}})
	c.kv = connect(t, c.Endpoints(), nil)
	c.put(100)
	return c
}

func (c *onDevices) put(count int) {
	for range count {
		_, err := c.kv.Put(c.t.Context(), fmt.Appendf(nil, "key%04d", c.written), deviceValue)
		must(c.t, err)
		c.written++
	}
}

func (c *onDevices) check() {
	for i := range c.written {
		if got, err := c.kv.Get(c.t.Context(), fmt.Appendf(nil, "key%04d", i)); err != nil || !bytes.Equal(got.Value, deviceValue) {
			c.t.Fatalf("%d writes were acknowledged, and a read of number %d gives %d bytes and %v", c.written, i, len(got.Value), err)
		}
	}
}

// remountIfReadOnly is the operator's part if the journal happened to meet the fault, after which ext4 takes no write.
func (c *onDevices) remountIfReadOnly() {
	for i, d := range c.devices {
		if errors.Is(os.WriteFile(filepath.Join(d.dir, "probe"), nil, 0o600), unix.EROFS) {
			c.t.Logf("node %d's file system has become read-only", i)
			c.Kill(i)
			d.remount()
			c.Restart(i)
		}
	}
}

// refuseWritesForAMoment has every device refuse writes for a moment, as shared storage may.
func refuseWritesForAMoment(t *testing.T, nodes int) {
	c := startOnDevices(t, nodes, false)
	var before []uint64
	for i, d := range c.devices {
		before = append(before, c.Node(i).StoreID())
		d.refuseWrites(true)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := c.kv.Put(ctx, []byte("other"), nil); err == nil {
		t.Fatal("while setting up: the devices took a write")
	}
	for _, d := range c.devices {
		d.refuseWrites(false)
	}
	expectSameStores := func() {
		for i, id := range before {
			select {
			case err := <-c.Node(i).Failed():
				t.Errorf("node %d has given up: %v", i, err)
			default:
				if c.Node(i).StoreID() != id {
					t.Errorf("node %d has set its store aside, and is empty", i)
				}
			}
		}
	}
	time.Sleep(10 * time.Second)
	expectSameStores()
	c.remountIfReadOnly()
	expectSameStores()
	c.check()
}

// The disks harm nothing that was synced. But once the cached pages are dropped, ext4 gives EIO for the
// blocks of the engine's log that were never written.
func TestDisksThatRefuseWritesForAMomentKeepTheirStores(t *testing.T) {
	t.Run("three nodes", func(t *testing.T) { refuseWritesForAMoment(t, 3) })
	t.Run("one node", func(t *testing.T) { refuseWritesForAMoment(t, 1) })
}

// A lone node meets one failed fsync, reopens its store or is restarted at once, takes more writes, and loses its power.
// It must not have built on pages that the kernel kept and never wrote.
func TestFailedSyncThenPowerCutLosesNoWrite(t *testing.T) {
	for _, tc := range []struct {
		file    string
		restart bool
	}{{"state/MANIFEST", false}, {"state/MANIFEST", true}, {"store/log/", false}, {"store/log/", true}, {"store/state/1", true}} {
		t.Run(fmt.Sprint(strings.ReplaceAll(tc.file, "/", "-"), " restart=", tc.restart), func(t *testing.T) {
			c := startOnDevices(t, 1, true)
			d := c.devices[0]
			if d.aim.Store(&tc.file); tc.file != "state/MANIFEST" { // which is written as the engine falls idle
				go c.kv.Put(t.Context(), []byte("other"), deviceValue)
			}
			select {
			case err := <-d.failed:
				if !errors.Is(err, unix.EIO) {
					t.Fatalf("while setting up: the fsync gave %v", err)
				}
			case <-time.After(time.Minute):
				t.Fatalf("while setting up: %s was not synced", tc.file)
			}
			if time.Sleep(100 * time.Millisecond); tc.restart {
				c.Restart(0)
			}
			c.put(3)
			_ = exec.Command("sync", "-f", d.dir).Run() // so that deletions last; it reports the old error
			c.put(3)
			d.cutPower(func() {
				_, _ = c.kv.Put(briefly(t), []byte("other"), nil) // the store fails, and so closes without an error
				c.Kill(0)
			})
			c.Restart(0)
			c.check()
		})
	}
}
