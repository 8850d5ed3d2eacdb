package raftgroup

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// Create begins the log of an uninitialized replica.
func (g *Group) Create(id uint64, intro *wire.Introduction) {
	g.id, g.meta = id, raftlog.Meta{Replica: id, Start: intro.Start, Generation: intro.Generation}
	g.saveMeta()
}

// LoadUninitialized takes up the log of a replica that has no state.
func (g *Group) LoadUninitialized() error {
	if g.log.LastIndex() > 0 {
		return fmt.Errorf("%w: range %d has a log but no state", storeenv.ErrCorrupt, g.rangeID)
	}
	g.meta = g.log.Meta()
	g.id = g.meta.Replica
	return nil
}

// Load takes up the log after the replica's durable state, which is the authority (R18).
// It finds the changes in the log's tail, and with them R9's pins.
func (g *Group) Load(applied rangestate.Position) error {
	desc := g.desc()
	g.meta = g.log.Meta()
	if m := desc.OnStore(g.env.Store); m != nil && m.Replica != g.meta.Replica {
		g.meta = raftlog.Meta{Replica: m.Replica, Start: desc.Start, Generation: desc.Generation}
		g.host.LogBatch().Reset(g.log, 0, 0)
	}
	g.id, g.applied, g.durable, g.reloaded = g.meta.Replica, applied, applied.Index, true
	if g.id == 0 || applied.Index == 0 || applied.Index+1 < g.log.FirstIndex() {
		return fmt.Errorf("%w: range %d has applied %d, but its log starts at %d",
			storeenv.ErrCorrupt, g.rangeID, applied.Index, g.log.FirstIndex())
	}
	if g.hasEntry(applied.Index, applied.Term) {
		g.recallApplied()
	}
	g.alignLog()
	return g.visitUnapplied(func(at rangestate.Position, entry []byte) bool {
		g.noteAppended(at.Index, at.Term, [][]byte{entry})
		return true
	})
}

// alignLog makes the log go on from the applied state, which must be durable.
func (g *Group) alignLog() {
	if !g.hasEntry(g.applied.Index, g.applied.Term) {
		g.host.LogBatch().Reset(g.log, g.applied.Index, g.applied.Term)
	}
	g.meta.Commit = max(g.meta.Commit, g.applied.Index)
	g.committed.Store(g.meta.Commit)
	last := g.lastEntry()
	g.setLogEnd(last.Term, last.Index)
	g.raiseTerm(g.applied.Term)
	g.saveMeta()
}

func (g *Group) raiseTerm(term uint64) {
	if term > g.meta.Term {
		g.meta.Term, g.meta.Vote = term, 0
	}
}

func (g *Group) saveMeta() { g.host.LogBatch().SetMeta(g.log, g.meta) }

// DropLog deletes a destroyed group's log. The replica's tombstone must be durable (R18).
func (g *Group) DropLog() { g.host.LogBatch().Drop(g.log) }

// read appends entries to dst, as raftlog does. If the disk fails it stops the store, and returns none.
func (g *Group) read(dst [][]byte, lo, hi, maxSize uint64) [][]byte {
	entries, err := g.log.Entries(dst, lo, hi, maxSize)
	if err != nil {
		g.host.Fail(err)
	}
	return entries
}

func (g *Group) visitUnapplied(visit func(at rangestate.Position, entry []byte) bool) error {
	first, last := g.applied.Index+1, g.log.LastIndex()
	if first > last {
		return nil
	}
	entries, err := g.log.Entries(nil, first, last+1, math.MaxUint64)
	for i, entry := range entries {
		at := rangestate.Position{Index: first + uint64(i)}
		if at.Term, _ = g.log.Term(at.Index); !visit(at, entry) {
			break
		}
	}
	return err
}

// Unapplied returns the rest of the log, committed or not, up to any entry that cannot be decoded.
func (g *Group) Unapplied() (entries []Entry, err error) {
	err = g.visitUnapplied(func(at rangestate.Position, entry []byte) bool {
		change, undecodable := ChangeIn(entry)
		if undecodable == nil {
			entries = append(entries, newEntry(at, entry, change))
		}
		return undecodable == nil
	})
	return entries, err
}

