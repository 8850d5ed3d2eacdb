package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/kv/store/remains"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A store ends by saving one record, and stopping. From then on it opens with its replicas loaded and
// never started, so it votes, logs and applies nothing, and a salvage can read it any number of times (R36).

// endedKey's record holds the incarnation that the store ended in. A later one may run on the disk, but cannot change it.
// Its hearsay follows, which is otherwise only in memory, and may be the one sign that a range has lost writes.
var endedKey = []byte("ended")

// Ending ends a store, and answers a salvage's questions about it.
type Ending struct {
	s *Store
	// in is the incarnation that the store had ended in when it was opened, or 0. heard is its hearsay from then.
	in    uint64
	heard *salvage.Survivor
	log   *remains.Log
}

// Ending returns the part of the store that a salvage speaks to.
func (s *Store) Ending() *Ending { return &s.ending }

func (s *opening) readEnded(cfg Config, identity *wire.Identity) error {
	s.ending.s = s.Store
	s.ending.heard, s.ending.log = new(salvage.Survivor), &remains.Log{FS: cfg.FS.Unwrap(), Dir: cfg.FS.PathJoin(cfg.Dir, LogFolder), Store: identity.Store}
	if RemainsEnded(cfg.FS, cfg.Dir) { // and it has been mended since
		s.ending.in = identity.Incarnation
	}
	if err := readEnd(s.env.Engine, &s.ending.in, s.ending.heard); err != nil || !s.Ended() {
		return err
	}
	return s.env.Engine.RebuildPages()
}

// readEnd changes nothing unless the engine has the record.
func readEnd(engine *mvcc.Engine, endedIn *uint64, hearsay *salvage.Survivor) error {
	return engine.ScanMeta(endedKey, func(_, value []byte) error {
		if len(value) < 8 || (proto.UnmarshalOptions{Merge: true}).Unmarshal(value[8:], hearsay) != nil {
			return fmt.Errorf("%w: the record of its end", ErrUndecodable)
		}
		*endedIn = binary.BigEndian.Uint64(value)
		return nil
	})
}

// Ended reports whether the store had ended before it was opened.
func (s *Store) Ended() bool { return s.ending.in != 0 }

// End records that the cluster has ended, and fails the store with seampb.ErrEnded. It does nothing to one that has Ended.
func (e *Ending) End() error {
	return e.s.whileOpen(func() error {
		e.s.world.Lock()
		defer e.s.world.Unlock()
		if e.s.Ended() {
			return nil
		}
		record, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint64(nil, e.s.env.Incarnation), e.hearsay())
		if err != nil {
			return err
		}
		b := e.s.env.Engine.NewBatch()
		b.SetMeta(endedKey, record)
		if err := errors.Join(b.Commit(), e.s.env.Engine.Sync()); err != nil {
			e.s.fail(err)
			return err
		}
		e.s.fail(seampb.ErrEnded)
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

// receive takes a batch whose sender or receiver has ended. Stores that were away must end too, or they could
// serve beside the new cluster. They believe only a recorded voter, so the salvage of a copy cannot end its originals.
func (e *Ending) receive(b *wire.Batch) {
	isSender := func(p *seampb.Process) bool { return p.Store == b.From && p.Incarnation == b.EndedIn }
	switch {
	case b.EndedIn == 0:
		e.s.network.Send(&wire.Batch{From: e.s.env.Store, To: b.From, EndedIn: e.in})
	case !e.s.Ended() && slices.ContainsFunc(e.s.Fellows(), isSender):
		e.s.runtime.Go(TaskSync, func() { _ = e.End() }) // an error has failed the store
	}
}

// Survivor describes the store for a salvage. It stops the workers meanwhile.
func (e *Ending) Survivor() (*salvage.Survivor, error) {
	v := &salvage.Survivor{Store: e.s.env.Store, Incarnation: e.s.env.Incarnation, Ended: e.s.Ended(), Damaged: e.s.Damaged(), Past: e.s.past, RewoundAt: e.s.rewoundAt, Borrows: true}
	if e.s.Ended() {
		v.Incarnation = e.in
		proto.Merge(v, e.heard)
	}
	proto.Merge(v, e.hearsay())
	return v, e.s.whileOpen(func() error {
		e.s.world.Lock()
		defer e.s.world.Unlock()
		for _, r := range e.s.index.all() {
			if err := describe(v, r); err != nil {
				return err
			}
		}
		v.System, _ = savedSystem(e.s.env.Engine) // another store's copy will do
		return apply.EachReplicaTombstone(e.s.env.Engine, v.AddTombstone)
	})
}

// hearsay returns the descriptors that the node has learned, and how far it has heard other disks get.
func (e *Ending) hearsay() *salvage.Survivor {
	v := new(salvage.Survivor)
	for _, route := range e.s.env.Directory.Span(keys.Span{}, 0) {
		v.Known = append(v.Known, route.Range)
	}
	if disks := e.s.env.Disks; disks != nil {
		processes := e.s.Fellows()
		for _, left := range e.s.past {
			processes = append(processes, &seampb.Process{Store: e.s.env.Store, Incarnation: left.Incarnation})
		}
		cluster := e.s.env.Cluster()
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
		Complete: view.Locks.Resolved(view.Closed()), InDoubt: view.Recall.InDoubt(), Intact: view.Recall.Intact, Differs: r.KnowsOfDifference(),
	}
	described.Last.Term, described.Last.Index = raft.Log().End()
	tail, err := raft.Log().Unapplied()
	described.Follow(view.RangeState, raft.Applied(), tail)
	v.Replicas = append(v.Replicas, described)
	return err
}

// Salvage answers a request by reading an ended store.
func (e *Ending) Salvage(req *salvage.Request, read func(salvage.Disk) (*salvage.Response, error)) (resp *salvage.Response, err error) {
	if !e.s.Ended() || req.Store != e.s.env.Store || req.Incarnation != e.in {
		return nil, errNotPlanned
	}
	err = e.s.whileOpen(func() (err error) {
		resp, err = read(remains.Store{Engine: e.s.env.Engine, Log: e.log, Load: e.draft, Rebuilt: e.s.env.Rebuilt, IsDamage: isDamage}.Disk(req.Lent))
		return err
	})
	return resp, err
}

var errNotPlanned = errors.New("the node does not run the ended store that the plan was made from")

func (e *Ending) draft(rangeID uint64) *remains.Draft {
	r := e.s.index.get(rangeID)
	if r == nil || !r.View().State.HasData() {
		return nil
	}
	e.s.world.Lock()
	defer e.s.world.Unlock()
	d := &remains.Draft{Machine: r.CloneMachine(), Applied: r.Raft().Applied().Index}
	d.Tail, d.Unread = r.Raft().Log().Unapplied()
	return d
}

func isDamage(err error) bool {
	_, unreadable := errors.AsType[*ReadError](err)
	err = classify(err)
	return unreadable || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUndecodable)
}
