//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/txn/steps"
)

const lanes = "abcdefghijkl"

// Two nodes of five fail under transactions, splits and merges, some time after a third has fallen behind. Either both die,
// or one only reboots. Every transaction is then repeated in the restored cluster. In some runs the
// survivors' clocks are all an hour behind, and in some it all happens twice.
func TestRepeatsAfterASalvageAreAnsweredTruly(t *testing.T) {
	t.Parallel()
	counts := eachSalvageSeed(t, *salvageSeeds+2, func(seed uint64) *Cluster {
		d := newDisaster(seed)
		d.spread()
		if d.strike(seed%4 == 0, seed%3 == 0); seed%6 == 5 && d.err == nil {
			d.spread()
			d.strike(false, false)
		}
		return d.Cluster
	})
	if counts.Stores[divided] == 0 {
		t.Error("no transaction was divided")
	}
}

const divided = "transactions divided"

// A disaster is judged by the keys that it leaves, since the oracle allows no write to be lost.
type disaster struct {
	// Cluster is the latest to be restored.
	*Cluster
	callers  []*Coordinator
	payments []*payment
	open     int
	salvages []*salvaged
	// cleared is set once no span is in doubt.
	cleared bool
	// shares has the callers take add locks.
	shares bool
	// work is one request of the load.
	work func()
	// untilCutOff, if set, runs until the moment at which the node that falls behind is cut off.
	untilCutOff func(*Node)
}

func newDisaster(seed uint64) *disaster {
	config := Config{Seed: seed, Nodes: 5, Settings: settings.Default(), Keys: []string{"a"}}
	config.Settings.RangeMergeAfter, config.Settings.NodeDeadAfter = 24*time.Hour, 24*time.Hour
	config.Settings.NodeMemory, config.Settings.LogMaxBytes = 16<<20, 1<<20
	d := &disaster{Cluster: New(config)}
	d.work = func() { d.pay() }
	return d
}

// A payment writes keys that no other does, so their versions tell how often each leg has applied.
type payment struct {
	*seampb.Txn
	own []string
	// result is the last that any call has had, and err is its latest call's.
	result *seampb.TxnResult
	err    error
}

// lose has two nodes fail under the load, and goes on with the cluster that is restored from a salvage.
func (d *disaster) lose(oneReboots, slowClocks bool) {
	var trio []*Node
	for _, store := range pick(d.Cluster, d.Ranges()...).Voters() {
		trio = append(trio, d.byID[store].node)
	}
	d.rnd.Shuffle(len(trio), func(i, j int) { trio[i], trio[j] = trio[j], trio[i] })
	lost, lagging := trio[:2], trio[2:3]
	others := slices.DeleteFunc(d.running(), func(n *Node) bool { return slices.Contains(lost, n) })
	if slowClocks {
		for _, n := range others {
			n.Skew = -time.Hour
		}
	}

	if d.load(300*time.Millisecond, 2*time.Millisecond); d.untilCutOff != nil {
		d.untilCutOff(lagging[0])
	}
	d.Partition(lagging, d.Nodes)
	d.Partition(d.Nodes, lagging)
	d.load(pick(d.Cluster, 0, time.Second, 5*time.Second), 50*time.Millisecond)
	d.Partition(lost, others) // their last words reach only each other
	d.Partition(others, lost)
	d.load(100*time.Millisecond, 2*time.Millisecond)
	for i, n := range lost {
		n.Crash(PowerLoss)
		n.retired = i == 0 || !oneReboots
	}
	for _, n := range d.Nodes {
		n.heal()
	}
	d.load(pick(d.Cluster, 0, 3*time.Second), 100*time.Millisecond) // a survivor may still lead, and log a Commit
	files := d.salvage()
	if files == nil {
		return
	}
	restored := files.restore(5)
	d.Close()
	d.Cluster, d.open, d.salvages = restored, 0, append(d.salvages, files)
	d.hire()
}

