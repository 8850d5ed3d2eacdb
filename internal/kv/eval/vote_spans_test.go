package eval

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestSpansThatOverlapVoteAsEachWouldAlone(t *testing.T) {
	const size = 24
	rng := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		r, versions := newReplica(t), make([]int64, size)
		for range size {
			i := rng.IntN(size)
			r.do(numbered(i), put("v"))
			versions[i]++
		}
		c := new(seampb.TxnCommand)
		var failing, occupied []uint32
		for index := range 2 + rng.Uint32N(3) {
			from := rng.IntN(size)
			to := from + 1 + rng.IntN(size-from)
			l := &seampb.Leg{Key: []byte(numbered(from)), End: []byte(numbered(to)), Index: index}
			if to == size {
				l.End = []byte{}
			}
			most := slices.Max(versions[from:to])
			for below := range 1 + rng.Uint32N(2) {
				id := &seampb.CheckID{Block: 2*index + below}
				fewer := &seampb.Condition{Target: seampb.Condition_VERSION, Relation: seampb.Condition_LESS, Number: 1 + rng.Int64N(3)}
				if l.Checks = append(l.Checks, &seampb.LegCheck{Id: id, Condition: fewer}); most >= fewer.Number {
					failing = append(failing, id.Block)
				}
			}
			if c.Legs = append(c.Legs, l); most > 0 {
				occupied = append(occupied, index)
			}
		}
		vote := r.apply(&seampb.Write{Nonce: 1, Born: 1, Mutation: new(seampb.Mutation), Txn: c}).Txn.Outcome
		var failed []uint32
		for _, id := range vote.Failed {
			failed = append(failed, id.Block)
		}
		slices.Sort(failed)
		if slices.Sort(vote.Occupied); !slices.Equal(failed, failing) || !slices.Equal(vote.Occupied, occupied) {
			t.Fatalf("versions %v and legs %v: the vote is %v", versions, c.Legs, vote)
		}
	}
}
