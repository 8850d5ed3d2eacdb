package salvage

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A replica catches up as it would from a leader, but from any stretch of its range's log that any survivor can read.
// The right half of a split that it so passes is one more replica on its store, and catches up in turn.
// Votes stay as they were. The plan knows only the stretches' outlines, and carry.go brings the entries.

// stretchOn is a stretch with its store.
type stretchOn struct {
	*Stretch
	store uint64
}

func (s *Stretch) first() uint64 { return s.Outline[0].Index }

func (s *Stretch) last() *wire.Position { return s.position(s.Outline[len(s.Outline)-1].Index) }

// from returns the part of the outline that begins at an index.
func (s *Stretch) from(index uint64) []*Entry {
	i, _ := slices.BinarySearchFunc(s.Outline, index, func(e *Entry, index uint64) int { return cmp.Compare(e.Index, index) })
	return s.Outline[i:]
}

// position is for one of its entries, or the one before them.
func (s *Stretch) position(index uint64) *wire.Position {
	if through := len(s.Outline) - len(s.from(index+1)); through > 0 {
		return &wire.Position{Index: index, Term: s.Outline[through-1].Term}
	}
	return &wire.Position{Index: index, Term: s.TermBefore}
}

// catchUp returns the survivors with each replica as far on as it can be brought.
func catchUp(survivors []*Survivor, unreadable []*Source) []*Survivor {
	logs, stuck := map[uint64][]stretchOn{}, map[replicaID][]*Source{}
	for _, s := range survivors {
		for _, stretch := range s.Stretches {
			logs[stretch.Range] = append(logs[stretch.Range], stretchOn{stretch, s.Store})
		}
	}
	for _, u := range unreadable {
		if u.Tail {
			stuck[u.replica()] = append(stuck[u.replica()], u)
		}
	}
	if len(logs)+len(stuck) == 0 {
		return survivors
	}
	survivors = slices.Clone(survivors)
	for i, s := range survivors {
		s = proto.CloneOf(s)
		survivors[i] = s
		has := map[uint64]bool{}
		for _, r := range s.Replicas {
			has[r.final().Range.Id] = true
		}
		for j := 0; j < len(s.Replicas); j++ {
			r := s.Replicas[j]
			id := r.final().Range.Id
			for s.Borrows && r.borrow(logs[id]) {
			}
			r.heed(stuck[replicaID{s.Store, id}])
			for _, half := range r.rightHalves() {
				if right := half.final().Range.Id; s.Borrows && !has[right] && len(logs[right]) > 0 {
					s.Replicas, has[right] = append(s.Replicas, half), true
				}
			}
		}
	}
	return survivors
}

// borrow goes on with the latest stretch that follows on, and reports whether there was one.
func (r *Replica) borrow(log []stretchOn) bool {
	slices.SortStableFunc(log, func(a, b stretchOn) int { return compareLogs(b.last(), a.last()) })
	for _, s := range log {
		if compareLogs(s.last(), r.position(r.Usable)) <= 0 {
			break
		}
		shared, ok := r.joins(s.Stretch)
		if !ok || shared == s.last().Index {
			continue
		}
		rest := &Replica{InDoubt: r.InDoubt, Intact: r.Intact}
		rest.Follow(rangestate.State{RangeState: r.at(shared).State}, rangestate.Position{Index: shared, Term: r.at(shared).Term}, logged(s.from(shared+1)))
		r.Stages = append(slices.DeleteFunc(r.Stages, func(s *Stage) bool { return s.Index > shared }), rest.Stages[1:]...)
		r.Usable, r.Committed, r.Recipe = rest.Usable, max(r.Committed, min(s.Committed, rest.Usable)), cmp.Or(r.Recipe, &Recipe{})
		r.InDoubt, r.Intact = rest.InDoubt, rest.Intact
		r.Recipe.Loans = append(r.Recipe.Loans, &Loan{Store: s.store, Range: s.Range, First: shared + 1, Last: s.last(), Bytes: s.Bytes})
		return true
	}
	return false
}

