package replica

import (
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

// A request ID is forgotten once it is request.keep old. Its timestamp cannot say
// when that is, since any clock may have been wrong. So a range that has records
// logs marks: "last was here at least so long ago". Every replica times them on its
// monotonic clock, and the leader now and then logs the new ages, so that they
// outlast restarts and moves. Time that nobody measured does not count.
//
// A key's records cannot be split apart, so they are bounded too. Those of dated IDs
// go early, oldest first, which is safe because a retry gives away its age. Others
// never do: new ones are refused instead.
const (
	marksPerKeep = 4
	// longestUnlogged is the most ageing that a restart of all the replicas can lose.
	longestUnlogged = time.Hour
)

// requestLimit is the room for the records of each kind of request ID. A range with
// several keys splits before it gets there.
func (r *Replica) requestLimit() int64 {
	return max(r.env.Settings.RequestMaxBytes, 2*r.env.Settings.RangeMaxBytes)
}

// requestHorizons returns what the leader should log about request IDs, or nil.
func (r *Replica) requestHorizons() *wire.Thresholds {
	d, keep := &r.data, r.env.Settings.RequestKeep
	if d.DatedBytes > r.requestLimit() && d.DatedSince > d.DatedThreshold {
		if to := min(d.DatedSince+(d.Closed-d.DatedSince)/2, r.env.Peers.Expired(minHistory)); to > d.DatedSince {
			return &wire.Thresholds{Dated: to}
		}
	}
	marks, elapsed := r.layout.RequestMarks, r.host.Now()-r.upkeep.markedAt
	if d.RequestsSince == 0 || len(marks) > 0 && elapsed < min(keep/marksPerKeep, longestUnlogged) {
		return nil
	}
	marks, expired := ageMarks(marks, elapsed, keep, d.Closed)
	// A merge gives the horizon to a neighbor, whose records these marks say nothing of.
	return &wire.Thresholds{Requests: min(expired, r.env.Peers.Ago(keep)), RequestMarks: marks}
}

// ageMarks returns the marks as they are after some time, with one for last if that
// is due. It leaves out those that are keep old, and returns the latest of them, or 0.
func ageMarks(marks []*wire.AgeMark, elapsed, keep time.Duration, last int64) (aged []*wire.AgeMark, expired int64) {
	for _, m := range marks {
		if age := m.Age + int64(elapsed); age >= int64(keep) {
			expired = m.Closed
		} else {
			aged = append(aged, &wire.AgeMark{Closed: m.Closed, Age: age})
		}
	}
	if len(aged) == 0 || aged[len(aged)-1].Age >= int64(keep/marksPerKeep) {
		aged = append(aged, &wire.AgeMark{Closed: last})
	}
	return aged, expired
}
