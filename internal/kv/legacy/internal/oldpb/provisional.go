package oldpb

// While some range's majority is out of reach, no timestamp can be shown to cover all acknowledged writes. A covering
// read is then made at a provisional one, which is known by its low bits, so that it can be told wherever and
// whenever it is used again. No write commits at such a timestamp, or next to one, so the data is the same at all three.
const (
	provisionalEvery = 1 << 24
	provisionalBits  = 0x5ea3d7
	// SkippedTimestamps is how many in a row no write commits at.
	SkippedTimestamps = 3
)

// CommitFrom returns the first timestamp at which a write may commit that is no earlier than another.
func CommitFrom(timestamp int64) int64 {
	if into := (timestamp - (provisionalBits - 1)) & (provisionalEvery - 1); into < SkippedTimestamps {
		return timestamp + SkippedTimestamps - into
	}
	return timestamp
}
