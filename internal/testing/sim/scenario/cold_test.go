package scenario

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/sim"
)

// Reads that began before a snapshot subsumed their replica get their data from the disk after
// each piece of the install in turn. Each is answered exactly, or refused (R24).
func TestReadsFromTheDiskDuringSubsumptionAtEveryInterleaving(t *testing.T) {
	t.Parallel()
	for name, history := range subsumingHistories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var total readCounts
			s := beforeSubsuming(t, true, history)
			defer finish(t, s)
			c := s.Nodes[2]
			undo := c.Evict(keys.Span{Start: []byte("g")})
			fetches := c.Hold(func(w sim.Work) bool { return w.Task == "fetch" })
			const mostPieces = 100
			var calls []*sim.Call
			for range mostPieces {
				calls = append(calls, followerReads(c, s.marks["old"])...)
			}
			s.RunFor(10 * time.Millisecond)
			undo()
			work := c.Hold(func(w sim.Work) bool { return w.Loop >= 0 || w.Task != "" && w.Task != "fetch" })
			do(t, s, "release data")
			for c.Replica(2) != nil || c.Replica(1).State != "live" {
				s.RunFor(2 * time.Millisecond)
				if first := fetches.Step(); !first || !fetches.Step() || !s.RunUntil(time.Second, work.Step) {
					t.Fatalf("the install outlasted the reads: %v\n%s", s.Err(), s.Status())
				}
			}
			fetches.Release()
			work.Release()
			for _, call := range calls {
				checkFollowerRead(t, call, false, &total)
			}
			if t.Logf("%+v", total); total.answered == 0 {
				t.Error("no read was answered")
			}
			do(t, s, "heal")
		})
	}
}

func TestFetchesAreManyButBounded(t *testing.T) {
	t.Parallel()
	const slots, waiting, extra = 64, 8 << 10, 10
	config := Config()
	config.Cold = true
	s := start(t, config)
	do(t, s, "transfer a A", "put b 1", "mark old", "evict cold A b c", "stall disk A fetch")
	var calls []*sim.Call
	for range slots + waiting + extra {
		read := &seampb.Read{Key: []byte("b"), Mode: seampb.Read_AT, Timestamp: s.marks["old"]}
		calls = append(calls, s.Nodes[0].Ask(&seampb.Request{Read: read}))
	}
	do(t, s, "run 10ms", "on A put a 1")
	if n := s.holds["disk"].taken(); n != slots {
		t.Errorf("%d fetches run at once", n)
	}
	do(t, s, "release disk")
	refused := 0
	for _, call := range calls {
		if call.Wait().Error.GetCode() == seampb.Error_OVERLOADED {
			refused++
		}
	}
	if refused != extra {
		t.Errorf("%d reads were refused", refused)
	}
}
