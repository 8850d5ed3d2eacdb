package sim

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/txn/steps"
)

// salvaged is the files of a salvage, and its report.
type salvaged struct {
	*salvage.Result
	c        *Cluster
	bucket   backup.Bucket
	manifest *backup.Manifest
}

// end has the running stores end, each at another moment.
func (c *Cluster) end() {
	for _, i := range c.rnd.Perm(len(c.Nodes)) {
		if n := c.Nodes[i]; n.process != nil && !n.Store().Ended() {
			n.Disarm()
			c.Logf("%s: told to end", n.Name)
			n.act(func(p *process) { _ = p.store.Ending().End() }) // one that has stopped is told again
			c.RunFor(c.between(100*time.Microsecond, pick(c, 10*time.Millisecond, time.Second)))
		}
	}
}

// reopenEnded is what a node does when its store has ended. The power may fail meanwhile.
func (p *process) reopenEnded() {
	p.c.After(p.c.between(time.Millisecond, time.Second), func() {
		if !p.ended {
			p.node.Crash(pick(p.c, Kill, PowerLoss))
			p.node.Start()
		}
	})
}

// salvage is "seam salvage --yes", with every node that is not retired. It returns nil if the run has failed.
func (c *Cluster) salvage() *salvaged {
	defer c.catch()
	c.end() // first, so that no replica catches up as the faults end
	c.endFaults()
	for c.err == nil && slices.ContainsFunc(c.Nodes, (*Node).Claiming) {
		c.RunFor(claimEvery)
	}
	for c.err == nil && slices.ContainsFunc(c.running(), func(n *Node) bool { return !n.Store().Ended() }) {
		c.end()
	}
	if c.err != nil {
		return nil
	}
	s := &salvaged{c: c, bucket: backup.InMemory()}
	if err := s.write(); err != nil {
		c.Failf("the salvage failed: %w\n%s", err, c.Status())
		return nil
	}
	c.counts.note(salvages)
	for _, source := range s.Sources {
		c.counts.note("salvaged spans: " + strings.ToLower(source.Support.String()))
	}
	for range s.Doubts {
		c.counts.note("sessions left in doubt")
	}
	return s
}

func (s *salvaged) write() (err error) {
	var survivors []*salvage.Survivor
	for _, n := range s.c.running() {
		v, err := n.Store().Ending().Survivor()
		if err != nil {
			return err
		}
		survivors = append(survivors, v)
	}
	if s.Result, err = salvage.Run(survivors, s); err != nil {
		return err
	} else if len(s.Unreadable) > 0 && !s.c.config.Damage {
		return fmt.Errorf("%v cannot be read", s.Unreadable[0])
	}
	if err = salvage.Finish(context.Background(), s.Finishing("old", &backup.Salvage{Report: []byte("{}")}), s.bucket); err == nil {
		s.manifest, err = backup.ReadManifest(context.Background(), s.bucket)
	}
	return err
}

// Examine and Export make it salvage.Stores.
func (s *salvaged) Examine(requests []*salvage.Request) ([]*salvage.Response, error) {
	return s.ask(requests, salvage.Disk.Examine)
}

func (s *salvaged) Export(requests []*salvage.Request) ([]*salvage.Response, error) {
	return s.ask(requests, func(d salvage.Disk, ctx context.Context, req *salvage.Request) (*salvage.Response, error) {
		for _, p := range req.Parts {
			for _, unlocks := range p.Unlocks {
				s.c.observeUnlocks(unlocks)
			}
		}
		return d.Export(ctx, req, s.bucket)
	})
}

func (s *salvaged) ask(requests []*salvage.Request, read func(salvage.Disk, context.Context, *salvage.Request) (*salvage.Response, error)) (responses []*salvage.Response, _ error) {
	for _, req := range requests {
		response, err := s.c.byID[req.Store].node.Store().Ending().Salvage(req, func(d salvage.Disk) (*salvage.Response, error) { return read(d, context.Background(), req) })
		if err != nil {
			return nil, err
		}
		responses = append(responses, response)
	}
	return responses, nil
}

func (s *salvaged) String() string {
	var b strings.Builder
	for _, source := range s.Sources {
		fmt.Fprintln(&b, source)
	}
	for _, d := range s.Doubts {
		fmt.Fprintf(&b, "%+v\n", *d)
	}
	return s.c.Named(b.String()) + s.c.Status()
}

