package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/sim"
	"github.com/seamkv/seam/internal/txn/plan"
)

// unjudgedWrite tries the nodes in turn, behind the back of the oracle, for which one
// name is one call.
func unjudgedWrite(s *Script, w *seampb.Write) *seampb.Response {
	return unjudgedRequest(s, &seampb.Request{Write: w})
}

func unjudgedRequest(s *Script, request *seampb.Request) (response *seampb.Response) {
	for i := range 100 {
		n := s.Nodes[i%len(s.Nodes)]
		if n.Store() == nil {
			continue
		}
		response = nil
		submit(n, request.CloneVT(), func(r *seampb.Response) { response = r })
		s.RunUntil(time.Minute, func() bool { return response != nil })
		if e := response.GetError(); e == nil || e.Code > seampb.Error_UNKNOWN_OUTCOME {
			break
		}
	}
	return response
}

// namedAdd is a new call, as from a program that was restarted.
func namedAdd(s *Script, key, id string) *seampb.Response {
	return namedWrite(s, &seampb.Write{Key: []byte(key), RequestId: []byte(id), Mutation: &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 70}})
}

// namedWrite goes on with a transaction if the key spills, as the Go client does.
func namedWrite(s *Script, w *seampb.Write) *seampb.Response {
	if response := unjudgedWrite(s, w); response.GetError().GetCode() != seampb.Error_SPILL {
		return response
	}
	call := s.NewCoordinator("spill").TransactUnjudged(plan.Spill(w), time.Minute, nil)
	if call.Wait().Error != nil {
		return call.Response
	}
	return plan.SpillResponse(w, call.Result)
}

func keepingRequests(keep time.Duration) *Script {
	config := Config()
	config.Settings.RequestKeep = keep
	return open(config)
}

func TestNoClockExpiresARequestID(t *testing.T) {
	t.Parallel()
	slowPair := []string{"crash A,B,C kill", "skew A -8760h", "start A,B", "run 2s", "transfer a A", "transfer z A"}
	for name, c := range map[string]struct{ before, after []string }{
		"slow leader": {
			[]string{"crash A,C kill", "skew A -8760h", "start A", "run 2s", "transfer z A"},
			[]string{"crash A kill", "start C", "run 5s"},
		},
		"slow one of two new clocks": {slowPair, []string{"start C", "run 5s"}},
		"all slow": {
			[]string{"crash A,B,C kill", "skew A -1h", "skew B -1h", "skew C -1h", "start A,B,C", "run 2s"},
			[]string{"crash A,B,C kill", "skew A 0s", "skew B 0s", "skew C 0s", "start A,B,C", "run 30s"},
		},
		"all fast": {nil, []string{"crash A,B,C kill", "skew A 8760h", "skew B 8760h", "skew C 8760h", "start A,B,C", "run 30s"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := keepingRequests(time.Minute)
			defer finish(t, s)
			do(t, s, "split m", "run 3m")
			do(t, s, c.before...)
			first := namedAdd(s, "z~", "rent")
			do(t, s, c.after...)
			if again := namedAdd(s, "z~", "rent"); first.Total != 70 || again.Total != 70 {
				t.Errorf("got %v, and then %v", first, again)
			}
		})
	}
}

// A leap puts the leader's own idea of the cluster's time ahead until its peers have corrected it.
func TestLeapOfTheLeadersMonotonicClockExpiresNoRequestID(t *testing.T) {
	t.Parallel()
	const keep = 10 * time.Second
	for left := 200 * time.Millisecond; left < 2*time.Second; left += 300 * time.Millisecond {
		s := keepingRequests(keep)
		do(t, s, "transfer a A", "run 20s")
		namedAdd(s, "z~", "rent")
		s.RunFor(keep - left)
		s.Nodes[0].Leap(time.Hour)
		s.RunFor(left - 50*time.Millisecond)
		if again := namedAdd(s, "z~", "rent"); again.Total != 70 {
			t.Errorf("after a leap with %v left, got %v", left, again)
		}
		finish(t, s)
	}
}

