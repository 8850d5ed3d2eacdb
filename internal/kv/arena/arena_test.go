package arena

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/invariant"
)

func encode(requests ...*seampb.Request) (data []byte) {
	for _, r := range requests {
		more, _ := r.MarshalVT()
		data = append(data, more...)
	}
	return data
}

func write(m *seampb.Mutation) *seampb.Request {
	return &seampb.Request{Tag: 7, Write: &seampb.Write{Key: []byte("key"), Nonce: 1, Born: 2, RequestId: []byte("id"), Date: 3, Mutation: m}}
}

var (
	get    = &seampb.Request{Tag: 1, Read: &seampb.Read{Key: []byte("key"), Witnessed: true, MoreWitnesses: 1}}
	absent = &seampb.Condition{Target: seampb.Condition_VERSION}
	swap   = write(&seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte("new"), Conditions: []*seampb.Condition{{Value: []byte("old")}}})

	plain = []*seampb.Request{
		get, swap,
		{Read: &seampb.Read{Key: []byte("key"), Mode: seampb.Read_AT, Timestamp: 5, Confirmed: true}},
		write(&seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: -1, Floor: new(int64)}),
		write(&seampb.Mutation{Kind: seampb.Mutation_PUT, Value: bytes.Repeat([]byte("v"), 4000)}),
		write(&seampb.Mutation{Conditions: []*seampb.Condition{absent, {Number: 1}}, Otherwise: &seampb.Mutation{Kind: seampb.Mutation_DELETE}}),
	}
	others = [][]byte{
		nil, {0xff},
		encode(write(nil)),
		encode(write(&seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN})),
		encode(write(&seampb.Mutation{Value: make([]byte, Largest)})),
		encode(&seampb.Request{Read: &seampb.Read{Shape: seampb.Read_SCAN}}),
		encode(&seampb.Request{RangeOp: &seampb.RangeOp{}}),
		encode(get, swap),
		encode(swap, &seampb.Request{Write: &seampb.Write{Load: &seampb.Load{}}}),
	}
)

func TestOnlyPlainRequestsGetRooms(t *testing.T) {
	for _, want := range plain {
		if got, ok := Decode(encode(want)); !ok || !got.EqualVT(want) {
			t.Errorf("%v became %v", want, got.Request)
		}
	}
	for _, data := range others {
		if got, ok := Decode(data); ok {
			t.Errorf("%.100v has an arena", got.Request)
		}
	}
}

func FuzzDecodeAgreesWithTheGeneratedCode(f *testing.F) {
	for _, r := range plain {
		f.Add(encode(r))
	}
	for _, data := range others {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		sent := slices.Clone(data)
		got, ok := Decode(sent)
		if !ok {
			return
		}
		defer got.Arena.Release()
		clear(sent) // the connection's buffer is used again
		got.Arena.Reply().Item.Value = append(got.Arena.reply.Item.Value, "a value"...)
		if want := new(seampb.Request); want.UnmarshalVT(data) != nil || !got.EqualVT(want) {
			t.Errorf("got %v, want %v", got.Request, want)
		}
	})
}

func TestReleasedRoomHoldsNothing(t *testing.T) {
	for _, r := range plain {
		got, _ := Decode(encode(r))
		if r.Read != nil {
			reply := got.Arena.Reply()
			reply.Response.Item, reply.Item.Value = &reply.Item, append(reply.Item.Value, "secret"...)
		}
		if r.Read.GetWitnessed() {
			claim := got.Arena.Claim()
			claim.Witnesses = append(claim.Witnesses, 1)
		}
		got.Arena.wipe()
		if long := got.Arena.long; slices.ContainsFunc(long[:cap(long)], func(b byte) bool { return b != 0 }) {
			t.Errorf("%.100q is left", long[:cap(long)])
		}
		got.Arena.wipe() // as after a request that is short
		if !reflect.ValueOf(got.Arena).Elem().IsZero() {
			t.Errorf("something is left of %.100v", r)
		}
	}
}

func panics(f func()) (did bool) {
	defer func() { did = recover() != nil }()
	f()
	return false
}

func TestArenaIsReleasedOnlyOnce(t *testing.T) {
	got, _ := Decode(encode(swap))
	got.Arena.retire()
	defer func() {
		// Wiping it again may panic too, but only by chance.
		if why, _ := recover().(string); !strings.Contains(why, "released twice") {
			t.Error("it was released again")
		}
	}()
	got.Arena.retire()
}

func TestThoroughBuildShowsAUseAfterRelease(t *testing.T) {
	for _, r := range plain {
		for _, written := range []bool{false, true} {
			got, _ := Decode(encode(r))
			key := got.Read.GetKey()
			if key == nil {
				key = got.Write.Key
			}
			if got.Arena.retire(); (key[0] == poison) != invariant.Thorough {
				t.Errorf("the key of %.100v reads as %q", r, key)
			}
			if written {
				key[0] = 'k'
			}
			if noticed := panics(func() { got.Arena.reuse() }); noticed != (written && invariant.Thorough) {
				t.Errorf("the key of %.100v was written: %v; that was noticed: %v", r, written, noticed)
			}
		}
	}
}
