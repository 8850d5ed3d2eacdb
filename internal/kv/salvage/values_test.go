//go:build !race

package salvage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// The lender has applied the key's first version. Its tail has a second, which is committed, and a third, which may be a deposed leader's.
func TestOnlyCommittedValuesAreLent(t *testing.T) {
	engine, err := mvcc.Open(vfs.NewMem(), "db", mvcc.Options{})
	must(t, err)
	defer engine.Close()
	key := []byte("k")
	put := func(b *mvcc.Batch, at int64) {
		must(t, b.Put(key, mvcc.Version{Timestamp: at, Created: 1, Count: at, Value: []byte{byte(at)}}))
	}
	applied := engine.NewBatch()
	put(applied, 1)
	must(t, applied.Commit())
	disk := Disk{Engine: engine, IsDamage: func(error) bool { return false }, Replay: func(b *mvcc.Batch, _ *Source, visit Visitor) (*eval.State, error) {
		visit(1, nil, &eval.State{Closed: 1})
		for at := int64(2); at <= 3; at++ {
			put(b, at)
			visit(uint64(at), new(wire.Writes), &eval.State{Closed: at})
		}
		return &eval.State{Closed: 3}, nil
	}}
	for lostAt, want := range map[int64]int64{1: 1, 2: 2, 3: 2} {
		lost := &Value{Key: key, LostAt: lostAt}
		response, err := disk.Examine(t.Context(), &Request{Parts: []*Part{{Source: &Source{Committed: 2, Through: 3}}}, Lost: []*Value{lost}})
		must(t, err)
		lost.set(response.Values[0].version())
		if doubted := len(lossyHoles([]*Value{lost})) > 0; lost.Timestamp != want || lost.Value[0] != byte(want) || doubted != (want != lostAt) {
			t.Errorf("for the version at %d it lends %v, and the key is in doubt: %v", lostAt, lost, doubted)
		}
	}
}
