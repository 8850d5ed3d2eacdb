package store

import (
	"bytes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/wire"
)

func (w *worker) Reshape(r *replica.Replica) {
	w.exclusively(func() error { return blame(r, r.Reshape(w.batch, owners{w.store})) })
}

// owners is the store as replica.Owners. It is used only exclusively.
type owners struct{ *Store }

// Taken goes by R6 and R7: a range's first key never changes, and what removes its replica is newer and covers that key.
func (s owners) Taken(desc *seampb.Descriptor) (bool, error) {
	if r := s.index.get(desc.Id); r != nil && !bytes.Equal(r.View().Start, desc.Start) {
		return true, nil
	}
	tombstone, err := apply.ReplicaTombstone(s.env.Engine, desc.Id)
	if err != nil || tombstone.Proof == nil {
		return false, err
	}
	proof := tombstone.Proof
	return proof.Generation <= desc.Generation || !proof.Span().Contains(desc.Start), nil
}

// RightHalf keeps an uninitialized replica that has voted already, and makes
// nothing where the range has removed this store meanwhile (R11).
func (s owners) RightHalf(desc *seampb.Descriptor) (*replica.Replica, error) {
	member := desc.OnStore(s.env.Store)
	if r := s.index.get(desc.Id); r != nil {
		if r.ID() != member.Replica || r.View().State != lifecycle.Uninitialized {
			return nil, nil
		}
		return r, nil
	}
	tombstone, err := apply.ReplicaTombstone(s.env.Engine, desc.Id)
	if err != nil || member.Replica <= tombstone.Replica {
		return nil, err
	}
	r := replica.New(&s.env, s.workerOf(desc.Id), desc.Id, member.Replica, &wire.Introduction{Start: desc.Start, Generation: desc.Generation})
	s.index.add(r)
	return r, nil
}

func (s owners) Divide(left, right *replica.Replica) {
	holdings := []holding{{Span: left.View().Span, Value: left}}
	if right != nil {
		holdings = append(holdings, holding{Span: right.View().Span, Value: right})
	}
	s.index.assign(nil, holdings...)
}

func (s owners) Absorb(left, right *replica.Replica) {
	s.index.assign([]*replica.Replica{right}, holding{Span: left.View().Span, Value: left})
}

func (s owners) ClearAfterSync(r *replica.Replica) {
	s.workerOf(r.RangeID()).AfterSync(func() { s.clear(r) })
}

// clear forgets a destroyed replica whose tombstone is durable. It runs on its worker.
func (s *Store) clear(r *replica.Replica) {
	r.Clear()
	s.index.remove(r)
}

func (w *worker) Collect(r *replica.Replica) {
	if w.collecting[r] { // an attempt looks at every range that has its keys, and each of their answers asks for one
		return
	}
	w.collecting[r] = true
	r.BeforeClearing(func() {
		w.exclusively(func() error {
			delete(w.collecting, r)
			if proof := r.Obsolete(); proof != nil {
				return w.remove(r, proof)
			}
			return nil
		})
	})
}

// remove runs exclusively. The keys are free at once: whatever is written to
// them next is made durable after the clearing.
func (w *worker) remove(r *replica.Replica, proof *replica.Dismissal) error {
	s := w.store
	removed, err := r.Remove(w.batch, proof)
	if err != nil || !removed {
		return err
	}
	if err := w.batch.Commit(); err != nil {
		return err
	}
	s.index.assign([]*replica.Replica{r})
	owners{s}.ClearAfterSync(r)
	s.collected.Add(1)
	s.env.Logger.Debug("replica collected", "range", r.RangeID())
	return nil
}
