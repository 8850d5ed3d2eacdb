package replica

import (
	"cmp"
	"fmt"

	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Replay applies some of the unapplied entries to a copy of a replica that was never started, and returns the copy's data.
// The batch must not be committed. visit is shown the data as it is at first, with no writes, and after each entry of writes.
// An entry of an older format shows none of its writes. The data that is returned has the present format.
func (r *Replica) Replay(b *mvcc.Batch, tail []raftgroup.Entry, visit func(index uint64, _ *wire.Writes, _ *eval.State)) (*eval.State, error) {
	m, scratch := r.machine.Clone(), new(apply.Scratch)
	for _, e := range tail { // what a merge brings in is applied data too, and may have batches
		if c := e.Change.GetCommit(); c != nil && r.holdsRight(c) {
			visit(r.raft.Applied().Index, nil, &r.host.Local(c.Right.Id).machine.Clone().Data)
		}
	}
	visit(r.raft.Applied().Index, nil, &m.Data)
	for _, e := range tail {
		writes, err := m.Decode(scratch, e.Writes)
		if err != nil {
			return nil, fmt.Errorf("%w: entry %d: %w", apply.ErrUndecodable, e.Index, err)
		}
		writes = writes.CloneVT() // visit may keep them
		if reshapes(e) {
			err = r.replayReshape(m, e)
		} else {
			_, err = m.Apply(b, scratch, &apply.Entry{Position: e.Position, Change: e.Change, Encoded: e.Writes, Writes: writes})
		}
		if err == nil && m.State.Frozen == nil {
			err = m.ConvertClone(b, e.Change.GetConvert())
		}
		if err != nil {
			return nil, err
		}
		if e.Writes != nil && m.State.Frozen == nil {
			visit(e.Index, cmp.Or(writes, new(wire.Writes)), &m.Data)
		}
	}
	return &m.Data, m.ConvertClone(b, &wire.Convert{Rebuilt: r.env.Rebuilt})
}

func (r *Replica) replayReshape(m *apply.Machine, e raftgroup.Entry) error {
	switch c, next := e.Change, m.State.Apply(e.Change, e.Position); {
	case next == m.State:
	case c.Split != nil:
		_, _, err := m.Split(next, c.Split.LeftBytes)
		return err
	case !r.holdsRight(c.Commit):
		return fmt.Errorf("%w: entry %d merges with a range that is not frozen here", apply.ErrUndecodable, e.Index)
	default:
		return m.Merge(next, r.host.Local(c.Commit.Right.Id).machine.Clone())
	}
	return nil
}
