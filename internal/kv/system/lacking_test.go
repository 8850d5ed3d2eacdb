package system

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

func TestJobThatIsAheadKeepsOnlyWhatItLacks(t *testing.T) {
	j := &seampb.BackupJob{To: "/b", Follow: true}
	c := schedule(t, &Copy{}, j, 100*second)
	j.Finish(j.Full, "")
	limit := func(key string) int64 { return min(c.oldestPin(), c.SpanLimit(keys.Only([]byte(key)))) / second }
	for i, lost := range []string{"a", "m"} {
		now := int64(110+10*i) * second
		c = schedule(t, c, j, now)
		GoAhead(j, []keys.Span{keys.Prefix([]byte(lost))})
		if c = schedule(t, c, j, now); limit("a") != 100 || limit(lost) != 100 || limit("z") != now/second {
			t.Errorf("the job is %v, with the pins %v", j, c.Pins)
		}
		c.Horizon = now
	}
	c = schedule(t, c, j, 130*second)
	j.Finish(j.Changes, "")
	if c = schedule(t, c, j, 130*second); limit("a") != 130 || c.SpanLimit(keys.Span{}) != math.MaxInt64 || j.Error != "" {
		t.Errorf("once it is whole, the job is %v", j)
	}
}

func TestCoverIsSmallAndHasEveryHole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	key := func() []byte {
		return fmt.Append(nil, strings.Repeat([]string{"a", "b", "\xff"}[random.IntN(3)], random.IntN(60)), random.IntN(1000))
	}
	for range 300 {
		bounds := [][]byte{nil}
		for range random.IntN(200) {
			bounds = append(bounds, key())
		}
		slices.SortFunc(bounds, bytes.Compare)
		bounds = append(slices.CompactFunc(bounds, bytes.Equal), nil)
		var holes []keys.Span
		for i := range len(bounds) - 1 {
			if random.IntN(3) == 0 {
				holes = append(holes, keys.Span{Start: bounds[i], End: bounds[i+1]})
			}
		}
		cover := coverOf(append(holes, holes...))
		for _, hole := range holes {
			if len(cover) > maxLacking || !slices.ContainsFunc(cover, func(s keys.Span) bool { return s.Covers(hole) }) {
				t.Fatalf("%v is no cover of %v", cover, hole)
			}
		}
	}
}
