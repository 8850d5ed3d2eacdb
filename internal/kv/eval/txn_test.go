package eval

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/holds"
)

// Every replica applies whatever steps a client can get past Validate, so none may crash one, or
// leave holds that a snapshot could not carry.
func FuzzSteps(f *testing.F) {
	var seeds [][]byte
	for _, text := range []string{
		`legs {key: "c" writes {kind: ADD delta: -1 floor: -5}} legs {key: "d" index: 1 name {} writes {kind: TOUCH}} home: "z"`,
		`legs {key: "b" end: "" checks {id {block: 1} condition {}} writes {kind: DELETE guard: -1}} insists: true`,
		`kind: COMMIT legs {key: "c" writes {kind: ADD delta: 2}} held {key: "z"} outcome {timestamp: 9 failed {block: 1}}`,
		`kind: COMMIT legs {key: "c" report: VALUE writes {kind: PUT value: "x"}}`,
		`kind: RESOLVE outcome {timestamp: 50}`,
		`kind: INQUIRE`,
		`kind: CLOSE closed {nonce: 1 born: 1}`,
	} {
		var c seampb.TxnCommand
		check(f, prototext.Unmarshal([]byte(text), &c))
		data, _ := c.MarshalVT()
		seeds = append(seeds, data)
	}
	for i, first := range seeds[:2] {
		for j, second := range seeds {
			f.Add(first, second, seeds[4], uint8(i+j))
		}
	}
	f.Fuzz(func(t *testing.T, first, second, third []byte, nonces uint8) {
		r := newReplica(t)
		r.bounds = keys.Span{Start: []byte("b"), End: []byte("y")}
		for i, data := range [][]byte{first, second, third} {
			w := &seampb.Write{Key: []byte("c"), Mutation: &seampb.Mutation{}, Nonce: 1 + uint64(nonces>>i&1), Born: 1, Txn: new(seampb.TxnCommand)}
			if w.Txn.UnmarshalVT(data) == nil && ValidateWrite(w) == nil {
				r.apply(w)
			}
		}
		_, _, err := holds.Decode(r.Holds.Encode(nil))
		check(t, err)
		r.get("c")
	})
}

// A late one keeps the collection under way from dropping any. If all counted, a queue that
// is trimmed by transactions would keep every tombstone for ever.
func TestOnlyASpanDeleteBeneathTheThresholdIsLate(t *testing.T) {
	r := newReplica(t)
	for i := range 2 * maxPointDeletes {
		r.do(numbered(i), put("v"))
	}
	step := func(c *seampb.TxnCommand) *seampb.Outcome {
		return r.apply(&seampb.Write{Nonce: 1, Born: 1, Mutation: new(seampb.Mutation), Txn: c}).Txn.Outcome
	}
	for late := range 2 {
		trim := &seampb.Leg{Key: []byte("k"), End: []byte("l"), Writes: []*seampb.LegWrite{{Kind: seampb.Step_DELETE}}}
		decided := step(&seampb.TxnCommand{Legs: []*seampb.Leg{trim}}).Timestamp + 1
		r.Closed, r.GCThreshold = decided, decided-1+int64(late)
		step(&seampb.TxnCommand{Kind: seampb.TxnCommand_RESOLVE, Outcome: &seampb.Outcome{Timestamp: decided}})
		if r.Tombstones.Len() != late+1 || r.LateTombstones != late {
			t.Fatalf("%d of %d tombstones are late, and %d should be", r.LateTombstones, r.Tombstones.Len(), late)
		}
	}
}

func named(key string) *seampb.Leg {
	return &seampb.Leg{Key: []byte(key), Name: &seampb.Name{Fingerprint: 7}}
}

// The first attempt has committed, and its Resolve is late. The range has meanwhile run out of room for request IDs.
func TestRepeatIsNotRefusedWhileTheFirstHoldsItsID(t *testing.T) {
	r := newReplica(t)
	first, repeat := steps{r, 1}, steps{r, 2}
	vote := first.prepare(named("id"))
	r.proposal.NamesFull = true
	if reply := repeat.send(seampb.TxnCommand_PREPARE, nil, named("id")); reply != nil {
		t.Errorf("the repeat does not wait, and is answered %v", reply)
	}
	first.resolve(vote + 1)
	if reply := repeat.send(seampb.TxnCommand_PREPARE, nil, named("id")); reply.GetStatus() != seampb.TxnReply_REPLAY {
		t.Errorf("after the Resolve, the repeat is answered %v", reply)
	}
}
