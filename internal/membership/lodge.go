package membership

import (
	"slices"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/cluster/quorum"
)

// Once a range has recorded a disk, no later quorum will note its trust in it. So the note must outlast
// whoever made it: the range commits only once another store has it on disk, if there is any.

// lodgeWidth is how many stores are asked at once.
const lodgeWidth = 3

// A lodger has other stores save the trusts that this one notes. Membership's lock guards its maps.
type lodger struct {
	m *Membership
	// lodged are the trusts that another store has saved, and unlodged the stores for whose trusts a range waits.
	lodged   map[uint64][]*Trust
	unlodged map[uint64]bool
	// wanted says that some are unlodged.
	wanted chan struct{}
}

func newLodger(m *Membership) *lodger {
	return &lodger{m: m, lodged: map[uint64][]*Trust{}, unlodged: map[uint64]bool{}, wanted: make(chan struct{}, 1)}
}

// Trust is the Protocol's, and reports whether the store's trusts are lodged. If not, it sees to that.
func (m *Membership) Trust(store, incarnation, recorded uint64, how quorum.Reliance) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.roster.position
	m.protocol.Trust(store, incarnation, recorded, how)
	m.followUp(before)
	if slices.EqualFunc(m.protocol.record(store).Trusts, m.lodger.lodged[store], (*Trust).EqualVT) {
		return true
	}
	m.lodger.unlodged[store] = true
	signal(m.lodger.wanted)
	return false
}

// run tries for as long as some range keeps asking.
func (l *lodger) run() {
	m := l.m
	for {
		select {
		case <-l.wanted:
		case <-m.ctx.Done():
			return
		}
		var notes []*Record
		m.mu.Lock()
		for store := range l.unlodged {
			notes = append(notes, &Record{Store: store, Trusts: m.protocol.record(store).Trusts})
		}
		clear(l.unlodged)
		m.mu.Unlock()
		if notes == nil {
			continue
		}
		_ = m.save() // a disk that refuses is no reason to stop the range, since another will have the notes
		if !l.lodgeWithAny(notes) {
			sleep.For(m.ctx, tick)
			continue
		}
		m.mu.Lock()
		for _, r := range notes {
			l.lodged[r.Store] = r.Trusts
			delete(l.unlodged, r.Store) // or it will be asked for again
		}
		m.mu.Unlock()
	}
}

// lodgeWithAny reports whether another store has saved some notes, or there is none. It begins with the stores
// that they are about, which will go on together, and then takes those that are live.
func (l *lodger) lodgeWithAny(notes []*Record) bool {
	m := l.m
	var noted, live, rest []Member
	for _, member := range m.View().Members {
		switch {
		case member.Store == m.self.store, member.Status == placement.Gone:
		case slices.ContainsFunc(notes, func(r *Record) bool { return r.Store == member.Store }):
			noted = append(noted, member)
		case member.Status == placement.Live:
			live = append(live, member)
		default:
			rest = append(rest, member)
		}
	}
	others := slices.Concat(noted, live, rest)
	for some := range slices.Chunk(others, lodgeWidth) {
		saved := make(chan bool, len(some))
		for _, member := range some {
			m.wg.Go(func() { saved <- l.lodgeWith(member, notes) })
		}
		for range some {
			if <-saved {
				return true
			}
		}
	}
	return len(others) == 0
}

func (l *lodger) lodgeWith(member Member, notes []*Record) bool {
	peer, w, err := l.m.greet(l.m.ctx, member.Facts.GetAddr(), &Greeting{Trusts: notes})
	return err == nil && peer.Store != l.m.self.store && w.TrustsSaved
}

// saveTrusts is the other end of lodgeWith. It takes nothing from a peer that it would not admit.
func (m *Membership) saveTrusts(p Peer, notes []*Record) bool {
	if notes == nil || m.vet(p) != nil {
		return false
	}
	m.mu.Lock()
	admitted := m.protocol.Check(p) == nil
	if admitted {
		m.hearLocked(notes)
	}
	heard := m.roster.position
	m.mu.Unlock()
	return admitted && m.saveIf(func() bool { return m.roster.saved < heard }) == nil
}
