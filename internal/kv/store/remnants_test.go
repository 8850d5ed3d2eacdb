package store

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/replica"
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