// joins returns the last entry up to which a stretch's log is the replica's.
func (r *Replica) joins(s *Stretch) (index uint64, ok bool) {
	for index = min(r.Usable, s.last().Index); index >= max(r.Committed, s.first()-1, 1); index-- {
		own, other := r.at(index).Term, s.position(index).Term
		// Across a lost frame, two entries of one term are of one log. And only a deposed leader goes on from another than the committed one.
		if own == other || other == 0 && (own == s.Outline[0].Term || own < s.Outline[0].Term && index == r.Committed) {
			return index, true
		}
	}
	return 0, false
}

// heed has a replica go round the holes that have stopped its log, and end it where anything else has.
func (r *Replica) heed(stuck []*Source) {
	for _, u := range stuck {
		through := max(u.Through, r.Stages[0].Index)
		switch {
		case through >= r.Usable:
		case len(u.Holes) > 0:
			r.Recipe = cmp.Or(r.Recipe, &Recipe{})
			r.Recipe.Holes, r.Recipe.Exact = append(r.Recipe.Holes, u.Holes...), min(cmp.Or(r.Recipe.Exact, through), through)
		default:
			r.Stages = slices.DeleteFunc(r.Stages, func(s *Stage) bool { return s.Index > through })
			r.Usable, r.Committed = through, min(r.Committed, through)
		}
	}
}

// rightHalves returns the replicas that the splits in its tail would make.
func (r *Replica) rightHalves() (halves []*Replica) {
	origin := rangestate.Origin
	for i, s := range r.Stages[1:] {
		if len(s.State.Splits) > len(r.Stages[i].State.Splits) {
			right := rangestate.State{RangeState: s.State}.RightHalf()
			halves = append(halves, &Replica{
				Id: r.Id, Stages: []*Stage{{Index: origin.Index, Term: origin.Term, State: right.RangeState}},
				Committed: origin.Index, Usable: origin.Index, Last: &wire.Position{},
				Complete: r.Complete, LiveBytes: r.LiveBytes, InDoubt: r.InDoubt, Intact: r.Intact, Recipe: &Recipe{Parent: right.Parent, SplitAt: s.Index},
			})
		}
	}
	return halves
}

// recipes returns what a candidate's store needs, beyond that replica's own log, to apply it through an index.
func (p *planner) recipes(c *candidate, through uint64) (all []*Recipe) {
	var need func(rangeID, through uint64)
	need = func(rangeID, through uint64) {
		r := p.replicaOn(c.on, rangeID)
		if r == nil {
			return
		}
		through = min(through, r.Usable)
		if i := slices.IndexFunc(all, func(r *Recipe) bool { return r.Range == rangeID }); i >= 0 && all[i].Through >= through {
			return
		} else if i >= 0 {
			all = slices.Delete(all, i, i+1)
		}
		recipe := proto.CloneOf(cmp.Or(r.Recipe, &Recipe{}))
		recipe.Range, recipe.Through = rangeID, through
		recipe.Loans = slices.DeleteFunc(recipe.Loans, func(l *Loan) bool { return l.First > through })
		if all = append(all, recipe); recipe.Exact >= through {
			recipe.Holes, recipe.Exact = nil, 0
		}
		need(recipe.Parent, recipe.SplitAt)
		for i, s := range r.Stages[1:] {
			if before := r.Stages[i].State; s.Index <= through && keys.CompareEnds(s.State.Range.End, before.Range.End) > 0 {
				if right := p.replicaOn(c.on, before.Merge.Attempt.Right); right != nil {
					need(before.Merge.Attempt.Right, right.frozenAt(before.Merge.Attempt))
				}
			}
		}
	}
	need(c.final().Range.Id, through)
	if !slices.ContainsFunc(all, func(r *Recipe) bool { return len(r.Loans)+len(r.Holes) > 0 || r.Parent != 0 }) {
		return nil
	}
	return all
}

// frozenAt returns the entry at which the replica is first frozen for a merge, or 0.
func (r *Replica) frozenAt(a *wire.Attempt) uint64 {
	if i := slices.IndexFunc(r.Stages, func(s *Stage) bool { return s.State.GetFrozen().GetAttempt().EqualVT(a) }); i >= 0 {
		return r.Stages[i].Index
	}
	return 0
}

func (p *planner) replicaOn(s *Survivor, rangeID uint64) *candidate {
	if i := slices.IndexFunc(p.replicas[rangeID], func(c *candidate) bool { return c.on == s }); i >= 0 {
		return p.replicas[rangeID][i]
	}
	return nil
}
