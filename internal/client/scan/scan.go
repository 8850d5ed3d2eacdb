package scan

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/idle"
)

const (
	chunkBytes = 512 << 10
	// pageBytes allows for a last item of the largest size.
	pageBytes = chunkBytes + 1<<20
	// How many ranges a scan with no limit begins by reading at once.
	firstWidth = 8
	// To have manyEntries ranges log one each costs more than to ask their stores for a floor.
	manyEntries = 32
	// A scan with a limit reads firstStride ranges before it asks that, and then strideGrowth times as many each time.
	firstStride, strideGrowth = 4, 8
	// How often a scan picks a new timestamp because a range cannot be read at the last,
	// as when the history has run out under it.
	maxRestarts = 3
)

// A Scan reads a span at one timestamp.
//
// A current scan within one range is one current read. Over several it first finds
// its timestamp, with [Fix] or as a snapshot scan, and then reads them all at that.
type Scan struct {
	Cluster Cluster
	Span    keys.Span
	Shape   seampb.Read_Shape
	Mode    seampb.Read_Mode
	// Reverse has items or keys come last first.
	Reverse bool
	// Timestamp is given if Mode is AT. Otherwise it is set before each Take.
	Timestamp int64
	Confirmed bool
	// Snapshot makes a current scan settle for a timestamp that is no earlier than
	// any write that was acknowledged before it began.
	Snapshot bool
	// OrCovering may be nil. It returns what the visit of a snapshot's ranges finds, or else a fresh timestamp that covers all the cluster's writes.
	OrCovering func(span keys.Span, visit func(Cluster) (Found, error)) (Found, error)
	// Fresh says that the caller will go on reading at a current scan's timestamp: see [seampb.Read.Fresh].
	Fresh bool
	// Optimistic has a current scan find its timestamp with [Instant].
	Optimistic bool
	// Nearby keeps the reads with the replicas that the caller would choose, where only leaders could spare idle ranges an entry.
	Nearby bool
	// Want is the number of items after which to stop; 0 for all.
	Want int
	// Partial says that the timestamp need only be current for the keys that are read.
	Partial bool
	// Streaming says that what was taken cannot be taken back.
	Streaming bool
	// Begin forgets all that was taken.
	Begin func()
	Take  func(*seampb.Response) (more bool)

	taken atomic.Int64
	done  bool
	// manyQuiet is set once a snapshot has found manyEntries ranges that are not busy.
	manyQuiet bool
}

// Run does the scan.
func (s *Scan) Run() error {
	if s.Span.Empty() {
		// There is nothing to read, but the timestamp must still be a real one.
		s.Shape, s.Reverse = seampb.Read_BOUNDS, false
		// It names one key, since a certificate may allow no more.
		resp, err := askOne(s.Cluster, s.request(keys.Only(s.Span.Start[:min(len(s.Span.Start), keys.MaxKeySize)])))
		s.Timestamp = resp.GetTimestamp()
		if u, ok := errors.AsType[Uncovered](err); ok {
			s.Timestamp, err = u.Fix(s.Cluster, keys.Only(s.Span.Start))
		}
		return err
	}
	if s.Mode == seampb.Read_AT {
		return s.read(s.Span)
	}
	for restarts := 0; ; restarts++ {
		err := s.pickAndRead(restarts == 0)
		if u, ok := errors.AsType[Uncovered](err); ok {
			err = s.readProvisionally(u)
		}
		switch {
		case !errors.Is(err, ErrTooOld) && !errors.Is(err, ErrFuture), s.Streaming && s.taken.Load() > 0:
			return err
		case restarts == maxRestarts:
			return fmt.Errorf("%w: a range could not be read at the timestamp of the scan (%v)", ErrUnavailable, err)
		}
	}
}