// loggedChange is a change that is in the log and not yet applied.
type loggedChange struct {
	index uint64
	*wire.Change
}

// LoggedChanges yields the changes that are in the log and not yet applied.
func (g *Group) LoggedChanges() iter.Seq[*wire.Change] {
	return func(yield func(*wire.Change) bool) {
		for i := 0; i < len(g.changes) && yield(g.changes[i].Change); i++ {
		}
	}
}

// HasLoggedChanges reports whether LoggedChanges would yield any.
func (g *Group) HasLoggedChanges() bool { return len(g.changes) > 0 }

// LoggedMemberChanges counts the changes of members that are in the log and not yet applied.
func (g *Group) LoggedMemberChanges() (n uint32) {
	for _, c := range g.changes {
		if c.GetMembers() != nil {
			n++
		}
	}
	return n
}

// LoggedRange returns the descriptor that the changes in the log would leave.
func (g *Group) LoggedRange() *seampb.Descriptor {
	state, changes := g.followed()
	for _, c := range changes {
		term, _ := g.log.Term(c.index)
		state = state.Apply(c.Change, rangestate.Position{Index: c.index, Term: term})
	}
	return state.GetRange()
}

// noteAppended keeps g.changes in step with the log, whose tail entries replace. It
// reports whether that may have changed whose words count.
func (g *Group) noteAppended(first, term uint64, entries [][]byte) (recounted bool) {
	g.setLogEnd(term, first+uint64(len(entries))-1)
	isRecord := func(c loggedChange) bool { return c.index >= first && c.Record != nil }
	replaced := slices.ContainsFunc(g.changes, isRecord)
	g.changes = slices.DeleteFunc(g.changes, func(c loggedChange) bool { return c.index >= first })
	for i, entry := range entries {
		change, err := ChangeIn(entry)
		if index := first + uint64(i); err != nil {
			g.Halt(index, err)
		} else if change != nil {
			g.changes = append(g.changes, loggedChange{index, change})
		}
	}
	if recounted = replaced || slices.ContainsFunc(g.changes, isRecord); recounted {
		g.recountMembers()
	}
	return recounted
}

// holds reports whether the log has the entry, or has applied past it.
func (g *Group) holds(at *wire.Position) bool {
	return at.Index <= g.meta.Commit || g.hasEntry(at.Index, at.Term)
}

func (g *Group) lastEntry() *wire.Position {
	last := g.log.LastIndex()
	term, _ := g.log.Term(last)
	return &wire.Position{Index: last, Term: term}
}

// Durable is the index up to which the applied state would survive a power cut.
func (g *Group) Durable() uint64 { return g.durable }

// MadeDurable raises Durable.
func (g *Group) MadeDurable(index uint64) { g.durable = max(g.durable, index) }

// raiseKept has a leader work out how much of the log every replica has.
func (g *Group) raiseKept() {
	kept := g.meta.Commit
	for _, f := range g.leader.followers {
		kept = min(kept, f.match)
	}
	g.kept = max(g.kept, kept)
}

// owesInVain reports whether room is getting short, and the replica that lags needs a snapshot whatever is kept.
// Such a log goes first, so that other ranges need none.
func (g *Group) owesInVain() bool {
	return g.kept > 0 && g.kept+1 < g.log.FirstIndex() && g.gettingShort()
}

// Truncate drops the entries that are durably applied here (R17), and that
// every replica has or that are more than a lagging one is owed.
func (g *Group) Truncate() {
	if g.run == nil {
		return
	}
	if g.leader != nil {
		g.raiseKept()
	}
	if g.durable < g.log.FirstIndex() {
		return
	}
	index, roomy := g.durable, g.roomy()
	if g.leader != nil {
		for _, f := range g.leader.followers {
			if after, held := g.heldAfter(f); held {
				index = min(index, after)
			}
		}
	}
	if roomy && !g.owesInVain() {
		owed := min(g.applied.Index, uint64(g.env.Settings().LogMaxEntries))
		if g.state.GetDisputed() { // it logs little, and a party may be sent no snapshot (R22)
			owed = g.applied.Index
		}
		index = min(index, max(g.kept, g.applied.Index-owed))
	}
	if index >= g.log.FirstIndex() {
		g.log.Truncate(index)
	}
}
