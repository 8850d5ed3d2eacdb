package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
)

// countsSeals is a slow caller that counts its attempts.
type countsSeals struct {
	slowToSeal
	attempts *int
}

func (s countsSeals) Ask(reads ...*seampb.Read) ([]*seampb.Response, error) {
	if reads[0].Fix.GetStep() == seampb.Fix_SEAL {
		*s.attempts++
	}
	return s.slowToSeal.Ask(reads...)
}

// An Open passes every fence, and raises its home's closed timestamp. In a large cluster some node is always opening a session.
func TestScanIsNotSpoiledBySessionsThatOpen(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m", "x")
	defer c.Close()
	c.LearnRoutes()
	done, opened, attempts := false, 0, 0
	var open func()
	open = func() {
		co := c.NewCoordinator(fmt.Sprint("X", opened))
		co.Home, opened = []byte("a"), opened+1
		if co.Transact(adding("x"), time.Minute, nil); !done {
			c.After(200*time.Millisecond, open)
		}
	}
	open()
	c.runScanner(20*time.Second, func(via scan.Cluster) {
		slow := countsSeals{slowToSeal{via, 400 * time.Millisecond}, &attempts}
		if _, err := scan.Fix(slow, false, keys.Span{Start: []byte("a"), End: []byte("n")}); err != nil || attempts != 1 {
			t.Errorf("%d attempts at keys that nobody wrote: %v", attempts, err)
		}
		done = true
	})
	if !c.RunUntil(time.Minute, func() bool { return done }) {
		t.Fatal("the scan did not end: ", c.Err())
	}
}

// When a fault ends, the transactions and the scans that waited for it set out together.
func TestTransactionThatWaitedForAFaultStillWaitsForAFence(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	c.Unlimited = true
	c.LearnRoutes()
	fence := func(hold time.Duration) {
		fix := &seampb.Fix{Step: seampb.Fix_FENCE, Fence: 1, Hold: int64(hold)}
		c.Do(&seampb.Request{Read: &seampb.Read{Key: []byte("a"), End: []byte("b"), Shape: seampb.Read_BOUNDS, Fix: fix}}, time.Minute, nil).Wait()
	}
	co := c.NewCoordinator("X")
	co.Transact(adding("a", "m"), time.Minute, nil).Wait()
	fence(200 * time.Millisecond)
	call := co.Transact(adding("a", "m"), time.Minute, nil)
	c.RunFor(100 * time.Millisecond)
	away := c.HoldSteps(KeepStep, func(text string) bool { return strings.HasSuffix(text, "lock m") })
	c.RunFor(2 * time.Second)
	fence(600 * time.Millisecond)
	away.Release()
	c.RunFor(400 * time.Millisecond)
	if call.Response != nil {
		t.Fatal("it passed the second fence: ", call.Response)
	}
	if !c.RunUntil(time.Second, func() bool { return call.Response != nil }) || call.Response.Error != nil {
		t.Error("it did not follow the fence: ", call.Response, c.Err())
	}
}
