package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A history has key a written at 10, 30 and 50, key b written at 10 and deleted at 40, and a request ID from 30.
type digestedHistory struct {
	middle      string
	deletedAt   int64
	byTombstone bool
	record      string
	collected   bool
}

func (h digestedHistory) digest(t *testing.T, opts GCOptions) uint64 {
	e, all := openEngine(t, vfs.NewMem()), span("", "")
	b := e.NewBatch()
	check(t, b.Put([]byte("a"), Version{Timestamp: 10, Created: 10, Count: 1, Value: []byte("old")}))
	check(t, b.Put([]byte("a"), Version{Timestamp: 30, Created: 10, Count: 2, Value: []byte(h.middle)}))
	check(t, b.Put([]byte("a"), Version{Timestamp: 50, Created: 10, Count: 3, Value: []byte("new")}))
	check(t, b.Put([]byte("b"), Version{Timestamp: 10, Created: 10, Count: 1, Value: []byte("gone")}))
	var tombstones Tombstones
	if h.byTombstone {
		tombstones = tombstones.Add(span("b", "c"), h.deletedAt)
	} else {
		check(t, b.Put([]byte("b"), Version{Timestamp: h.deletedAt}))
	}
	b.PutRecord([]byte("a"), RecordID{Kind: NamedRecord}, 30, []byte(h.record))
	if check(t, b.Commit()); h.collected {
		collect(t, e, all, tombstones, opts)
	}
	v := must(e.Pin(all, tombstones))
	defer v.Close()
	return must(v.Digest(opts))
}

func TestDigestCoversAllThatCanBeAskedForAndNothingElse(t *testing.T) {
	usual := digestedHistory{middle: "right", deletedAt: 40, record: "paid"}
	recent, expired := GCOptions{Closed: 60, GCThreshold: 35}, GCOptions{Closed: 60, GCThreshold: 55, RequestThreshold: 55}
	for name, c := range map[string]struct {
		change  func(*digestedHistory)
		matters bool
	}{
		"a collection":     {func(h *digestedHistory) { h.collected = true }, false},
		"a tombstone":      {func(h *digestedHistory) { h.byTombstone = true }, false},
		"both":             {func(h *digestedHistory) { h.byTombstone, h.collected = true, true }, false},
		"an old value":     {func(h *digestedHistory) { h.middle = "wrong" }, true},
		"a later deletion": {func(h *digestedHistory) { h.deletedAt++ }, true},
		"a record":         {func(h *digestedHistory) { h.record = "owed" }, true},
	} {
		other := usual
		c.change(&other)
		if differs := other.digest(t, recent) != usual.digest(t, recent); differs != c.matters {
			t.Errorf("with %s, the digest differs: %t", name, differs)
		}
		if other.digest(t, expired) != usual.digest(t, expired) {
			t.Errorf("%s shows after it has expired", name)
		}
	}
}
