package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

func copyOf(t *testing.T, from vfs.FS, paths ...string) vfs.FS {
	t.Helper()
	to := vfs.NewMem()
	graft(t, to, from, paths...)
	return to
}

func graft(t *testing.T, to, from vfs.FS, paths ...string) {
	t.Helper()
	for _, path := range paths {
		if _, err := vfs.Clone(from, to, path, path); err != nil {
			t.Fatal(err)
		}
	}
}

func (c *stepped) tryToOpen(disk vfs.FS) error {
	cfg := c.gossip.config(9, network(nil))
	cfg.FS, cfg.Runtime = disk, &steppedStore{c: &stepped{}}
	s, err := Open(cfg)
	if err != nil {
		return err
	}
	return s.Close()
}

func TestHalvesOfAStoreVouchForEachOther(t *testing.T) {
	c := newStepped(t)
	c.run(time.Second)
	old := copyOf(t, c.stores[0].fs, "store")
	for _, value := range []string{"1", "2"} {
		c.ask(put("a", value))
		c.run(2 * time.Second)
	}
	own, other, none := c.stores[0].fs, c.stores[1].fs, vfs.NewMem()
	for name, test := range map[string]struct {
		log, state vfs.FS
		want       error
	}{
		"both current": {own, own, nil},
		"both old":     {old, old, nil},
		"an old state": {own, old, ErrCorrupt},
		"an old log":   {old, own, ErrCorrupt},
		"no state":     {own, none, ErrCorrupt},
		"no log":       {none, own, ErrCorrupt},
	} {
		disk := copyOf(t, test.log, "store/log", "store/"+markFile)
		graft(t, disk, test.state, "store/state")
		for try := range 3 { // one that is refused must not erase the proof
			if err := c.tryToOpen(disk); !errors.Is(err, test.want) {
				t.Errorf("%s, try %d: got %v", name, try, err)
			}
		}
	}
	disk := copyOf(t, old, "store/log", "store/"+markFile)
	graft(t, disk, other, "store/state")
	if err := c.tryToOpen(disk); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "its log is store") {
		t.Errorf("another store's state: got %v", err)
	}
}

func TestFolderInAnOlderFormatIsRefusedUntouched(t *testing.T) {
	// The first frame of an empty log of version 1.
	frame := make([]byte, 4096)
	frame[0], frame[32] = 1, 1
	binary.LittleEndian.PutUint32(frame[40:], crc32.Checksum(frame[:40], crc32.MakeTable(crc32.Castagnoli)))
	const path = "store/log/0000000000000001.log"
	disk := vfs.NewMem()
	_ = disk.MkdirAll("store/log", 0o700)
	f, _ := disk.Create(path, vfs.WriteCategoryUnspecified)
	_, _ = f.Write(bytes.Clone(frame))
	before := disk.String()

	err := new(stepped).tryToOpen(disk)
	f, _ = disk.Open(path)
	if after, _ := io.ReadAll(f); !errors.Is(err, ErrOtherFormat) || errors.Is(err, ErrCorrupt) || disk.String() != before || !bytes.Equal(after, frame) {
		t.Errorf("got %v, and left\n%s", err, disk)
	}
}

// A leader whose data is wrong may have another closed timestamp in the range that it absorbs.
func TestWrongLeadersMergeStopsNoOtherStore(t *testing.T) {
	c := newStepped(t)
	if !c.ask(split("m")) {
		t.Fatal("the split failed")
	}
	altered := 0
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			for i, e := range m.Entries {
				if change, _ := raftgroup.ChangeIn(e); change.GetCommit() != nil {
					change.Commit.Closed++
					m.Entries[i], altered = wire.EncodeChecked(e[0], change), altered+1
				}
			}
		}
	}
	c.run(time.Second)
	c.ask(merge("a", "m"))
	c.run(time.Second)
	for _, s := range c.stores {
		if altered == 0 || s.failure() != nil || len(s.Replicas()) != 1 {
			t.Errorf("after %d altered entries a store has %v, and %v", altered, s.Replicas(), s.failure())
		}
	}
}

func TestEveryLogIsMarkedThoughItsRangesHaveOtherVoters(t *testing.T) {
	c := bootstrapStepped(t)
	if !c.stores[0].env.VotesAlone() {
		t.Error("the founder does not vote alone")
	}
	c.replicate()
	c.run(time.Second)
	for i, s := range c.stores {
		if _, err := s.fs.Stat("store/" + markFile); s.env.VotesAlone() || err != nil {
			t.Errorf("store %d votes alone: %v; and of its mark: %v", i, s.env.VotesAlone(), err)
		}
	}
}

// Under good checksums the disk is not to blame, and every store may hold the same.
func TestRecordsThatMakeNoSenseCondemnNoStore(t *testing.T) {
	c := newStepped(t)
	c.run(time.Second)
	for name, spoil := range map[string]func(*mvcc.Batch){
		"its identity": func(b *mvcc.Batch) { b.SetMeta(identityKey, []byte{0xff}) },
		"overlaps another": func(b *mvcc.Batch) {
			state, twin := c.stores[0].index.get(rangestate.FirstRange).View().RangeState.CloneVT(), apply.New(2)
			state.Range.Id = 2
			twin.Install(rangestate.State{RangeState: state}, eval.State{})
			twin.Save(b, new(apply.Scratch), rangestate.Origin)
		},
	} {
		disk := copyOf(t, c.stores[0].fs, "store")
		engine, err := mvcc.Open(disk, "store/state", mvcc.Options{})
		if err != nil {
			t.Fatal(err)
		}
		b := engine.NewBatch()
		spoil(b)
		if err := errors.Join(b.Commit(), engine.Close(), c.tryToOpen(disk)); !errors.Is(err, ErrUndecodable) || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
