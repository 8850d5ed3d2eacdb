package membership

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Backups that are started together after a reboot look like a power cut, so their ranges take them for sound,
// and go on. Proof that they are old may come at any time after that, in parts, and through anybody.
//
// So a store's record says where its disk ended each time that a quorum rested on it unproved. That only grows, as
// do the counts of syncs that refute it, and the verdict is worked out afresh from the two. No order of news changes it.
// A disk that was known to be old, or whose range had a majority without it, was not taken for sound, and never counts.

// Trust notes that a quorum has needed the word of an incarnation, which follows a recorded one.
func (s *Protocol) Trust(store, incarnation, recorded uint64, how quorum.Reliance) {
	t := s.record(store).Tenure
	if t.GetIncarnation() != incarnation || incarnation == recorded {
		return
	}
	r, kind := &Record{Store: store}, Trust_SHARED
	if how == quorum.Wary || s.Descent(store, incarnation, recorded) != quorum.Unproven {
		kind = Trust_WARY
	} else if how == quorum.Sole {
		kind = Trust_SOLE
	}
	since := max(t.ended(recorded).GetSyncs(), 1)
	for _, e := range t.Ended {
		if e.Syncs >= since {
			r.Trusts = append(r.Trusts, &Trust{Incarnation: e.Incarnation, Syncs: e.Syncs, Kind: kind})
		}
	}
	s.hear(r)
}

// reliedOnAny reports whether a peer's endings note a quorum, unheard of here, that needed an unrecorded disk. Copies cannot
// go on by themselves without one. It may be of any store: a copy looks like a reboot, unless its original was heard to get further.
func (s *Protocol) reliedOnAny(endings []*Record) bool {
	return slices.ContainsFunc(endings, func(r *Record) bool {
		return slices.ContainsFunc(r.Trusts, func(t *Trust) bool {
			return t.Kind != Trust_NEEDLESS && !s.record(r.Store).hasTrust(t)
		})
	})
}

// tookIn reports whether the side that holds theirs has taken in its copy of a store as one restored disk:
// its ranges recorded it without its word.
func (r *Record) tookIn(theirs *Record) bool {
	var parted *Ended
	for _, e := range theirs.GetTenure().GetEnded() {
		if e.Syncs > parted.GetSyncs() && (e.Incarnation == r.Tenure.Incarnation || r.Tenure.ended(e.Incarnation) != nil) {
			parted = e
		}
	}
	needless := &Trust{Incarnation: parted.GetIncarnation(), Syncs: parted.GetSyncs(), Kind: Trust_NEEDLESS}
	return slices.ContainsFunc(theirs.GetTrusts(), needless.EqualVT)
}

// mistaken returns the trusts in a store that its counts of syncs refute.
func (r *Record) mistaken() (trusts []*Trust) {
	if len(r.Trusts) == 0 {
		return nil
	}
	reached := syncsOf(r.counts())
	for _, t := range r.Trusts {
		if (t.Kind == Trust_SHARED || t.Kind == Trust_SOLE) && t.Syncs < reached[t.Incarnation] {
			trusts = append(trusts, t)
		}
	}
	return trusts
}

// outdated returns the stores that were mistaken for sound, unless there is only one and the others made up for it (R19).
func (r *roster) outdated() (stores []uint64) {
	sole := false
	for store, e := range r.entries {
		if trusts := e.mistaken(); trusts != nil {
			stores = append(stores, store)
			sole = sole || slices.ContainsFunc(trusts, func(t *Trust) bool { return t.Kind == Trust_SOLE })
		}
	}
	if !quorum.Misled(len(stores), sole) {
		return nil
	}
	slices.Sort(stores)
	return stores
}

// Evidence is what a node knows of old copies. A salvage pools it with that of other nodes.
type Evidence struct {
	// Trusted is where the disks ended that quorums took for sound, and Alone those of them that no others could make up for.
	Trusted, Alone []*wire.Reach
	// Heard is how far every known incarnation was heard to get.
	Heard []*wire.Reach
}

