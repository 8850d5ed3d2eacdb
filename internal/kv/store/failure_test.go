package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// unreadable is three stores, of which the first leads, and can no longer read
// the files whose paths hold a word once broken is set.
func unreadable(t *testing.T, word string) (c *stepped, broken *atomic.Bool) {
	c, broken = &stepped{t: t, now: time.Second, tap: func(*wire.Batch) {}}, new(atomic.Bool)
	t.Cleanup(c.close)
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken.Load() && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, word) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	c.stores = []*steppedStore{c.open(0, fs), c.open(1, vfs.NewMem()), c.open(2, vfs.NewMem())}
	c.gossip.announce(c.stores[0].Store, c.stores[1].Store, c.stores[2].Store)
	if err := c.stores[0].Bootstrap(); err != nil {
		t.Fatal(err)
	}
	c.replicate()
	return c, broken
}

// answersAllAsItFails gives the first store requests for every round until it
// fails, and closes it.
func answersAllAsItFails(t *testing.T, c *stepped, broken *atomic.Bool, next func() *seampb.Request) {
	s, answers := c.stores[0], []int{}
	broken.Store(true)
	c.runUntil(5*time.Second, func() bool {
		for range 3 {
			i := len(answers)
			answers = append(answers, 0)
			s.Submit([]*seampb.Request{next()}, responder(func(*seampb.Response) { answers[i]++ }))
		}
		return s.failure() != nil
	})
	broken.Store(false)
	if !errors.Is(s.failure(), errorfs.ErrInjected) {
		t.Fatalf("the store failed with %v", s.failure())
	}
	c.close()
	for i, n := range answers {
		if n != 1 {
			t.Errorf("request %d of %d was answered %d times", i, len(answers), n)
		}
	}
}

func TestCallsAreAnsweredWhenTheLogCannotBeRead(t *testing.T) {
	c, broken := unreadable(t, "/log/")
	c.tap = func(b *wire.Batch) {
		if b.To == c.stores[2].ID() {
			b.Messages = nil
		}
	}
	c.ask(put("a", "only on the disk, once it is applied"))
	c.tap = func(*wire.Batch) {}
	n := 0
	answersAllAsItFails(t, c, broken, func() *seampb.Request { n++; return put("a", fmt.Sprint(n)) })
}

// After a restart, the entries that are yet to be applied are only in the log's files.
func TestStoreFailsWhenAnEntryToApplyCannotBeRead(t *testing.T) {
	const value = "logged, and not applied"
	for _, want := range []error{errorfs.ErrInjected, ErrCorrupt} {
		c, broken := unreadable(t, "/log/")
		c.ask(put("a", "applied"))
		s := c.stores[0]
		c.tap = func(b *wire.Batch) {
			if b.To == s.ID() {
				b.Messages = nil
			}
		}
		before := c.info(s, 1).LastIndex
		s.Submit([]*seampb.Request{put("a", value)}, responder(func(*seampb.Response) {}))
		c.run(5 * time.Millisecond)
		s, c.tap = c.restart(0), func(*wire.Batch) {}
		if want == ErrCorrupt {
			overwriteInLog(t, s.fs, value)
		} else {
			broken.Store(true)
		}
		c.run(5 * time.Second)
		broken.Store(false)
		if applied := c.info(s, 1).Applied; !errors.Is(s.failure(), want) || applied > before {
			t.Errorf("the store failed with %v, want %v, and applied entry %d, though the write came after %d", s.failure(), want, applied, before)
		}
	}
}

// overwriteInLog changes a byte of some text in a store's log files.
func overwriteInLog(t *testing.T, fs vfs.FS, text string) {
	names, _ := fs.List("store/log")
	for _, name := range names {
		f, err := fs.OpenReadWrite("store/log/"+name, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		content, _ := io.ReadAll(f)
		if at := bytes.Index(content, []byte(text)); at >= 0 {
			_, _ = f.WriteAt([]byte{0}, int64(at))
		}
		_ = f.Close()
	}
}

func TestCallsAreAnsweredWhenTheEngineCannotBeRead(t *testing.T) {
	t.Parallel()
	const keys = 200
	c, broken := unreadable(t, ".sst")
	for i := range keys {
		request := put(fmt.Sprint(i), "first")
		request.Write.Mutation.Value = make([]byte, 32<<10)
		c.ask(request)
	}
	n := 0
	answersAllAsItFails(t, c, broken, func() *seampb.Request { n++; return put(fmt.Sprint(n%keys), fmt.Sprint(n)) })
}

// A node that is killed while it receives snapshots leaves their files behind, up to
// snapshot.max-staged-bytes. If the disk is then full, those files hold the room that it needs to start.
func TestLeftoverStagedFilesDoNotKeepAStoreShut(t *testing.T) {
	for _, folder := range []string{"staged", "staging"} {
		t.Run(folder, func(t *testing.T) { opensBeside(t, "store/"+folder+"/000001.sst") })
	}
}

// The same if it is killed while it saves the copy of a replica that has diverged.
func TestUnfinishedCopyDoesNotKeepAStoreShut(t *testing.T) {
	opensBeside(t, "store/diverged/range-1-replica-1.jsonl.new")
}

// A file system that never writes in place refuses the log's first write, before the engine can give up its ballast.
func TestBallastDoesNotKeepTheLogShut(t *testing.T) {
	opensBeside(t, "store/state/BALLAST-0", errorfs.OpFileWriteAt)
}

func opensBeside(t *testing.T, leftover string, alsoRefused ...errorfs.OpKind) {
	c := newStepped(t)
	if !c.ask(put("a", "1")) {
		t.Fatal("the write was refused")
	}
	disk := copyOf(t, c.stores[0].fs, "store")
	_ = disk.MkdirAll(disk.PathDir(leftover), 0o700)
	f, err := disk.Create(leftover, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	_, _ = f.Write(make([]byte, 32<<20))
	f.Close()

	// The disk has no room but what the leftover takes. Files that exist can be written over.
	full := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, err := disk.Stat(leftover); err == nil && (op.Kind == errorfs.OpFileWrite || slices.Contains(alsoRefused, op.Kind)) {
			return syscall.ENOSPC
		}
		return nil
	}))
	for range 3 {
		if err = c.tryToOpen(full); err == nil {
			return
		}
	}
	t.Errorf("three starts failed, and each left the 32 MiB that nobody owns: %v", err)
}

func TestStalledDiskIsNotMendedByAWaitForTheProcessor(t *testing.T) {
	s := newStepped(t).stores[0]
	s.logWriter.busySince.Store(int64(s.control.now))
	s.control.now += 2 * logStall
	for _, delay := range []time.Duration{0, time.Second} {
		s.env.Peers.NoteDelay(delay)
		if s.control.health(); !s.Stalled() {
			t.Errorf("after a delay of %v, a sync that has yet to end is no stall", delay)
		}
	}
	s.logWriter.busySince.Store(0)
	if s.control.health(); s.Stalled() {
		t.Error("the sync has ended, and the disk is still stalled")
	}
}
