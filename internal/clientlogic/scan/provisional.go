package scan

import (
	"bytes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// While some range's majority is out of reach, no timestamp can be shown to cover all acknowledged writes. A covering
// read is then made at a provisional one, which is known by its low bits, so that it can be told wherever
// and whenever it is used again. One that has those bits by chance is only treated with needless care.
const (
	provisionalEvery = 1 << 24
	provisionalBits  = 0x5ea3d7
)

// Provisional reports whether a timestamp may have been given to a covering read without proof.
func Provisional(timestamp int64) bool { return timestamp%provisionalEvery == provisionalBits }

// provisionalFrom returns the first provisional timestamp that is no earlier than another.
func provisionalFrom(timestamp int64) int64 {
	return timestamp + (provisionalBits-timestamp)&(provisionalEvery-1)
}

// Uncovered is how a [Cluster] fails a fresh read that had to cover all writes, and could not.
type Uncovered struct {
	// Floor is no earlier than the writes that could be heard of, nor than the clock.
	Floor int64
}

func (Uncovered) Error() string { return "no timestamp is known to cover all the cluster's writes" }

// Fix is [Fix] for a provisional timestamp.
func (u Uncovered) Fix(c Cluster, spans ...keys.Span) (int64, error) {
	if len(spans) > 1 || !bytes.Equal(spans[0].End, keys.Next(spans[0].Start)) {
		return fix(c, spans, aim{provisionalFloor: u.Floor})
	}
	// One key need not stand still. Its range is before the timestamp, and then past it, during the call.
	resp, err := askOne(c, bounds(spans[0]))
	if err != nil {
		return 0, err
	}
	raise := bounds(spans[0])
	raise.Mode, raise.Timestamp, raise.Confirmed = seampb.Read_AT, provisionalFrom(max(resp.Timestamp, u.Floor)), true
	resp, err = askOne(c, raise)
	return resp.GetTimestamp(), err
}
