package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/storeenv"
)

const (
	// settleLimit is how long a cluster with no faults left has to recover.
	settleLimit = 2 * time.Minute
	settlePoll  = 100 * time.Millisecond
	// progressLimit is how long one request may take after that.
	progressLimit = 30 * time.Second
)

// Heal ends every fault and hold, starts every node that is not retired, and then
// requires the cluster to settle, to take writes, and to hold the right data.
func (c *Cluster) Heal() {
	c.Logf("healing")
	c.endFaults()
	c.Settle()
	for _, d := range c.Ranges() {
		if i, _ := slices.BinarySearch(c.config.Keys, string(d.Start)); i < len(c.config.Keys) {
			c.require(&seampb.Request{Write: &seampb.Write{Key: []byte(c.config.Keys[i]), Mutation: &seampb.Mutation{}}})
		}
	}
	if c.config.WrongClock {
		c.requireOneTime()
	}
	c.Verify()
	c.compareReplicas()
}

func (c *Cluster) endFaults() {
	c.Pace = Calm
	for len(c.rules) > 0 {
		c.rules[0].Release()
	}
	for len(c.txns.rules) > 0 {
		c.txns.rules[0].Release()
	}
	for _, n := range c.Nodes {
		n.heal()
	}
}

func (n *Node) heal() {
	for len(n.holds) > 0 {
		n.holds[0].Release()
	}
	for _, l := range n.links {
		l.cuts, l.bars, l.slow = 0, 0, Delay{}
	}
	n.firewalls, n.starved, n.stutter = 0, Delay{}, nil
	n.SetRates(0, 0)
	n.Skew, n.Draining, n.slowDisk, n.slowLinks, n.onCrash = 0, false, Delay{}, Delay{}, n.Start
	n.Disarm()
	n.Hush(0)
	n.Start()
	n.SetSpace(storeenv.Ample)
}

// Settle runs the cluster until it is whole, and fails if it does not get there.
func (c *Cluster) Settle() {
	began := c.now
	for c.err == nil {
		c.tidyUp()
		c.RunFor(settlePoll)
		err := c.whole()
		if err == nil {
			c.counts.SlowestHeal = max(c.counts.SlowestHeal, c.now-began)
			return
		}
		if c.now-began > settleLimit {
			c.Failf("the cluster did not settle: %s\n%s", c.Named(err.Error()), c.Status())
		}
	}
}

// Ranges returns the newest descriptor of each range that a running store has data for.
func (c *Cluster) Ranges() (ranges []*seampb.Descriptor) {
	for _, n := range c.running() {
		for _, info := range n.Store().Replicas() {
			if !holdsData(info) {
				continue
			}
			d := info.Route.Range
			switch i := slices.IndexFunc(ranges, func(o *seampb.Descriptor) bool { return o.Id == d.Id }); {
			case i < 0:
				ranges = append(ranges, d)
			case d.Generation > ranges[i].Generation:
				ranges[i] = d
			}
		}
	}
	sortByStart(ranges)
	return ranges
}

// Replica returns a running node's account of its replica of a range, or nil.
func (n *Node) Replica(rangeID uint64) *seampb.ReplicaInfo {
	if n.process != nil {
		for _, info := range n.Store().Replicas() {
			if info.Route.GetRange().GetId() == rangeID {
				return info
			}
		}
	}
	return nil
}

// whole returns the first way in which the cluster falls short of perfect health.
func (c *Cluster) whole() error {
	if c.clients.active > 0 {
		return fmt.Errorf("%d calls are not done", c.clients.active)
	}
	if slices.ContainsFunc(c.Nodes, (*Node).Claiming) {
		return errors.New("a node waits for its keepers")
	}
	ranges := c.Ranges()
	var end []byte
	members := 0
	for i, d := range ranges {
		if !bytes.Equal(d.Start, end) || (len(d.End) == 0) != (i == len(ranges)-1) {
			return fmt.Errorf("the ranges do not tile the keyspace at %s", Describe(d))
		}
		if err := c.wholeRange(d); err != nil {
			return fmt.Errorf("%s: %w", Describe(d), err)
		}
		end, members = d.End, members+len(d.Members)
	}
	replicas := 0
	for _, n := range c.running() {
		replicas += len(n.Store().Replicas())
	}
	if extra := replicas - members; extra != 0 || len(ranges) == 0 {
		return fmt.Errorf("%d ranges have %d obsolete replicas", len(ranges), extra)
	}
	for _, n := range c.running() {
		if err := n.tidy(); err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
	}
	return nil
}

