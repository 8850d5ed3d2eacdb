package txn

import (
	"sync/atomic"
	"time"
)

// A hold says how long it should be left to its coordinator. Too little, and a slow caller never
// commits. But it is also how long others wait if the caller dies, and an attempt that is slow
// may only have waited for others. So more than politePatience takes more than politeBars bars.
const (
	// usualPatience is what a leader gives a hold that asks for no more.
	usualPatience  = 150 * time.Millisecond
	politePatience = 350 * time.Millisecond
	politeBars     = 2
)

// pace is how slow a process's attempts are. An update that is lost in a race does no harm.
type pace struct {
	// usual is about how long one has lately taken to commit.
	usual atomic.Int64
	// proven is what a transaction needed, until another shows that less will do.
	proven atomic.Int64
}

func (p *pace) patience() time.Duration {
	return max(min(4*time.Duration(p.usual.Load()), politePatience), time.Duration(p.proven.Load()))
}

// committed takes an attempt that held some keys.
func (p *pace) committed(took, patience time.Duration, bars int) {
	usual := p.usual.Load()
	p.usual.Store(usual + (min(int64(took), 2*usual+int64(usualPatience))-usual)/16)
	if bars > politeBars {
		p.proven.Store(int64(min(patience, 2*took)))
	} else if p.proven.Load() > int64(2*took) {
		p.proven.Store(int64(2 * took))
	}
}

// patienceAfter returns what to ask for when a transaction has been barred so many times, perhaps for being slow.
func patienceAfter(bars int, took, patience time.Duration) time.Duration {
	more := min(2*max(patience, usualPatience), 2*took)
	if bars <= politeBars {
		more = min(more, politePatience)
	}
	return max(patience, more)
}
