//go:build !race

package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/testing/sim/disk"
	"github.com/seamkv/seam/internal/txn/plan"
)

var statementSeeds = flag.Int("statement-seeds", 8, "how many storms the statements go through")

// A bank makes payments with computed keys, ceilings and deadlines. The oracle knows only a fixed set of keys, so it is judged by what it leaves.
type bank struct {
	*Cluster
	tellers []*Coordinator
	entries []*entry
	open    int
}

// An entry is a transaction, which is repeated until it is answered.
type entry struct {
	*seampb.Txn
	result *seampb.TxnResult
}

const bankAccounts, bankCeiling = "acegi", 400

// lineOf is a put whose value has the numbers that its key may have, and the balance.
func lineOf(account, id string, number seampb.Placeholder_Kind, suffix string) *seampb.Step {
	prefix := fmt.Sprintf("%c/%d/", account[0]+1, number)
	return &seampb.Step{Kind: seampb.Step_PUT, Key: []byte(prefix + suffix), Value: []byte("   " + id), Placeholders: []*seampb.Placeholder{
		{Kind: number, Key: []byte(account), Offset: uint32(len(prefix)), InKey: true},
		{Kind: seampb.Placeholder_SEQUENCE, Key: []byte(account)},
		{Kind: seampb.Placeholder_COMMIT_TIME, Offset: 1},
		{Kind: seampb.Placeholder_BALANCE, Key: []byte(account), Offset: 2},
	}}
}

func numberOf(wide string) (n int64) {
	_, _ = fmt.Sscan(wide, &n) // none is 0
	return n
}

func deltaOf(s *seampb.Step) int64 { return s.Delta + numberOf(s.Wide.GetDelta()) }

func (b *bank) account() string {
	return string(bankAccounts[b.rnd.IntN(1+b.rnd.IntN(len(bankAccounts)))])
}

func (b *bank) payment(id string) *seampb.Txn {
	t, from, to, amount := new(seampb.Txn), b.account(), b.account(), 1+b.rnd.Int64N(200)
	t.Then = []*seampb.Step{{Kind: seampb.Step_ADD, Key: []byte(from), Delta: -amount, Floor: new(int64(-bankCeiling))}}
	if from != to {
		t.Then = append(t.Then, &seampb.Step{Kind: seampb.Step_ADD, Key: []byte(to), Delta: amount, Ceiling: new(int64(bankCeiling))})
	} else {
		t.Then[0].Delta, t.Then[0].Ceiling = amount/4, new(int64(bankCeiling))
	}
	for _, add := range t.Then {
		if b.chance(0.1) {
			add.Wide = &seampb.Wide{Delta: fmt.Sprint(add.Delta), Floor: fmt.Sprint(-bankCeiling), Ceiling: fmt.Sprint(bankCeiling)}
			add.Delta, add.Floor, add.Ceiling = 0, nil, nil
		}
		if b.chance(0.8) {
			t.Then = append(t.Then, lineOf(string(add.Key), id, seampb.Placeholder_SEQUENCE, pick(b.Cluster, "", "", "", "/"+id)))
		}
		if b.chance(0.2) {
			t.Then = append(t.Then, lineOf(string(add.Key), id, seampb.Placeholder_COMMIT_TIME, ""))
		}
	}
	if b.chance(0.2) {
		relation := pick(b.Cluster, seampb.Condition_LESS, seampb.Condition_GREATER)
		t.Checks = []*seampb.Check{{Condition: &seampb.Condition{Target: seampb.Condition_COMMIT_TIME, Relation: relation, Number: b.TrueTime() + b.rnd.Int64N(20e6)}}}
	}
	return t
}

// payroll is a payment that also writes more keys than a transaction with a span may.
func (b *bank) payroll(id string) *seampb.Txn {
	t := b.payment(id)
	for i := range 2 * plan.MaxLegs {
		t.Then = append(t.Then, &seampb.Step{Kind: seampb.Step_PUT, Key: fmt.Appendf(nil, "%c-%s-%d", 'a'+i%10, id, i), Value: []byte(id)})
	}
	return t
}

// intrusion takes a key that some line may soon want, or locks a whole statement.
func (b *bank) intrusion(id string) *seampb.Txn {
	line := lineOf(b.account(), id, seampb.Placeholder_SEQUENCE, "")
	if b.chance(0.5) {
		reach := line.Part().Span()
		return &seampb.Txn{Then: []*seampb.Step{{Key: reach.Start, End: reach.End}}}
	}
	key := fmt.Appendf(nil, "%s%019d", line.Key, 1+b.rnd.IntN(1+len(b.entries)/2))
	return &seampb.Txn{
		Checks: []*seampb.Check{{Key: key, Condition: &seampb.Condition{Target: seampb.Condition_VERSION}}},
		Then:   []*seampb.Step{{Kind: seampb.Step_PUT, Key: key, Value: []byte(id)}},
	}
}

