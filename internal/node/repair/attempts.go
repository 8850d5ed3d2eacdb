// Package repair has what a node knows and decides about a store that has failed. Package node opens and stops the stores.
//
// A store that has failed never answers again. What comes next depends on why:
//
//   - If this disk is damaged, lastingly unreadable or out of date, the folder is set
//     aside and the node joins as a new, empty store, which its peers fill. The old one
//     first waits until its ranges can spare it. If what was unreadable
//     can be read meanwhile, the store is opened again instead.
//   - If one replica's data is to blame, the store is opened again with that replica halted or paused.
//   - If anything else that it holds is intact but makes no sense, its peers may hold the
//     same and be failing alike. It waits likewise, and goes only if they are well. If
//     the next store fares no better, the node gives up, and touches nothing.
//   - If the disk merely refused (it is full, or an fsync failed), the store is
//     opened again from what is really on disk, as after a crash.
package repair

import (
	"errors"
	"slices"

	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/membership/quarantine"
)

// ErrTakesOver stops an ousted store, so that it is opened in a new incarnation.
var ErrTakesOver = errors.New("the copy that took this store's place has stopped, so this folder takes over again")

// Attempts is what a process has tried with its store, and how the next try must open it. A restart tries everything again.
type Attempts struct {
	Halted     []*store.ReplicaError
	LostSector *store.ReadError
	BadPage    error
	// TakingOver is set while an ousted store is opened in a new incarnation.
	TakingOver bool
	// retried is the damage for which the only node has opened its store again.
	retried []string
}

// After takes why the store has stopped. It returns that, or nil if the store is to be opened again whatever is wrong with it.
// alone says that the cluster has no other store, and needed asks whether a range may need this one.
func (a *Attempts) After(cause error, alone bool, needed func() bool) error {
	if f, ok := errors.AsType[*store.ReplicaError](cause); ok {
		a.Halted, cause = append(a.Halted, f), nil
	}
	// The first time it is opened again at once, since it cannot vote while the ranges are asked.
	if store.StoppedEarly(cause) && (a.BadPage == nil || needed()) {
		a.BadPage, cause = cause, nil
	}
	// So is the only node's, whose parity may have mended it. It is held for a salvage once the same damage outlasts that.
	if errors.Is(cause, store.ErrCorrupt) && alone && !slices.Contains(a.retried, cause.Error()) {
		a.retried, cause = append(a.retried, cause.Error()), nil
	}
	a.TakingOver = errors.Is(cause, ErrTakesOver)
	return cause
}

// Reprieve reports whether the store is to run once more, until its ranges can spare it (R21).
// It is if all that it has lost is a sector of a table.
func (a *Attempts) Reprieve(verdict *quarantine.Verdict) bool {
	read, ok := errors.AsType[*store.ReadError](verdict.Cause())
	if ok = ok && read.InTable() && a.LostSector == nil; ok {
		a.LostSector = read
	}
	return ok
}

// Forget follows the setting aside of the store.
func (a *Attempts) Forget() { a.Halted, a.LostSector, a.BadPage = nil, nil, nil }
