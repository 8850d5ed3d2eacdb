//go:build !race

package salvage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/bystep"
)

// oneEntryEach is stores on which entry 11 of each range has some writes.
type oneEntryEach struct {
	t       *testing.T
	disk    Disk
	entries map[uint64][]*seampb.Write
	bucket  backup.Bucket
}

func (o *oneEntryEach) replay(b *mvcc.Batch, s *Source, visit Visitor) (*eval.State, error) {
	data := new(eval.State)
	if visit(10, nil, data); s.Through < 11 {
		return data, nil
	}
	for _, w := range o.entries[s.Range] {
		_, err := eval.Write(b, data, keys.Span{}, eval.Proposal{At: -1e9}, w, nil) // by so slow a clock, timestamps count from 1
		must(o.t, err)
	}
	visit(11, &wire.Writes{Writes: o.entries[s.Range]}, data)
	return data, nil
}

func (o *oneEntryEach) each(requests []*Request, do func(*Request) (*Response, error)) (responses []*Response, _ error) {
	for _, req := range requests {
		response, err := do(req)
		must(o.t, err)
		responses = append(responses, response)
	}
	return responses, nil
}

func (o *oneEntryEach) Examine(requests []*Request) ([]*Response, error) {
	return o.each(requests, func(req *Request) (*Response, error) { return o.disk.Examine(o.t.Context(), req) })
}

func (o *oneEntryEach) Export(requests []*Request) ([]*Response, error) {
	return o.each(requests, func(req *Request) (*Response, error) { return o.disk.Export(o.t.Context(), req, o.bucket) })
}

// salvageOf returns the keys that a salvage leaves with values, and the spans in which it doubts earlier transactions.
func salvageOf(t *testing.T, entries map[uint64][]*seampb.Write, survivors ...*Survivor) (written, doubted string) {
	engine, err := mvcc.Open(vfs.NewMem(), "db", mvcc.Options{})
	must(t, err)
	defer engine.Close()
	stores := &oneEntryEach{t: t, entries: entries, bucket: backup.InMemory()}
	stores.disk = Disk{Engine: engine, Replay: stores.replay}
	result, err := Run(survivors, stores)
	must(t, err)
	must(t, Finish(t.Context(), result.Finishing("old", &backup.Salvage{Report: []byte("{}")}), stores.bucket))
	manifest, err := backup.ReadManifest(t.Context(), stores.bucket)
	must(t, err)
	for _, span := range manifest.Spans {
		if span.Doubt != 0 {
			doubted += string(span.Start) + ".." + string(span.End)
		}
		must(t, backup.ReadSpan(t.Context(), stores.bucket, span, func(c *backup.Chunk) error {
			for _, v := range c.Versions {
				written += string(v.Key)
			}
			return nil
		}))
	}
	return written, doubted
}

var splitAtB = &wire.Change{Generation: 5, Split: &wire.Split{Key: []byte("b"), Right: 3}}

// Stores 1 and 3 committed a batch and a split. Store 2 took the left half's snapshot, and helped
// to settle the split. Then 3 was lost, and 1 rebooted without having heard that either was committed.
func TestRebootDividesNoPaymentWhoseHomeIsInASettledSplit(t *testing.T) {
	s := bystep.New("b", 1)
	entries := map[uint64][]*seampb.Write{
		1: {s.AtHome(seampb.SessionStep_OPEN), s.Lock("b"), s.Commit(1, bystep.Part("b", 2, bystep.Put(9, "1")), bystep.Part("c", 1, bystep.Put(9, "1")))},
		2: {s.Lock("c")},
	}
	home := rangeOf(1, "", "c", 5)
	left := home.Apply(splitAtB, rangestate.Position{Index: 12, Term: 2}).Apply(&wire.Change{SettleSplit: 3}, rangestate.Position{Index: 13, Term: 2})
	installed := &Replica{Stages: []*Stage{{Index: 13, Term: 2, State: left.RangeState}}, Committed: 13, Usable: 13, Last: &wire.Position{Index: 13, Term: 2}}
	held := func() *Replica { return copyOf(rangeOf(2, "c", "", 5), 2, nil) }
	if written, _ := salvageOf(t, entries, store(1, copyOf(home, 2, nil, splitAtB), held()).with(rebooted), store(2, installed, held())); written != "bc" {
		t.Errorf("it has written %q", written)
	}
}

func TestSpanThatALostHomeHadLockedIsInDoubtByItself(t *testing.T) {
	put := func(key string) *seampb.Write {
		return &seampb.Write{Key: []byte(key), Nonce: 1, Born: 1, Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT}}
	}
	entries := map[uint64][]*seampb.Write{2: {put("d"), put("m"), put("z"), bystep.New("a", 1).Lock("k..p")}}
	sound := func() *Replica { return copyOf(rangeOf(2, "c", "", 5), 2, nil) }
	if written, doubted := salvageOf(t, entries, store(1, sound()), store(2, sound())); written != "dmz" || doubted != "k..p" {
		t.Errorf("it has written %q, and doubts %q", written, doubted)
	}
}
