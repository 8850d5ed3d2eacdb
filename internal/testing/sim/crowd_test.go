package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
)

// The caller may not write every key, and so may not lock.
func TestLimitedScanGetsThroughThoughItsSealsTakeOverASecond(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	keepWriting(c, "a", "m")
	done := false
	c.runScanner(2*time.Minute, func(via scan.Cluster) {
		if _, err := scan.Fix(slowToSeal{via, 1200 * time.Millisecond}, false, keys.Span{Start: []byte("a")}); err != nil {
			t.Error(err)
		}
		done = true
	})
	if !c.RunUntil(3*time.Minute, func() bool { return done }) {
		t.Fatal("the scan did not end: ", c.Err())
	}
}

// shortTurns is a cluster whose ranges always ask for a second's rest, and where no attempt fits in a turn.
type shortTurns struct {
	scan.Cluster
	inTurn        bool
	restedInTurns time.Duration
}

func (s *shortTurns) Walk(w scan.Walk) error {
	read, take := w.Read, w.Take
	w.Take = func(span keys.Span, resp *seampb.Response) bool {
		s.inTurn, resp.Rest = read(span).Fix.TakesTurns, int64(time.Second)
		return take(span, resp)
	}
	return s.Cluster.Walk(w)
}

func (s *shortTurns) Pause(d time.Duration) error {
	if s.inTurn {
		s.restedInTurns += d
	}
	return s.Cluster.Pause(d)
}

func (s *shortTurns) Ask(reads ...*seampb.Read) ([]*seampb.Response, error) {
	responses, err := s.Cluster.Ask(reads...)
	for _, resp := range responses {
		resp.Changed = resp.Changed || s.inTurn
	}
	return responses, err
}

func TestScanThatFitsInNoTurnRestsOnceAndGetsThrough(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	keepWriting(c, "a", "m")
	c.RunFor(time.Second)
	done := false
	c.runScanner(time.Minute, func(via scan.Cluster) {
		crowded := &shortTurns{Cluster: via}
		if _, err := scan.Fix(crowded, false, keys.Span{Start: []byte("a")}); err != nil || crowded.restedInTurns != time.Second {
			t.Errorf("it rested for %v between its turns, and got %v", crowded.restedInTurns, err)
		}
		done = true
	})
	if !c.RunUntil(2*time.Minute, func() bool { return done }) {
		t.Fatal("the scan did not end: ", c.Err())
	}
}

func TestCrowdedScansAndTransactionsAllGetThrough(t *testing.T) {
	t.Parallel()
	expectCrowdServed(t, adding)
}

func TestCrowdedTransactionsWithSpansAllGetThrough(t *testing.T) {
	t.Parallel()
	expectCrowdServed(t, func(keys ...string) *seampb.Txn {
		return &seampb.Txn{Then: []*seampb.Step{{Key: []byte("a"), End: []byte("c")}, {Key: []byte(keys[1])}, {Key: []byte(keys[2])}}}
	})
}

// A hundred of each come every second, and want three of twelve ranges. Each has less time than it takes to be counted as starved, or to insist.
func expectCrowdServed(t *testing.T, transaction func(keys ...string) *seampb.Txn) {
	const each = 500
	names := strings.Fields("a b c d e f g h i j k l")
	c := startStill(names...)
	defer c.Close()
	c.Unlimited = true
	c.LearnRoutes()
	keepWriting(c, "a", "e", "i")
	co, scanned, paid := c.NewCoordinator("X"), 0, 0
	for i := range each {
		c.After(time.Duration(i)*10*time.Millisecond, func() {
			co.TransactUnjudged(transaction(names[c.rnd.IntN(4)], names[4+c.rnd.IntN(4)], names[8+c.rnd.IntN(4)]), time.Second/2, func(r *seampb.Response) {
				if r.Error == nil {
					paid++
				}
			})
			from := c.rnd.IntN(len(names) - 2)
			c.runScanner(2*time.Second, func(via scan.Cluster) {
				span := keys.Span{Start: []byte(names[from]), End: []byte(names[from+2] + "0")}
				if _, err := scan.Fix(slowToSeal{via, 60 * time.Millisecond}, false, span); err == nil {
					scanned++
				}
			})
		})
	}
	c.RunFor(7 * time.Second)
	if min(scanned, paid) < each*9/10 || c.Err() != nil {
		t.Errorf("of %d each, %d scans and %d transactions got through (%v)", each, scanned, paid, c.Err())
	}
}
