package scenario

import (
	"fmt"
	"testing"
	"time"
)

// A house account is in every transfer, and also takes deposits with request IDs of their own.
func TestTracesTakeNoRoomFromAKeysOwnRequestIDs(t *testing.T) {
	t.Parallel()
	deposits := func(transfers int) (taken int) {
		config := Config()
		config.Settings.RangeMaxBytes, config.Settings.RequestMaxBytes = 2<<10, 4<<10
		s := start(t, config)
		do(t, s, "split y")
		for i := range transfers {
			do(t, s, fmt.Sprintf("txn id %c%d add z9 1", 'a'+i/10, i%10))
		}
		do(t, s, "crash A,B,C kill", "start A,B,C", "merge a", "split y", "run 5s") // which has the range counted
		for namedAdd(s, "z9", fmt.Sprint(taken)).Error == nil {
			taken++
		}
		return taken
	}
	if alone, beside := deposits(0), deposits(100); beside < alone*9/10 { // its larger totals take some room
		t.Errorf("it takes %d IDs, and only %d beside traces", alone, beside)
	}
}

func TestEmptiedRangesMergeThoughTheirKeysHaveTraces(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.RangeMaxBytes, config.Settings.RangeMergeAfter, config.Settings.HistoryKeep = 400, time.Second, time.Second
	s := start(t, config)
	for letter := 'b'; letter <= 'k'; letter++ {
		txn := fmt.Sprintf("txn id a%d", letter-'b')
		for digit := range 10 {
			txn += fmt.Sprintf(" put %c%d 1000000000000000000", letter, digit)
		}
		do(t, s, txn)
	}
	ranges := func() int { return len(s.Nodes[0].Store().Replicas()) }
	do(t, s, "run 10s")
	full := ranges()
	if do(t, s, "txn delete-span b l", "run 2m"); full < 5 || ranges() != 1 {
		t.Errorf("there were %d ranges, and %d are left", full, ranges())
	}
}
