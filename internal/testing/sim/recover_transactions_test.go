//go:build !race

package sim

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/clientlogic/txn"
	"github.com/seamkv/seam/internal/ops/inquiry"
)

var dividedSeeds = flag.Int("divided-seeds", 6, "how many runs TestRepeatsAfterARecoveryAreAnsweredTruly has")

const lanes = "abcdefghijkl"

// Two nodes of five die under transactions, splits and merges, some time after a third has fallen behind.
// The callers live through the recovery, and then repeat every transaction. In some runs the
// survivors' clocks are all an hour behind, and in some it all happens twice.
func TestRepeatsAfterARecoveryAreAnsweredTruly(t *testing.T) {
	t.Parallel()
	divided := 0
	for seed := range Seeds(1, *dividedSeeds) {
		d := newDisaster(seed)
		d.play(seed%3 == 0, seed%6 == 5)
		if d.Close(); d.Err() != nil {
			t.Errorf("seed %d: %v", seed, d.Err())
		}
		divided += d.divided
	}
	if t.Logf("%d transactions were divided", divided); divided == 0 {
		t.Error("that is too few")
	}
}

// A disaster is judged by the keys that it leaves, since the oracle allows no write to be lost.
type disaster struct {
	*Cluster
	callers  []*Coordinator
	payments []*payment
	open     int
	losses   []inquiry.Loss
	// struck is when the two nodes died.
	struck  int64
	divided int
	// work is one request of the load.
	work func()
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
	// late is set if the recovery can cost it nothing: it began after the recovery, or late in the outage and has no date.
	late bool
	// These are its latest call's.
	result *seampb.TxnResult
	err    error
}

func (d *disaster) spread() {
	for _, lane := range lanes[1:] {
		d.require(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte{byte(lane)}}})
	}
	d.RunFor(20 * time.Second) // for the ranges to spread
	for range 8 {
		d.callers = append(d.callers, d.NewCoordinator("caller"))
	}
	d.Pace.Link.Odds, d.Pace.Link.Worst = pick(d.Cluster, 0, 0.05), 100*time.Millisecond
}

func (d *disaster) play(slowClocks, twice bool) {
	d.spread()
	if d.strike(slowClocks); twice && d.err == nil {
		for _, p := range d.payments {
			p.late = false
		}
		d.Add()
		d.Add()
		d.RunFor(20 * time.Second)
		d.strike(false)
	}
}

// lose has two nodes die under the load, and recovers.
func (d *disaster) lose(slowClocks bool) {
	var trio []*Node
	for _, m := range pick(d.Cluster, d.Ranges()...).Members {
		trio = append(trio, d.byID[m.Store].node)
	}
	d.rnd.Shuffle(len(trio), func(i, j int) { trio[i], trio[j] = trio[j], trio[i] })
	lost, lagging := trio[:2], trio[2:3]
	others := slices.DeleteFunc(d.running(), func(n *Node) bool { return slices.Contains(lost, n) })
	if slowClocks {
		for _, n := range others {
			n.Skew = -time.Hour
		}
	}

	d.load(300*time.Millisecond, 2*time.Millisecond)
	d.Partition(lagging, d.Nodes)
	d.Partition(d.Nodes, lagging)
	d.load(pick(d.Cluster, 0, time.Second, 5*time.Second), 50*time.Millisecond)
	d.Partition(lost, others) // their last words reach only each other
	d.Partition(others, lost)
	d.load(100*time.Millisecond, 2*time.Millisecond)
	for _, n := range lost {
		n.Crash(Kill)
	}
	d.struck = d.TrueTime()
	for _, n := range others {
		n.heal()
	}
	d.load(2*time.Second, 100*time.Millisecond) // a survivor may still lead, and log a Commit that the recovery applies
	before := len(d.payments)
	d.load(time.Second, 100*time.Millisecond)
	for _, p := range d.payments[before:] {
		p.late = p.Date == 0
	}
	d.recover(lost)
}

