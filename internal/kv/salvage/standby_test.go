//go:build !race

package salvage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// The range has a change of a round that not every range has taken.
func TestStandbyIsSalvagedAtItsOwnTime(t *testing.T) {
	engine, err := mvcc.Open(vfs.NewMem(), "db", mvcc.Options{})
	must(t, err)
	defer engine.Close()
	b := engine.NewBatch()
	must(t, b.Put([]byte("k"), mvcc.Version{Timestamp: 10, Created: 10, Count: 1, Value: []byte("whole")}))
	must(t, b.Put([]byte("k"), mvcc.Version{Timestamp: 30, Created: 10, Count: 2, Value: []byte("half")}))
	must(t, b.Commit())
	disk := Disk{Engine: engine, Replay: func(*mvcc.Batch, *Source, Visitor) (*eval.State, error) { return &eval.State{Closed: 30}, nil }}
	r := &Result{System: []*seampb.SystemRecord{{Key: system.StandbyKey, Value: wire.Encode(&seampb.Standby{Through: 20})}}}
	for following, want := range map[bool]string{true: "whole", false: "half"} {
		bucket, req := backup.InMemory(), &Request{Parts: []*Part{{Source: &Source{Support: Support_SOUND, Following: following}}}}
		must(t, r.rewindStandby([]*Request{req}))
		response, err := disk.Export(t.Context(), req, bucket)
		must(t, err)
		spans, err := backup.ReadIndex(t.Context(), bucket, response.File)
		must(t, err)
		var got string
		must(t, backup.ReadSpan(t.Context(), bucket, spans[0], func(c *backup.Chunk) error {
			for _, v := range c.Versions {
				got += string(v.Value)
			}
			return nil
		}))
		if got != want {
			t.Errorf("following: %v, and the files have %q", following, got)
		}
	}
}