// A leap of under a second passes for time, both in the marks' ages and on the leader's clock.
func TestSmallLeapsExpireNoRequestID(t *testing.T) {
	t.Parallel()
	const keep = 3 * time.Second
	for every := 200 * time.Millisecond; every < 500*time.Millisecond; every += 30 * time.Millisecond {
		s := keepingRequests(keep)
		do(t, s, "transfer a A", "run 20s")
		for began := s.Now(); s.Now()-began < keep-50*time.Millisecond; s.RunFor(every) {
			if again := namedAdd(s, "z~", "rent"); again.Total != 70 {
				t.Errorf("after %v with a leap every %v, got %v", s.Now()-began, every, again)
			}
			s.Nodes[0].Leap(850 * time.Millisecond)
		}
		finish(t, s)
	}
}

// Nodes that all start with clocks that are ahead cannot know it, so only the marks protect the ID.
func TestLeapAfterAWrongStartExpiresNoRequestID(t *testing.T) {
	t.Parallel()
	const keep = 20 * time.Second
	s := keepingRequests(keep)
	defer finish(t, s)
	began := s.Now()
	namedAdd(s, "z~", "rent")
	do(t, s, "run 2s", "crash A,B,C kill", "skew A 8760h", "skew B 8760h", "skew C 8760h", "start A,B,C", "run 2s")
	for s.Now()-began < keep-2*time.Second {
		for _, n := range s.Nodes {
			n.Leap(time.Hour)
		}
		s.RunFor(time.Second)
	}
	if again := namedAdd(s, "z~", "rent"); again.Total != 70 || s.Now()-began >= keep {
		t.Errorf("after %v, got %v", s.Now()-began, again)
	}
	s.RunFor(2 * keep)
	if again := namedAdd(s, "z~", "rent"); again.Total != 140 {
		t.Errorf("the ID never expired: %v", again)
	}
}

func TestRequestIDsExpireThoughNoNodeStaysUpForLong(t *testing.T) {
	t.Parallel()
	s := keepingRequests(time.Minute)
	defer finish(t, s)
	namedAdd(s, "z~", "rent")
	for range 4 {
		do(t, s, "run 25s", "crash A,B,C kill", "start A,B,C")
	}
	do(t, s, "run 25s")
	if again := namedAdd(s, "z~", "rent"); again.Total != 140 {
		t.Errorf("got %v", again)
	}
}

func TestBusyKeysRecordsAreBounded(t *testing.T) {
	t.Parallel()
	const limit = 32 << 10
	config := Config()
	config.Settings.RangeMaxBytes, config.Settings.RequestMaxBytes, config.Settings.HistoryKeep = 8<<10, limit, time.Second
	s := open(config)
	defer finish(t, s)
	kept := namedAdd(s, "z~", "rent")
	var dates []int64
	for i := range 3000 {
		dates = append(dates, s.Clock())
		if got := datedAdd(s, "z~", i, dates[i]); got.Total != int64(71+i) {
			t.Fatalf("add %d got %v", i, got)
		}
		s.RunFor(50 * time.Millisecond)
	}
	do(t, s, "run 30s")
	for _, info := range s.Nodes[0].Store().Replicas() {
		if info.StoredBytes > 2*limit {
			t.Errorf("a range stores %d bytes", info.StoredBytes)
		}
	}
	do(t, s, "crash A,B,C kill", "start A,B,C", "run 5s")
	for i := 0; i < len(dates); i += 23 {
		for _, date := range []int64{dates[i], s.Clock(), 0} {
			if got := datedAdd(s, "z~", i, date); got.Total != int64(71+i) {
				t.Fatalf("the repeat of add %d, dated %d in place of %d, got %v", i, date, dates[i], got)
			}
		}
	}
	if again := namedAdd(s, "z~", "rent"); again.Timestamp != kept.Timestamp {
		t.Errorf("the repeat of the first got %v", again)
	}
}

func datedAdd(s *Script, key string, name int, date int64) *seampb.Response {
	add := &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 1}
	return namedWrite(s, &seampb.Write{Key: []byte(key), RequestId: fmt.Append(nil, "dated ", name), Date: date, Mutation: add})
}

// spills makes an add with a new request ID, unless the key sends it away.
func spills(s *Script, key string) bool {
	w := &seampb.Write{Key: []byte(key), RequestId: fmt.Append(nil, s.TrueTime()), Mutation: &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 1}}
	e := unjudgedWrite(s, w).Error
	if e != nil && e.Code != seampb.Error_SPILL {
		s.Failf("an add to %q got %v", key, e)
	}
	return e != nil
}