func (d *disaster) strike(slowClocks bool) {
	d.lose(slowClocks)
	d.judge(false)
	before := len(d.payments)

	d.callers[0] = d.NewCoordinator("newcomer")
	for range 20 {
		d.pay().late = true
		d.reshape()
		d.RunFor(100 * time.Millisecond)
	}
	d.finish()
	for i, p := range d.payments {
		if i >= before && p.err != nil {
			d.Failf("%v began after the recovery: %w", p.own, p.err)
		}
		d.RunUntil(settleLimit, func() bool { return d.open < 16 })
		d.call(p)
	}
	d.judge(true)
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

func (d *disaster) recover(lost []*Node) {
	for began := d.now; d.err == nil; d.RunFor(time.Second) {
		plan, err := d.Recover(pick(d.Cluster, d.running()...), lost)
		if err != nil && !errors.Is(err, inquiry.ErrUnsettled) || d.now > began+settleLimit {
			d.Failf("the recovery does not end: %v", err)
		} else if d.losses = append(d.losses, plan.Losses...); len(plan.Losses) == 0 {
			return
		}
	}
}

func (d *disaster) pay() *payment {
	p := &payment{Txn: new(seampb.Txn)}
	for _, i := range d.rnd.Perm(len(lanes))[:1+d.rnd.IntN(3)] {
		key := fmt.Appendf(nil, "%c/%d", lanes[i], len(d.payments))
		p.own = append(p.own, string(key))
		p.Then = append(p.Then, &seampb.Step{Kind: pick(d.Cluster, seampb.Step_PUT, seampb.Step_ADD), Key: key, Delta: 1})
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
		p.Date = pick(d.Cluster, d.running()...).Store().GuessTime()
	}
	d.payments = append(d.payments, p)
	d.call(p)
	return p
}

func (d *disaster) call(p *payment) {
	d.open++
	co := pick(d.Cluster, d.callers...)
	co.logic.Run(p.Txn, &payer{d, co, p, d.now + time.Minute})
}

// A payer is a txn.Caller.
type payer struct {
	d        *disaster
	co       *Coordinator
	p        *payment
	deadline time.Duration
}

func (c *payer) Send(w *seampb.Write, then func(*seampb.Response, error)) {
	c.co.send(&seampb.Request{Write: w}, nil, c.deadline-c.d.now, then)
}

func (c *payer) Pass(w *seampb.Write, heard txn.Heard, then func(*seampb.Response, error)) {
	c.co.send(&seampb.Request{Write: w, Incarnation: new(uint64)}, heard, c.deadline-c.d.now, then)
}

func (c *payer) Expired() error {
	if c.d.now >= c.deadline {
		return errOver
	}
	return nil
}

func (c *payer) Done(result *seampb.TxnResult, err error) {
	c.d.open--
	if c.p.err = err; err == nil {
		c.p.result = result
	}
}

// mayLose reports whether the recovery showed that it could take some of a payment.
func (d *disaster) mayLose(p *payment) bool {
	return !p.late && slices.ContainsFunc(d.losses, func(l inquiry.Loss) bool {
		touched := l.Contains(p.RequestId) || slices.ContainsFunc(p.own, func(key string) bool { return l.Contains([]byte(key)) })
		return touched && (p.result == nil || p.result.Timestamp > l.Until() || l.Remnant != "")
	})
}

func (d *disaster) judge(repeated bool) {
	d.finish()
	versions := d.versions()
	for _, p := range d.payments {
		var applied []int64
		for _, key := range p.own {
			applied = append(applied, versions[key])
		}
		least, most := slices.Min(applied), slices.Max(applied)
		if !repeated && least < most {
			d.divided++
		}
		// An answer from before the nodes died may be of a write that went with them.
		answered := p.err == nil && (repeated || p.result.GetTimestamp() > d.struck)
		switch {
		case answered && least == 0:
			d.Failf("%v is said to be done, and its legs have applied %v times", p.own, applied)
		case most > 1:
			d.Failf("the legs of %v have applied %v times, and its date is %d", p.own, applied, p.Date)
		case repeated && p.err != nil && !d.mayLose(p):
			d.Failf("a repeat of %v, which the recovery left alone: %w", p.own, p.err)
		}
	}
}

// versions reads every key, behind the oracle's back.
func (d *disaster) versions() map[string]int64 {
	versions := map[string]int64{}
	for key, more := []byte(nil), true; more && d.err == nil; more = len(key) > 0 {
		call := d.newCall(new(seampb.Request), nil)
		call.Request.Read, call.deadline = &seampb.Read{Key: key, Shape: seampb.Read_SCAN}, d.now+progressLimit
		call.attempt()
		response := call.Wait()
		if key = response.Resume; response.Error != nil {
			d.Failf("the keys cannot be read: %s", response.Error.Message)
		}
		for _, item := range response.Items {
			versions[string(item.Key)] = item.Version
		}
	}
	return versions
}
