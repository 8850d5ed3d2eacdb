//go:build !race

package salvage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

func TestPieceOfASpanDeleteInADoubtfulTailHasAnUnknownOutcome(t *testing.T) {
	engine, err := mvcc.Open(vfs.NewMem(), "db", mvcc.Options{})
	must(t, err)
	defer engine.Close()
	piece := func(key string) entry {
		return entry{Write: &seampb.Write{Key: []byte(key), RequestId: []byte("id"), Nonce: 1, Born: 1, Mutation: &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN, End: []byte("z")}}}
	}
	w := &wreck{payment: &payment{t: t, homes: [2]int{2, 2}}, left: [3]remains{{log: []entry{piece("a/applied"), piece("a/logged")}, applied: 1}}}
	for support, want := range map[Support]string{Support_SOUND: "", Support_UNRECORDED: "", Support_MINORITY: "a/logged"} {
		bucket, source := backup.InMemory(), &Source{End: []byte("b"), Support: support, Through: 2, Committed: 1}
		response, err := Disk{Engine: engine, Replay: w.replay}.Export(t.Context(), &Request{Parts: []*Part{{Source: source}}}, bucket)
		must(t, err)
		spans, err := backup.ReadIndex(t.Context(), bucket, response.File)
		must(t, err)
		unknown := ""
		must(t, backup.ReadSpan(t.Context(), bucket, spans[0], func(c *backup.Chunk) error {
			for _, r := range c.Records {
				if bytes.Equal(r.Data, eval.UnknownRecord(r.Key, 1).Data) {
					unknown += string(r.Key)
				}
			}
			return nil
		}))
		if spans[0].Records != 2 || unknown != want {
			t.Errorf("a %v span has %d records, and those of %q are unknown", support, spans[0].Records, unknown)
		}
	}
	if stored, err := engine.HasData(bounds[0]); stored || err != nil {
		t.Errorf("the export has written to the store (error %v)", err)
	}
}

func TestEarlierDoubtCountsOnlyUntilItExpires(t *testing.T) {
	p := &Part{Source: &Source{Support: Support_MINORITY, Complete: 80}, Until: 90}
	for threshold, want := range map[int64]int64{19: 10, 20: 80} {
		if got := p.pieces(&eval.State{Intact: 10, Doubt: 20, RequestThreshold: threshold}).At(nil); got.intact != want {
			t.Errorf("with request IDs forgotten up to %d, the span is intact up to %d, want %d", threshold, got.intact, want)
		}
	}
}
