package cursorapi

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// The limit is 100, and each figure is a second after the last. A negative one is of a new cursor with the same name.
func TestOnlyACursorThatGoesOnKeepingTooMuchEnds(t *testing.T) {
	for _, c := range []struct {
		bytes  []int64
		endsAt int
	}{
		{[]int64{100, 100, 100, 100}, 0},
		{[]int64{101, 101, 101}, 2},
		{[]int64{200, 150, 210}, 2},
		{[]int64{200, 50, 200, 200, 200}, 4},
		{[]int64{500, 400, 300, 200, 150, 90, 90}, 0},
		{[]int64{500, 400, 300, 300, 300}, 4},
		{[]int64{200, 200, -200, -200, -200}, 4},
	} {
		var known excesses
		endsAt := 0
		for i, bytes := range c.bytes {
			cursor, over := &seampb.Cursor{Name: "c", Created: bytes / max(bytes, -bytes)}, []*seampb.Cursor(nil)
			if known, over = known.after(map[*seampb.Cursor]int64{cursor: max(bytes, -bytes)}, 100, 2*time.Second, time.Unix(int64(i), 0)); len(over) > 0 && endsAt == 0 {
				endsAt = i
			}
		}
		if endsAt != c.endsAt {
			t.Errorf("with %v it ends at %d, and not %d", c.bytes, endsAt, c.endsAt)
		}
	}
}
