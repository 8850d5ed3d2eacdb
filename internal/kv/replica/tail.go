package replica

import (
	"encoding/binary"
	"fmt"

	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Replay applies some of the unapplied entries to a copy of a replica that was never started, and returns the copy's data.
// The batch must not be committed. visit is shown the data as it is at first, with no writes, and after each entry of writes.
func (r *Replica) Replay(b *mvcc.Batch, tail []raftgroup.Entry, visit func(index uint64, _ *wire.Writes, _ *eval.State)) (*eval.State, error) {
	if r.rangeState.Legacy != nil {
		return nil, fmt.Errorf("range %d has had no leader since the upgrade, and cannot be salvaged yet", r.rangeID)
	}
	c := r.scratchCopy()
	visit(r.raft.Applied().Index, nil, &c.data)
	for _, e := range tail {
		var writes wire.Writes
		var err error
		switch {
		case e.Change != nil:
			err = c.replayChange(e)
		case c.rangeState.Frozen != nil || e.Writes == nil:
		case writes.UnmarshalVT(e.Writes) != nil:
			err = fmt.Errorf("%w: entry %d", ErrUndecodable, e.Index)
		case len(writes.Writes) == 0:
			c.data.Closed = max(c.data.Closed, writes.Proposed)
		default:
			err = c.applyWrites(b, c.desc().Span(), &writes, nil)
			visit(e.Index, &writes, &c.data)
		}
		if err != nil {
			return nil, err
		}
	}
	return &c.data, nil
}

func (r *Replica) scratchCopy() *Replica {
	c := &Replica{front: front{env: r.env, host: r.host, rangeID: r.rangeID}, rangeState: r.rangeState, data: r.data}
	c.data.Holds = r.data.Holds.Clip(r.span)
	return c
}

func (r *Replica) replayChange(e raftgroup.Entry) error {
	c, old := e.Change, r.rangeState
	if c.Thresholds != nil && old.Frozen == nil {
		r.raiseThresholds(c.Thresholds)
	}
	switch r.rangeState = old.Apply(c, e.Position); {
	case r.rangeState == old:
	case c.Split != nil:
		r.data.Divide(r.desc().Span(), r.rangeState.RightHalf().Range.Span(), c.Split.LeftBytes)
	case c.Commit != nil && !r.holdsRight(c.Commit):
		return fmt.Errorf("%w: entry %d merges with a range that is not frozen here", ErrUndecodable, e.Index)
	case c.Commit != nil:
		r.data.Join(&r.host.Local(c.Commit.Right.Id).scratchCopy().data)
	}
	return nil
}

// EachReplicaTombstone calls fn for all that the store has.
func (e *Env) EachReplicaTombstone(fn func(rangeID uint64, _ *wire.ReplicaTombstone)) error {
	return e.Engine.ScanMeta([]byte{replicaTombstoneRecord}, func(key, value []byte) error {
		tombstone := &wire.ReplicaTombstone{}
		if len(key) != recordKeySize || tombstone.UnmarshalVT(value) != nil {
			return fmt.Errorf("%w: a replica's tombstone", ErrUndecodable)
		}
		fn(binary.BigEndian.Uint64(key[1:]), tombstone)
		return nil
	})
}
