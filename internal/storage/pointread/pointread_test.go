package pointread

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/seamkv/seam/internal/base/keys"
)

const never = math.MaxInt64

func span(start, end string) keys.Span { return keys.Span{Start: []byte(start), End: []byte(end)} }

func equal[T comparable](t *testing.T, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestSpanMarksGiveEachKeyItsHighest(t *testing.T) {
	rnd, points := rand.New(rand.NewPCG(1, 1)), []string{"", "a", "aa", "b", "c", "d", "e", "f"}
	var marks Marks
	want := make([]int64, len(points))
	for now := int64(10); now < 5000; now++ {
		s, number := span(points[rnd.IntN(len(points))], points[rnd.IntN(len(points))]), now-rnd.Int64N(5)
		limit := now - rnd.Int64N(40)
		marks = marks.With(s, number).above(limit)
		for i, key := range points {
			if s.Contains([]byte(key)) {
				want[i] = max(want[i], number)
			}
			if want[i] <= limit {
				want[i] = 0
			}
			equal(t, marks.at([]byte(key)), want[i])
		}
	}
}

func TestChangedNeverForgetsAChange(t *testing.T) {
	c, rnd := newChanged(4*cacheLine), rand.New(rand.NewPCG(1, 1))
	hashes, last := make([]uint64, 100), make([]int64, 100)
	for i := range hashes {
		hashes[i] = rnd.Uint64() &^ 0xfe0 // so that tags collide
	}
	for now := int64(10); now < 10_000; now++ {
		i, position := rnd.IntN(len(hashes)), now-rnd.Int64N(5) // writers may overtake each other
		c.noteKeys(position, hashes[i])
		last[i] = max(last[i], position)
		if j := rnd.IntN(len(hashes)); last[j] > 0 {
			equal(t, c.since(last[j]-1, hashes[j], nil), true)
			equal(t, c.since(now, hashes[j], nil), false)
		}
	}
}
