package scan

import (
	"bytes"
	"errors"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

const (
	maxAttempts = 16
	// No fence lasts longer on prompt disks. A scan whose attempts do turns to locks.
	longestFence = 2 * time.Second
	// longestLocking is the most time that it gives to those, before it tries fences again.
	longestLocking = 10 * time.Second
	// A relay's round fails for all its callers at once. If they then sealed for themselves, they would spoil its next.
	relayAttempts = 2
	// A range is busy if it was written to this lately.
	busyFor = 5 * time.Second
	// If one range in busyShare is busy, the rest are unlikely to stay quiet.
	busyShare = 4
	// A fence lifts by itself after a time that grows with the number of fences and with how
	// long a round of questions takes, and doubles with each attempt.
	// Only a caller that stalls keeps writers that long.
	firstHold     = 25 * time.Millisecond
	holdPerSpan   = 100 * time.Microsecond
	roundsPerHold = 4
	// A scan takes turns on crowded ranges, unless it has more than narrowRanges or has needed more than longestTurn. It would seldom fit in one.
	narrowRanges = 12
	longestTurn  = 300 * time.Millisecond
	// A turn cuts its fences short, so one rest counts for all its turns, and after mostTurns it asks for whole fences.
	mostTurns = 6
	// Seals beyond the first few are spread out, as each costs an entry on three nodes.
	promptSeals = 16
	sealGap     = 100 * time.Microsecond
)

// A piece is a part of a span that one range has answered for.
type piece struct {
	keys.Span
	// closed is the range's timestamp when it answered.
	closed int64
	busy   bool
	fence  uint64
}

// Fix returns a timestamp that describes the spans as they all were at one instant
// during the call (R23). None may be empty. fresh is as in a [Scan].
//
// It visits every range twice. The first visit notes the range's timestamp, and the
// second raises it to the largest of them, and finds whether it has been written to
// between the two. If none has, all stood still at the instant between the rounds.
// That proof needs no fence. Fences only keep busy ranges still, so that it succeeds.
func Fix(c Cluster, fresh bool, spans ...keys.Span) (int64, error) {
	timestamp, err := fix(c, spans, aim{fresh: fresh})
	if u, ok := errors.AsType[Uncovered](err); ok {
		return u.Fix(c, spans...)
	}
	return timestamp, err
}

// FixShared is [Fix] for many callers. The instant is the one at which the seals go out, so more may join until then.
// shut is called just before, and returns the earliest timestamp that will do for them all.
// cut divides what must be visited into its ranges, so that all are looked at at once. A walk would wait for the slowest of every 128.
func FixShared(c Cluster, span keys.Span, shut func() (earliest int64), cut func([]keys.Span) []keys.Span) (int64, error) {
	return fix(c, []keys.Span{span}, aim{shut: shut, cut: cut})
}

// An aim is what a timestamp must be, besides current.
type aim struct {
	fresh bool
	// provisionalFloor, unless it is 0, asks for a provisional one that is no earlier.
	provisionalFloor int64
	// shut may be nil. Otherwise only seals that follow it can give a timestamp.
	shut func() int64
	// cut may be nil.
	cut func([]keys.Span) []keys.Span
}

func (want aim) divided(spans []keys.Span) []keys.Span {
	if want.cut == nil {
		return spans
	}
	return want.cut(spans)
}

// timestampFor returns the least that will do for some pieces.
func (want aim) timestampFor(pieces []piece, timestamp int64) int64 {
	for _, p := range pieces {
		timestamp = max(timestamp, p.closed)
	}
	if want.provisionalFloor != 0 {
		return seampb.ProvisionalFrom(max(timestamp, want.provisionalFloor))
	}
	return timestamp
}

// attempts is what a scan keeps from one attempt to the next.
type attempts struct {
	first  int64 // when the first began
	failed int
	// lasted is how long the last two took from their fences to their seals. One alone may have been stalled by a fault.
	lasted     [2]time.Duration
	takesTurns bool
	// vast is set once the stores have said that the span is.
	vast bool
	// rested is how long it has left the writers alone.
	rested time.Duration
}

func fix(c Cluster, spans []keys.Span, want aim) (int64, error) {
	sofar := attempts{first: c.Now()}
	mayRelay := len(spans) == 1 && want.provisionalFloor == 0
	for ; sofar.failed < maxAttempts; sofar.failed++ {
		if mayRelay && c.Wide(spans[0]) {
			for range relayAttempts {
				if timestamp, ok, err := relay(c, spans[0], want.fresh); ok || err != nil {
					return timestamp, err
				}
			}
			mayRelay = false // the caller may reach a node that the relay cannot
		}
		if min(sofar.lasted[0], sofar.lasted[1]) > longestFence && want.provisionalFloor == 0 && !sofar.vast {
			if timestamp, ok := lock(c, spans, want); ok {
				return timestamp, nil
			}
		}
		timestamp, ok, err := try(c, spans, want, &sofar)
		if ok || err != nil {
			return timestamp, err
		}
	}
	return 0, ErrTooBusy
}

// lock takes the timestamp of a transaction that has had all the spans locked at once (R26). Unlike fences, its locks
// last through splits, elections and slow commits, and it takes its turn among other transactions. It follows an attempt's
// looks, and so is as fresh as they were. Only a caller that may write the spans may lock them.
func lock(c Cluster, spans []keys.Span, want aim) (timestamp int64, ok bool) {
	var earliest int64
	if want.shut != nil {
		earliest = want.shut()
	}
	t := new(seampb.Txn)
	for _, span := range spans {
		end := append([]byte{}, span.End...)
		if last := len(t.Then) - 1; last >= 0 && len(span.Start) > 0 && bytes.Equal(t.Then[last].End, span.Start) {
			t.Then[last].End = end
		} else {
			t.Then = append(t.Then, &seampb.Step{Kind: seampb.Step_READ, Key: span.Start, End: end})
		}
	}
	timestamp, err := c.Transact(t, longestLocking)
	return timestamp, err == nil && timestamp >= earliest
}

// relay leaves the span to the leader of its first range, which seals it once for all who are waiting.
// Callers that each fenced thousands of ranges would keep the writers waiting until every fence had run out.
func relay(c Cluster, span keys.Span, fresh bool) (timestamp int64, ok bool, err error) {
	read := step(span, &seampb.Fix{Step: seampb.Fix_LOOK})
	read.Fresh, read.Relay = fresh, true
	resp, err := askOne(c, read)
	return resp.GetTimestamp(), resp.GetFixed(), err
}

func try(c Cluster, spans []keys.Span, want aim, sofar *attempts) (timestamp int64, ok bool, err error) {
	var still stills
	if len(spans) == 1 && (sofar.failed < attemptsByFloors || sofar.vast) {
		still, spans = findStills(c, spans[0])
		sofar.vast = sofar.vast || still.vast
	}
	spans = want.divided(spans)
	began, needed := c.Now(), min(sofar.lasted[0], sofar.lasted[1])
	sofar.takesTurns = sofar.failed < mostTurns && needed <= longestTurn && isNarrow(c, spans)
	pieces, rest, err := look(c, spans, want.fresh, *sofar, needed)
	round := time.Duration(max(c.Now()-began, 0))
	if err != nil {
		return 0, false, err
	}
	if len(pieces) == 1 && len(still.spans) == 0 && want.provisionalFloor == 0 && want.shut == nil { // one current read is enough, unless the range has just split
		resp, err := askOne(c, bounds(pieces[0].Span))
		return resp.GetTimestamp(), resp.GetWhole(), err
	}
	busy, quiet := divide(pieces, sofar.failed > 0)
	if sofar.takesTurns {
		rest -= sofar.rested
	}
	if len(busy) > 0 && rest > 0 {
		sofar.rested += rest
		if err := c.Pause(rest); err != nil {
			return 0, false, err
		}
	}
	mends := sofar.vast || sofar.failed > 0
	if mends {
		round += still.took
	}
	fenced, hold := c.Now(), (firstHold+holdPerSpan*time.Duration(len(busy))+roundsPerHold*min(round, time.Second))<<sofar.failed
	if busy, err = fence(c, busy, *sofar, hold); err != nil {
		return 0, false, err
	}
	pieces = append(busy, quiet...) // so that the fences are lifted first
	earliest := still.through
	if want.shut != nil {
		earliest = max(earliest, want.shut())
	}
	// To hear from the stores before the seals keeps the writers waiting longer, but lets a range that has stirred join the attempt.
	// The instant comes after every first visit, so the stores are then asked again.
	var stirred []keys.Span
	timestamp = want.timestampFor(pieces, earliest)
	for asks := 1; mends; asks++ {
		if stirred = still.close(c, timestamp); len(stirred) == 0 || asks == mostAsks || !areFew(c, stirred) {
			break
		}
		late, _, err := look(c, want.divided(stirred), false, *sofar, needed)
		if err == nil {
			late, err = fence(c, late, *sofar, hold)
		}
		if err != nil {
			return 0, false, err
		}
		pieces = append(late, pieces...)
		timestamp = want.timestampFor(pieces, earliest)
	}
	ok, err = seal(c, pieces, timestamp)
	sofar.lasted[sofar.failed%2] = time.Duration(c.Now() - fenced)
	if ok && !mends {
		stirred = still.close(c, timestamp)
	}
	return timestamp, ok && err == nil && len(stirred) == 0, err
}

func isNarrow(c Cluster, spans []keys.Span) bool {
	ranges := 0
	for i := 0; i < len(spans) && ranges <= narrowRanges; i++ {
		ranges += max(len(c.Routes(spans[i], narrowRanges+1)), 1)
	}
	return ranges <= narrowRanges
}

// look finds the ranges, and waits for any that cannot serve, or cannot take a fence for as long as
// is needed, while nothing is fenced. It also returns how long their writers should be left alone.
func look(c Cluster, spans []keys.Span, fresh bool, sofar attempts, needed time.Duration) (pieces []piece, rest time.Duration, err error) {
	lately := c.Now() - int64(busyFor)
	w := Walk{Width: MaxWidth}
	w.Read = func(span keys.Span) *seampb.Read {
		read := step(span, &seampb.Fix{Step: seampb.Fix_LOOK, Hold: int64(needed), Began: sofar.first, TakesTurns: sofar.takesTurns})
		read.Fresh = fresh && bytes.Equal(span.Start, spans[0].Start) // the largest timestamp counts, so one is enough
		return read
	}
	w.Take = func(span keys.Span, resp *seampb.Response) bool {
		span = span.Intersect(keys.Span{End: resp.Resume})
		pieces = append(pieces, piece{Span: span, closed: resp.Timestamp, busy: resp.Written > lately})
		rest = max(rest, time.Duration(resp.Rest))
		return true
	}
	if err := walkAll(c, w, spans); err != nil {
		return nil, 0, err
	}
	return pieces, rest, nil
}

// walkAll covers some spans, in no order.
func walkAll(c Cluster, w Walk, spans []keys.Span) (err error) {
	if len(spans) > 1 {
		if spans, err = beginTogether(c, w, spans); err != nil {
			return err
		}
	}
	for _, w.Span = range spans {
		if err := c.Walk(w); err != nil {
			return err
		}
	}
	return nil
}

// beginTogether walks the first range of every span at once, and returns what is left of them.
func beginTogether(c Cluster, w Walk, spans []keys.Span) (left []keys.Span, _ error) {
	reads := make([]*seampb.Read, len(spans))
	for i, span := range spans {
		reads[i] = w.Read(span)
	}
	responses, err := c.Ask(reads...)
	if err != nil {
		return nil, err
	}
	for i, span := range spans {
		rest, more, err := Remainder(span, responses[i])
		if err != nil {
			return nil, err
		}
		if w.Take(span, responses[i]); more {
			left = append(left, rest)
		}
	}
	return left, nil
}

// divide says which pieces to fence.
func divide(pieces []piece, all bool) (busy, quiet []piece) {
	for _, p := range pieces {
		if p.busy {
			busy = append(busy, p)
		} else {
			quiet = append(quiet, p)
		}
	}
	if all || len(busy)*busyShare >= len(pieces) {
		return pieces, nil
	}
	return busy, quiet
}

// fence stops the writes to some pieces, and returns them as they then stand. Each
// has a fence of its own, as two may be in one range.
func fence(c Cluster, pieces []piece, sofar attempts, hold time.Duration) (fenced []piece, err error) {
	err = visit(c, pieces, func(p *piece) *seampb.Read {
		p.fence = max(c.Random(), 1)
		return step(p.Span, &seampb.Fix{Step: seampb.Fix_FENCE, Fence: p.fence, Hold: int64(hold), Began: sofar.first, TakesTurns: sofar.takesTurns})
	}, func(p piece, resp *seampb.Response) {
		p.closed = max(p.closed, resp.Timestamp) // a deposed leader's may be earlier, and miss what the look had to cover
		fenced = append(fenced, p)
	})
	return fenced, err
}

// seal raises the pieces to the timestamp, and reports whether all were unchanged.
func seal(c Cluster, pieces []piece, timestamp int64) (ok bool, err error) {
	ok = true
	sent := 0
	err = visit(c, pieces, func(p *piece) *seampb.Read {
		read := step(p.Span, &seampb.Fix{Step: seampb.Fix_SEAL, Fence: p.fence, Since: p.closed})
		read.Timestamp, read.Confirmed = timestamp, true
		sent++
		read.Fix.Hold = int64(max(sent-promptSeals, 0)) * int64(sealGap)
		return read
	}, func(_ piece, resp *seampb.Response) {
		ok = ok && !resp.Changed
	})
	return ok, err
}

// visit asks about all the pieces at once, and then about whatever has split off them.
// take is given the part of a piece that a response is for.
func visit(c Cluster, pieces []piece, ask func(*piece) *seampb.Read, take func(piece, *seampb.Response)) error {
	for len(pieces) > 0 {
		reads := make([]*seampb.Read, len(pieces))
		for i := range pieces {
			reads[i] = ask(&pieces[i])
		}
		responses, err := c.Ask(reads...)
		if err != nil {
			return err
		}
		var left []piece
		for i, p := range pieces {
			rest, more, err := Remainder(p.Span, responses[i])
			if err != nil {
				return err
			}
			if more {
				left = append(left, piece{Span: rest, closed: p.closed, fence: p.fence})
				p.End = rest.Start
			}
			take(p, responses[i])
		}
		pieces = left
	}
	return nil
}

func step(span keys.Span, fix *seampb.Fix) *seampb.Read {
	read := bounds(span)
	read.Fix = fix
	return read
}
