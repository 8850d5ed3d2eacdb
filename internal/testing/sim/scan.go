package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/idle"
	"github.com/seamkv/seam/internal/client/scan"
)

// Scan reads a span of any number of ranges, with the Go client's own logic. The
// caller sets all of s but its Cluster, Begin and Take. The call's response holds the
// whole result, which is judged as one read, besides each answer that went into it.
func (c *Cluster) Scan(s *scan.Scan, limit time.Duration, then func(*seampb.Response)) *Call {
	read := &seampb.Read{Key: s.Span.Start, End: s.Span.End, Shape: s.Shape, Mode: s.Mode, Timestamp: s.Timestamp, Reverse: s.Reverse}
	call, whole := c.newCall(&seampb.Request{Read: read}, then), new(seampb.Response)
	// Later pages may be read at the timestamp, so it must be current for them too.
	beyond := c.history.BeginRead(&seampb.Read{Key: read.Key, End: read.End, Shape: seampb.Read_BOUNDS, Mode: s.Mode, Timestamp: s.Timestamp})
	call.read.Snapshot, beyond.Snapshot = s.Snapshot, s.Snapshot

	s.Begin = func() {
		if s.Streaming && len(whole.Items) > 0 {
			c.Failf("a scan%s takes back what it has streamed", fields(call.Request))
		}
		whole.Reset()
	}
	s.Take = func(response *seampb.Response) bool {
		whole.Items, whole.Count = append(whole.Items, response.Items...), whole.Count+response.Count
		return true
	}
	c.runScanner(limit, func(via scan.Cluster) {
		s.Cluster = via
		if err := s.Run(); err != nil {
			if errors.Is(err, scan.ErrTooBusy) {
				c.counts.BusyScans++
			}
			call.finish(&seampb.Response{Error: &seampb.Error{Message: err.Error()}})
			return
		}
		if whole.Timestamp, whole.Whole = s.Timestamp, true; s.Want > 0 && len(whole.Items) >= s.Want {
			whole.Items = whole.Items[:s.Want]
			if last := whole.Items[s.Want-1].Key; !s.Reverse {
				whole.Resume = keys.Next(last)
			} else if !bytes.Equal(last, s.Span.Start) {
				whole.Resume = last
			}
		}
		err := call.read.Answered(whole, "a scan")
		if !s.Partial {
			err = cmp.Or(err, beyond.Answered(&seampb.Response{Timestamp: s.Timestamp}, "a scan"))
		}
		if c.counts.Scans++; err != nil {
			c.Failf("a scan%s: %w", fields(call.Request), err)
		}
		call.finish(whole)
	})
	return call
}

// A scanner is a [scan.Cluster]. The scan runs as a coroutine, which gives way to the
// event loop whenever it waits, so only one of the two ever runs.
type scanner struct {
	c        *Cluster
	deadline time.Duration
	wait     func(struct{}) bool
	resume   func() (struct{}, bool)
}

var errOver = errors.New("the time is up")

func (c *Cluster) runScanner(limit time.Duration, run func(scan.Cluster)) {
	s := &scanner{c: c, deadline: c.now + limit}
	var stop func()
	s.resume, stop = iter.Pull(func(wait func(struct{}) bool) {
		s.wait = wait
		run(s)
	})
	c.clients.scanners = append(c.clients.scanners, stop)
	s.resume()
}

func (s *scanner) Ask(reads ...*seampb.Read) ([]*seampb.Response, error) {
	if s.c.now >= s.deadline {
		return nil, errOver
	}
	responses, missing := make([]*seampb.Response, len(reads)), len(reads)
	for i, read := range reads {
		s.c.Do(&seampb.Request{Read: read}, s.deadline-s.c.now, func(response *seampb.Response) {
			responses[i] = response
			if missing--; missing == 0 {
				s.resume()
			}
		})
	}
	if !s.wait(struct{}{}) {
		return nil, errOver
	}
	for _, response := range responses {
		if e := response.Error; e != nil {
			kinds := map[seampb.Error_Code]error{seampb.Error_TOO_OLD: scan.ErrTooOld, seampb.Error_FUTURE: scan.ErrFuture}
			return nil, fmt.Errorf("%w: %s", cmp.Or(kinds[e.Code], scan.ErrUnavailable), e.Message)
		}
	}
	return responses, nil
}

