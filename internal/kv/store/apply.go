package store

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A coordinator's steps come in waves, and it waits for the last. So each pieceBytes that they write are committed and answered by themselves.
const pieceBytes = 16 << 10

// applyActive applies for the round's replicas, and first for those that somebody is waiting for.
func (w *worker) applyActive() error {
	awaited, rest := w.scheduler.choose(w.active, w.now)
	defer clear(rest)
	if err := w.apply(awaited); err != nil {
		return err
	}
	backlogs := &w.scheduler.backlogs
	if err := w.apply(rest); err != nil || len(backlogs.line) == 0 {
		return err
	}
	if backlogs.lagging(w.now) {
		w.store.env.Peers.NoteLag()
	}
	return w.apply(backlogs.take(w.now, w.store.env.Engine.FlushIsLate())) // apart from the others, which may include the same replicas
}

// apply applies what is committed, and answers those who waited for it.
func (w *worker) apply(replicas []*replica.Replica) error {
	var piece int64
	var took time.Duration
	applied, published, began := 0, 0, w.noteProgress()
	for group := range slices.Chunk(replicas, prefetch.Group) {
		w.prefetchVersions(group)
		for _, r := range group {
			if applied++; published > 0 && w.scheduler.givesWay(r, w.now) {
				w.Schedule(r)
				continue
			} else if w.scheduler.outOfTime(r, took, w.now) {
				continue
			}
			locked, before := r.Locked(), w.batch.Grown()
			err := blame(r, r.Apply(w.batch))
			if took = w.noteProgress() - began; locked {
				piece += w.batch.Grown() - before
			}
			if err == nil && piece >= pieceBytes {
				err, published, piece = w.publish(replicas[published:applied]), applied, 0
			} else if err == nil && w.batch.Large() {
				err = w.batch.Commit()
			}
			if err != nil {
				return err
			}
		}
	}
	return w.publish(replicas[published:])
}

func (w *worker) publish(replicas []*replica.Replica) error {
	if err := w.batch.Commit(); err != nil {
		return err
	}
	for _, r := range replicas {
		r.Publish(&w.replies)
	}
	w.replies.Send()
	return nil
}

// usualEntry is the most bytes of an entry that are fetched ahead. A swap of a small value has so many.
const usualEntry = 640

// prefetchVersions has the lookups of the next few writes of each replica wait for memory together.
func (w *worker) prefetchVersions(group []*replica.Replica) {
	ahead, engine := &w.ahead, w.store.env.Engine
	for _, r := range group {
		for _, entry := range r.Raft().NextEntries() {
			prefetch.Whole(entry[:min(len(entry), usualEntry)])
		}
		r.Raft().Log().PrefetchMark()
		r.Requests().PrefetchProposal(0)
	}
	for _, r := range group {
		r.Requests().PrefetchProposal(1)
		for _, entry := range r.Raft().NextEntries() {
			for key := range wire.FirstKeys(raftgroup.PlainWrites(entry)) {
				if ahead.AddWrite(key); ahead.Full() {
					engine.Prefetch(ahead)
				}
			}
		}
	}
	engine.Prefetch(ahead)
}
