package scenario

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/sim"
)

// A merged range's snapshot reaches a store that still holds the old right range,
// and is serving follower reads and long scans from it (R4, R5, R16).
//
// The store's work is run one piece at a time. Reads arrive before every piece, and
// in run n the scans among them stay pinned and unread until piece n. So the runs
// together have a scan begin and end at every pair of moments.
func TestReadsDuringSubsumptionAtEveryInterleaving(t *testing.T) {
	t.Parallel()
	for name, history := range subsumingHistories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var total readCounts
			// After the longer pause a read has waited in vain, however few pieces remain.
			for _, pause := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond} {
				for n, more := 0, true; more && !t.Failed(); n++ {
					more = subsumeWhileReading(t, history, pause, n, &total)
				}
			}
			t.Logf("%+v", total)
			if total.answered == 0 || total.refused == 0 || total.outlivedTheirData == 0 {
				t.Errorf("some outcome never occurred: %+v", total)
			}
		})
	}
}

// subsumingHistories are what a lagging follower may have missed.
var subsumingHistories = map[string]string{
	// The snapshot has the old versions too.
	"merged": "merge g",
	// It covers only the start of the old right range, and the rest is cleared.
	"merged and split": "merge g\n split i",
	// It is large enough to be ingested.
	"merged and ingested": "merge g\n split i\n fill a c 1000",
}

type readCounts struct{ runs, answered, refused, outlivedTheirData int }

// beforeSubsuming holds back, as "data", a snapshot for C that covers its second range.
func beforeSubsuming(t *testing.T, cold bool, history string) *Script {
	config := Config()
	config.Settings.LogMaxEntries, config.Cold = 4, cold
	s := open(config)
	do(t, s, `
		transfer a A
		split g
		fill h j 4
		fill r t 4
		mark old
		settle
		drop lag >C r\d
		delete-span h0 s5`, history, `
		fill a b 4
		run 1s
		drop right >C r3
		hold data snapshot CHUNK
		release lag
		until-held data`)
	return s
}

// subsumeWhileReading reports whether the install lasted beyond the given piece of work.
func subsumeWhileReading(t *testing.T, history string, pause time.Duration, scansEnd int, total *readCounts) bool {
	s := beforeSubsuming(t, false, history)
	defer finish(t, s)
	c, old := s.Nodes[2], s.marks["old"]
	scans := c.Hold(func(w sim.Work) bool { return w.Task == "read" })
	work := c.Hold(func(w sim.Work) bool { return w.Loop >= 0 || w.Task != "" && w.Task != "read" })
	do(t, s, "release data")
	var calls []*sim.Call
	pieces, passedOldGate := 0, 0
	for ; c.Replica(2) != nil || c.Replica(1).State != "live"; pieces++ {
		if c.Replica(1).State == "installing" && c.Replica(2) != nil {
			t.Fatalf("the old right range is still there:\n%s", s.Status())
		}
		calls = append(calls, followerReads(c, old)...)
		if c.Replica(2) != nil {
			passedOldGate = len(calls)
		}
		if pieces >= 16 && c.Replica(2) != nil { // a store keeps only 32 waiting scans pinned
			scans.Step()
			scans.Step()
		}
		if pieces == scansEnd {
			scans.Release()
		}
		s.RunFor(pause)
		if !s.RunUntil(time.Second, work.Step) || pieces > 200 {
			t.Fatalf("the install stopped: %v\n%s", s.Err(), s.Status())
		}
	}
	for _, call := range calls[:passedOldGate] {
		if call.Response == nil {
			total.outlivedTheirData++
		}
	}
	scans.Release()
	work.Release()

	total.runs++
	for i, call := range calls {
		checkFollowerRead(t, call, i < passedOldGate, total)
	}
	do(t, s, "heal")
	return pieces > scansEnd
}

func followerReads(n *sim.Node, at int64) (calls []*sim.Call) {
	for _, read := range []*seampb.Read{
		{Key: []byte("h5")},
		{Key: []byte("s5")},
		{Key: []byte("g"), Shape: seampb.Read_SCAN},
		{Key: []byte("r"), Shape: seampb.Read_SCAN},
	} {
		read.Mode, read.Timestamp, read.Confirmed = seampb.Read_AT, at, true
		calls = append(calls, n.Ask(&seampb.Request{Read: read}))
	}
	return calls
}

// checkFollowerRead allows only retryable errors. Whether an answer is complete and
// exact is for the simulator to judge.
func checkFollowerRead(t *testing.T, call *sim.Call, mustAnswer bool, total *readCounts) {
	switch e := call.Wait().Error; {
	case e == nil:
		total.answered++
	case !mustAnswer && (e.Code == seampb.Error_UNAVAILABLE || e.Code == seampb.Error_REDIRECT):
		total.refused++
	default:
		t.Errorf("%v: %v", call.Request, e)
	}
}
