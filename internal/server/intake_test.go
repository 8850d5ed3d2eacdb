package server

import (
	"testing"
	"time"
)

func TestIntakeYieldsOftenOnlyWhileCrowded(t *testing.T) {
	var now, wait time.Duration
	var yields int
	in := &intake{now: func() time.Duration { return now }, yield: func() { now += wait; yields++ }}
	for _, step := range []struct {
		name        string
		after, wait time.Duration
		want        int
	}{
		{"a short queue", 0, slowYield - 1, 1},
		{"a probe finds a long one", 0, slowYield, 1},
		{"it stays long", 0, slowYield, probeEvery / crowdedEvery},
		{"it has just become short", crowdedLasts - 1, 0, probeEvery / crowdedEvery},
		{"it has stayed short", 1, 0, 1},
	} {
		now, wait, yields = now+step.after, step.wait, 0
		for range probeEvery {
			if _, err := in.pace(t.Context(), nil); err != nil {
				t.Fatal(err)
			}
		}
		if yields != step.want {
			t.Errorf("%s: %d yields, want %d", step.name, yields, step.want)
		}
	}
}
