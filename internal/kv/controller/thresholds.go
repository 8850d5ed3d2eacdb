package controller

import (
	"cmp"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Old versions go in two steps. The leader raises the range's GC threshold through the
// log, which makes them unreadable; then each replica collects them at its own pace.
const (
	// minHistory is kept whatever history.keep says, because a retried write is
	// recognized by the version that it left (R3).
	minHistory = 10 * time.Second
	// reclaimEvery is how often the threshold may rise for deleted data, however long the history is.
	reclaimEvery = 30 * time.Second
)

// HistoryKept is how old history is before it is collected, unless it is pinned.
func HistoryKept(s *settings.Settings) time.Duration { return max(s.HistoryKeep, minHistory) }

// worthRaising reports whether the range has reason to raise its GC threshold to a time.
func (ctl *Controller) worthRaising(history int64) bool {
	d, keep := ctl.data(), int64(HistoryKept(ctl.env.Settings()))
	deleted := d.WorthReclaiming(history) && history >= d.GCThreshold+min(keep/2, int64(reclaimEvery))
	return !SoonVacant(ctl.env.Settings(), d, history) && (deleted || d.WorthCollecting(history, keep) && history >= d.GCThreshold+keep/2)
}

// SoonVacant reports whether all of a range is garbage a little after a GC threshold, and so had better be cleared then than swept now.
func SoonVacant(s *settings.Settings, d *eval.State, threshold int64) bool {
	return threshold < d.VacantAt && d.VacantAt < threshold+int64(min(HistoryKept(s)/2, reclaimEvery))
}

// raiseThresholds reports whether it proposed to.
func (ctl *Controller) raiseThresholds() bool {
	h, aged := ctl.requestThresholds(), min(ctl.env.Peers.Expired(HistoryKept(ctl.env.Settings())), ctl.restoredThrough())
	switch history := min(aged, ctl.env.GCLimit(ctl.desc().Span())); {
	case ctl.worthRaising(history):
		h = cmp.Or(h, &wire.Thresholds{})
		h.History = history
	case ctl.worthRaising(min(aged, ctl.env.System.Copy.Load().SpanLimit(ctl.desc().Span()))):
		ctl.env.System.HorizonWanted.Store(true)
	}
	if h != nil {
		ctl.propose(&wire.Change{Thresholds: h})
	}
	return h != nil
}

// mergeLosesHistory reports whether the range of the two that has collected less would pass its GC limit, by taking the other's threshold (R38).
func (ctl *Controller) mergeLosesHistory(right *seampb.Descriptor) bool {
	own, theirs := ctl.data().GCThreshold, ctl.replica.ThresholdOf(right.GetId())
	span, higher := right.Span(), max(own, theirs)
	if own < theirs {
		span = ctl.desc().Span()
	}
	limit := ctl.env.GCLimit(span)
	// A restore sets thresholds to the present, which the horizon reaches only history.keep later. Every cursor begins after them.
	// A stale copy may lack both a cursor and a shorter history.keep, and would take what has been collected since for that.
	if ctl.state().Phase() != seampb.Restoration_NONE && higher > ctl.env.Peers.Ago(ctl.env.Settings().HistoryKeep) && !ctl.env.SystemStale() {
		limit = ctl.env.System.Copy.Load().SpanLimit(span)
	}
	return own != theirs && higher > limit
}

// A request ID is forgotten once it is request.keep old. Its timestamp cannot say
// when that is, since any clock may have been wrong. So a range that has records
// logs marks: "the closed timestamp was here at least so long ago". Every replica times them on its
// monotonic clock, and the leader now and then logs the new ages, so that they
// outlast restarts and moves. Time that nobody witnessed does not count: a pause looks just like a leap.
//
// A repeat that is made just in time takes a while to arrive. So records are kept for a grace beyond
// request.keep, and a call that has been under way for longer when some are forgotten is refused.
const (
	marksPerKeep = 4
	// longestUnlogged is the most ageing that a restart of all the replicas can lose.
	longestUnlogged = time.Hour

	gracesPerKeep, shortestGrace, longestGrace = 8, 2 * time.Second, 15 * time.Minute
)

// RequestLimit is one key's room for the records of request IDs. The key has a range to itself by then.
func RequestLimit(s *settings.Settings) int64 { return max(s.RequestMaxBytes, 2*s.RangeMaxBytes) }

// Spills reports whether a range has one key, which must have new request IDs kept elsewhere.
func Spills(s *settings.Settings, span keys.Span, d *eval.State) bool {
	return d.NamedBytes >= RequestLimit(s) && !span.Divisible() && !d.Divided // or its size is a guess
}

// leastRoom keeps a range from refusing request IDs in the moments that it takes to split, however small the settings are.
const leastRoom = 16 << 20

// NamesFull reports whether a range refuses new request IDs. It must have been kept from splitting
// for long, or be one key at which that many span deletes have begun.
func NamesFull(s *settings.Settings, d *eval.State) bool {
	return d.NamedBytes >= max(2*RequestLimit(s), leastRoom)
}

// requestThresholds returns what the leader should log about request IDs, or nil.
func (ctl *Controller) requestThresholds() *wire.Thresholds {
	d, keep := ctl.data(), ctl.env.Settings().RequestKeep
	marks, elapsed := ctl.state().RequestMarks, ctl.env.Peers.Witnessed()-ctl.meter.markedAt
	if d.RequestsSince == 0 && !d.InDoubt() || len(marks) > 0 && elapsed < min(keep/marksPerKeep, longestUnlogged) {
		return nil
	}
	if ctl.env.SystemStale() { // request.keep may have been raised
		return nil
	}
	if phase := ctl.state().Phase(); phase.Closed() && phase != seampb.Restoration_REVIEW { // a restore has checked the threshold, and may raise request.keep
		return ctl.followedThresholds()
	}
	grace := min(max(keep/gracesPerKeep, shortestGrace), longestGrace)
	marks, expired := ageMarks(marks, elapsed, keep+grace, d.Closed)
	// A merge gives the threshold to a neighbor, whose records these marks say nothing of,
	// and a monotonic clock that gains a little at a time ages the marks unseen. So the cluster's clock must agree.
	t := &wire.Thresholds{Requests: min(expired, ctl.env.Peers.Ago(keep+grace+peers.Overrun)), RequestMarks: marks}
	if c := ctl.env.System.Copy.Load(); c != nil { // a restore of an earlier time needs the records that have expired since
		t.Requests = min(t.Requests, c.Uncopied(), c.Lacking.Limit(ctl.desc().Span()))
	}
	if t.Requests > d.RequestThreshold {
		t.Calls = ctl.env.Peers.Ago(grace)
	}
	return t
}

// ageMarks returns the marks as they are after some time, with one for the closed timestamp if that
// is due. It leaves out those that are keep old, and returns the latest of them, or 0.
func ageMarks(marks []*wire.AgeMark, elapsed, keep time.Duration, closed int64) (aged []*wire.AgeMark, expired int64) {
	for _, m := range marks {
		if age := m.Age + int64(elapsed); age >= int64(keep) {
			expired = m.Closed
		} else {
			aged = append(aged, &wire.AgeMark{Closed: m.Closed, Age: age})
		}
	}
	if len(aged) == 0 || aged[len(aged)-1].Age >= int64(keep/marksPerKeep) {
		aged = append(aged, &wire.AgeMark{Closed: closed})
	}
	return aged, expired
}
