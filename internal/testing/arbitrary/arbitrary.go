// Package arbitrary makes what a hostile caller might send: single writes, and the steps of
// sessions in any order.
package arbitrary

import (
	"fmt"
	"math/rand/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/bystep"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Keys are all that the writes give values to.
var Keys = []string{"a", "b", "c"}

// Writes makes writes whose keys, nonces and timestamps are few, so that they meet.
type Writes struct {
	*rand.Rand
	now, born int64
	// granted and opened are those that answers have told of.
	granted []granted
	opened  []*seampb.Session
}

type granted struct {
	session *seampb.Session
	steps.Part
}

// New returns the writes of a seed.
func New(seed uint64) *Writes {
	return &Writes{Rand: rand.New(rand.NewPCG(seed, 0))}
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
	if g.IntN(4) > 0 {
		return g.step()
	}
	w := &seampb.Write{Key: g.Key(), Nonce: 1 + g.Uint64N(2), Born: g.born + g.Int64N(6)/5, Replay: g.IntN(3) == 0}
	w.Mutation = []*seampb.Mutation{
		{Kind: seampb.Mutation_PUT, Value: g.value()}, {Kind: seampb.Mutation_ADD, Delta: 1}, {Kind: seampb.Mutation_TOUCH},
		{Kind: seampb.Mutation_DELETE}, {Kind: seampb.Mutation_DELETE_SPAN, End: []byte("d")},
	}[g.IntN(5)]
	if w.WantPrevious = g.IntN(2) == 0; g.IntN(3) == 0 {
		w.RequestId, w.Date = g.Key(), w.Born*g.Int64N(2)
	}
	return w
}

// Answered takes the response to a write, so that later steps can name what it has granted or opened.
func (g *Writes) Answered(w *seampb.Write, r *seampb.Response) {
	if r.GetStep() == nil {
		return
	}
	if w.Step.Kind == seampb.SessionStep_OPEN {
		named := w.Step.Session.CloneVT()
		named.Opened, g.opened = r.Timestamp, append(g.opened, named)
	}
	rest := w.Step.Locks
	for grant := range steps.Grants(r.Step.Grants) {
		var l steps.Lock
		if l, rest = steps.FirstLock(rest); grant.Status == steps.Granted {
			g.granted = append(g.granted, granted{w.Step.Session, steps.Part{Extent: steps.Extent{Key: l.Key, End: grant.End}, Grant: grant.Timestamp}})
		}
	}
}

// lately returns one of the last few.
func lately[T any](g *Writes, list []T) T { return list[len(list)-1-g.IntN(min(len(list), 4))] }

func (g *Writes) step() *seampb.Write {
	s := bystep.New(string(g.Key()), 1+g.Uint64N(2))
	if len(g.opened) > 0 && g.IntN(4) > 0 {
		s.Session = lately(g, g.opened)
	}
	var parts []steps.Part
	for len(g.granted) > 0 && len(parts) < 3 && g.IntN(4) > 0 {
		held := lately(g, g.granted)
		s.Session, parts = held.session, append(parts, g.change(held.Part))
	}
	if g.IntN(4) == 0 {
		w := s.AtHome(seampb.SessionStep_Kind(1+g.IntN(4)), parts...)
		w.Step.Batch, w.Step.Unfinished = 1+g.Uint64N(4), []uint64{g.Uint64N(3)}
		return w
	}
	var extents []string
	for _, key := range Keys {
		if n := g.IntN(12); n < 3 {
			extents = append(extents, key)
		} else if n == 3 {
			extents = append(extents, key+".."+string(g.Key())+"z")
		}
	}
	if len(parts)+len(extents) == 0 {
		extents = Keys
	}
	w := s.Exchange(parts, steps.Flags(g.IntN(128)), extents...)
	if g.IntN(3) == 0 {
		w.Key = g.Key()
	}
	return w
}

// change fills in a part, or leaves it bare.
func (g *Writes) change(p steps.Part) steps.Part {
	for at := p.Grant; g.IntN(3) > 0; {
		at += []int64{0, 1, 1, 1, 1, 1, 1, 9}[g.IntN(8)]
		c := bystep.Delete(at)
		if p.IsSpan() {
			c.Extent = p.Extent
		} else if g.IntN(4) > 0 {
			c = []steps.Change{bystep.Put(at, string(g.value())), bystep.Record(at)}[g.IntN(5)/4]
		}
		p.Through, p.Changes = at, steps.AppendChange(p.Changes, c)
	}
	return p
}
