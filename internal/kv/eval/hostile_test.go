package eval

import (
	"bytes"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/testing/arbitrary"
	"github.com/seamkv/seam/internal/txn/locks"
)

// Every replica applies whatever validation lets through, and again at each start. So no such write may fail a store,
// or leave it with locks that it cannot load, or with data that it cannot read.

// take applies a write if it is valid, and returns the answer. As in a restore, loads come before all else.
func (r *replica) take(w *seampb.Write, loading *bool) *seampb.Response {
	r.t.Helper()
	if ValidateWrite(w) != nil || w.Kind() == seampb.LoadWrite && !*loading {
		return nil
	}
	*loading = *loading && w.Kind() == seampb.LoadWrite
	check(r.t, Preread(r.batch, r.Tombstones, r.bounds, w))
	answer, saved := r.apply(w), r.Locks.Encode(nil)
	if loaded, _, err := locks.Decode(saved, 0); err != nil || !bytes.Equal(loaded.Encode(nil), saved) {
		r.t.Fatalf("after %.600v, the locks cannot be loaded: %v", w, err)
	}
	return answer
}

func (r *replica) readEverything() {
	r.read(r.Closed, &seampb.Read{Shape: seampb.Read_SCAN})
	r.collect(100, 100)
}

// hostileLog has a range take writes of every kind, of which some are mixed with another, or have a field changed. It returns them all.
func hostileLog(t testing.TB, seed uint64, length int) (log []*seampb.Write) {
	r, g, loading := newReplica(t), arbitrary.New(seed), true
	r.proposal.Strict = true
	draw := func(loads bool) *seampb.Write {
		w := &seampb.Write{Key: g.Key(), Mutation: new(seampb.Mutation)}
		switch id := requestRecordID(g.Key()[:g.IntN(2)]).ID; {
		case loads:
			w.Load = &seampb.Load{
				Versions: []*seampb.Item{{Key: g.Key(), Value: []byte("1"), Created: 1, Modified: 1 + g.Int64N(50), Version: 1}},
				Records:  []*seampb.RequestRecord{{Key: g.Key(), Id: id[:], Timestamp: 1 + g.Int64N(50), Data: UnknownRecord(nil, 0).Data}},
			}
		case g.IntN(8) == 0:
			w.Asks, w.RequestId = true, g.Key()[:g.IntN(2)]
		default:
			w = g.Next(min(r.Closed, 1<<40))
		}
		return w
	}
	for i := range length {
		w := draw(i < length/10)
		if g.IntN(5) == 0 {
			proto.Merge(w, draw(g.IntN(3) == 0))
		}
		if g.IntN(3) == 0 {
			changeAField(t, g, w)
		}
		log = append(log, w)
		g.Answered(w, r.take(w, &loading))
	}
	r.readEverything()
	return log
}

func changeAField(t testing.TB, g *arbitrary.Writes, w *seampb.Write) {
	var parts []protoreflect.Message
	check(t, protorange.Options{Stable: true}.Range(w.ProtoReflect(), func(p protopath.Values) error {
		if part, ok := p.Index(-1).Value.Interface().(protoreflect.Message); ok {
			parts = append(parts, part)
		}
		return nil
	}, nil))
	part := parts[g.IntN(len(parts))]
	field := part.Descriptor().Fields().Get(g.IntN(part.Descriptor().Fields().Len()))
	if field.IsList() || field.Message() != nil {
		part.Clear(field)
		return
	}
	var value any
	switch number := []int64{-1, 0, 1, 3, 1000, maxBorn, math.MaxInt64}[g.IntN(7)]; old := part.Get(field).Interface().(type) {
	case bool:
		value = !old
	case int64:
		value = number
	case uint64:
		value = uint64(number)
	case uint32:
		value = uint32(number)
	case protoreflect.EnumNumber:
		value = protoreflect.EnumNumber(g.IntN(7))
	case []byte:
		changed := append(bytes.Clone(old), 0)
		changed[g.IntN(len(changed))] = byte(number)
		value = changed[:max(len(changed)-g.IntN(3), 0)]
	default:
		return
	}
	part.Set(field, protoreflect.ValueOf(value))
}

func TestWhateverPassesValidationCanBeApplied(t *testing.T) {
	for seed := range uint64(100) {
		hostileLog(t, seed, 200)
	}
}

// FuzzSteps takes a whole log, so that a step can meet the locks and sessions that others have left.
func FuzzSteps(f *testing.F) {
	for seed := range uint64(10) {
		data, err := (&wire.Writes{Writes: hostileLog(f, seed, 20)}).MarshalVT()
		if check(f, err); len(data) < 8<<10 {
			f.Add(data)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		log := new(wire.Writes)
		if log.UnmarshalVT(data) != nil {
			return
		}
		r, loading := newReplica(t), true
		r.proposal.Strict = true
		for _, w := range log.Writes {
			r.take(w, &loading)
		}
		r.readEverything()
	})
}

// Commit ef3e152a let these into its logs.
func TestLoggedLoadThatAlsoAsksIsALoad(t *testing.T) {
	const version = `versions {key: "k" value: "v" version: 1 created: 1 modified: 1}`
	for load, want := range map[string]string{version: "v", version + ` records {key: "k" id: "1"}`: ""} {
		r, w := newReplica(t), parseRequest(t, `write {key: "k" asks: true request_id: "r" mutation {} load {`+load+`}}`).Write
		if e := ValidateLogged(w); e != nil {
			t.Fatal(e)
		}
		r.apply(w)
		r.Closed = 1
		r.expectValue("k", want)
	}
}
