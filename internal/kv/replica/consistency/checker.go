package consistency

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Checker is a replica's part in consistency checks (R22): it takes digests of its data, knows
// which stores that data was copied from, and keeps a copy of it when that is in
// doubt. rangestate/verdict.go has the rules.
type Checker struct {
	replica
	keeper  Keeper
	lineage lineage
	// due is a check's entry, from when it is applied until the state that it left is pinned.
	due *wire.Change
	// digest is of the last check that was taken up. It has no sum while digesting is set, to that job's urgency.
	digest    *wire.Digest
	digesting storeenv.Urgency
	// matching and mayAskAt are for data that an earlier release has left (inherit.go).
	matching matching
	mayAskAt time.Duration
	keeping  keeping
	// noCopy is set while the replica owes a copy of its data that it cannot keep.
	noCopy atomic.Bool
	// contradicted are the stores whose snapshots the present data has refused.
	contradicted atomic.Value
	// differing is what Difference returns, and tellAt when the leader may next be told. unsaved is set if the disk still has the last one.
	differing []*wire.Party
	tellAt    time.Duration
	unsaved   bool
}

// Step takes a control message, and reports whether it was for this part.
func (c *Checker) Step(m *wire.Control) bool {
	switch {
	case m.DigestQuestion != nil:
		c.answerDigest(m.Origin, m.DigestQuestion)
	case m.DigestAnswer != nil:
		c.matchDigest(m.Origin, m.DigestAnswer)
		return false // a leader needs it too
	case m.SourcesQuestion:
		c.tell(m.Origin, c.rangeID, &wire.Control{SourcesAnswer: &wire.Digest{Sources: c.Sources()}})
	case m.DigestAgreed != nil:
		c.takeAgreement(m.DigestAgreed)
	case m.KeepCopy != 0:
		c.keepCopy(m.Origin, m.KeepCopy)
	default:
		return false
	}
	return true
}

// Sources lists every store whose fault could be in the replica's data.
func (c *Checker) Sources() []uint64 { return c.lineage.from(c.env.Store) }

// DescendFrom follows a split or a merge that has given the replica the data of some others.
func (c *Checker) DescendFrom(others ...*Checker) {
	var sources [][]uint64
	for _, other := range others {
		sources = append(sources, other.lineage.sources)
	}
	c.lineage = descendsFrom(sources...)
	c.inheritDoubts(others)
}

// Refill is told that a snapshot from some sources replaces the data. Any copy is then of other data.
func (c *Checker) Refill(sources []uint64) {
	c.lineage, c.keeping.done, c.differing = descendsFrom(sources), false, nil
	c.contradicted.Store([]uint64(nil))
	c.noCopy.Store(false)
}

// NoCopy reports whether the replica owes a copy that it cannot keep. It may be called from anywhere.
func (c *Checker) NoCopy() bool { return c.noCopy.Load() }

// NoteCheck is told that a check's entry was the last to be applied. No other may be before TakeDigest.
func (c *Checker) NoteCheck(check *wire.Change) { c.due = check }

// NoteTerm is told of each leader's first entry. If the data is a copy that has not been compared, that leader owes it a check.
func (c *Checker) NoteTerm() {
	if len(c.lineage.sources) > 0 && c.raft.HasLeader() {
		c.tell(c.raft.LeaderStore(), c.rangeID, &wire.Control{DigestAnswer: new(wire.Digest)})
	}
}

// Contradicted lists the stores whose snapshots the data has refused. It may be called from anywhere.
func (c *Checker) Contradicted() []uint64 {
	stores, _ := c.contradicted.Load().([]uint64)
	return stores
}

// NoteObjection adds one, durably, since that store may stop before its log has the objection.
func (c *Checker) NoteObjection(store uint64) {
	if stores := c.Contradicted(); c.gate.State().HasData() && !slices.Contains(stores, store) {
		c.contradicted.Store(append(slices.Clone(stores), store))
		c.saveAlone()
		c.host.AfterSync(func() {})
	}
	c.noteContradiction(store)
}

// Save writes the sources of the replica's data, its objections, and any difference.
func (c *Checker) Save(w apply.MetaWriter) {
	apply.SaveLineage(w, c.rangeID, &wire.Lineage{Sources: c.lineage.sources, Contradicted: c.Contradicted(), Differing: c.differing})
}

func (c *Checker) saveAlone() {
	b := c.env.Engine.NewBatch()
	c.Save(b)
	_ = b.Commit() // an error has failed the store
}

// Load reads what Save wrote.
func (c *Checker) Load() error {
	saved, err := apply.LoadLineage(c.env.Engine, c.rangeID)
	c.lineage.sources, c.differing = saved.Sources, saved.Differing
	c.contradicted.Store(saved.Contradicted)
	return err
}

// takeAgreement need not be durable: a replica that forgets it only counts for less.
func (c *Checker) takeAgreement(agreed *wire.Digest) {
	if c.gate.State().HasData() && c.lineage.reset(agreed) {
		c.saveAlone()
	}
}

