package sim

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/client/scan"
)

// slowToSeal is a caller whose fences must last a while, as those of a wide scan must on a slow machine.
type slowToSeal struct {
	scan.Cluster
	by time.Duration
}

func (s slowToSeal) Ask(reads ...*seampb.Read) ([]*seampb.Response, error) {
	if reads[0].Fix.GetStep() == seampb.Fix_SEAL {
		if err := s.Pause(s.by); err != nil {
			return nil, err
		}
	}
	return s.Cluster.Ask(reads...)
}

// startStill starts a cluster that has a range for each key, and in which nothing moves by itself.
func startStill(keys ...string) *Cluster { return startStillFrom(1, keys...) }

func startStillFrom(seed uint64, keys ...string) *Cluster {
	return startStillWith(Config{Seed: seed}, keys...)
}

func startStillWith(config Config, keys ...string) *Cluster {
	config.Still, config.Settings, config.Keys = true, settings.Default(), keys
	config.Settings.NodeMemory, config.Settings.LogMaxBytes = 1<<20, 1<<20
	c := New(config)
	for _, key := range keys[1:] {
		c.Do(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte(key)}}, time.Minute, nil)
	}
	c.RunFor(5 * time.Second)
	return c
}

func keepWriting(c *Cluster, keys ...string) {
	var write func(key string)
	write = func(key string) {
		put := &seampb.Write{Key: []byte(key), Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte("1")}}
		c.Do(&seampb.Request{Write: put}, time.Minute, func(*seampb.Response) { c.After(20*time.Millisecond, func() { write(key) }) })
	}
	for _, key := range keys {
		write(key)
	}
	c.RunFor(time.Second)
}

// stall leaves a fence on a key's range, as a scan does when a fault stops it in another.
func stall(c *Cluster, key string) {
	fix := &seampb.Fix{Step: seampb.Fix_FENCE, Fence: 1, Hold: int64(time.Second)}
	c.Do(&seampb.Request{Read: &seampb.Read{Key: []byte(key), End: []byte(key + "0"), Shape: seampb.Read_BOUNDS, Fix: fix}}, time.Minute, nil)
}

// notesNeed keeps how long a scan's last look said that its fences must be.
type notesNeed struct {
	scan.Cluster
	needed *time.Duration
}

func (s notesNeed) Walk(w scan.Walk) error {
	*s.needed = time.Duration(w.Read(w.Span).Fix.GetHold())
	return s.Cluster.Walk(w)
}

// ageless is a caller whose scans never count as starved.
type ageless struct{ scan.Cluster }

func (s ageless) Ask(reads ...*seampb.Read) ([]*seampb.Response, error) {
	for _, read := range reads {
		if read.Fix != nil {
			read.Fix.Began = 0
		}
	}
	return s.Cluster.Ask(reads...)
}

// After a long wait a range's fences are brief for a while. An attempt that one range cuts short is a long wait in the other.
func TestSlowScanGetsThroughRangesWhoseFencesAreBriefInTurn(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	keepWriting(c, "a", "m")
	stall(c, "a")
	c.RunFor(1100 * time.Millisecond)

	done, began, needed := false, c.Now(), time.Duration(0)
	c.runScanner(5*time.Minute, func(via scan.Cluster) {
		if _, err := scan.Fix(slowToSeal{notesNeed{via, &needed}, 800 * time.Millisecond}, false, keys.Span{Start: []byte("a")}); err != nil {
			t.Errorf("after %v: %v", c.Now()-began, err)
		} else if needed < 800*time.Millisecond {
			t.Errorf("it told the ranges that it needs fences of %v", needed)
		}
		done = true
	})
	if !c.RunUntil(6*time.Minute, func() bool { return done }) {
		t.Fatal("the scan did not end: ", c.Err())
	}
}

// A transaction that passed fences sooner than a write does would spoil every attempt.
func TestSlowScanGetsThroughTransactions(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	c.Unlimited = true
	paid := keepTransacting(c.NewCoordinator("X"), "a", "m")
	c.RunFor(100 * time.Millisecond)
	done, halfTime := false, c.Now()+10*time.Second
	c.runScanner(20*time.Second, func(via scan.Cluster) {
		if _, err := scan.Fix(slowToSeal{ageless{via}, 600 * time.Millisecond}, false, keys.Span{Start: []byte("a")}); err != nil {
			t.Error(err)
		} else if c.Now() >= halfTime {
			t.Error("the scan got through only near its deadline, which cuts the pause short")
		}
		done = true
	})
	if !c.RunUntil(time.Minute, func() bool { return done }) {
		t.Fatal("the scan did not end: ", c.Err())
	}
	if before := *paid; !c.RunUntil(time.Second, func() bool { return *paid > before }) {
		t.Error("no transaction followed it: ", c.Err())
	}
}

// Each fault stalls some narrow scan. Were those to make their ranges' fences brief, some range's always would be.
func TestSlowWideScansGetThroughThoughNarrowOnesKeepStalling(t *testing.T) {
	t.Parallel()
	scanWidelyAmongStalls(t, true)
}

