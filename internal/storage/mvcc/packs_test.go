package mvcc

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/buffer"
)

// Metadata reaches Pebble by a pack or a flush, with a clearing, and with either kind of install.
// Whichever came last counts, both now and after a crash.
func TestProgressMetadataIsKeptLikeAnyOther(t *testing.T) { testKeptLikeAnyOther(t, string(Progress)) }
func TestFleetingMetadataIsKeptLikeAnyOther(t *testing.T) { testKeptLikeAnyOther(t, string(Fleeting)) }

func testKeptLikeAnyOther(t *testing.T, prefix string) {
	fs, rnd := vfs.NewCrashableMem(), rand.New(rand.NewPCG(5, 5))
	e := must(Open(fs, "db", Options{MemTableBytes: 64 << 10, Go: neverRuns}))
	defer e.Close()
	b, want := e.NewBatch(), map[string]string{}
	wanted := func() (all string) {
		for _, key := range slices.Sorted(maps.Keys(want)) {
			all += fmt.Sprintf("%s=%s ", key, want[key])
		}
		return all
	}
	for n := range 1500 {
		key, value := numbered(prefix, rnd.IntN(8)), numbered("v", n)
		want[string(key)] = string(value)
		switch kind := rnd.IntN(100); {
		case kind < 2:
			installWithMeta(t, e, sender(t, sizes[[]string{"small", "large"}[kind]]), string(key))
			want[string(key)] = "v"
		case kind < 10:
			b.DeleteMeta(key)
			delete(want, string(key))
		case kind < 15:
			b.Put([]byte("a"), Version{Timestamp: int64(n + 1), Created: 1, Count: 1})
			check(t, b.Clear(span("a", "b")))
			fallthrough
		default:
			b.SetMeta(key, value)
		}
		check(t, b.Commit())
		switch kind := rnd.IntN(300); {
		case kind == 0:
			equal(t, metadata(t, e, prefix), wanted())
		case kind < 10:
			check(t, e.Sync())
			after := must(Open(fs.CrashClone(vfs.CrashCloneCfg{}), "db", Options{}))
			equal(t, metadata(t, after, ""), wanted())
			check(t, after.Close())
		case kind < 20:
			check(t, e.flush())
		case kind < 150:
			check(t, e.drain())
		}
	}
}

func TestPacksGoWithTheirBuffer(t *testing.T) {
	e := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 32 << 10}))
	defer e.Close()
	b := e.NewBatch()
	for n := range 2000 {
		b.SetMeta(numbered(string(Progress), n%100), make([]byte, 200))
		check(t, b.Commit())
		if check(t, e.SyncUndeferred()); n%50 == 0 {
			packed := 0
			check(t, e.packs.each(0, func(_ uint64, _ buffer.Op, key, value []byte) { packed += len(key) + len(value) }))
			equal(t, packed > 0 && packed <= e.opts.maxBuffered(), true)
		}
	}
}

func TestFleetingMetadataIsDeletedAfterARestart(t *testing.T) {
	fs, key := vfs.NewMem(), []byte{Fleeting, 'k'}
	for _, change := range []func(*Batch){func(b *Batch) { b.SetMeta(key, key) }, func(b *Batch) { b.DeleteMeta(key) }} {
		e := must(Open(fs, "db", Options{}))
		b := e.NewBatch()
		change(b)
		check(t, b.Commit())
		check(t, e.flush())
		check(t, e.Sync())
		check(t, e.Close())
	}
	equal(t, metadata(t, openEngine(t, fs), ""), "")
}

func TestFleetingMetadataIsDeletedAfterAnInstall(t *testing.T) {
	e, key := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 64 << 10, Go: neverRuns})), []byte{Fleeting, 'k'}
	defer e.Close()
	installWithMeta(t, e, sender(t, sizes["large"]), string(key))
	b := e.NewBatch()
	b.DeleteMeta(key)
	check(t, b.Commit())
	check(t, e.flush())
	equal(t, metadata(t, e, string(Fleeting)), "")
}

// One busy range defers nothing, and a pack of all that it wrote would be in no share of the node's memory.
func TestLargeSyncIsAFlushAndNoPack(t *testing.T) {
	fs := vfs.NewCrashableMem()
	e := must(Open(fs, "db", Options{MemTableBytes: 4 << 20, Go: neverRuns}))
	defer e.Close()
	b, track := e.NewBatch(), NewTrack([]byte{Progress})
	const writes = 12
	for n := range int64(writes) {
		check(t, b.Put(numbered("k", int(n)), Version{Timestamp: 1, Created: 1, Count: 1, Value: make([]byte, 512<<10)}))
		b.SetProgress(track, []byte{byte(n)}, uint64(n+1))
		check(t, b.Commit())
	}
	check(t, e.SyncUndeferred())
	packed := 0
	check(t, e.packs.each(0, func(_ uint64, _ buffer.Op, _, value []byte) { packed += len(value) }))
	if packed > e.opts.maxPacked() || track.Kept() != writes {
		t.Errorf("%d bytes were packed, and %d writes are kept", packed, track.Kept())
	}
	after := openEngine(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	equal(t, must(after.Get(numbered("k", writes-1), 1, Tombstones{})).GetVersion(), 1)
}
