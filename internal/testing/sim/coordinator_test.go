package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client/scan"
)

func addStep(key string, delta int64) *seampb.Step {
	return &seampb.Step{Kind: seampb.Step_ADD, Key: []byte(key), Delta: delta}
}

func adding(keys ...string) *seampb.Txn {
	t := new(seampb.Txn)
	for _, key := range keys {
		t.Then = append(t.Then, addStep(key, 1))
	}
	return t
}

// keepTransacting has a caller add to some keys again and again, and returns its count of answers.
func keepTransacting(co *Coordinator, keys ...string) *int {
	answered := new(int)
	var again func(*seampb.Response)
	again = func(r *seampb.Response) {
		if r != nil && r.Error == nil {
			*answered++
		}
		co.c.After(time.Millisecond, func() { co.Transact(adding(keys...), time.Minute, again) })
	}
	again(nil)
	return answered
}

// Each entry says what its payment left, and they chain in the order of their sequence numbers, though many share a timestamp.
func TestEntriesOfABatchMakeAStatement(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	c.LearnRoutes()
	co, calls := c.NewCoordinator("X"), make([]*Call, 30)
	for i := range calls {
		entry := &seampb.Step{Kind: seampb.Step_PUT, Key: fmt.Appendf(nil, "z%02d", i), Value: []byte("  "), Placeholders: []*seampb.Placeholder{
			{Kind: seampb.Placeholder_SEQUENCE, Key: []byte("house")}, {Kind: seampb.Placeholder_BALANCE, Key: []byte("house"), Offset: 1}, {Offset: 2},
		}}
		calls[i] = co.TransactUnjudged(&seampb.Txn{Then: []*seampb.Step{addStep("house", int64(i)), entry}}, time.Minute, nil)
		if i%10 == 9 {
			calls[i].Wait()
		}
	}
	gets := new(seampb.Txn)
	for i := range calls {
		gets.Then = append(gets.Then, &seampb.Step{Key: fmt.Appendf(nil, "z%02d", i), WantValue: true})
	}
	read := co.TransactUnjudged(gets, time.Minute, nil)
	if read.Wait().Error != nil {
		t.Fatal(read.Response, c.Err())
	}
	var times []int64
	for i, got := range read.Result.Branch.Steps {
		times = append(times, calls[i].Response.Timestamp)
		if want := fmt.Sprint(i+1, i*(i+1)/2, times[i]); string(got.Before.GetValue()) != want || got.Before.Modified != times[i] {
			t.Errorf("entry %d is %v, not %q", i, got.Before, want)
		}
	}
	if versions := len(slices.Compact(times)); versions != 3 {
		t.Errorf("three batches gave the house %d versions", versions)
	}
}

func TestSilentRangeHoldsUpOnlyThoseWhoNeedIt(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	co := c.NewCoordinator("X")
	others := keepTransacting(co, "a")
	c.RunFor(time.Second)
	usual := *others
	silence := c.HoldSteps(KeepStep, func(text string) bool { return strings.HasSuffix(text, " m") })
	var needy []*Call
	for range 300 {
		needy = append(needy, co.Transact(adding("a", "m"), time.Minute, nil))
		c.RunFor(10 * time.Millisecond)
	}
	if during := (*others - usual) / 3; during < usual*3/4 {
		t.Errorf("the others made %d a second, and before %d", during, usual)
	}
	if last := needy[len(needy)-1].Response; string(last.GetError().GetWaitsFor()) != "m" {
		t.Errorf("a newcomer got %v, after %+v", last, co.Stats())
	}
	if silence.Release(); needy[0].Wait().Error != nil || c.Err() != nil {
		t.Errorf("the first got %v: %v", needy[0].Response, c.Err())
	}
}

func TestSpansThatEndInASilentRangeLeaveTheirStartToOthers(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	c.LearnRoutes()
	co := c.NewCoordinator("X")
	deleting := func(from, to string) *Call {
		return co.TransactUnjudged(&seampb.Txn{Then: []*seampb.Step{{Kind: seampb.Step_DELETE, Key: []byte(from), End: []byte(to)}}}, time.Minute, nil)
	}
	deleting("b", "c").Wait()
	c.HoldSteps(KeepStep, func(text string) bool { return strings.HasSuffix(text, " m") })
	for range 100 {
		deleting("a", "n")
		c.RunFor(5 * time.Millisecond)
	}
	c.RunFor(2 * time.Second)
	for range 20 {
		needy, other := deleting("a", "n"), deleting("b", "c")
		if c.RunFor(200 * time.Millisecond); other.Response == nil || other.Response.Error != nil || string(needy.Response.GetError().GetWaitsFor()) != "m" {
			t.Fatalf("one in the healthy range got %v, and one that needs the other %v", other.Response, needy.Response)
		}
	}
}

