package apply

import (
	"fmt"
	"testing"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

func TestEachSpanDeleteWritesOneRecord(t *testing.T) {
	var records spanDeleteRecords
	var set mvcc.Tombstones
	saved := map[string]bool{}
	save := func(wantWrites int) {
		t.Helper()
		var writes MetaList
		records.update(&writes, 1, set)
		for _, w := range writes {
			if saved[string(w.Key)] = true; w.Value == nil {
				delete(saved, string(w.Key))
			}
		}
		if len(writes) != wantWrites || len(saved) != set.Len() {
			t.Fatalf("%d writes left %d records of %d tombstones", len(writes), len(saved), set.Len())
		}
	}
	for i := range 100 {
		set = set.Add(keys.Span{Start: []byte("q"), End: fmt.Append(nil, "q", i)}, int64(i+1))
		save(1)
	}
	set = set.DropThrough(30)
	save(30)
	set = set.DropThrough(100)
	save(70)
}

func TestALateSpanDeleteWritesFewRecords(t *testing.T) {
	var records spanDeleteRecords
	var set mvcc.Tombstones
	saved := map[string]bool{}
	for i := range int64(1000) {
		ts := 10*i + 100 - i%2*25 // every other one is beneath the last
		set = set.Add(keys.Span{Start: []byte("q"), End: fmt.Append(nil, "q", i)}, ts)
		var writes MetaList
		records.add(&writes, 1, set)
		for _, w := range writes {
			saved[string(w.Key)] = w.Value != nil
		}
		if len(writes) > 4 || len(saved) != set.Len() {
			t.Fatalf("%d writes left %d records of %d tombstones", len(writes), len(saved), set.Len())
		}
	}
}