func (s *scanner) Walk(w scan.Walk) error {
	_, err := s.walk(w, w.Span)
	return err
}

// walk asks at once about the pieces that the cached routes cut a span into.
func (s *scanner) walk(w scan.Walk, span keys.Span) (more bool, err error) {
	var pieces []keys.Span
	var reads []*seampb.Read
	var later keys.Span
	for rest, cut := span, true; cut; {
		piece := rest
		if w.Reverse {
			if len(pieces) == w.Width {
				later = rest
				break
			}
			piece = s.Tail(rest, 1)
			pieces, reads = append(pieces, piece), append(reads, w.Read(piece))
			rest.End, cut = piece.Start, !bytes.Equal(piece.Start, span.Start)
			continue
		}
		if route := s.c.clients.routes.Lookup(rest.Start); route != nil && len(pieces)+1 < w.Width {
			piece = rest.Intersect(route.Range.Span())
		}
		pieces, reads = append(pieces, piece), append(reads, w.Read(piece))
		rest.Start, cut = piece.End, keys.CompareEnds(piece.End, span.End) < 0
	}
	responses, err := s.Ask(reads...)
	for i, response := range responses {
		if !w.Take(pieces[i], response) {
			return false, nil
		}
		left, err := scan.Remainders(pieces[i], response, w.Reverse)
		if err != nil {
			return false, err
		}
		for _, rest := range left {
			if more, err = s.walk(w, rest); !more {
				return false, err
			}
		}
	}
	if err == nil && later.End != nil {
		return s.walk(w, later)
	}
	return err == nil, err
}

func (s *scanner) Wide(keys.Span) bool { return false }

func (s *scanner) IdleAfter(keys.Span) time.Duration {
	if !s.c.floored {
		return 0
	}
	return s.c.between(time.Millisecond, 500*time.Millisecond)
}

func (s *scanner) Idle(span keys.Span, since, through int64) (idle.Runs, int) {
	q := s.c.Inquire(span, since, through)
	if q.askSome(func() { s.resume() }); !s.wait(struct{}{}) {
		return nil, 0
	}
	runs := q.Runs()
	for range runs {
		s.c.counts.note(stillRuns)
	}
	return runs, q.Ranges + s.c.config.FeignedReplicas
}

func (s *scanner) Transact(t *seampb.Txn, within time.Duration) (int64, error) {
	running := s.c.running()
	if !s.c.ScansLock || len(running) == 0 {
		return 0, errors.New("the caller may not write")
	}
	s.c.counts.note(lockingScans)
	call := running[0].Coordinator().TransactUnjudged(t, min(within, (s.deadline-s.c.now)*3/4), func(*seampb.Response) { s.c.After(0, func() { s.resume() }) })
	if !s.wait(struct{}{}) || call.Response.Error != nil {
		return 0, errOver
	}
	return call.Response.Timestamp, nil
}

const lockingScans = "scans that turned to locks"

func (s *scanner) Pause(d time.Duration) error {
	if s.c.After(min(d, max(s.deadline-s.c.now, 0)/4), func() { s.resume() }); !s.wait(struct{}{}) {
		return errOver
	}
	return nil
}

func (s *scanner) Routes(span keys.Span, limit int) []*seampb.Route {
	return s.c.clients.routes.Span(span, limit)
}
func (s *scanner) Head(span keys.Span, limit int) []*seampb.Route { return s.Routes(span, limit) }
func (s *scanner) Tail(span keys.Span, ranges int) keys.Span {
	tail, _ := s.c.clients.routes.Tail(span, ranges)
	return tail
}
func (s *scanner) Now() int64     { return s.c.Clock() }
func (s *scanner) Random() uint64 { return s.c.rnd.Uint64() }
