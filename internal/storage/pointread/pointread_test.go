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
			equal(t, marks.At([]byte(key)), want[i])
		}
	}
}
