package settings

// Unless range.max-bytes is set, ranges may grow larger in a cluster that has many. Each costs every node a route, and its
// own nodes memory and time to start. While they are few, small ones spread better and are sooner moved.
const (
	usualRangeBytes, largestRangeBytes = 64 << 20, 512 << 20
	// The limit doubles at so many ranges, and whenever their number does.
	fewRanges = 512
)

// Among returns the settings for a cluster of so many ranges. They are s itself if those are the same.
func (s *Settings) Among(ranges int) *Settings {
	var grown int64
	if s.RangeMaxBytes == usualRangeBytes && !s.rangeMaxSet {
		for n := fewRanges; n <= ranges && grown < largestRangeBytes; n *= 2 {
			grown = 2 * max(grown, usualRangeBytes)
		}
	}
	if grown == s.rangeGrown {
		return s
	}
	other := *s
	other.rangeGrown = grown
	return &other
}

// RangeLiveBytes is the live data above which a range splits. The limits on its request IDs go by RangeMaxBytes alone.
func (s *Settings) RangeLiveBytes() int64 { return max(s.RangeMaxBytes, s.rangeGrown) }