func (c *Cluster) wholeRange(d *seampb.Descriptor) error {
	if err := c.checkPolicy(d); err != nil {
		return err
	}
	if len(d.Members) != min(d.Wanted(), len(c.Nodes)) {
		return errors.New("it has too many or too few members")
	}
	var first *seampb.ReplicaInfo
	for _, m := range d.Members {
		s := c.byID[m.Store]
		info := s.node.Replica(d.Id)
		first = cmp.Or(first, info)
		switch {
		case m.Learner || m.Joining || m.Leaving || s.gone || s.node.identity != s || s.node.Leaving:
			return fmt.Errorf("%d should not be the member that it is", m.Store)
		case info.GetState() != lifecycle.Live.String() || len(info.WaitingFor) > 0:
			return fmt.Errorf("%d does not serve it", m.Store)
		case info.Route.Range.Generation != d.Generation || info.Applied != first.Applied:
			return fmt.Errorf("%d is behind or ahead", m.Store)
		}
	}
	return nil
}

func (n *Node) tidy() error {
	if n.process.unanswered > 0 {
		return fmt.Errorf("%d requests are unanswered", n.process.unanswered)
	}
	if unrecorded := n.Store().Stats().Unrecorded; unrecorded > 0 {
		return fmt.Errorf("%d replicas have not recorded its restart", unrecorded)
	}
	if s := n.Store().Stats(); s.Locks+s.Batches > 0 {
		return fmt.Errorf("%d locks and %d batches are left", s.Locks, s.Batches)
	}
	files, _ := n.Staged()
	if staged := n.Store().Stats().StagedBytes; staged > 0 || files > 0 {
		return fmt.Errorf("%d bytes and %d files are staged", staged, files)
	}
	problems, err := n.Store().Audit()
	if len(problems) > 0 {
		return errors.New(strings.Join(problems, "; "))
	}
	return err
}

// Status describes every replica, a line for each.
func (c *Cluster) Status() string {
	var b strings.Builder
	for _, n := range c.Nodes {
		if n.process == nil {
			fmt.Fprintf(&b, "%s is down\n", n.Name)
			continue
		}
		for _, info := range n.Store().Replicas() {
			fmt.Fprintf(&b, "%s %s%s%s\n", n.Name, Describe(info.Route.GetRange()),
				fields(info.Route, "range"), fields(info, "route", "gc_threshold", "load"))
		}
	}
	return c.Named(b.String())
}

// require makes a request that must succeed. It returns nil if the run has failed.
func (c *Cluster) require(request *seampb.Request) *seampb.Response {
	c.forgetDeadRoute(request.Key())
	response := unanswered()
	for deadline := c.now + progressLimit; c.err == nil && c.now < deadline; c.RunFor(settlePoll) {
		if response = c.Do(request.CloneVT(), deadline-c.now, nil).Wait(); response.Error == nil {
			return response
		}
	}
	c.Failf("no progress:%s got%s\n%s", fields(request), c.Named(fields(response)), c.Status())
	return nil
}

// Verify reads every key, and then judges every answer so far.
func (c *Cluster) Verify() {
	for key, more := []byte(nil), true; more; more = len(key) > 0 {
		key = c.require(&seampb.Request{Read: &seampb.Read{Key: key, Shape: seampb.Read_SCAN}}).GetResume()
	}
	c.Judge()
}

// Judge checks every answer so far against all the others.
func (c *Cluster) Judge() {
	if err := c.history.Check(); err != nil {
		c.Failf("%w", err)
	}
}

// compareReplicas has every replica scan all that it holds now, for the oracle. It
// starts again if the ranges change meanwhile.
func (c *Cluster) compareReplicas() {
	var err error
	for deadline := c.now + progressLimit; c.err == nil && c.now < deadline; {
		c.Settle()
		if err = c.scanReplicas(); err == nil {
			c.Judge()
			return
		}
	}
	c.Failf("a replica cannot be read: %w\n%s", err, c.Status())
}

func (c *Cluster) scanReplicas() error {
	var calls []*Call
	var again []func() *Call
	for _, d := range c.Ranges() {
		for _, m := range d.Members {
			n := c.byID[m.Store].node
			request := &seampb.Request{Read: &seampb.Read{
				Key: d.Start, End: d.End, Shape: seampb.Read_SCAN,
				Mode: seampb.Read_AT, Timestamp: max(n.Store().Now(), n.Replica(d.Id).GetClosed()), Confirmed: true,
			}}
			repeat := request.CloneVT()
			calls, again = append(calls, n.Ask(request)), append(again, func() *Call { return n.Ask(repeat) })
		}
	}
	if c.config.RoundTrips[0] > 0 { // a follower does not wait for a distant leader to close a timestamp, but asks it to
		c.RunFor(time.Second)
		for i, ask := range again {
			calls[i] = ask()
		}
	}
	for _, call := range calls {
		if e := call.Wait().Error; e != nil {
			return fmt.Errorf("%s: %s", call.only.Name, e.Message)
		}
	}
	return nil
}
