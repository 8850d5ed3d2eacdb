package txn

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// closeEvery is how long a Close is kept for a Commit to carry it; at most twice that.
const closeEvery = 400 * time.Millisecond

// closer saves up the decisions whose holds have all been resolved, by their home ranges.
// A Close that goes astray costs the home's leader some work, and nothing else.
//
// A Close passes on the ranges' word that the holds are resolved, which a restore can undo. So it
// names the incarnations that were heard of before its Resolves, however it travels (R30).
type closer struct {
	mu      sync.Mutex
	byRange map[uint64]closings
	ticking bool
}

type closings struct {
	home     []byte
	attempts []*seampb.Attempt
	heard    Heard
	// stale is set once they have seen a flush.
	stale bool
}

// close lets a home forget a decision (R30). repeated is set if a copy of its Commit may be on its way.
func (co *Coordinator) close(attempt id, home []byte, homeRange uint64, heard Heard, repeated bool) {
	closed := &seampb.Attempt{Nonce: attempt.nonce, Born: attempt.born}
	if repeated {
		co.sendClose(closings{home: home, attempts: []*seampb.Attempt{closed}, heard: heard}, false)
		return
	}
	c := &co.closer
	c.mu.Lock()
	if c.byRange == nil {
		c.byRange = map[uint64]closings{}
	}
	saved, tick := c.byRange[homeRange], !c.ticking
	var displaced closings
	if !maps.Equal(saved.heard, heard) {
		displaced, saved = saved, closings{}
	}
	c.byRange[homeRange], c.ticking = closings{home, append(saved.attempts, closed), heard, saved.stale}, true
	c.mu.Unlock()
	if len(displaced.attempts) > 0 {
		co.sendClose(displaced, true)
	}
	if tick {
		co.cluster.After(closeEvery, func() { co.flushCloses(false) })
	}
}

func (co *Coordinator) sendClose(c closings, unrepeated bool) {
	w := id{c.attempts[0].Nonce, c.attempts[0].Born}.step(seampb.TxnCommand_CLOSE, c.home)
	w.Txn.Closed, w.Txn.Unrepeated = c.attempts, unrepeated
	co.finishing.Add(1)
	pass(co.cluster, w, c.heard, func(*seampb.Response, error) { co.finishing.Add(-1) })
}

// take returns what a Commit to a range should carry, if it names the incarnations in heard.
func (c *closer) take(homeRange uint64, heard Heard) []*seampb.Attempt {
	c.mu.Lock()
	defer c.mu.Unlock()
	saved := c.byRange[homeRange]
	if !maps.Equal(saved.heard, heard) {
		return nil
	}
	delete(c.byRange, homeRange)
	return saved.attempts
}

// flushCloses sends all of them, or is the tick that sends those that no Commit has come for.
func (co *Coordinator) flushCloses(all bool) {
	c := &co.closer
	var due []closings
	c.mu.Lock()
	for _, homeRange := range slices.Sorted(maps.Keys(c.byRange)) {
		if saved := c.byRange[homeRange]; all || saved.stale {
			due = append(due, saved)
			delete(c.byRange, homeRange)
		} else {
			saved.stale = true
			c.byRange[homeRange] = saved
		}
	}
	again := !all && len(c.byRange) > 0
	c.ticking = again || all && c.ticking
	c.mu.Unlock()
	for _, saved := range due {
		co.sendClose(saved, true)
	}
	if again {
		co.cluster.After(closeEvery, func() { co.flushCloses(false) })
	}
}