// pickAndRead is one attempt at a current or recent scan.
func (s *Scan) pickAndRead(first bool) error {
	s.restart(0)
	recent := s.Mode == seampb.Read_RECENT
	if first && (recent || s.Partial || len(s.Cluster.Routes(s.Span, 2)) < 2) {
		piece := s.Span
		if s.Reverse {
			piece = s.Cluster.Tail(piece, 1)
		}
		resp, err := askOne(s.Cluster, s.request(piece))
		if err != nil {
			return err
		}
		left, err := Remainders(piece, resp, s.Reverse)
		if err != nil {
			return err
		}
		if !piece.Covers(s.Span) {
			left = append(left, keys.Span{Start: s.Span.Start, End: piece.Start})
		}
		// One range's timestamp is current for its own keys alone.
		if enough := s.Partial && len(resp.Items) >= s.Want; recent || resp.Whole && piece.Covers(s.Span) || enough {
			s.Timestamp = resp.Timestamp
			for s.absorb(resp); len(left) > 0 && !s.done && err == nil; left = left[1:] {
				err = s.read(left[0])
			}
			return err
		}
	}
	// A partial scan takes in ever more ranges, and starts over, until it has read enough.
	for ranges := 2; ; ranges *= 4 {
		part := s.Span
		if s.Partial {
			part = s.first(part, ranges)
		}
		timestamp, err := s.pick(part)
		if err != nil {
			return err
		}
		s.restart(timestamp)
		if s.Streaming && !part.Covers(s.Span) {
			if enough, err := s.hasEnough(part); err != nil {
				return err
			} else if !enough {
				continue
			}
		}
		if err := s.read(part); err != nil || s.done || part.Covers(s.Span) {
			return err
		}
	}
}

// hasEnough reports whether a part has all the keys that are wanted. It gives the caller nothing, so the scan may still start over.
func (s *Scan) hasEnough(part keys.Span) (bool, error) {
	trial := &Scan{
		Cluster: s.Cluster, Shape: seampb.Read_KEYS, Mode: s.Mode, Timestamp: s.Timestamp, Nearby: s.Nearby,
		Reverse: s.Reverse, Want: s.Want, Take: func(*seampb.Response) bool { return true },
	}
	err := trial.read(part)
	return trial.done, err
}

// first returns the part of a span that seems to be in the first so many ranges that the scan reads.
func (s *Scan) first(span keys.Span, ranges int) keys.Span {
	if s.Reverse {
		return s.Cluster.Tail(span, ranges)
	} else if routes := s.Cluster.Head(span, ranges); len(routes) == ranges {
		return span.Intersect(keys.Span{End: routes[ranges-1].Range.End})
	}
	return span
}

// readProvisionally takes the place of an attempt whose first read could not cover all writes.
func (s *Scan) readProvisionally(u Uncovered) error {
	timestamp, err := u.Fix(s.Cluster, s.Span)
	if err != nil {
		return err
	}
	s.restart(timestamp)
	return s.read(s.Span)
}

// pick finds the timestamp for a part of the span. A snapshot scan's is the largest
// of its ranges', which misses no write that any of them had acknowledged (R2).
func (s *Scan) pick(part keys.Span) (int64, error) {
	if s.Mode == seampb.Read_CURRENT && !s.Snapshot {
		if s.Optimistic {
			return Instant(s.Cluster, s.Fresh, part)
		}
		return Fix(s.Cluster, s.Fresh, part)
	}
	visit := func(c Cluster) (Found, error) { return latestOf(c, part, s.Mode, s.Fresh) }
	var found Found
	var err error
	if s.Mode == seampb.Read_CURRENT && s.OrCovering != nil {
		found, err = s.OrCovering(part, visit)
	} else {
		found, err = visit(s.Cluster)
	}
	s.manyQuiet = found.quiet >= manyEntries
	return found.Timestamp, err
}

// Found is a snapshot's timestamp.
type Found struct {
	Timestamp int64
	// quiet counts the ranges that were visited for it, and are not busy.
	quiet int
}

// Latest returns a timestamp no earlier than any that a span's ranges have written at, by current or recent reads. fresh is as in a [Scan].
func Latest(c Cluster, span keys.Span, mode seampb.Read_Mode, fresh bool) (int64, error) {
	found, err := latestOf(c, span, mode, fresh)
	return found.Timestamp, err
}