func TestKeyThatIsFullOfNamesMakesNoOtherKeySpill(t *testing.T) {
	t.Parallel()
	for _, full := range []string{"z~m", "z~m" + strings.Repeat("\xff", keys.MaxKeySize-3)} {
		config := Config()
		config.Settings.RangeMaxBytes, config.Settings.RequestMaxBytes = 64<<10, 256<<10
		s := open(config)
		for !spills(s, full) {
			s.RunFor(10 * time.Millisecond)
		}
		do(t, s, "run 30s")
		for _, key := range []string{"z~a", "z~m\x00", "z~n"} {
			if spills(s, key) {
				t.Errorf("beside a full key of %d bytes, %q spills", len(full), key)
			}
		}
		if !spills(s, full) {
			t.Errorf("the full key of %d bytes takes more names", len(full))
		}
		if got, again := namedAdd(s, full, "another"), namedAdd(s, full, "another"); got.Error != nil || again.Total != got.Total {
			t.Errorf("the full key got %v, and then %v", got, again)
		}
		finish(t, s)
	}
}

func TestBusyKeyCostsNoOtherKeyItsNames(t *testing.T) {
	t.Parallel()
	for _, limit := range []int64{16 << 10, 64 << 10} {
		config := Config()
		config.Settings.RangeMaxBytes, config.Settings.RequestMaxBytes = 8<<10, limit
		config.Settings.HistoryKeep, config.Settings.RangeMergeAfter = time.Second, time.Second
		s := open(config)
		date := s.Clock()
		first := datedAdd(s, "z~z", 0, date)
		for !spills(s, "z~m") {
			s.RunFor(200 * time.Millisecond)
		}
		datedAdd(s, "z~n", 0, s.Clock())
		do(t, s, "run 60s")
		if again := datedAdd(s, "z~z", 0, date); again.Error != nil || again.Timestamp != first.Timestamp {
			t.Errorf("with room for %d bytes, the quiet key's write got %v, and its repeat %v", limit, first, again)
		}
		finish(t, s)
	}
}

// A range does not split while it has a learner.
func TestKeyThatOutgrowsItsRoomDuringAMoveCostsNoOtherKeyItsNames(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.RangeMaxBytes, config.Settings.RequestMaxBytes = 8<<10, 16<<10
	s := open(config)
	defer finish(t, s)
	date := s.Clock()
	first := datedAdd(s, "z~z", 0, date)
	do(t, s, "hold slow snapshot CHUNK", "join", "run 2s", "leave C", "run 2s")
	for i := range 400 {
		datedAdd(s, "z~m", i, s.Clock())
		if got := namedAdd(s, "z~m", fmt.Sprint(i)); got.Error != nil {
			t.Fatalf("before the key has a range to itself, name %d got %v", i, got)
		}
		s.RunFor(40 * time.Millisecond)
	}
	if ranges := len(s.Nodes[0].Store().Replicas()); ranges > 1 {
		t.Fatal("the range has split during its move")
	}
	do(t, s, "release slow", "run 30s")
	if again := datedAdd(s, "z~z", 0, date); again.Error != nil || again.Timestamp != first.Timestamp {
		t.Errorf("the quiet key's write got %v, and its repeat %v", first, again)
	}
	if !spills(s, "z~m") {
		t.Error("though it has a range to itself, the full key takes more names")
	}
}

// Until it is counted, each half of a split is taken to have half of the records.
func TestQuietKeyThatASplitLeavesAloneKeepsItsDatedNames(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.RangeMaxBytes, config.Settings.RequestMaxBytes = 8<<10, 16<<10
	s := open(config)
	defer finish(t, s)
	do(t, s, "split z~m")
	date := s.Clock()
	first := datedAdd(s, "z~m", 0, date)
	do(t, s, "hold slow snapshot CHUNK", "join", "run 2s", "leave C", "run 2s")
	for i := range 800 {
		datedAdd(s, "z~m\x00", i, s.Clock())
		s.RunFor(20 * time.Millisecond)
	}
	do(t, s, "stall uncounted A gc", "stall uncountedB B gc", "release slow", "run 10s", "release uncounted uncountedB", "run 10s")
	if again := datedAdd(s, "z~m", 0, date); again.Error != nil || again.Timestamp != first.Timestamp {
		t.Errorf("the quiet key's write got %v, and its repeat %v", first, again)
	}
}

