package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/storage/raftlog"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

// An image is what a power cut would leave of a disk at this instant.
type image struct {
	logs map[uint64]*raftlog.Range
	// The replicas' records in the engine, by range.
	states     map[uint64]*wire.RangeState
	progress   map[uint64]*wire.Progress
	tombstones map[uint64]*wire.ReplicaTombstone

	// It holds until one of these changes.
	engineAt engineMoment
	logSyncs uint64
}

type engineMoment struct {
	disk    *disk.Disk
	process *process
	syncs   uint64
}

// takeImage reuses what it can of the node's last one, which may be nil. It does not change the run.
func takeImage(n *Node, last *image, replaced func(rangeID, index, term uint64) bool) (*image, error) {
	im := &image{engineAt: engineMoment{disk: n.disk, process: n.process}, logSyncs: n.syncCounter.seq}
	if n.process != nil {
		im.engineAt.syncs = n.Store().Engine().Syncs()
	}
	sameEngine := last != nil && last.engineAt == im.engineAt
	if sameEngine && last.logSyncs == im.logSyncs {
		return last, nil
	}
	left := n.disk.Crash(disk.Loss{Power: true})
	log, err := raftlog.Open(left, dataDir+"/log", raftlog.Options{})
	if err != nil {
		return nil, err
	}
	im.logs = map[uint64]*raftlog.Range{}
	for _, r := range log.Ranges() {
		im.logs[r.ID()] = r
	}
	if sameEngine {
		im.states, im.progress, im.tombstones = last.states, last.progress, last.tombstones
	} else if err := im.readEngine(left); err != nil {
		return nil, err
	}
	for _, r := range log.Ranges() {
		if r.ID() == replica.FloorLog {
			continue
		} else if err := im.checkLog(r, replaced); err != nil {
			return nil, fmt.Errorf("range %d %w", r.ID(), err)
		}
	}
	return im, nil
}

func (im *image) readEngine(left *disk.Disk) error {
	e, err := mvcc.Open(left, engineDir, mvcc.Options{CacheBytes: 1 << 18, MemTableBytes: 1 << 18})
	if err != nil {
		return err
	}
	return errors.Join(readRecords(e, 'l', &im.states), readRecords(e, mvcc.Progress, &im.progress), readRecords(e, 'g', &im.tombstones), e.Close())
}

func readRecords[T any, P interface {
	*T
	UnmarshalVT([]byte) error
}](e *mvcc.Engine, kind byte, into *map[uint64]P) error {
	*into = map[uint64]P{}
	return e.ScanMeta([]byte{kind}, func(key, value []byte) error {
		record := P(new(T))
		(*into)[binary.BigEndian.Uint64(key[1:])] = record
		return record.UnmarshalVT(value)
	})
}

// checkLog holds R8, R9, R17 and R18 of the disk itself.
func (im *image) checkLog(log *raftlog.Range, replaced func(rangeID, index, term uint64) bool) error {
	id, applied := log.ID(), im.progress[log.ID()]
	switch {
	case log.Meta().Replica <= im.tombstones[id].GetReplica():
		return nil
	case im.states[id] == nil && log.LastIndex() > 0:
		return fmt.Errorf("has a log up to %d, and no state", log.LastIndex())
	case applied.GetIndex()+1 < log.FirstIndex():
		return fmt.Errorf("has applied %d, and its log starts at %d", applied.GetIndex(), log.FirstIndex())
	}
	if term, ok := log.Term(applied.GetIndex()); !ok || term != applied.GetTerm() {
		return nil // the log is to be reset
	}
	entries, err := entriesFrom(log, applied.GetIndex()+1)
	for i, e := range entries {
		change, _ := raftgroup.ChangeIn(e)
		attempt, index := change.GetCommit().GetFreeze().GetAttempt(), applied.GetIndex()+1+uint64(i)
		if attempt != nil && !im.frozen(attempt) && !replaced(id, index, im.term(id, index)) {
			return fmt.Errorf("has logged a merge with range %d, which is not frozen", attempt.Right)
		}
	}
	return err
}

func entriesFrom(log *raftlog.Range, first uint64) ([][]byte, error) {
	if first > log.LastIndex() {
		return nil, nil
	}
	return log.Entries(nil, first, log.LastIndex()+1, math.MaxUint64)
}

func (im *image) frozen(a *wire.Attempt) bool {
	return im.states[a.Right].GetFrozen().GetAttempt().EqualVT(a)
}

// term returns that of an entry in a range's log, or 0.
func (im *image) term(rangeID, index uint64) (term uint64) {
	if log := im.logs[rangeID]; log != nil {
		term, _ = log.Term(index)
	}
	return term
}

// has reports whether an entry is in the log, or has been applied. A term of 0 stands for any.
func (im *image) has(rangeID, index, term uint64) bool {
	held := im.term(rangeID, index)
	return held != 0 && (term == 0 || held == term) || im.progress[rangeID].GetIndex() >= index
}