// The two keys are busy, and their ranges answer in different rounds, so the session never happens to have both.
func TestTransactionOfTwoSlowRangesIsNotPassedOverForEver(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m", "t")
	defer c.Close()
	co := c.NewCoordinator("X")
	co.Home = []byte("t")
	for range 3 {
		keepTransacting(co, "a")
		keepTransacting(co, "m")
		keepTransacting(co, "t")
	}
	slow := func(key string) *StepRule {
		return c.HoldSteps(KeepAnswer, func(text string) bool { return strings.HasSuffix(text, "lock "+key) })
	}
	rules := map[string]*StepRule{"a": slow("a"), "m": slow("m")}
	c.RunFor(20 * time.Millisecond)
	both := co.Transact(adding("a", "m"), time.Minute, nil)
	for i := 0; i < 20 && both.Response == nil; i++ {
		key := [...]string{"a", "m"}[i%2]
		rules[key].Release()
		rules[key] = slow(key)
		c.RunFor(20 * time.Millisecond)
	}
	if both.Response == nil || both.Response.Error != nil {
		t.Errorf("it got %v: %v", both.Response, c.Err())
	}
}

func TestScansAndTransactionsBothGetThrough(t *testing.T) {
	t.Parallel()
	c := startStill("a", "h", "m", "t")
	defer c.Close()
	co := c.NewCoordinator("X")
	paid := []*int{keepTransacting(co, "a", "m"), keepTransacting(co, "h", "t"), keepTransacting(co, "t", "a")}
	c.RunFor(time.Second)
	alone := *paid[0]
	var took []time.Duration
	for until := c.Now() + 2*time.Second; c.Now() < until; {
		began := c.Now()
		if got := c.Scan(&scan.Scan{Shape: seampb.Read_SCAN}, time.Minute, nil).Wait(); got.Error != nil {
			t.Fatal(got, c.Err())
		}
		took = append(took, c.Now()-began)
	}
	slices.Sort(took)
	if beside := (*paid[0] - alone) / 2; beside < alone/4 || took[len(took)*9/10] > 25*time.Millisecond || c.Err() != nil {
		t.Errorf("scans took %v, and left %d transactions a second of %d: %v", took, beside, alone, c.Err())
	}
}

func TestTransactionThatRunsOutOfTimeAfterItsCommitIsInDoubt(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"X commit", "X unlock"} {
		c := startStill("a", "m")
		c.HoldSteps(KeepAnswer, func(text string) bool { return strings.HasPrefix(text, step) })
		if got := c.NewCoordinator("X").Transact(adding("a", "m"), time.Second, nil).Wait(); got.Error.GetCode() != seampb.Error_UNKNOWN_OUTCOME || c.Err() != nil {
			t.Errorf("with no answer to %q it got %v: %v", step, got, c.Err())
		}
		c.Close()
	}
}

// Clients that have come to a second node while the first still coordinates are sent back, or the two would only refuse each other.
func TestOutrankedCoordinatorGivesWayOnlyForABusyKey(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	second := c.Nodes[1]
	transfer := &seampb.RangeOp{Kind: seampb.RangeOp_TRANSFER, Key: []byte("m"), Store: second.Store().ID()}
	c.Do(&seampb.Request{RangeOp: transfer}, time.Minute, nil).Wait()
	c.RunFor(time.Second)
	c.HoldSteps(KeepStep, func(text string) bool { return strings.HasPrefix(text, "X commit") })
	c.NewCoordinator("X").Transact(adding("a"), time.Minute, nil)
	c.RunFor(time.Second)
	free, busy := second.Coordinator().Transact(adding("m"), 5*time.Second, nil), second.Coordinator().Transact(adding("a"), 5*time.Second, nil)
	if free.Wait().Error != nil || !busy.Wait().Error.GetUnfit() {
		t.Errorf("they got %v and %v: %v", free.Response, busy.Response, c.Err())
	}
}
