package knob

import (
	"os"
	"strconv"
)

func Int(n string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(n)); err == nil {
		return v
	}
	return d
}

var W, Sole, Miss, Turn, Late, Two, Grace, Probe, Keep, Vital = Int("W", 0), Int("SOLE", 1000), Int("MISS", 2), Int("TURN", 3), Int("LATE", 0), Int("TWO", 0), Int("GRACE", 100), Int("PROBE", 1), Int("KEEP", 0), Int("VITAL", 1)
