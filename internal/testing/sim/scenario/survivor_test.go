package scenario

import (
	"strings"
	"testing"
	"time"
)

// startWithASurvivor has C outlive the range's other voters, just after a write. D has no replica, but tells C the time.
func startWithASurvivor(t *testing.T) *Script {
	t.Parallel()
	config := Config()
	config.Settings.HistoryKeep = time.Hour
	s := start(t, config)
	do(t, s, "join", "settle", "transfer a A", "put a 1", "run 300ms", "crash A,B kill")
	return s
}

// A hypervisor stops the clocks of both nodes for two minutes, and tells them nothing. So each bears the other's out.
func TestSurvivorWhoseClocksHadStoppedAnswersNoRecentRead(t *testing.T) {
	s := startWithASurvivor(t)
	setRates := func(rate int) {
		s.Nodes[2].SetRates(rate, rate)
		s.Nodes[3].SetRates(rate, rate)
	}
	do(t, s, "pause nap C", "pause doze D")
	setRates(-100)
	do(t, s, "run 2m")
	setRates(0)
	if got := do(t, s, "release nap doze", "run 5s", "on C get a recent"); !strings.Contains(got, "UNAVAILABLE") {
		t.Errorf("it answered %s", got)
	}
}