func TestLimitedCallersSlowWideScansGetThroughToo(t *testing.T) {
	t.Parallel()
	scanWidelyAmongStalls(t, false)
}

func scanWidelyAmongStalls(t *testing.T, unlimited bool) {
	names := strings.Fields("a b c d e f g h")
	c := startStill(names...)
	defer c.Close()
	c.Unlimited = unlimited
	keepWriting(c, names...)
	for i := range 16 {
		c.After(time.Duration(i)*2*time.Second, func() { stall(c, names[i%len(names)]) })
	}
	c.RunFor(time.Second)
	for i := range 6 {
		done := false
		c.runScanner(4*time.Second, func(via scan.Cluster) {
			if _, err := scan.Fix(slowToSeal{via, 300 * time.Millisecond}, false, keys.Span{Start: []byte("a")}); err != nil {
				t.Errorf("scan %d: %v", i, err)
			}
			done = true
		})
		if !c.RunUntil(time.Minute, func() bool { return done }) {
			t.Fatal("a scan did not end: ", c.Err())
		}
	}
}

// fencedByDeposed is a caller that must cover a mark, and whose fence for the first range reaches a leader that has been replaced.
type fencedByDeposed struct {
	scan.Cluster
	mark    int64
	deposed func(*seampb.Read) *seampb.Response
}

func (s fencedByDeposed) Walk(w scan.Walk) error {
	read := w.Read
	w.Read = func(piece keys.Span) *seampb.Read {
		r := read(piece)
		if r.Fresh {
			r.NotBefore = s.mark
		}
		return r
	}
	return s.Cluster.Walk(w)
}

func (s fencedByDeposed) Ask(reads ...*seampb.Read) ([]*seampb.Response, error) {
	responses, err := s.Cluster.Ask(reads...)
	if err == nil && reads[0].Fix.GetStep() == seampb.Fix_FENCE {
		responses[0] = s.deposed(reads[0])
	}
	return responses, err
}

// No majority confirms a fence, so its answer may be from before the range was raised to the mark.
func TestScanCoversItsMarkThoughADeposedLeaderAnswersAFence(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m", "z")
	defer c.Close()
	put := func(key string) int64 {
		w := &seampb.Write{Key: []byte(key), Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte("1")}}
		return c.Do(&seampb.Request{Write: w}, time.Minute, nil).Wait().Timestamp
	}
	put("a")
	put("m")
	mark, fenced, done := put("z"), false, false
	old := c.byID[c.clients.routes.Lookup([]byte("a")).Leader].node
	pause := old.Pause()
	c.Partition(slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n == old }), []*Node{old})

	c.runScanner(time.Minute, func(via scan.Cluster) {
		deposed := func(fence *seampb.Read) *seampb.Response {
			pause.Release()
			call := old.Ask(&seampb.Request{Read: fence})
			err := via.Pause(time.Second)
			fenced = err == nil && call.Response != nil && call.Response.Error == nil
			return cmp.Or(call.Response, unanswered())
		}
		at, err := scan.Fix(fencedByDeposed{via, mark, deposed}, true, keys.Span{Start: []byte("a"), End: []byte("n")})
		if done = true; err != nil || at < mark {
			t.Errorf("the scan is %v before an acknowledged write: %v", time.Duration(mark-at), err)
		}
	})
	if !c.RunUntil(2*time.Minute, func() bool { return done }) {
		t.Fatal("the scan did not end: ", c.Err())
	} else if !fenced {
		t.Error("the old leader took no fence")
	}
}

// Most fences last a second at most. In the scenario "wide" on starved cores, many run out before their seals come.
func TestScanGetsThroughThoughItsSealsTakeOverASecond(t *testing.T) {
	expectSlowScan(t, 1200*time.Millisecond, func(c *Cluster) { keepWriting(c, "a", "m") })
}

// Each has then been kept out for so long that it insists.
func TestStarvedScanGetsThroughTransactions(t *testing.T) {
	expectSlowScan(t, 1600*time.Millisecond, func(c *Cluster) { keepTransacting(c.NewCoordinator("X"), "a", "m") })
}

func TestScanThatNoFenceOutlastsTurnsToLocks(t *testing.T) {
	expectSlowScan(t, 3*time.Second, func(c *Cluster) {
		c.ScansLock = true
		keepWriting(c, "a", "m")
	})
}

func expectSlowScan(t *testing.T, toSeal time.Duration, load func(*Cluster)) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	c.Unlimited = true
	load(c)
	done := false
	c.runScanner(2*time.Minute, func(via scan.Cluster) {
		if _, err := scan.Fix(slowToSeal{via, toSeal}, false, keys.Span{Start: []byte("a")}); err != nil {
			t.Error(err)
		}
		done = true
	})
	if !c.RunUntil(3*time.Minute, func() bool { return done }) {
		t.Fatal("the scan did not end: ", c.Err())
	}
}
