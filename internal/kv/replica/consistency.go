package replica

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/holds"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// checker is a replica's part in consistency checks (R22): it takes digests of its data, knows
// which stores that data was copied from, and keeps a copy of it before it is replaced as
// diverged. rangestate/verdict.go has the rules.
type checker struct {
	replica   *Replica
	lineage   lineage
	digesting bool
	keeping   keeping
}

// takeAgreement need not be durable: a replica that forgets it only counts for less.
func (c *checker) takeAgreement(agreed *wire.Digest) {
	r := c.replica
	if r.state.HasData() && c.lineage.reset(agreed) {
		b := r.env.Engine.NewBatch()
		c.lineage.save(b, r.rangeID)
		_ = b.Commit() // an error has failed the store
	}
}

// answerDigest ignores a question that it cannot answer yet, as it will be repeated.
func (c *checker) answerDigest(store uint64, q *wire.Digest) {
	r := c.replica
	able := func() bool {
		return r.state.HasData() && r.View().trusted && r.desc().Generation == q.Generation &&
			r.data.GCThreshold <= q.At && q.At <= r.data.Closed && settledAt(r.data.Holds.Holds(), holds.Everything, q.At)
	}
	if c.digesting || !able() {
		return
	}
	c.digesting = true
	r.host.Background(Idle, func() Job {
		if c.digesting = able(); !c.digesting {
			return nil
		}
		data, ok := r.pin()
		if !ok {
			return nil
		}
		answer := &wire.Digest{Generation: q.Generation, At: q.At, Sources: c.lineage.from(r.env.Store)}
		c.lineage.answered = answer
		return &digestJob{View: data, desc: r.desc(), at: q.At, report: func(sum uint64) {
			r.host.Post(func() {
				c.digesting, answer.Sum = false, sum
				r.tell(store, r.rangeID, &wire.Control{DigestAnswer: answer})
			})
		}}
	})
}

type digestJob struct {
	*mvcc.View
	desc   *seampb.Descriptor
	at     int64
	report func(sum uint64)
}

func (j *digestJob) Step() (bool, error) {
	var out seampb.Response
	err := eval.Scan(j.View, j.desc.Span(), j.at, &seampb.Read{Shape: seampb.Read_DIGEST, Key: j.desc.Start, End: j.desc.End}, &out)
	if err == nil {
		j.report(out.Digest)
	}
	return true, err
}

// Keeper saves the data of a diverged replica where an operator can find it.
type Keeper func(desc *seampb.Descriptor, replica uint64, data *mvcc.View, at int64) (path string, err error)

// keeping is how far a replica has got with that.
type keeping struct {
	busy, done, complained bool
}

// keepCopy answers once the copy is durable. The question is repeated until then.
func (c *checker) keepCopy(store, replica uint64) {
	r := c.replica
	k := &c.keeping
	switch {
	case replica != r.ID(), k.busy:
		return
	case k.done, r.state == Uninitialized:
		r.tell(store, r.rangeID, &wire.Control{CopyKept: r.ID()})
		return
	case r.env.Space() != storeenv.Ample:
		c.cannotKeep("the disk is nearly full")
		return
	}
	k.busy = true
	r.host.Background(Idle, func() Job {
		data, ok := r.pin()
		if k.busy = ok; !ok {
			return nil
		}
		desc, at := r.desc(), r.data.Closed
		return &keepJob{data, func() {
			path, err := r.env.Keep(desc, r.ID(), data, at)
			r.host.Post(func() {
				if k.busy, k.done = false, err == nil; !k.done {
					c.cannotKeep(err.Error())
					return
				}
				r.logger().Error("kept a copy of the diverged replica's data", "kept", path)
				c.keepCopy(store, replica)
			})
		}}
	})
}

func (c *checker) cannotKeep(why string) {
	if k := &c.keeping; !k.complained {
		k.complained = true
		c.replica.logger().Error("this diverged replica stays as it is until a copy of its data can be kept", "why", why)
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
