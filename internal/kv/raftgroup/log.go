package raftgroup

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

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
	g.alignLog()
	entries, err := g.readUnapplied()
	if len(entries) > 0 {
		g.noteAppended(entries)
	}
	return err
}

// alignLog makes the log go on from the applied state, which must be durable.
func (g *Group) alignLog() {
	if term, err := g.log.Term(g.applied.Index); err != nil || term != g.applied.Term {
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

func (g *Group) readUnapplied() ([]*raftpb.Entry, error) {
	if last := g.log.LastIndex(); last > g.applied.Index {
		return g.log.Entries(g.applied.Index+1, last+1, math.MaxUint64)
	}
	return nil, nil
}

// Unapplied returns the rest of the log, committed or not, up to any entry that cannot be decoded.
func (g *Group) Unapplied() (entries []Entry, err error) {
	tail, err := g.readUnapplied()
	for _, e := range tail {
		change, undecodable := decodeChange(e.GetType(), e.Data)
		if undecodable != nil {
			break
		}
		entries = append(entries, newEntry(e, change))
	}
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

// noteAppended keeps g.changes in step with the log, whose tail entries replace. It
// reports whether that may have changed whose words count.
func (g *Group) noteAppended(entries []*raftpb.Entry) (recounted bool) {
	first, last := entries[0].GetIndex(), entries[len(entries)-1]
	g.setLogEnd(last.GetTerm(), last.GetIndex())
	isRecord := func(c loggedChange) bool { return c.index >= first && c.Record != nil }
	replaced := slices.ContainsFunc(g.changes, isRecord)
	g.changes = slices.DeleteFunc(g.changes, func(c loggedChange) bool { return c.index >= first })
	for _, e := range entries {
		change, err := decodeChange(e.GetType(), e.Data)
		if err != nil {
			g.Halt(e.GetIndex(), err)
		} else if change != nil {
			g.changes = append(g.changes, loggedChange{e.GetIndex(), change})
		}
	}
	if recounted = replaced || slices.ContainsFunc(g.changes, isRecord); recounted {
		g.recountMembers()
	}
	return recounted
}

// holds reports whether the log has the entry, or has applied past it.
func (g *Group) holds(at *wire.Position) bool {
	term, err := g.log.Term(at.Index)
	return at.Index <= g.meta.Commit || err == nil && term == at.Term
}

func (g *Group) lastEntry() *wire.Position {
	last := g.log.LastIndex()
	term, err := g.log.Term(last)
	g.assert(err == nil, "the log's last entry has no term")
	return &wire.Position{Index: last, Term: term}
}

// Durable is the index up to which the applied state would survive a power cut.
func (g *Group) Durable() uint64 { return g.durable }

// MadeDurable raises Durable.
func (g *Group) MadeDurable(index uint64) { g.durable = max(g.durable, index) }

// Truncate drops the entries that are durably applied here (R17), and that
// every replica has or that are more than a lagging one is owed.
func (g *Group) Truncate() {
	if g.run == nil {
		return
	}
	index, roomy := g.durable, g.env.Log.LiveBytes() <= g.env.Settings.LogMaxBytes
	if g.leader != nil {
		kept := g.meta.Commit
		for _, f := range g.leader.followers {
			kept = min(kept, f.match)
			if g.clock.Now() < f.holdUntil || roomy && f.offered && f.holdUntil != 0 {
				index = min(index, max(f.hold, f.match))
			}
		}
		g.kept = max(g.kept, kept)
	}
	if roomy {
		owed := min(g.applied.Index, uint64(g.env.Settings.LogMaxEntries))
		index = min(index, max(g.kept, g.applied.Index-owed))
	}
	if index >= g.log.FirstIndex() {
		g.log.Truncate(index)
	}
}
