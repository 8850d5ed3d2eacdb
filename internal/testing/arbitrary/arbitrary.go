// Package arbitrary makes what a hostile caller might send: single writes, and the steps of
// transactions in any order.
package arbitrary

import (
	"fmt"
	"math/rand/v2"

	"github.com/seamkv/seam/api/seampb"
)

// Keys are all that the writes give values to.
var Keys = []string{"a", "b", "c"}

// Writes makes writes whose keys, nonces and timestamps are few, so that they meet.
type Writes struct {
	*rand.Rand
	// OnlyAdds makes every leg one that can share its key.
	OnlyAdds  bool
	now, born int64
}

// New returns the writes of a seed.
func New(seed uint64) *Writes {
	return &Writes{Rand: rand.New(rand.NewPCG(seed, 0)), OnlyAdds: seed%5 == 0}
}

// Key returns one of Keys.
func (g *Writes) Key() []byte  { return []byte(Keys[g.IntN(len(Keys))]) }
func (g *Writes) stamp() int64 { return max(g.now+2-g.Int64N(6), 1) }

func (g *Writes) value() []byte {
	if g.IntN(20) == 0 {
		return make([]byte, 64<<10) // which the cache does not keep
	}
	return fmt.Append(nil, g.IntN(100))
}

// Next returns a write for a range whose time is about now. It may be invalid.
func (g *Writes) Next(now int64) *seampb.Write {
	g.now = now
	if g.born == 0 || g.IntN(12) == 0 {
		g.born = g.stamp()
	}
	w := &seampb.Write{Key: g.Key(), Nonce: 1 + g.Uint64N(2), Born: g.born + g.Int64N(6)/5, Replay: g.IntN(3) == 0, Mutation: new(seampb.Mutation)}
	c := new(seampb.TxnCommand)
	switch n := g.IntN(20); {
	case n < 6:
		c.Legs, c.Home, c.Insists = g.legs(), g.Key(), g.IntN(2) == 0
	case n < 10:
		if c.Kind, c.Legs, c.Outcome = seampb.TxnCommand_COMMIT, g.legs(), g.outcome(); g.IntN(2) == 0 {
			c.Held = []*seampb.Leg{{Key: g.Key()}}
		}
	case n < 15:
		c.Kind, c.Outcome = seampb.TxnCommand_RESOLVE, g.outcome()
	case n < 16:
		if c.Kind = seampb.TxnCommand_INQUIRE; g.IntN(3) == 0 {
			c.Kind, c.Legs, c.Outcome = seampb.TxnCommand_AWAIT, g.legs(), g.outcome()
		}
	case n < 17:
		c.Kind, c.Closed, c.Unrepeated = seampb.TxnCommand_CLOSE, []*seampb.Attempt{{Nonce: w.Nonce, Born: w.Born}}, g.IntN(2) == 0
	default:
		w.Mutation = []*seampb.Mutation{
			{Kind: seampb.Mutation_PUT, Value: g.value()}, {Kind: seampb.Mutation_ADD, Delta: 1}, {Kind: seampb.Mutation_TOUCH},
			{Kind: seampb.Mutation_DELETE}, {Kind: seampb.Mutation_DELETE_SPAN, End: []byte("d")},
		}[g.IntN(5)]
		if w.WantPrevious = g.IntN(2) == 0; g.IntN(3) == 0 {
			w.RequestId, w.Date = g.Key(), w.Born*g.Int64N(2)
		}
		return w
	}
	w.Txn = c
	return w
}

func (g *Writes) outcome() *seampb.Outcome {
	switch g.IntN(8) {
	case 0:
		return nil
	case 1:
		return &seampb.Outcome{Timestamp: g.stamp(), Failed: []*seampb.CheckID{{Block: 1}}}
	}
	return &seampb.Outcome{Timestamp: g.stamp()}
}

func (g *Writes) legs() (legs []*seampb.Leg) {
	for i := range uint32(1 + g.IntN(2)) {
		l := &seampb.Leg{Key: g.Key(), Index: i}
		if legs = append(legs, l); g.OnlyAdds {
			l.Writes = []*seampb.LegWrite{{Kind: seampb.Step_ADD, Delta: 1 + g.Int64N(100)}}
			continue
		}
		if g.IntN(3) == 0 {
			l.End = append(g.Key(), 'z')
		} else if g.IntN(8) == 0 {
			l.Name = &seampb.Name{Fingerprint: g.Uint64N(2), Date: g.Int64N(2) * g.born}
		}
		for range []int{0, 1, 1, 1, 1, 2}[g.IntN(6)] {
			w := &seampb.LegWrite{Kind: seampb.Step_DELETE}
			if l.Writes = append(l.Writes, w); !l.IsSpan() {
				w.Kind, w.Value, w.Delta = seampb.Step_PUT+seampb.Step_Kind(g.IntN(4)), g.value(), g.Int64N(20)-5
			}
			if g.IntN(8) == 0 {
				w.Floor, w.Guard = new(int64), []int32{g.Int32N(3) - 1}
			}
		}
		if g.IntN(6) == 0 {
			written := &seampb.Condition{Target: seampb.Condition_VERSION, Relation: seampb.Condition_GREATER, Number: g.Int64N(3)}
			l.Report, l.Checks = seampb.Leg_Report(g.IntN(4)), []*seampb.LegCheck{{Id: &seampb.CheckID{Block: 1}, Condition: written}}
		}
	}
	return legs
}
