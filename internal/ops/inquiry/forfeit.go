package inquiry

import (
	"errors"
	"fmt"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A forfeit lets ranges go on from old logs. That is sound only for a range that is still what
// those logs say. If it has since split, merged or changed members, its old copies would go on
// beside what it became, so it is stranded, and must be rebuilt first.

// PlanForfeit says what must be rebuilt before old disks may go on. No store is lost.
func PlanForfeit(c *Canvass) (*Recovery, error) {
	old, held, waiting := map[uint64]bool{}, map[uint64]*keys.Map[*seampb.Descriptor]{}, map[uint64]*keys.Map[bool]{}
	for _, n := range c.Nodes {
		held[n.Store], waiting[n.Store] = keys.NewMap[*seampb.Descriptor](), keys.NewMap[bool]()
		for _, info := range c.Answers[n.Store].GetReplicas() {
			for _, store := range info.OldDisks {
				old[store] = true
			}
			if d := info.Route.GetRange(); len(d.GetMembers()) > 0 {
				held[n.Store], waiting[n.Store] = held[n.Store].Assign(d.Span(), d), waiting[n.Store].Assign(d.Span(), len(info.OldDisks) > 0)
			}
		}
	}
	return plan(nil, c, func(r *Recovery, d *seampb.Descriptor) bool {
		sound := func(m *seampb.Member) bool { return c.Answers[m.Store] != nil && !old[m.Store] }
		waits := func(m *seampb.Member) bool { return c.Answers[m.Store] != nil && anyIn(waiting[m.Store], d.Span()) }
		current := func(m *seampb.Member) bool {
			return c.Answers[m.Store] != nil && held[m.Store].At(d.Start).GetGeneration() == d.Generation
		}
		outdated := func(m *seampb.Member) bool {
			return old[m.Store] && c.Answers[m.Store] != nil && !m.Learner && !current(m)
		}
		intact := d.HasMajority(current) && !r.overtaken(d) && !slices.ContainsFunc(d.Members, outdated)
		return !intact && !d.HasMajority(sound) && slices.ContainsFunc(d.Members, waits)
	})
}

// Settled returns nil if the plan bears out the one before, and leaves nothing in doubt. A replica names old disks only
// once it has met their stores, so that it names none proves nothing. Every range that is spared must be shown to be intact.
func (r *Recovery) Settled(before *Recovery) error {
	if !r.Same(before) {
		return errors.New("the ranges keep changing")
	}
	was := before.unproven()
	for v := range r.unproven() {
		if was[v] { // stores answer at different moments, so any range can seem so once
			return fmt.Errorf("range %d %w, or has yet to find that it waits", v.id, ErrUnsettled)
		}
	}
	if len(r.Losses) > 0 {
		return nil
	}
	return r.Replaced()
}

type version struct{ id, generation uint64 }

// unproven returns the ranges that are not to be rebuilt, though most of their voters lack their newest descriptor, or it is overtaken.
func (r *Recovery) unproven() map[version]bool {
	holders, unproven := map[version][]uint64{}, map[version]bool{}
	for store, answer := range r.canvass.Answers {
		for _, info := range answer.Replicas {
			v := version{info.Route.GetRange().GetId(), info.Route.GetRange().GetGeneration()}
			holders[v] = append(holders[v], store)
		}
	}
	for p := range r.newest.Overlapping(keys.Span{}) {
		if d := p.Value; r.lives(d) {
			if v := (version{d.Id, d.Generation}); r.overtaken(d) || !d.HasMajority(on(holders[v])) {
				unproven[v] = true
			}
		}
	}
	return unproven
}

func on(stores []uint64) func(*seampb.Member) bool {
	return func(m *seampb.Member) bool { return slices.Contains(stores, m.Store) }
}

// Again plans the same forfeit after the stores have begun a lineage. Ranges that have just
// restarted do not yet know that they wait, so the stranded ones are those that were.
func (r *Recovery) Again(c *Canvass) (*Recovery, error) {
	was := keys.NewMap[bool]()
	for p := range r.newest.Overlapping(keys.Span{}) {
		was = was.Assign(p.Span, r.stranded[p.Value])
	}
	return plan(nil, c, func(_ *Recovery, d *seampb.Descriptor) bool {
		return d.Generation < seampb.Era(len(c.Lineage)) && anyIn(was, d.Span())
	})
}

// Replaced returns nil once no range that has been replaced or has moved still has a majority of its old
// replicas. They are collected when their stores hear of it (R7), and a forfeit must not revive them first.
func (r *Recovery) Replaced() error {
	stores, descriptors := map[version][]uint64{}, map[version]*seampb.Descriptor{}
	for store, answer := range r.canvass.Answers {
		for _, info := range answer.Replicas {
			if d := info.Route.GetRange(); len(d.GetMembers()) > 0 && r.newest.At(d.Start).OnStore(store) == nil {
				v := version{d.Id, d.Generation}
				stores[v], descriptors[v] = append(stores[v], store), d
			}
		}
	}
	for v, d := range descriptors {
		if d.HasMajority(on(stores[v])) {
			return fmt.Errorf("the old replicas of range %d have yet to be collected", d.Id)
		}
	}
	return nil
}

// overtaken reports whether a newer range holds some of a descriptor's keys.
func (r *Recovery) overtaken(d *seampb.Descriptor) bool {
	for p := range r.newest.Overlapping(d.Span()) {
		if p.Value.Generation > d.Generation {
			return true
		}
	}
	return false
}

func anyIn(m *keys.Map[bool], span keys.Span) bool {
	for p := range m.Overlapping(span) {
		if p.Value {
			return true
		}
	}
	return false
}