func (s *salvaged) source(key []byte) *salvage.Source {
	return s.Sources[slices.IndexFunc(s.Sources, func(source *salvage.Source) bool { return source.Span().Contains(key) })]
}

// vouchesFor reports whether a key has at least some support, and the report names no write of it that may be wrong.
func (s *salvaged) vouchesFor(key []byte, least salvage.Support) bool {
	return s.source(key).Support >= least && !slices.ContainsFunc(s.Doubts, func(d *salvage.Doubt) bool {
		return d.Fate != salvage.Partial && s.source(d.Session.Home).Support < least && slices.ContainsFunc(slices.Concat(d.Applied, d.Dropped), func(p steps.Part) bool { return p.Meets(steps.Extent{Key: key}) })
	})
}

// judge has the oracle take what the files hold for the last reads of the cluster, as far as the salvage vouches for it.
func (s *salvaged) judge(least salvage.Support) {
	c, items := s.c, s.items()
	c.doubtBatches(c.history)
	c.txns.undecided = nil
	for _, key := range c.config.Keys {
		if c.err != nil || !s.vouchesFor([]byte(key), least) {
			continue
		}
		read := c.history.BeginRead(&seampb.Read{Key: []byte(key)})
		if err := read.Answered(&seampb.Response{Timestamp: math.MaxInt64 - 1, Item: items[key]}, "the salvage"); err != nil {
			c.Failf("%w", err)
		}
	}
	if err := c.history.Check(); err != nil {
		c.Failf("%w\n%s", err, s)
	}
}

func (s *salvaged) items() map[string]*seampb.Item {
	items := map[string]*seampb.Item{}
	for _, span := range s.manifest.Spans {
		if err := backup.ReadSpan(context.Background(), s.bucket, span, func(chunk *backup.Chunk) error {
			for _, v := range chunk.Versions {
				items[string(v.Key)] = v.CloneVT()
			}
			return nil
		}); err != nil {
			s.c.Failf("%w", err)
		}
	}
	return items
}

// SalvageLosslessly ends a cluster that has lost one disk at most, and requires that a salvage keeps every acknowledged write.
func (c *Cluster) SalvageLosslessly() {
	if s := c.salvage(); s != nil {
		s.judge(salvage.Support_NONE)
	}
}

// endInSalvage is a storm in which up to three nodes die, others reboot, and the rest are ended under the load. Half go on to a restore.
func (c *Cluster) endInSalvage(s *storm) {
	defer c.catch()
	c.Logf("a storm that ends in a salvage")
	w := newWorkload(c)
	w.start()
	s.after(s.gap, s.blow)
	c.RunFor(c.between(500*time.Millisecond, 4*time.Second))
	struck := false
	c.spy = func(p Packet) { struck = struck || eventful(p.Batch) && c.chance(0.2) }
	c.RunUntil(2*time.Second, func() bool { return struck })
	c.RunFor(c.between(100*time.Microsecond, 8*time.Millisecond))

	s.over, c.spy = true, nil
	members := s.members()
	c.rnd.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	deaths := min(pick(c, 0, 1, 1, 2, 2, 3), len(members)-1)
	for i, n := range members {
		if n.Disarm(); i < deaths || c.chance(0.25) {
			n.Crash(PowerLoss)
			n.retired = i < deaths
			n.Start()
		}
	}
	c.RunFor(c.between(100*time.Microsecond, 4*time.Second))
	files := c.salvage()
	if w.stopped = true; files == nil {
		return
	}
	switch restored := c.young || s.lost != nil && !s.wiped; {
	case restored: // an old copy may pass for a disk that has only rebooted
		files.judge(salvage.Support_SOUND)
	case deaths > 1 || s.wiped:
		files.judge(salvage.Support_UNRECORDED)
	default:
		if files.judge(salvage.Support_NONE); slices.ContainsFunc(files.Sources, func(s *salvage.Source) bool { return s.Support < salvage.Support_UNRECORDED }) {
			c.Failf("a majority has survived, and the salvage does not see it\n%s", files)
		}
	}
	if c.err == nil && c.chance(0.5) {
		restored := files.restore(placement.Replication)
		if restored.Close(); restored.Err() != nil {
			c.Failf("in the restored cluster, %w", restored.Err())
		}
	}
}
