package seampb

// While some range's majority is out of reach, no timestamp can be shown to cover all acknowledged writes. A covering
// read is then made at a provisional one, which is known by its last digits, so that it can be told wherever and
// whenever it is used again. A double holds it exactly. It is no whole microsecond, so it is no round time ago either.
//
// No write commits from just before one up to the round timestamp after it, so the data is the same at all of those.
const (
	provisionalEvery = 16_000_000
	provisionalAt    = 6_233_600
	provisionalUntil = (provisionalAt/exactStep + 1) * exactStep
)

// Provisional reports whether a timestamp is of those that are given to covering reads without proof.
func Provisional(timestamp int64) bool { return timestamp%provisionalEvery == provisionalAt }

// ProvisionalFrom returns the first provisional timestamp that shows all that another does.
// That may be just before it, so readers do not push their range ever further ahead.
func ProvisionalFrom(timestamp int64) int64 {
	return roundUp(timestamp-provisionalUntil, provisionalEvery) + provisionalAt
}

// CommitFrom returns the first timestamp at which a write may commit that is no earlier than another.
func CommitFrom(timestamp int64) int64 {
	if into := timestamp % provisionalEvery; provisionalAt-1 <= into && into <= provisionalUntil {
		return timestamp - into + provisionalUntil + 1
	}
	return timestamp
}
