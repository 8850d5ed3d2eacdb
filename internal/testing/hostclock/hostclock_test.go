package hostclock

import (
	"testing"
	"time"
)

func TestOnlyTimeThatTheHostTookIsLost(t *testing.T) {
	for name, test := range map[string]struct {
		stat string
		lost time.Duration
	}{
		"busy":          {"cpu  300 0 100 0 0 0 0 0 0 0", 0},
		"slow disk":     {"cpu  10 0 10 0 380 0 0 0 0 0", 0},
		"little stolen": {"cpu  250 0 100 0 0 0 0 50 0 0", 0},
		"nearly idle":   {"cpu  2 0 2 390 0 0 0 6 0 0", 0},
		"no word":       {"", 0},
		"robbed":        {"cpu  100 0 60 80 0 0 0 160 0 0\ncpu0 1 2 3", period},
	} {
		var c Clock
		if c.note(parse(test.stat)); c.Lost() != test.lost {
			t.Errorf("%s: %v was lost", name, c.Lost())
		}
	}
}

func TestNoHostStopsTheClockForGood(t *testing.T) {
	var c Clock
	for i := range int64(1000) {
		c.note(usage{stolen: 400 * i})
	}
	if c.Lost() != mostLost {
		t.Errorf("%v was lost", c.Lost())
	}
}
