package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A store ends by saving one record, and stopping. From then on it opens with its replicas loaded and
// never started, so it votes, logs and applies nothing, and a salvage can read it any number of times (R36).

// endedKey's record holds the incarnation that the store ended in. A later one may run on the disk, but cannot change it.
// Its hearsay follows, which is otherwise only in memory, and may be the one sign that a range has lost writes.
var endedKey = []byte("ended")

func (s *Store) readEnded() error {
	return s.env.Engine.ScanMeta(endedKey, func(_, value []byte) error {
		s.hearsayAtEnd = new(salvage.Survivor)
		if len(value) < 8 || proto.Unmarshal(value[8:], s.hearsayAtEnd) != nil {
			return fmt.Errorf("%w: the record of its end", ErrUndecodable)
		}
		s.endedIn = binary.BigEndian.Uint64(value)
		return nil
	})
}

// Ended reports whether the store had ended before it was opened.
func (s *Store) Ended() bool { return s.endedIn != 0 }

// End records that the cluster has ended, and fails the store with seampb.ErrEnded. It does nothing to one that has Ended.
func (s *Store) End() error {
	return s.whileOpen(func() error {
		s.world.Lock()
		defer s.world.Unlock()
		if s.Ended() {
			return nil
		}
		record, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint64(nil, s.env.Incarnation), s.hearsay())
		if err != nil {
			return err
		}
		b := s.env.Engine.NewBatch()
		b.SetMeta(endedKey, record)
		if err := errors.Join(b.Commit(), s.env.Engine.Sync()); err != nil {
			s.fail(err)
			return err
		}
		s.fail(seampb.ErrEnded)
		return nil
	})
}

// whileOpen keeps the store from being closed during fn.
func (s *Store) whileOpen(fn func() error) error {
	s.visitors.Add(1)
	defer s.visitors.Add(-1)
	if s.stopped.Load() {
		return errStopped
	}
	return fn()
}

// receiveAfterEnd takes a batch whose sender or receiver has ended. Stores that were away must end too, or they could
// serve beside the new cluster. They believe only a recorded voter, so the salvage of a copy cannot end its originals.
func (s *Store) receiveAfterEnd(b *wire.Batch) {
	isSender := func(p *seampb.Process) bool { return p.Store == b.From && p.Incarnation == b.EndedIn }
	switch {
	case b.EndedIn == 0:
		s.network.Send(&wire.Batch{From: s.env.Store, To: b.From, EndedIn: s.endedIn})
	case !s.Ended() && slices.ContainsFunc(s.Fellows(), isSender):
		s.runtime.Go(TaskSync, func() { _ = s.End() }) // an error has failed the store
	}
}

// Survivor describes the store for a salvage. It stops the workers meanwhile.
func (s *Store) Survivor() (*salvage.Survivor, error) {
	v := &salvage.Survivor{Store: s.env.Store, Incarnation: s.env.Incarnation, Ended: s.Ended(), Damaged: s.Damaged(), Past: s.past, RewoundAt: s.rewoundAt, Borrows: true}
	if s.Ended() {
		v.Incarnation = s.endedIn
		proto.Merge(v, s.hearsayAtEnd)
	}
	proto.Merge(v, s.hearsay())
	return v, s.whileOpen(func() error {
		s.world.Lock()
		defer s.world.Unlock()
		for _, r := range s.index.all() {
			if err := describe(v, r); err != nil {
				return err
			}
		}
		v.System, _ = s.savedSystem() // another store's copy will do
		return apply.EachReplicaTombstone(s.env.Engine, v.AddTombstone)
	})
}

// hearsay returns the descriptors that the node has learned, and how far it has heard other disks get.
func (s *Store) hearsay() *salvage.Survivor {
	v := new(salvage.Survivor)
	for _, route := range s.env.Directory.Span(keys.Span{}, 0) {
		v.Known = append(v.Known, route.Range)
	}
	if disks := s.env.Disks; disks != nil {
		processes := s.Fellows()
		for _, left := range s.past {
			processes = append(processes, &seampb.Process{Store: s.env.Store, Incarnation: left.Incarnation})
		}
		cluster := s.env.Cluster()
		for _, id := range cluster.IDs() {
			other, _ := cluster.Store(id)
			processes = append(processes, &seampb.Process{Store: id, Incarnation: other.Incarnation})
		}
		for _, p := range processes {
			v.Heard = append(v.Heard, &wire.Reach{Store: p.Store, Incarnation: p.Incarnation, Syncs: disks.Reached(p.Store, p.Incarnation)})
		}
	}
	return v
}

func describe(v *salvage.Survivor, r *replica.Replica) error {
	v.AddTombstone(r.RangeID(), &wire.ReplicaTombstone{Replica: r.ID() - 1})
	view, raft := r.View(), r.Raft()
	if !view.State.HasData() {
		return nil
	}
	described := &salvage.Replica{
		Id: r.ID(), Committed: raft.Committed(), Last: &wire.Position{}, LiveBytes: view.Sizes().Live,
		Complete: view.Locks.Resolved(view.Closed()), InDoubt: view.Recall.InDoubt(), Intact: view.Recall.Intact,
	}
	described.Last.Term, described.Last.Index = raft.LogEnd()
	tail, err := raft.Unapplied()
	described.Follow(view.RangeState, raft.Applied(), tail)
	v.Replicas = append(v.Replicas, described)
	return err
}

// Salvage answers a request by reading an ended store.
func (s *Store) Salvage(req *salvage.Request, read func(salvage.Disk) (*salvage.Response, error)) (resp *salvage.Response, err error) {
	if !s.Ended() || req.Store != s.env.Store || req.Incarnation != s.endedIn {
		return nil, errors.New("the node does not run the ended store that the plan was made from")
	}
	err = s.whileOpen(func() (err error) {
		resp, err = read(salvage.Disk{Engine: s.env.Engine, Replay: s.replay, Log: s.logOf, IsDamage: isDamage})
		return err
	})
	return resp, err
}

func (s *Store) replay(b *mvcc.Batch, source *salvage.Source, visit salvage.Visitor) (*eval.State, error) {
	r := s.index.get(source.GetRange())
	if r == nil || !r.View().State.HasData() {
		return nil, fmt.Errorf("the store has no replica of range %d", source.GetRange())
	}
	s.world.Lock()
	tail, err := r.Raft().Unapplied()
	s.world.Unlock()
	if err != nil {
		return nil, err
	}
	return r.Replay(b, source.Log(tail), visit)
}

// logOf follows a replay, which has found the replica.
func (s *Store) logOf(source *salvage.Source, mostApplied int) (applied, tail []raftgroup.Entry) {
	s.world.Lock()
	defer s.world.Unlock()
	raft := s.index.get(source.Range).Raft()
	tail, _ = raft.Unapplied() // as much as can be read
	return raft.Retained(mostApplied), tail
}

func isDamage(err error) bool {
	_, unreadable := errors.AsType[*ReadError](err)
	err = classify(err)
	return unreadable || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUndecodable)
}
