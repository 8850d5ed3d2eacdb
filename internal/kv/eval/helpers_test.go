package eval

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// replica is the least that can apply writes and answer reads.
type replica struct {
	t        testing.TB
	engine   *mvcc.Engine
	batch    *mvcc.Batch
	bounds   keys.Span
	nonces   uint64
	proposal Proposal
	State
}

// farBehind is a clock by which timestamps are not rounded, and so count from 1.
const farBehind = -1e9

func newReplica(t testing.TB) *replica {
	e, err := mvcc.Open(vfs.NewMem(), "db", mvcc.Options{})
	check(t, err)
	t.Cleanup(func() { check(t, e.Close()) })
	return &replica{t: t, engine: e, batch: e.NewBatch(), proposal: Proposal{At: farBehind}}
}

// apply leaves the write in the batch. It returns nil if the write is blocked.
func (r *replica) apply(w *seampb.Write) *seampb.Response {
	r.t.Helper()
	if err := Validate(&seampb.Request{Write: w}); err != nil {
		r.t.Fatal(err)
	}
	if w.Step.Unlocks() {
		check(r.t, Unlock(r.batch, &r.State, r.proposal, w.Step))
	}
	out := new(seampb.Response)
	blocked, err := Write(r.batch, &r.State, r.bounds, r.proposal, w, out)
	if check(r.t, err); blocked {
		return nil
	}
	return out
}

// do applies a mutation as a new write.
func (r *replica) do(key string, m *seampb.Mutation) *seampb.Response {
	r.t.Helper()
	return r.apply(r.newWrite(key, m))
}

func (r *replica) newWrite(key string, m *seampb.Mutation) *seampb.Write {
	r.nonces++
	return &seampb.Write{Key: []byte(key), Mutation: m, Born: max(r.Closed, 1), Nonce: r.nonces, WantPrevious: true}
}

func (r *replica) read(at int64, read *seampb.Read) *seampb.Response {
	r.t.Helper()
	check(r.t, r.batch.Commit())
	out := new(seampb.Response)
	if read.Shape == seampb.Read_GET && !read.IfUnchanged {
		item, err := r.engine.Get(read.Key, at, r.Tombstones)
		check(r.t, err)
		return &seampb.Response{Timestamp: at, Item: item}
	}
	v, err := r.engine.PinForScan(SpanOf(read).Intersect(r.bounds), r.Tombstones)
	check(r.t, err)
	defer v.Close()
	check(r.t, Scan(v, r.bounds, at, read, out))
	return out
}

func (r *replica) get(key string) *seampb.Item {
	return r.read(r.Closed, &seampb.Read{Key: []byte(key)}).Item
}

// collect takes at most so many steps of a pass, and reports whether that was all.
func (r *replica) collect(steps, maxKeys int) (mvcc.Tally, bool) {
	check(r.t, r.batch.Commit())
	v, err := r.engine.Pin(r.bounds, r.Tombstones)
	check(r.t, err)
	defer v.Close()
	for range steps {
		g, done, err := v.FindGarbage(mvcc.GCOptions{Closed: r.Closed, GCThreshold: r.GCThreshold, RequestThreshold: r.RequestThreshold, DatedThreshold: r.DatedThreshold, MaxKeys: maxKeys})
		check(r.t, err)
		check(r.t, r.engine.Collect(g, nil))
		if done {
			r.Tombstones = r.Tombstones.DropThrough(r.GCThreshold)
			return v.Tally(), true
		}
	}
	return mvcc.Tally{}, false
}

func put(value string) *seampb.Mutation {
	return &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte(value)}
}

func add(delta int64) *seampb.Mutation {
	return &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: delta}
}

func deleteUpTo(end string) *seampb.Mutation {
	return &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN, End: []byte(end)}
}

func numbered(i int) string { return fmt.Sprintf("k%03d", i) }

func mutation(t testing.TB, text string) *seampb.Mutation {
	m := new(seampb.Mutation)
	check(t, prototext.Unmarshal([]byte(text), m))
	return m
}

func same(t testing.TB, got, want *seampb.Response) {
	t.Helper()
	if got.String() != want.String() {
		t.Fatalf("got  %v\nwant %v", got, want)
	}
}

// expect compares a response with one in text form, but not errors' wording.
func expect(t testing.TB, got *seampb.Response, text string) {
	t.Helper()
	want := new(seampb.Response)
	check(t, prototext.Unmarshal([]byte(text), want))
	if got.Error != nil && want.Error != nil {
		want.Error.Message = got.Error.Message
	}
	same(t, got, want)
}
