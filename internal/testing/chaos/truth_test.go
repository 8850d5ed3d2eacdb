package chaos

import (
	"testing"
	"time"
)

func TestOnlyALastingUntruthFails(t *testing.T) {
	for name, c := range map[string]struct {
		served, first, second bool
		seconds               int
		fails                 bool
	}{
		"all is well":          {true, false, false, 20, false},
		"one node is cut off":  {true, true, false, 20, false},
		"an outage, reported":  {false, true, true, 20, false},
		"an outage, not yet":   {false, true, false, 5, false},
		"an outage, never":     {false, true, false, 20, true},
		"an alarm that stays":  {true, true, true, 20, true},
		"an alarm that passes": {true, true, true, 5, false},
	} {
		var truth truth
		for second := range c.seconds {
			truth.compare(time.Unix(int64(second), 0), c.served, map[string]bool{"a": c.first, "b": c.second}, 1)
		}
		if (truth.err != nil) != c.fails {
			t.Errorf("%s: %v", name, truth.err)
		}
	}
}

func TestAllMayBelieveTheWorstOnlyIfEachIsCutOffFromTwo(t *testing.T) {
	for mostLive, fails := range map[int]bool{3: true, 2: true, 1: false} {
		var truth truth
		for second := range 20 {
			truth.compare(time.Unix(int64(second), 0), true, map[string]bool{"a": true, "b": true, "c": true}, mostLive)
		}
		if (truth.err != nil) != fails {
			t.Errorf("with at most %d live: %v", mostLive, truth.err)
		}
	}
}
