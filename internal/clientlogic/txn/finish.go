package txn

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// Closes are saved up for this long, or until there are this many.
const (
	closeEvery = 250 * time.Millisecond
	maxCloses  = 4096
)

// firstRange cuts legs, which are in order, where the cached range of the first one ends.
func (co *Coordinator) firstRange(legs []*seampb.Leg) (part, rest []*seampb.Leg) {
	if len(legs) == 1 && !legs[0].IsSpan() {
		return legs, nil
	}
	end := co.cluster.Range(legs[0].Key).GetEnd()
	return clip(legs, keys.Span{End: end}), beyond(legs, end)
}

// beyond returns what a range that has an end has left of some legs.
func beyond(legs []*seampb.Leg, end []byte) []*seampb.Leg {
	if len(end) == 0 {
		return nil
	}
	return clip(legs, keys.Span{Start: end})
}

func clip(legs []*seampb.Leg, span keys.Span) (within []*seampb.Leg) {
	for _, l := range legs {
		if l = l.Clip(span); l != nil {
			within = append(within, l)
		}
	}
	return within
}

// bare returns just where legs are.
func bare(legs []*seampb.Leg) []*seampb.Leg {
	list, copies := make([]*seampb.Leg, len(legs)), make([]seampb.Leg, len(legs))
	for i, l := range legs {
		c := &copies[i]
		list[i], c.Key, c.End = c, l.Key, l.End
	}
	return list
}

// A resolution tells the ranges of some legs what became of an attempt.
type resolution struct {
	co *Coordinator
	id
	// outcome is nil if it has aborted.
	outcome *seampb.Outcome
	awaited atomic.Int32
	failed  atomic.Bool
	then    func(ok bool)
}

// abort drops the holds of an attempt that will never commit.
func (co *Coordinator) abort(attempt id, legs []*seampb.Leg) {
	co.resolve(attempt, legs, nil, func(bool) {})
}

// resolve tells then whether every key of the legs is known to be resolved.
func (co *Coordinator) resolve(attempt id, legs []*seampb.Leg, outcome *seampb.Outcome, then func(ok bool)) {
	r := &resolution{co: co, id: attempt, outcome: outcome, then: then}
	r.awaited.Store(1)
	r.send(legs)
}

// send goes on with some legs, in place of a Resolve that was awaited.
func (r *resolution) send(legs []*seampb.Leg) {
	for len(legs) > 0 {
		var part []*seampb.Leg
		part, legs = r.co.firstRange(legs)
		w := r.step(seampb.TxnCommand_RESOLVE, part[0].Key)
		w.Txn.Outcome = r.outcome
		r.awaited.Add(1)
		r.co.finish(w, func(resp *seampb.Response, err error) {
			if err != nil {
				r.failed.Store(true)
			}
			r.send(beyond(part, resp.GetResume()))
		})
	}
	if r.awaited.Add(-1) == 0 {
		r.then(!r.failed.Load())
	}
}

// A closing is a decision whose holds have all been resolved.
type closing struct {
	id
	home []byte
	// repeated is set if a copy of its Commit may be on its way.
	repeated bool
}

type closer struct {
	mu    sync.Mutex
	saved []closing
}

func (co *Coordinator) close(c closing) {
	if c.repeated {
		co.finish(c.command(), func(*seampb.Response, error) {})
		return
	}
	co.closer.mu.Lock()
	co.closer.saved = append(co.closer.saved, c)
	count := len(co.closer.saved)
	co.closer.mu.Unlock()
	if count == 1 {
		co.cluster.After(closeEvery, co.flushCloses)
	} else if count == maxCloses {
		co.cluster.After(0, co.flushCloses)
	}
}

func (c closing) command() *seampb.Write {
	w := c.step(seampb.TxnCommand_CLOSE, c.home)
	w.Txn.Closed, w.Txn.Unrepeated = []*seampb.Attempt{{Nonce: c.nonce, Born: c.born}}, !c.repeated
	return w
}

// flushCloses sends one Close to each range.
func (co *Coordinator) flushCloses() {
	co.closer.mu.Lock()
	saved := co.closer.saved
	co.closer.saved = nil
	co.closer.mu.Unlock()

	var writes []*seampb.Write
	byRange := map[uint64]*seampb.TxnCommand{}
	for _, c := range saved {
		rangeID := co.cluster.Range(c.home).GetId()
		if command := byRange[rangeID]; command != nil && rangeID != 0 {
			command.Closed = append(command.Closed, &seampb.Attempt{Nonce: c.nonce, Born: c.born})
			continue
		}
		w := c.command()
		writes, byRange[rangeID] = append(writes, w), w.Txn
	}
	for _, w := range writes {
		co.finish(w, func(*seampb.Response, error) {})
	}
}