func latestOf(c Cluster, span keys.Span, mode seampb.Read_Mode, fresh bool) (Found, error) {
	var latest int64
	var quiet int
	rest, lately := []keys.Span{span}, c.Now()-int64(busyFor)
	if mode == seampb.Read_CURRENT {
		var still stills
		still, rest = findStills(c, span)
		latest = still.through
	}
	w := Walk{Width: MaxWidth, Relay: true}
	w.Read = func(piece keys.Span) *seampb.Read {
		read := bounds(piece)
		read.Mode, read.Snapshot = mode, true
		read.AnyAge = !bytes.Equal(piece.Start, span.Start) // the largest timestamp counts
		read.Fresh = fresh && mode == seampb.Read_CURRENT && !read.AnyAge
		return read
	}
	w.Take = func(_ keys.Span, resp *seampb.Response) bool {
		latest = max(latest, resp.Timestamp)
		if resp.Written <= lately {
			quiet++
		}
		return true
	}
	err := walkAll(c, w, rest)
	return Found{latest, quiet}, err
}

func (s *Scan) restart(timestamp int64) {
	s.Timestamp, s.done = timestamp, false
	s.taken.Store(0)
	s.Begin()
}

// read takes a part of the span at the timestamp. A scan that may soon end asks the stores about ever more ranges, as it comes to them.
func (s *Scan) read(part keys.Span) error {
	if s.Nearby || s.Shape == seampb.Read_BOUNDS || !s.manyQuiet && s.Cluster.IdleAfter(part) == 0 {
		return s.walk(part, nil)
	} else if s.Want == 0 {
		return s.walk(part, s.settle(part))
	}
	for ranges := firstStride; ; ranges *= strideGrowth {
		stride, settled := s.first(part, ranges), idle.Runs(nil)
		if ranges > firstStride {
			settled = s.settle(stride)
		}
		if err := s.walk(stride, settled); err != nil || s.done || stride.Covers(part) {
			return err
		}
		if s.Reverse {
			part.End = stride.Start
		} else {
			part.Start = stride.End
		}
	}
}

// settle returns the parts in which every write up to the timestamp has committed, and there will be no other (R70).
func (s *Scan) settle(part keys.Span) idle.Runs {
	runs, _ := s.Cluster.Idle(part, s.Timestamp, s.Timestamp)
	return runs
}

// walk reads a part, of which some may be settled.
func (s *Scan) walk(part keys.Span, settled idle.Runs) error {
	w := Walk{Span: part, Reverse: s.Reverse, Width: firstWidth}
	if s.Shape != seampb.Read_COUNT {
		w.Bytes = pageBytes
	}
	if s.Want > 0 {
		w.Width = 1
	} else if s.Shape == seampb.Read_COUNT {
		w.Width, w.Relay = MaxWidth, true
	}
	at, confirmed := s.Timestamp, s.Confirmed || s.Mode != seampb.Read_AT
	w.Read = func(piece keys.Span) *seampb.Read {
		read := s.request(piece)
		read.Mode, read.Timestamp, read.Confirmed, read.Fresh = seampb.Read_AT, at, confirmed, false
		read.Settled = settled.Cover(piece)
		return read
	}
	w.Take = func(_ keys.Span, resp *seampb.Response) bool { return s.absorb(resp) }
	return s.Cluster.Walk(w)
}

// request makes a read of as much of a piece as the range of its start will give.
func (s *Scan) request(piece keys.Span) *seampb.Read {
	read := &seampb.Read{Key: piece.Start, End: piece.End, Shape: s.Shape, Mode: s.Mode, Reverse: s.Reverse, MaxBytes: chunkBytes}
	if read.Fresh = s.Fresh && s.Mode == seampb.Read_CURRENT; s.Mode == seampb.Read_AT {
		read.Timestamp, read.Confirmed = s.Timestamp, s.Confirmed
	}
	if s.Want > 0 {
		read.Limit = uint32(max(s.Want-int(s.taken.Load()), 1))
	}
	return read
}

// absorb takes the next response, and reports whether more are wanted.
func (s *Scan) absorb(resp *seampb.Response) bool {
	taken := int(s.taken.Add(int64(len(resp.Items))))
	s.done = !s.Take(resp) || s.Want > 0 && taken >= s.Want
	return !s.done
}
