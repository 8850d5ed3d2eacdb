package store

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const lastWrite = "the last payment"

// cutPowerAfterAWrite returns each store's disk from before a write, and as a power cut leaves it just after that was confirmed.
// No engine has synced it yet.
func (c *stepped) cutPowerAfterAWrite() (before, after []vfs.FS) {
	c.run(time.Second)
	t := c.t.(*testing.T)
	for _, s := range c.stores {
		before = append(before, copyOf(t, s.fs, "store"))
	}
	if !c.ask(put("a", lastWrite)) {
		t.Fatal("the write failed")
	}
	for i, s := range c.stores {
		after = append(after, copyOf(t, s.fs, "store/log", "store/"+markFile))
		graft(t, after[i], before[i], "store/state")
	}
	return before, after
}

// fromLastWrite returns a log's bytes, from the page that has that write on, or nil.
func fromLastWrite(disk vfs.FS) []byte {
	names, _ := disk.List("store/log")
	for _, name := range names {
		content, _ := disk.(*vfs.MemFS).UnsafeGetFileDataBuffer("store/log/" + name)
		if at := bytes.Index(content, []byte(lastWrite)); at >= 0 {
			return content[at&^4095:]
		}
	}
	return nil
}

func TestBadLastPageOfEveryLogLosesNoWrite(t *testing.T) {
	c := newStepped(t)
	_, disks := c.cutPowerAfterAWrite()
	for i, disk := range disks {
		worse := copyOf(t, disk, "store")
		clear(fromLastWrite(disk)[:4096])
		if err := c.tryToOpen(disk); err != nil || fromLastWrite(disk) == nil {
			t.Errorf("store %d has lost the write: %v", i, err)
		}
		marks, _ := worse.(*vfs.MemFS).UnsafeGetFileDataBuffer("store/" + markFile)
		clear(marks[len(marks)/2:])
		clear(fromLastWrite(worse))
		if err := c.tryToOpen(worse); !errors.Is(err, ErrCorrupt) {
			t.Errorf("without its parity, store %d gave %v", i, err)
		}
	}
}

func TestLastPageThatAPowerCutGarbledCondemnsNoStore(t *testing.T) {
	c := newStepped(t)
	_, disks := c.cutPowerAfterAWrite()
	written := bytes.TrimRight(fromLastWrite(disks[1]), "\x00")
	clear(written[(len(written)-1)&^4095:])
	s := c.open(9, disks[1])
	if c.stores = append(c.stores, s); s.Damaged() || fromLastWrite(disks[1]) == nil {
		t.Error("the store is to be replaced, or has lost the write")
	}
}
