package yield

import (
	"testing"
	"time"
)

func TestTaskKeepsAShareOfACrowdedCore(t *testing.T) {
	const piece, pieces = leastWork, 100_000
	for wait, want := range map[time.Duration]time.Duration{0: 0, piece: piece, 4 * time.Millisecond: waitsPerWork * piece} {
		var task Task
		var waited time.Duration
		now := time.Unix(1, 0)
		for range pieces {
			now = now.Add(piece)
			task.step(func() time.Time { return now }, func() { now, waited = now.Add(wait), waited+wait })
		}
		if each := waited / pieces; (each - want).Abs() > time.Microsecond {
			t.Errorf("where stepping aside takes %v, it waited %v for each piece of work, want %v", wait, each, want)
		}
	}
}