func (d *disaster) strike(oneReboots, slowClocks bool) {
	if d.lose(oneReboots, slowClocks); d.err != nil {
		return
	}
	d.cleared = false
	d.judge(false, oneReboots)
	for range 20 {
		d.pay()
		d.reshape()
		d.RunFor(100 * time.Millisecond)
	}
	d.repeatAll()
	d.judge(true, oneReboots)
	if oneReboots { // the operator knows that nothing is missing
		d.clearDoubt()
		d.cleared = true
		d.repeatAll()
		d.judge(true, true)
		for _, p := range d.payments {
			if p.err != nil && p.Date == 0 && !d.reported(p, salvage.Undecided) { // a date can still refuse it
				d.Failf("%v is not reported, and has no answer though the doubt was cleared: %w", p.own, p.err)
			}
		}
	}
}

func (d *disaster) repeatAll() {
	d.finish()
	for _, p := range d.payments {
		d.RunUntil(settleLimit, func() bool { return d.open < 16 })
		d.call(p)
	}
}

// reported reports whether a salvage has listed the payment with one of some fates.
func (d *disaster) reported(p *payment, fates ...salvage.Fate) bool {
	return slices.ContainsFunc(d.salvages, func(s *salvaged) bool {
		return slices.ContainsFunc(s.Doubts, func(doubt *salvage.Doubt) bool {
			named := func(id []byte) bool { return string(id) == string(p.RequestId) }
			return slices.Contains(fates, doubt.Fate) && (slices.ContainsFunc(doubt.RequestIDs, named) || slices.ContainsFunc(doubt.Dropped, p.writes))
		})
	})
}

func (p *payment) writes(part steps.Part) bool {
	return slices.ContainsFunc(p.Then, func(s *seampb.Step) bool { return part.Meets(steps.Extent{Key: s.Key, End: s.End}) })
}

// inDoubtfulSpan reports whether any key that a payment writes is in one, after the time up to
// which they are all complete. Two that merge after the restore keep the earlier of their times.
func (d *disaster) inDoubtfulSpan(p *payment) bool {
	at := p.result.GetTimestamp()
	late := at == 0 || slices.ContainsFunc(d.salvages, func(s *salvaged) bool {
		return slices.ContainsFunc(s.Sources, func(source *salvage.Source) bool { return source.Doubtful() && at > source.Complete })
	})
	return late && slices.ContainsFunc(p.Then, func(s *seampb.Step) bool { return d.mayLack(string(s.Key), 0, salvage.Support_SOUND) })
}

// mayLack reports whether a salvage has said that a key may lack a write at some time, which is 0 if it is not known.
func (d *disaster) mayLack(key string, at int64, least salvage.Support) bool {
	return slices.ContainsFunc(d.salvages, func(s *salvaged) bool {
		source := s.source([]byte(key))
		return source.Support < least && (at == 0 || at > source.Complete)
	})
}

// vouched describes what the salvages have said of a payment's keys.
func (d *disaster) vouched(p *payment) (text string) {
	for _, s := range d.salvages {
		for _, key := range p.own {
			source := s.source([]byte(key))
			text += fmt.Sprintf("\n%s, written at %d, is in a span with support %v, until %d", key, p.result.GetTimestamp(), source.Support, source.Complete)
		}
	}
	return text
}

func (d *disaster) judge(repeated, lossless bool) {
	d.finish()
	items := d.items()
	d.showBits(items)
	for _, p := range d.payments {
		var applied []int64
		at := p.result.GetTimestamp()
		listed, unexplained, atRisk := d.reported(p, salvage.Undecided, salvage.Partial), false, false
		for _, key := range p.own {
			mayLack := d.mayLack(key, at, salvage.Support_UNRECORDED)
			applied, unexplained, atRisk = append(applied, items[key].GetVersion()), unexplained || items[key] == nil && !mayLack, atRisk || mayLack
		}
		least, most := slices.Min(applied), slices.Max(applied)
		if !repeated && least < most {
			d.counts.note(divided)
		}
		switch {
		case most > 1:
			d.Failf("the legs of %v have applied %v times, and its date is %d", p.own, applied, p.Date)
		case at != 0 && (unexplained || lossless && least == 0), repeated && p.err == nil && least == 0:
			d.Failf("%v is said to be done, and its legs have applied %v times%s", p.own, applied, d.vouched(p))
		case least < most && (lossless || unexplained && !listed):
			d.Failf("the legs of %v have applied %v times, and nothing says so", p.own, applied)
		case repeated && p.err != nil && !(listed && (at == 0 || atRisk)) && !d.mayLack(string(p.RequestId), at, salvage.Support_SOUND) && (d.cleared || !d.inDoubtfulSpan(p)):
			d.Failf("a repeat of %v, which the salvage left alone: %w\n%v at %d\n%s", p.own, p.err, p.Txn, at, d.salvages[len(d.salvages)-1])
		}
	}
}

