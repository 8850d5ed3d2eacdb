//go:build !race

package scenario

import (
	"fmt"
	"testing"
	"time"
)

// C installs a snapshot in each second, and the last range, which is busy, splits four times as often.
func TestSlowVoterKeepsUpWithARangeThatKeepsSplitting(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.LogMaxEntries = 4
	s := start(t, config)
	do(t, s, "transfer a A", "crash C kill", "fill a c 10", "run 5s")
	c, keys := s.Nodes[2], config.Keys[1:101]
	writeInTurn(s, []string{"z9"}, 10*time.Millisecond, 10)
	paceSnapshots(s, c, 500*time.Millisecond)
	for i, key := range keys {
		if i == 4 {
			do(t, s, "start C")
		}
		do(t, s, "split "+key, "run 250ms")
	}
	if lacks := len(keys) + 1 - levelRanges(s, c); lacks > 20 {
		t.Errorf("C lacks %d ranges", lacks)
	}
}

// Appends fill a range twice a second, and each of C's snapshots takes 6 s.
func TestSlowVoterKeepsUpWithARangeThatKeepsGrowing(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.LogMaxEntries, config.Settings.RangeMaxBytes, config.Settings.RangeMinBytes = 16, 8<<10, 0
	config.Settings.NodeMemory, config.Settings.SnapshotBudget = 64<<20, 64<<20
	s := start(t, config)
	do(t, s, "transfer a A", "crash C kill", "fill a c 40", "run 5s")
	var keys []string
	for i := range 1000 {
		keys = append(keys, fmt.Sprintf("z9%04d", i))
	}
	writeInTurn(s, keys, 100*time.Millisecond, 800)
	paceSnapshots(s, s.Nodes[2], 3*time.Second)
	do(t, s, "run 2s", "start C", "run 1m")
	if all, level := len(s.Nodes[0].Store().Replicas()), levelRanges(s, s.Nodes[2]); all < 50 || level < all-2 {
		t.Errorf("C has %d ranges of %d", level, all)
	}
}

func TestVoterThatNeverCatchesUpDelaysOneSplit(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.LogMaxEntries = 4
	s := start(t, config)
	do(t, s, "transfer a A", "crash C kill", "fill a c 10", "run 5s", "drop snapshots >C snapshot", "start C", "run 1s")
	var waited time.Duration
	for _, key := range config.Keys[1:21] {
		began := s.TrueTime()
		do(t, s, "split "+key)
		waited += time.Duration(s.TrueTime() - began)
		do(t, s, "run 250ms")
	}
	if waited > 10*time.Second {
		t.Errorf("20 splits took %v", waited)
	}
}