// TakeDigest pins the state at a check's entry, and hashes it in the background. It passes over
// the checks of earlier leaders, which nobody waits for. Nor does anybody ask a learner.
func (c *Checker) TakeDigest() {
	if c.due == nil {
		return
	}
	applied, urgency := c.raft.Applied(), storeenv.Checking
	if c.due.Urgent {
		urgency = storeenv.Vouching
	}
	if c.due = nil; c.digesting >= urgency || applied.Term != c.raft.Term() || c.machine.Desc().Replica(c.raft.ID()).GetLearner() {
		return
	}
	data, ok := c.owner.Pin(keys.Span{})
	if !ok {
		return
	}
	digest := &wire.Digest{Index: applied.Index, Sources: c.Sources()}
	rest := c.machine.Data.Digest() + xxhash.Sum64(wire.Encode(c.machine.State.RangeState))
	queued := c.host.Digest(urgency, &digestJob{View: data.Linger(), thresholds: c.machine.Data.Thresholds(), report: func(sum uint64) {
		c.host.Post(func() {
			if c.digest != digest { // an urgent one has overtaken it
				return
			}
			if c.digesting, digest.Sum = storeenv.Idle, rest+sum; c.raft.Running() && c.raft.HasLeader() {
				c.answerDigest(c.raft.LeaderStore(), digest)
			}
		})
	}})
	if queued {
		c.digest, c.digesting, c.lineage.answered = digest, urgency, digest
		c.matching = matching{span: c.machine.Span(), until: c.host.Now() + matchPatience}
	}
}

// answerDigest ignores a question that it cannot answer yet, as it will be repeated.
func (c *Checker) answerDigest(store uint64, q *wire.Digest) {
	answer := c.digest
	switch taken := answer.GetIndex() == q.Index; {
	case c.gate.View().Applied() < q.Index, taken && c.digesting != storeenv.Idle:
		return
	case !taken:
		answer = &wire.Digest{Index: q.Index, Missed: true}
	}
	c.tell(store, c.rangeID, &wire.Control{DigestAnswer: answer})
}

type digestJob struct {
	*mvcc.View
	thresholds mvcc.GCOptions
	report     func(sum uint64)
}

func (j *digestJob) Step() (bool, error) {
	j.thresholds.MaxKeys = storeenv.StepKeys
	sum, done, err := j.DigestStep(j.thresholds)
	if done && err == nil {
		j.report(sum)
	}
	return done, err
}

// TakeVerdict follows a verdict's being published. The gate is closed by then, and the verdict
// is made durable at once, so that no restart opens it again.
func (c *Checker) TakeVerdict(before rangestate.State) {
	if c.unsaved {
		c.unsaved = false
		c.saveAlone()
	}
	switch named := c.machine.State.HasDiverged(c.raft.ID()) && !before.HasDiverged(c.raft.ID()); {
	case named:
		c.host.AfterSync(func() {
			c.env.Counters.Diverged.Add(1)
			c.logger().Error("this replica's data is wrong, and will be rebuilt from its peers")
		})
	case c.machine.State.Disputed && !before.GetDisputed():
		c.host.AfterSync(func() { c.logger().Error("this range's replicas differ, and it answers nothing until that is settled") })
	case !c.machine.State.Doubts(c.raft.ID()) && before.GetDisputed():
		c.keeping.done = false
		c.noCopy.Store(false)
	}
}

// Keeper saves the data of a replica that is in doubt where an operator can find it.
type Keeper func(desc *seampb.Descriptor, replica uint64, data *mvcc.View, at int64) (path string, err error)

// keeping is how far a replica has got with that.
type keeping struct {
	busy, done bool
}

// keepCopy answers once the copy is durable. The question is repeated until then.
func (c *Checker) keepCopy(store, replica uint64) {
	answer := func() { c.tell(store, c.rangeID, &wire.Control{CopyKept: c.raft.ID()}) }
	switch {
	case replica != c.raft.ID():
	case c.keeping.done, c.gate.State() == lifecycle.Uninitialized:
		answer()
	default:
		c.keep(&c.keeping, keys.Span{}, answer)
	}
}

// keep sets about a copy of the replica's keys in a span, unless it has, and calls then once that is durable.
func (c *Checker) keep(k *keeping, span keys.Span, then func()) {
	if k.busy || k.done {
		return
	}
	if c.env.Space() != storeenv.Ample {
		c.cannotKeep("the disk is nearly full")
		return
	}
	k.busy = true
	c.host.Background(storeenv.Idle, func() storeenv.Job {
		data, ok := c.owner.Pin(span)
		if k.busy = ok; !ok {
			return nil
		}
		desc, at, kept := c.machine.Desc().CloneVT(), c.machine.Data.Closed, c.machine.Span().Intersect(span)
		desc.Start, desc.End = kept.Start, kept.End
		return &keepJob{data, func() {
			path, err := c.keeper(desc, c.raft.ID(), data, at)
			c.host.Post(func() {
				if k.busy, k.done = false, err == nil; !k.done {
					c.cannotKeep(err.Error())
					return
				}
				c.noCopy.Store(false)
				c.logger().Error("kept a copy of this replica's data, which is in doubt", "kept", path)
				then()
			})
		}}
	})
}

func (c *Checker) cannotKeep(why string) {
	if !c.noCopy.Swap(true) {
		c.logger().Error("this replica stays as it is until a copy of its data can be kept", "why", why)
	}
}

type keepJob struct {
	*mvcc.View
	keep func()
}

func (j *keepJob) Step() (bool, error) {
	j.keep()
	return true, nil
}
