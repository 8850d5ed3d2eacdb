package replica

import "github.com/seamkv/seam/internal/wire"

// A recovered replica's floor is the furthest that another voter's log reached
// (R19). That may be a tail which never committed, and which has since been lost
// with its only disk. No log would then reach the floor, and nobody could lead.
//
// So a replica that is behind its floor and finds no leader asks all the voters
// again. If it did acknowledge an entry and forget it, then its own disk is the
// range's one forgetful disk, and the other that held the entry still does.

func (r *Replica) floor() *wire.Position {
	return &wire.Position{Index: r.meta.FloorIndex, Term: r.meta.FloorTerm}
}

func (r *Replica) behindFloor() bool {
	return r.meta.FloorIndex != 0 && r.lastEntry().Before(r.floor())
}

// setFloor takes the furthest of the answers, and no less than least.
func (r *Replica) setFloor(rec *recovery, witnesses []uint64, least *wire.Position) {
	floor := least
	for _, store := range witnesses {
		if last := rec.answers[store].GetLast(); floor.Before(last) && !r.gone(store) {
			floor = last
		}
	}
	r.meta.FloorIndex, r.meta.FloorTerm = floor.Index, floor.Term
	r.host.LogBatch().SetMeta(r.log, r.meta)
}

// reviewFloor takes the place of a campaign. Raft keeps running meanwhile, so a
// voter that does not answer costs nothing unless its log is needed.
func (r *Replica) reviewFloor() {
	g := r.raft
	if g.floorReview == nil {
		g.floorReview = newRecovery()
	}
	if r.concludeFloorReview(); g.floorReview != nil {
		r.askMissing(g.floorReview)
	}
}

func (r *Replica) concludeFloorReview() {
	g := r.raft
	rec := g.floorReview
	if witnesses, complete := r.survey(rec); complete {
		g.floorReview = nil
		r.setFloor(rec, witnesses, r.lastEntry())
		r.publish()
	}
}
