package scan

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// Uncovered is how a [Cluster] fails a fresh read that had to cover all writes, and could not.
type Uncovered struct {
	// Floor is no earlier than the writes that could be heard of, nor than the clock.
	Floor int64
}

func (Uncovered) Error() string { return "no timestamp is known to cover all the cluster's writes" }

// Fix is [Fix] for a provisional timestamp.
func (u Uncovered) Fix(c Cluster, spans ...keys.Span) (int64, error) {
	if len(spans) > 1 || isSpan(spans[0]) {
		return fix(c, spans, aim{provisionalFloor: u.Floor})
	}
	// One key need not stand still. Its range is before the timestamp, and then past it, during the call.
	resp, err := askOne(c, bounds(spans[0]))
	if err != nil {
		return 0, err
	}
	raise := bounds(spans[0])
	raise.Mode, raise.Timestamp, raise.Confirmed = seampb.Read_AT, seampb.ProvisionalFrom(max(resp.Timestamp, u.Floor)), true
	resp, err = askOne(c, raise)
	return resp.GetTimestamp(), err
}
