package store

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

func TestDamagedRemnantIsRefused(t *testing.T) {
	ok := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	engine, err := mvcc.Open(vfs.NewMem(), "db", mvcc.Options{MemTableBytes: 64 << 10})
	ok(err)
	defer engine.Close()
	b := engine.NewBatch()
	for _, key := range []string{"a", "b"} {
		ok(b.Put([]byte(key), mvcc.Version{Timestamp: 5, Created: 3, Count: 2, Value: []byte("100")}))
	}
	record := mvcc.Record{Key: []byte("b"), ID: mvcc.RecordID{Kind: mvcc.DatedRecord, ID: [16]byte{77}}, Timestamp: 6, Data: []byte("answer")}
	b.PutRecord(record.Key, record.ID, record.Timestamp, record.Data)
	ok(b.Commit())
	data, err := engine.Pin(keys.Span{}, mvcc.Tombstones{})
	ok(err)
	defer data.Close()
	k := remnants{keeper{vfs.Default, t.TempDir()}}
	path, err := k.Keep(&seampb.ReplicaInfo{Route: &seampb.Route{Range: &seampb.Descriptor{Id: 1}}, Closed: 9, Complete: 8}, 1, data, []byte("state"))
	ok(err)

	want := replica.Restoration{
		Items:   []*seampb.Item{{Key: []byte("b"), Value: []byte("100"), Modified: 5, Created: 3, Version: 2}},
		Records: []mvcc.Record{record}, State: []byte("state"),
	}
	if got, err := k.Load(filepath.Base(path), keys.Span{Start: []byte("b")}); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v: %v", got, err)
	}
	whole, err := os.ReadFile(path)
	ok(err)
	lines := bytes.SplitAfter(whole, []byte("\n"))
	for name, damaged := range map[string][]byte{
		"a value is changed":  bytes.Replace(whole, []byte("MTAw"), []byte("MjAw"), 1),
		"a time is changed":   bytes.Replace(whole, []byte(`"8"`), []byte(`"9"`), 1),
		"a record is renamed": bytes.Replace(whole, []byte("[77,"), []byte("[78,"), 1),
		"a line is missing":   bytes.Replace(whole, lines[1], nil, 1),
		"the end is missing":  bytes.Join(lines[:2], nil),
	} {
		ok(os.WriteFile(path, damaged, 0o600))
		if got, err := k.Load(filepath.Base(path), keys.Span{}); err == nil {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// The first store misses a split, and then hears only the second, which has met a bad page.
func TestDamagedVoterDoesNotStandInForARemnant(t *testing.T) {
	c := newStepped(t, func(s *settings.Settings) { s.RangeMergeAfter = time.Hour })
	c.rot(1)
	behind, damaged, away := c.stores[0], c.stores[1], c.stores[0]
	c.tap = func(b *wire.Batch) {
		if b.To == away.ID() || b.From == away.ID() {
			b.To = 0
		}
	}
	c.distrust(0)
	if c.run(5 * time.Second); !c.ask(split("k")) {
		t.Fatal("the split failed")
	}
	for i := range 30 {
		c.ask(put("b", fmt.Sprint(i)))
	}
	if c.run(time.Minute); c.serves(damaged, "m") || !damaged.Damaged() {
		t.Fatal("the damage was not met")
	}
	for _, info := range damaged.Replicas() {
		behind.env.Directory.Learn(info.Route) // as gossip would
	}
	c.distrust(2)
	away = c.stores[2]
	c.run(time.Minute)
	if remnants, err := behind.Remnants(); len(remnants) != 1 {
		t.Errorf("it has the remnants %v: %v", remnants, err)
	}
}

// Two that had both missed a split would otherwise each clear its keys on the other's word.
func TestOnlyANewerReplicaStandsInForARemnant(t *testing.T) {
	c := newStepped(t)
	c.run(time.Second)
	s := c.stores[1]
	before := s.Replicas()[0].Route.Range.Generation
	if s.supersedes(keys.Span{}, before) {
		t.Error("it stands in for a replica of its own generation")
	}
	c.ask(split("m"))
	if c.run(time.Second); !s.supersedes(keys.Span{}, before) {
		t.Error("the two halves do not stand in for the whole")
	}
}