func (d *disaster) spread() {
	for _, lane := range lanes[1:] {
		d.require(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte{byte(lane)}}})
	}
	d.RunFor(20 * time.Second) // for the ranges to spread
	d.hire()
	d.Pace.Link.Odds, d.Pace.Link.Worst = pick(d.Cluster, 0, 0.05), 100*time.Millisecond
}

// hire replaces the callers.
func (d *disaster) hire() {
	d.callers = nil
	d.txns.mayLose = d.txns.mayLose || d.shares && len(d.salvages) > 0 // an add lock's grant says nothing of doubt, so its range is asked
	for range 8 {
		co := d.NewCoordinator("caller")
		co.Shares, d.callers = d.shares, append(d.callers, co)
	}
}

func (d *disaster) finish() {
	if !d.RunUntil(settleLimit, func() bool { return d.open == 0 }) {
		d.Failf("%d calls are not answered", d.open)
	}
	d.Settle()
}

// load works for a while. Now and then a caller pauses, or the ranges change.
func (d *disaster) load(length, every time.Duration) {
	for end := d.now + length; d.now < end && d.err == nil; d.RunFor(d.between(every/10, every)) {
		if d.work(); d.chance(0.01) {
			d.reshape()
		} else if d.chance(0.003) {
			pick(d.Cluster, d.callers...).pausedUntil = d.now + d.between(time.Second, 10*time.Second)
		}
	}
}

func (d *disaster) reshape() {
	i := 1 + d.rnd.IntN(len(lanes)-1)
	op := &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte{lanes[i]}}
	if d.chance(0.5) {
		op = &seampb.RangeOp{Kind: seampb.RangeOp_MERGE, Key: []byte{lanes[i-1]}, Boundary: op.Key}
	}
	d.Do(&seampb.Request{RangeOp: op}, time.Second, nil)
}

func (d *disaster) pay() *payment {
	p := &payment{Txn: new(seampb.Txn)}
	for _, i := range d.rnd.Perm(len(lanes))[:1+d.rnd.IntN(3)] {
		key := fmt.Appendf(nil, "%c/%d", lanes[i], len(d.payments))
		p.own = append(p.own, string(key))
		p.Then = append(p.Then, pick(d.Cluster, &seampb.Step{Kind: seampb.Step_PUT, Key: key}, &seampb.Step{Kind: seampb.Step_ADD, Key: key, Delta: 1}))
		if d.chance(0.2) {
			p.Then = append(p.Then, &seampb.Step{Kind: seampb.Step_ADD, Key: fmt.Appendf(nil, "%c/account", lanes[i]), Delta: 1})
		} else if d.chance(0.05) {
			p.Then = append(p.Then, &seampb.Step{Kind: seampb.Step_DELETE, Key: fmt.Appendf(nil, "%s/", key), End: fmt.Appendf(nil, "%s0", key)})
		}
	}
	p.RequestId = []byte(pick(d.Cluster, p.own...))
	if d.chance(0.3) {
		p.RequestId = fmt.Appendf(nil, "%c/id%d", lanes[d.rnd.IntN(len(lanes))], len(d.payments))
	}
	if d.chance(0.5) {
		p.Date = d.Clock()
	}
	if d.shares {
		d.addBit(p)
	}
	d.payments = append(d.payments, p)
	d.call(p)
	return p
}

func (d *disaster) call(p *payment) {
	d.open++
	var call *Call
	call = pick(d.Cluster, d.callers...).TransactUnjudged(p.Txn, time.Minute, func(response *seampb.Response) {
		if d.open, p.err = d.open-1, nil; response.Error != nil {
			p.err = fmt.Errorf("%v", response.Error)
		} else {
			p.result = call.Result
		}
	})
}