func (b *bank) enter(t *seampb.Txn) *entry {
	e := &entry{Txn: t}
	t.RequestId, b.entries = fmt.Appendf(nil, "j/%d", len(b.entries)), append(b.entries, e)
	b.send(e)
	return e
}

func (b *bank) send(e *entry) {
	b.open++
	var call *Call
	teller := pick(b.Cluster, b.tellers[0], b.tellers[0], pick(b.Cluster, b.tellers...))
	teller.Shares, teller.Yields = b.config.Seed%2 == 0 && !b.config.Still, teller != b.tellers[0]
	call = teller.TransactUnjudged(e.Txn, 5*time.Second, func(response *seampb.Response) {
		if b.open--; response.Error != nil {
			b.open++
			b.After(50*time.Millisecond, func() { b.open--; b.send(e) })
			return
		}
		got := call.Result.CloneVT()
		if got.Replayed = false; e.result != nil && !e.result.EqualVT(got) {
			b.Failf("{%v} was answered with {%v} and with {%v}", e.Txn, e.result, got)
		}
		e.result = got
	})
}

func (b *bank) work() {
	for n := pick(b.Cluster, 1, 1, 3, 8); n > 0 && b.open < 24; n-- {
		switch id := fmt.Sprint(len(b.entries)); {
		case len(b.entries) > 0 && b.chance(0.1):
			b.send(pick(b.Cluster, b.entries[max(len(b.entries)-20, 0):]...))
		case b.chance(0.003):
			b.enter(b.payroll(id))
		case b.chance(0.05):
			b.enter(b.intrusion(id))
		default:
			b.enter(b.payment(id))
		}
	}
	if i := b.rnd.IntN(len(b.tellers)); b.chance(0.005) {
		b.tellers[i].pausedUntil = b.now + b.between(50*time.Millisecond, 2*time.Second)
	} else if dying := b.tellers[i]; b.chance(0.005) {
		b.tellers[i] = b.NewCoordinator("teller")
		dying.Kill()
	}
}

// judge requires that the keys are just those which the answers name, and that each statement is in order and adds up.
func (b *bank) judge() {
	if !b.RunUntil(settleLimit, func() bool { return b.open == 0 }) {
		b.Failf("%d calls are not answered", b.open)
		return
	}
	items := (&disaster{Cluster: b.Cluster}).items()
	left, totals, versions, deltas := maps.Clone(items), map[string]int64{}, map[string]int64{}, map[string]int64{}
	for number, e := range b.entries {
		r := e.result
		if len(e.Checks) > 0 && e.Checks[0].IsOfTime() {
			c := e.Checks[0].Condition
			if holds := c.Relation == seampb.Condition_LESS && r.Timestamp < c.Number || c.Relation == seampb.Condition_GREATER && r.Timestamp > c.Number; holds != r.Branch.Succeeded {
				b.Failf("{%v} was answered with {%v}", e.Txn, r)
			}
			b.counts.note(fmt.Sprint("deadlines met: ", r.Branch.Succeeded))
		}
		if d := r.Decline; d != nil {
			b.counts.note("declined as " + d.Reason.String())
			if at := items[string(d.Key)].GetModified(); d.Reason == seampb.Decline_EXISTS && (at == 0 || at >= r.Timestamp) ||
				d.Reason == seampb.Decline_ABOVE_CEILING && d.Counter+numberOf(d.WideCounter)+deltaOf(e.Then[d.Step]) <= bankCeiling {
				b.Failf("{%v} was declined with {%v}", e.Txn, r)
			}
		}
		for i, got := range r.Branch.Steps {
			switch s := e.Then[i]; s.Kind {
			case seampb.Step_ADD:
				totals[string(s.Key)], versions[string(s.Key)] = totals[string(s.Key)]+deltaOf(s), versions[string(s.Key)]+1
				deltas[fmt.Sprintf("%s %d", s.Key, number)] = deltaOf(s)
			case seampb.Step_PUT:
				key := string(s.Key)
				if s.ComputesKey() {
					key = string(got.Key)
					b.counts.note("lines by " + s.Placeholders[0].Kind.String())
				}
				if item := left[key]; item.GetVersion() != 1 || item.Modified != r.Timestamp || !strings.HasSuffix(" "+string(item.Value), fmt.Sprint(" ", number)) {
					b.Failf("{%v} was answered with {%v}, and %s is {%v}", e.Txn, r, key, item)
				}
				delete(left, key)
			}
		}
	}
	for account, total := range totals {
		if item := left[account]; string(item.GetValue()) != fmt.Sprint(total) || item.Version != versions[account] {
			b.Failf("%d adds to %s come to %d, and it is {%v}", versions[account], account, total, item)
		}
		delete(left, account)
	}
	if len(left) > 0 {
		b.Failf("no answer accounts for %v", slices.Sorted(maps.Keys(left)))
	}
	b.judgeOrder(items, deltas)
}

