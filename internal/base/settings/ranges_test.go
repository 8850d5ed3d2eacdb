package settings

import "testing"

func TestRangesGrowWithTheirNumberUnlessTheLimitIsSet(t *testing.T) {
	s := new(Default())
	for _, c := range []struct{ ranges, mib int }{{1, 64}, {511, 64}, {512, 128}, {1024, 256}, {2048, 512}, {1 << 20, 512}, {600, 128}, {3, 64}} {
		if s = s.Among(c.ranges); s.RangeLiveBytes() != int64(c.mib)<<20 || s.RangeMaxBytes != 64<<20 {
			t.Errorf("among %d ranges, one splits at %d bytes", c.ranges, s.RangeLiveBytes())
		}
	}
	for text, bytes := range map[string]int64{"1MiB": 1 << 20, "64MiB": 64 << 20, "1GiB": 1 << 30} {
		set := []string{"range.max-bytes=" + text}
		own, err := Parse(set)
		cluster := Default().Over(set)
		if err != nil || own.Among(5000).RangeLiveBytes() != bytes || cluster.Among(5000).RangeLiveBytes() != bytes {
			t.Errorf("%s does not hold among many ranges: %v", set, err)
		}
	}
}
