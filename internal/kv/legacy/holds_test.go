package legacy

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/bystep"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Three attempts have reserved adds to one counter. The first is undecided, the second has committed and is
// not resolved, and the third is resolved and waits behind the others. Leaders finish them in either order.
func TestOpenAttemptsAreFinishedAsSessions(t *testing.T) {
	for _, backwards := range []bool{false, true} {
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		engine, err := mvcc.Open(vfs.NewMem(), "state", mvcc.Options{})
		check(err)
		defer engine.Close()
		b, data := engine.NewBatch(), &eval.State{Closed: 10}
		old := func(nonce uint64, c *oldpb.TxnCommand) {
			w := &oldpb.Write{Key: []byte("home"), Nonce: nonce, Born: 5, Mutation: new(oldpb.Mutation), Txn: c}
			_, err := Apply(b, data, Marked(0), wire.Encode(&oldpb.Writes{Writes: []*oldpb.Write{w}}))
			check(err)
		}
		for nonce, delta := range []int64{1, 20, 300} {
			legs := []*oldpb.Leg{{Key: []byte("counter"), Writes: []*oldpb.LegWrite{{Kind: oldpb.Step_ADD, Delta: delta}}}}
			if nonce == 1 {
				legs = append(legs, &oldpb.Leg{Key: []byte("id"), Index: 1, Name: &oldpb.Name{Fingerprint: 7, Date: 3}})
			}
			old(uint64(1+nonce), &oldpb.TxnCommand{Legs: legs, Home: []byte("home")})
		}
		old(2, &oldpb.TxnCommand{Kind: oldpb.TxnCommand_COMMIT, Outcome: &oldpb.Outcome{Timestamp: 20}, Held: []*oldpb.Leg{{Key: []byte("counter")}, {Key: []byte("id")}}})
		old(3, &oldpb.TxnCommand{Kind: oldpb.TxnCommand_RESOLVE, Outcome: &oldpb.Outcome{Timestamp: 30}})
		if data.Locks.Resolved(data.Closed) != 0 {
			t.Error("a range that is not converted vouches for some time")
		}
		_, err = Convert(b, nil, nil, data, Marked(0), new(wire.Convert))
		check(err)

		apply := func(w *seampb.Write) *seampb.Response {
			if invalid := eval.ValidateWrite(w); invalid != nil {
				t.Fatal(invalid)
			} else if w.Step.Unlocks() {
				check(Unlock(b, data, eval.Proposal{}, w.Step))
			}
			out := new(seampb.Response)
			_, err := eval.Write(b, data, keys.Span{}, eval.Proposal{}, w, out)
			check(err)
			return out
		}
		records := data.Locks.Records()
		for i := range records {
			if backwards {
				i = len(records) - 1 - i
			}
			if r := records[i]; r.Kind() == locks.Held {
				s := r.Session.Message()
				reply := apply(&seampb.Write{Key: s.Home, Step: &seampb.SessionStep{Kind: seampb.SessionStep_END, Session: s, Parts: r.Bare()}}).Step
				apply(&seampb.Write{Step: &seampb.SessionStep{Session: s, Parts: reply.Parts, Decision: reply.Decision}})
			}
		}
		next := bystep.New("home", 9)
		counter, id := bystep.Grant(apply(next.Lock("counter"))), bystep.Grant(apply(next.Lock("id")))
		if fingerprint, _, _ := steps.OpenRecord(id.Record); string(counter.Value) != "320" || counter.Modified != 30 || counter.Version != 2 || fingerprint != 7 {
			t.Errorf("the counter is %+v, and the request ID %+v", counter, id)
		}
	}
}
