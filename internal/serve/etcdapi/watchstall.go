package etcdapi

// A feed waits out any failure. But a watch need not wait for a lock on other keys, nor for a range that other nodes can reach.

import (
	"bytes"
	"context"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
)

const (
	// A reader is looked into once it has stood still for stallAfter.
	stallAfter = 2 * time.Second
	// If its ranges are silent, its clients are sent elsewhere after leaveAfter. A node
	// that reaches most others waits longer, since the range is then more likely lost than served out of its reach.
	leaveAfter, leaveMajorityAfter = 2 * askWithin, 6 * askWithin
)

// oversee runs for as long as a reader does.
func (s *Watches) oversee(ctx context.Context, r *reader) {
	var last int64
	for answered := time.Now(); sleep.For(ctx, stallAfter); {
		s.mu.Lock()
		moved := r.cursor != last
		last = r.cursor
		s.mu.Unlock()
		if moved || s.passLocks(ctx, r) {
			answered = time.Now()
		} else if silent := time.Since(answered); silent >= leaveMajorityAfter || silent >= leaveAfter && s.node.Outnumbered() {
			s.sendElsewhere(r)
		}
	}
}

// passLocks has the watches that an old lock does not concern share a feed that leaves it out. It reports whether the reader's ranges have answered.
func (s *Watches) passLocks(ctx context.Context, r *reader) bool {
	ctx, cancel := context.WithTimeout(ctx, stallAfter)
	defer cancel()
	locks, err := s.cluster.Locks(ctx, []byte(r.start), []byte(r.end))
	s.mu.Lock()
	defer s.mu.Unlock()
	span := keys.Span{Start: []byte(r.start), End: []byte(r.end)}
	for w := range r.watches {
		if gap := gapAround(w.span, locks); gap.Covers(w.span) && !gap.Covers(span) {
			s.leave(w)
			w.apart = gap
			s.join(w)
		}
	}
	return err == nil
}

// gapAround returns the keys between the old locks on either side of a span's start.
func gapAround(span keys.Span, locks []*seampb.Lock) (gap keys.Span) {
	for _, l := range locks {
		if l.Age < int64(stallAfter/2) {
			continue
		} else if bytes.Compare(l.Key, span.Start) > 0 {
			gap = gap.Intersect(keys.Span{End: l.Key})
		} else if end := (seampb.Part{Key: l.Key, End: l.End}).Span().End; !keys.Before(span.Start, end) {
			gap = gap.Intersect(keys.Span{Start: end})
		} else {
			return keys.Span{} // it is locked itself, so it may as well stay
		}
	}
	return gap
}

func (s *Watches) sendElsewhere(r *reader) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for w := range r.watches {
		w.stream.unserved.Store(new("the node does not reach a watched range"))
	}
}