func (b *bank) judgeOrder(items map[string]*seampb.Item, deltas map[string]int64) {
	type line struct {
		statement                   string
		sequence, time, balance, id int64
	}
	var last line
	for _, key := range slices.Sorted(maps.Keys(items)) {
		var l line
		if n, _ := fmt.Sscan(string(items[key].Value), &l.sequence, &l.time, &l.balance, &l.id); n < 4 {
			continue
		}
		l.statement = key[:len("b/0/")]
		number := map[bool]int64{true: l.time, false: l.sequence}[key[2] == '0']
		sound := strings.HasPrefix(key, fmt.Sprintf("%s%019d", l.statement, number)) && l.time == items[key].Modified && max(l.balance, -l.balance) <= bankCeiling
		if l.statement == last.statement {
			sound = sound && l.sequence > last.sequence && l.time >= last.time &&
				(l.sequence > last.sequence+1 || l.balance == last.balance+deltas[fmt.Sprintf("%c %d", key[0]-1, l.id)])
		}
		if !sound {
			b.Failf("the line %s has %+v, and follows %+v", key, l, last)
		}
		last = l
	}
}

// R44: whatever a coordinator guesses, a line has the numbers of its own transaction, and overwrites nothing.
func TestStatementsComeOutInOrder(t *testing.T) {
	t.Parallel()
	counts := eachSalvageSeed(t, *statementSeeds, func(seed uint64) *Cluster {
		config := randomConfig(seed)
		rough := config.Pace
		config.Nodes, config.Pace, config.Keys = max(config.Nodes, placement.Replication), Calm, []string{"z"}
		if config.Settings.RangeMaxBytes = 16 << 10; seed%4 == 3 {
			config.WrongClock = true
		}
		b := &bank{Cluster: New(config)}
		defer b.catch()
		b.tellers, b.Pace = []*Coordinator{b.NewCoordinator("teller"), b.NewCoordinator("teller"), b.NewCoordinator("teller")}, rough
		s := newStorm(b.Cluster, map[*identity]*disk.Disk{})
		// Any of the others may end in a salvage, which only the oracle could judge.
		s.crashes, s.faults = []Crash{Kill, LoseWrites}, append(slices.DeleteFunc(s.faults, func(f fault) bool {
			return slices.Contains([]string{"removal", "impatient operator", "rollback", "rewind", "wipe", "death"}, f.name)
		}), faults[0])
		s.after(s.gap, s.blow)
		for end := b.now + 10*time.Second; b.now < end && b.err == nil; b.RunFor(b.between(time.Millisecond, 30*time.Millisecond)) {
			b.work()
		}
		s.over = true
		b.endFaults()
		b.Settle()
		b.judge()
		return b.Cluster
	})
	for _, name := range []string{"lines by SEQUENCE", "lines by COMMIT_TIME", "declined as EXISTS", "declined as ABOVE_CEILING", "deadlines met: true", "deadlines met: false"} {
		if counts.Stores[name] == 0 {
			t.Errorf("there were no %s", name)
		}
	}
}

// Each line's number depends on all the payments before it, and a third of those are declined.
func TestLinesOfOneAccountShareABatch(t *testing.T) {
	t.Parallel()
	for _, number := range []seampb.Placeholder_Kind{seampb.Placeholder_SEQUENCE, seampb.Placeholder_COMMIT_TIME} {
		b := &bank{Cluster: startStill("a", "b", "j")}
		b.tellers = []*Coordinator{b.NewCoordinator("teller")}
		for i := range 600 {
			add := &seampb.Step{Kind: seampb.Step_ADD, Key: []byte("a"), Delta: []int64{5, -5, -bankCeiling}[i%3], Floor: new(int64(0))}
			b.enter(&seampb.Txn{Then: []*seampb.Step{add, lineOf("a", fmt.Sprint(i), number, "")}})
		}
		b.judge()
		if stats := b.tellers[0].Stats(); stats.Batches > 4 || b.Err() != nil {
			t.Errorf("by %v: %+v, %v", number, stats, b.Err())
		}
		b.Close()
	}
}