// A node's callers take the time from it, whether or not it has a replica.
func TestNodeWithoutReplicasHasTheClustersTime(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{700 * time.Millisecond, time.Hour, -time.Hour} {
		config := Config()
		config.Nodes = 4
		s := open(config)
		do(t, s, "run 5s")
		n := s.Nodes[slices.IndexFunc(s.Nodes, func(n *sim.Node) bool { return len(n.Store().Replicas()) == 0 })]
		do(t, s, "crash "+n.Name+" kill", fmt.Sprint("skew ", n.Name, " ", skew), "start "+n.Name, "run 3s")
		for i := range 1000 {
			s.RunFor(100 * time.Millisecond)
			if off := time.Duration(n.Store().Now() - s.Clock()); off.Abs() > 200*time.Millisecond {
				t.Fatalf("with a skew of %v, the clock is off by %v after %d steps", skew, off, i)
			}
		}
		finish(t, s)
	}
}

// A repeat is made within request.keep, and kept on its way while its range forgets the ID, splits, merges and restarts.
func TestRepeatThatIsMadeInTimeAppliesOnce(t *testing.T) {
	t.Parallel()
	const keep = 16 * time.Second
	for delay, known := range map[time.Duration]bool{1500 * time.Millisecond: true, keep: false} {
		s := keepingRequests(keep)
		do(t, s, "split m", "run 20s")
		namedAdd(s, "z~", "rent")
		s.RunFor(keep - 100*time.Millisecond)
		repeat := &seampb.Write{Key: []byte("z~"), RequestId: []byte("rent"), Born: s.Clock(), Mutation: &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 70}}
		if s.RunFor(delay); !known {
			do(t, s, "merge m", "run 2s", "crash A,B,C kill", "start A,B,C", "run 3s")
		}
		if got := unjudgedWrite(s, repeat); known && got.Total != 70 || !known && got.Error.GetCode() != seampb.Error_BAD_BIRTH {
			t.Errorf("after %v on its way, the repeat got %v", delay, got)
		}
		finish(t, s)
	}
}

// The same for a transaction, whose Locks are held up. Its age is the time that has passed, whatever its caller's clock has said.
func TestRepeatOfATransactionThatIsMadeInTimeAppliesOnce(t *testing.T) {
	t.Parallel()
	const keep = 16 * time.Second
	s := keepingRequests(keep)
	defer finish(t, s)
	do(t, s, "split m", "run 20s")
	s.LearnRoutes()
	pay := &seampb.Txn{RequestId: []byte("a"), Then: []*seampb.Step{{Kind: seampb.Step_ADD, Key: []byte("a"), Delta: -70}, {Kind: seampb.Step_ADD, Key: []byte("z"), Delta: 70}}}
	if first := s.NewCoordinator("X").Transact(pay, time.Minute, nil).Wait(); first.Error != nil {
		t.Fatal(first.Error)
	}
	s.RunFor(time.Second)
	namedAdd(s, "a~", "later") // a record ages only once its range's time has passed it
	s.RunFor(keep - 2*time.Second)
	stall := s.HoldSteps(sim.KeepStep, func(text string) bool { return strings.HasPrefix(text, "Y lock") })
	repeat := s.NewCoordinator("Y").Transact(pay, time.Minute, nil)
	// This one waits as long before it reaches a node. A wrong clock then dates it, and only its age tells.
	late := pay.CloneVT()
	s.RunFor(keep)
	stall.Release()
	late.Asked, late.Age = s.Clock(), int64(keep)
	// And this one has waited in a socket, which only its date tells.
	buffered := pay.CloneVT()
	buffered.Asked = s.Clock() - int64(keep)
	for i, call := range []*sim.Call{repeat, s.NewCoordinator("Z").Transact(late, time.Minute, nil), s.NewCoordinator("V").Transact(buffered, time.Minute, nil)} {
		if got := call.Wait(); got.Error.GetCode() != seampb.Error_FORGOTTEN {
			t.Errorf("repeat %d got %v", i, got)
		}
	}
}
