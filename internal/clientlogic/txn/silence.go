package txn

import (
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// A transaction that lingers may be waiting for one key, or for a whole range. So each range that has kept one waiting is
// probed, with a step that holds nothing and waits for no key. While that goes unanswered the range is silent, and new
// transactions that need it stay in the client. They could only take holds elsewhere, and would all arrive together when it is back.

// watched is a Caller that knows which of its steps have not been answered.
type watched struct {
	Caller
	mu      sync.Mutex
	pending []*seampb.Write
}

func (c *watched) Send(w *seampb.Write, then func(*seampb.Response, error)) {
	c.Caller.Send(w, c.watch(w, then))
}

func (c *watched) Pass(w *seampb.Write, heard Heard, then func(*seampb.Response, error)) {
	pass(c.Caller, w, heard, c.watch(w, then))
}

// watch counts a step as pending until the function that it returns is called.
func (c *watched) watch(w *seampb.Write, then func(*seampb.Response, error)) func(*seampb.Response, error) {
	c.mu.Lock()
	c.pending = append(c.pending, w)
	c.mu.Unlock()
	return func(resp *seampb.Response, err error) {
		c.mu.Lock()
		c.pending = slices.DeleteFunc(c.pending, func(p *seampb.Write) bool { return p == w })
		c.mu.Unlock()
		then(resp, err)
	}
}

// awaited returns the keys to which those steps were sent.
func (c *watched) awaited() (keys [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range c.pending {
		keys = append(keys, w.Key)
	}
	return keys
}

// A probe asks whether a range is there. It is guarded by the window's lock.
type probe struct {
	// of is the key's range, as the routes had it when the probe was sent.
	of   *seampb.Descriptor
	key  []byte
	sent time.Duration
	// silent is set once it has gone unanswered for a period.
	silent bool
}

// waitsForSilence reports whether a lingering transaction is waiting for a silent range. It has the others probed.
func (co *Coordinator) waitsForSilence(t *transaction, now time.Duration) (silent bool) {
	w := &co.window
	for _, key := range t.caller.awaited() {
		of := co.cluster.Range(key)
		if of == nil {
			continue
		}
		p := w.probes[of.Id]
		if p == nil {
			p = &probe{of: of, key: key, sent: now}
			w.probes[of.Id] = p
			co.cluster.After(0, func() { co.sendProbe(p) })
		}
		silent = silent || p.silent
	}
	return silent
}

// reviewProbes finds which are silent. One whose route has changed may be waiting for another range than it blames.
func (co *Coordinator) reviewProbes(now time.Duration) {
	w := &co.window
	for _, p := range w.probes {
		if of := co.cluster.Range(p.key); of.GetId() != p.of.Id || of.GetGeneration() != p.of.Generation {
			w.endProbe(p)
		} else if now-p.sent >= w.length() {
			p.silent = true
		}
	}
}

// endProbe lets in what has waited, by degrees, since other clients have waited too.
func (w *window) endProbe(p *probe) {
	if delete(w.probes, p.of.Id); p.silent {
		w.base, w.queue, w.parked = leastWindow, append(w.parked, w.queue...), nil
	}
}

// needsSilence reports whether any of a transaction's legs begins in a silent range.
func (co *Coordinator) needsSilence(t *transaction) bool {
	probes := co.window.probes
	return len(probes) > 0 && slices.ContainsFunc(t.legs, func(l *seampb.Leg) bool {
		p := probes[co.cluster.Range(l.Key).GetId()]
		return p != nil && p.silent
	})
}

// sendProbe sends a Close of nothing, which a leader that has its majority answers at once.
func (co *Coordinator) sendProbe(p *probe) {
	co.cluster.Send(id{nonce: 1, born: 1}.step(seampb.TxnCommand_CLOSE, p.key), func(_ *seampb.Response, err error) {
		w := &co.window
		w.mu.Lock()
		defer w.mu.Unlock()
		switch {
		case w.probes[p.of.Id] != p: // it has been ended
		case err != nil && len(w.parked) > 0:
			co.cluster.After(queueTime, func() { co.sendProbe(p) })
		default:
			w.endProbe(p)
		}
	})
}