func (e *Evidence) add(r *Record, overheard []*Ended) {
	for _, t := range r.Trusts {
		end := &wire.Reach{Store: r.Store, Incarnation: t.Incarnation, Syncs: t.Syncs}
		if t.Kind == Trust_SHARED || t.Kind == Trust_SOLE {
			e.Trusted = append(e.Trusted, end)
		}
		if t.Kind == Trust_SOLE {
			e.Alone = append(e.Alone, end)
		}
	}
	for _, count := range slices.Concat(r.counts(), overheard) {
		e.Heard = append(e.Heard, &wire.Reach{Store: r.Store, Incarnation: count.Incarnation, Syncs: count.Syncs})
	}
}

// Evidence returns the node's, even after Close.
func (m *Membership) Evidence() (e Evidence) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for store, r := range m.roster.entries {
		e.add(r.Record, m.protocol.overheard[store])
	}
	return e
}

// Evidence returns the folder's. It reports false if the list of peers is lost, which held that.
func (s *Saved) Evidence() (e Evidence, kept bool) {
	for _, r := range s.records.Records {
		e.add(r, nil)
	}
	return e, len(s.records.Records) > 0
}

// Refusal says why the node answers no client, and what ends that, or returns "".
func (v *View) Refusal() string {
	switch {
	case v.Ended != nil:
		return fmt.Sprintf("%s says that %v; or stop that node, if it runs on a stray copy", v.names(v.Ended[:1]), seampb.ErrEnded)
	case v.Outdated != nil:
		return fmt.Sprintf("old copies of disks were taken for sound, for %s, so acknowledged writes may be missing; "+
			`start those nodes on their newest disks, or move what survives to a new cluster with "seam salvage"`, v.names(v.Outdated))
	}
	return ""
}

func (v *View) names(stores []uint64) string {
	var names []string
	for _, store := range stores {
		m, _ := v.Member(store)
		names = append(names, fmt.Sprintf("store %d (%s)", store, m.Facts.GetAddr()))
	}
	return strings.Join(names, " and ")
}

// ended returns the running peers that a salvage has ended. It leaves out old copies, whose originals may be in use.
func (r *roster) ended() (stores []uint64) {
	for store, e := range r.entries {
		if store != r.self.store && e.Facts.GetEnded() && r.live(e) && !e.gone() && len(e.Lost) == 0 && e.Tenure.GetRewoundAt() == 0 {
			stores = append(stores, store)
		}
	}
	slices.Sort(stores)
	return stores
}

func order(x, y *Trust) int {
	return cmp.Or(cmp.Compare(x.Syncs, y.Syncs), cmp.Compare(x.Incarnation, y.Incarnation))
}

func (r *Record) hasTrust(t *Trust) bool {
	i, found := slices.BinarySearchFunc(r.Trusts, t, order)
	return found && r.Trusts[i].Kind == t.Kind
}

// mergeTrusts keeps the highest kind of each.
func mergeTrusts(a, b []*Trust) []*Trust {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y *Trust) int { return cmp.Or(order(x, y), cmp.Compare(y.Kind, x.Kind)) })
	return slices.CompactFunc(all, func(x, y *Trust) bool { return order(x, y) == 0 })
}

// askForProof overhears all that a peer knows, if what it has told of this store shows the disk to be older than was known.
// A peer that is known already, or whose copy runs on this side, is never vetted, and so would not be asked.
func (m *Membership) askForProof(p Peer, own *Record) error {
	m.mu.Lock()
	known, told := syncsOf(m.protocol.record(m.self.store).counts()), syncsOf(cmp.Or(own, &Record{}).counts())
	news := m.protocol.kin(p) && slices.ContainsFunc(m.protocol.tenure.Ended, func(e *Ended) bool {
		return e.Syncs > 0 && told[e.Incarnation] > known[e.Incarnation]
	})
	m.mu.Unlock()
	if !news {
		return nil
	}
	endings, err := m.askForRecords(p, &Greeting{Vet: true})
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.roster.position
	m.protocol.overhear(p, endings)
	m.followUp(before)
	return err
}
