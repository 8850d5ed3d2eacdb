package replica

import (
	"slices"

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

// checker is a replica's part in consistency checks (R22): it takes digests of its data, knows
// which stores that data was copied from, and keeps a copy of it when that is in
// doubt. rangestate/verdict.go has the rules.
type checker struct {
	replica *Replica
	lineage lineage
	// due is a check's entry, from when it is applied until the state that it left is pinned.
	due *wire.Change
	// digest is of the last check that was taken up. It has no sum while digesting is set, to that job's urgency.
	digest    *wire.Digest
	digesting storeenv.Urgency
	keeping   keeping
}

// save writes the sources of the replica's data.
func (c *checker) save(w apply.MetaWriter) {
	apply.SaveSources(w, c.replica.rangeID, c.lineage.sources)
}

// load reads them.
func (c *checker) load() (err error) {
	c.lineage.sources, err = apply.LoadSources(c.replica.env.Engine, c.replica.rangeID)
	return err
}

// takeAgreement need not be durable: a replica that forgets it only counts for less.
func (c *checker) takeAgreement(agreed *wire.Digest) {
	r := c.replica
	if r.gate.State().HasData() && c.lineage.reset(agreed) {
		b := r.env.Engine.NewBatch()
		c.save(b)
		_ = b.Commit() // an error has failed the store
	}
}

// noteDamagedEntry is called before such an entry is applied. A log passes it on to others, so it
// counts as a source. A check finds whether it has made any difference.
func (c *checker) noteDamagedEntry(w apply.MetaWriter, index uint64) {
	r := c.replica
	if !slices.Contains(c.lineage.sources, damagedEntry) {
		r.logger().Error("an entry of the log is not as it was proposed", "index", index)
	}
	c.lineage = descendsFrom(c.lineage.sources, []uint64{damagedEntry})
	c.save(w)
}

// takeDigest pins the state at a check's entry, and hashes it in the background. It passes over
// the checks of earlier leaders, which nobody waits for. Nor does anybody ask a learner.
func (c *checker) takeDigest() {
	r := c.replica
	applied, urgency := r.raft.Applied(), storeenv.Checking
	if c.due.Urgent {
		urgency = storeenv.Vouching
	}
	if c.due = nil; c.digesting >= urgency || applied.Term != r.raft.Term() || r.machine.Desc().Replica(r.ID()).GetLearner() {
		return
	}
	data, ok := r.pin()
	if !ok {
		return
	}
	digest := &wire.Digest{Index: applied.Index, Sources: c.lineage.from(r.env.Store)}
	rest := r.machine.Data.Digest() + xxhash.Sum64(wire.Encode(r.machine.State.RangeState))
	queued := r.host.Digest(urgency, &digestJob{View: data, thresholds: r.machine.Data.Thresholds(), report: func(sum uint64) {
		r.host.Post(func() {
			if c.digest != digest { // an urgent one has overtaken it
				return
			}
			if c.digesting, digest.Sum = storeenv.Idle, rest+sum; r.raft.Running() && r.raft.HasLeader() {
				c.answerDigest(r.raft.LeaderStore(), digest)
			}
		})
	}})
	if queued {
		c.digest, c.digesting, c.lineage.answered = digest, urgency, digest
	}
}

// answerDigest ignores a question that it cannot answer yet, as it will be repeated.
func (c *checker) answerDigest(store uint64, q *wire.Digest) {
	r, answer := c.replica, c.digest
	switch taken := answer.GetIndex() == q.Index; {
	case r.View().Applied < q.Index, taken && c.digesting != storeenv.Idle:
		return
	case !taken:
		answer = &wire.Digest{Index: q.Index, Missed: true}
	}
	r.tell(store, r.rangeID, &wire.Control{DigestAnswer: answer})
}

type digestJob struct {
	*mvcc.View
	thresholds mvcc.GCOptions
	report     func(sum uint64)
}

func (j *digestJob) Step() (bool, error) {
	sum, err := j.Digest(j.thresholds)
	if err == nil {
		j.report(sum)
	}
	return true, err
}

// takeVerdict follows a verdict's being published. The gate is closed by then, and the verdict
// is made durable at once, so that no restart opens it again.
func (c *checker) takeVerdict(before rangestate.State) {
	r := c.replica
	switch named := r.diverged() && !before.HasDiverged(r.ID()); {
	case named:
		r.host.AfterSync(func() {
			r.env.Counters.Diverged.Add(1)
			r.logger().Error("this replica's data is wrong, and will be rebuilt from its peers")
		})
	case r.machine.State.Disputed && !before.GetDisputed():
		r.host.AfterSync(func() { r.logger().Error("this range's replicas differ, and it answers nothing until that is settled") })
	case !r.doubted() && before.GetDisputed():
		c.keeping.done = false
		r.noCopy.Store(false)
	}
}

// answersInDispute reports whether a disputed range may serve a read. A digest tells only of its own replica.
func answersInDispute(read *seampb.Read) bool {
	return read.Shape == seampb.Read_DIGEST || read.Shape == seampb.Read_BOUNDS && read.Fix == nil
}

// disputes reports whether a dispute keeps the range from serving a request.
func (r *Replica) disputes(request *seampb.Request) bool {
	return r.machine.State.GetDisputed() &&
		(request.Read != nil && !answersInDispute(request.Read) || request.Write != nil)
}

const whyDisputed = "its replicas hold different data, and nothing shows which is right"

// Keeper saves the data of a replica that is in doubt where an operator can find it.
type Keeper func(desc *seampb.Descriptor, replica uint64, data *mvcc.View, at int64) (path string, err error)

// keeping is how far a replica has got with that.
type keeping struct {
	busy, done bool
}

// keepCopy answers once the copy is durable. The question is repeated until then.
func (c *checker) keepCopy(store, replica uint64) {
	r := c.replica
	answer := func() { r.tell(store, r.rangeID, &wire.Control{CopyKept: r.ID()}) }
	switch {
	case replica != r.ID():
	case c.keeping.done, r.gate.State() == lifecycle.Uninitialized:
		answer()
	default:
		c.keep(&c.keeping, keys.Span{}, answer)
	}
}

// keep sets about a copy of the replica's keys in a span, unless it has, and calls then once that is durable.
func (c *checker) keep(k *keeping, span keys.Span, then func()) {
	r := c.replica
	if k.busy || k.done {
		return
	}
	if r.env.Space() != storeenv.Ample {
		c.cannotKeep("the disk is nearly full")
		return
	}
	k.busy = true
	r.host.Background(storeenv.Idle, func() storeenv.Job {
		data, ok := r.pinSpan(span)
		if k.busy = ok; !ok {
			return nil
		}
		desc, at, kept := r.machine.Desc().CloneVT(), r.machine.Data.Closed, r.machine.Span().Intersect(span)
		desc.Start, desc.End = kept.Start, kept.End
		return &keepJob{data, func() {
			path, err := r.env.Keep(desc, r.ID(), data, at)
			r.host.Post(func() {
				if k.busy, k.done = false, err == nil; !k.done {
					c.cannotKeep(err.Error())
					return
				}
				r.noCopy.Store(false)
				r.logger().Error("kept a copy of this replica's data, which is in doubt", "kept", path)
				then()
			})
		}}
	})
}

func (c *checker) cannotKeep(why string) {
	if !c.replica.noCopy.Swap(true) {
		c.replica.logger().Error("this replica stays as it is until a copy of its data can be kept", "why", why)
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
