package raftgroup

import (
	"slices"
	"sync"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/wire"
)

// beginLeading appends an entry, since only one of its own term lets a leader commit.
func (g *Group) beginLeading() {
	g.replicator.begin()
	g.appendToLog(g.replicator.firstIndex, g.log.meta.Term, g.firstEntry())
	g.owner.Elected()
	g.env.Counters.Elections.Add(1)
	g.logger().Debug("leading", "term", g.log.meta.Term)
	g.replicator.trackMembers()
}

// Advance has a leader propose the round's entries, and send its followers what they lack.
func (g *Group) Advance() {
	if !g.Leads() {
		return
	}
	g.replicator.gather()
	if g.owner.ProposeWaiting(); g.replicator.takeReview() {
		g.proposeRecord()
	}
	g.replicator.sendAll()
}

// ProposeWrites appends an entry, if the replica leads and has room for it.
func (g *Group) ProposeWrites(writes *wire.Writes) (index uint64, ok bool) {
	e := encodings.Get().(*encoding)
	defer encodings.Put(e)
	e.plain = wire.EncodeCheckedIn(e.plain, writesTag, writes)
	if !slices.ContainsFunc(writes.Writes, isStep) || !g.env.Versions.MayWrite(version.Five) {
		return g.propose(e.plain)
	}
	e.short = wire.CompressIn(e.short, e.plain)
	if len(e.short) == 0 {
		return g.propose(e.plain)
	}
	return g.propose(e.short)
}

func isStep(w *seampb.Write) bool { return w.Step != nil }

// An encoding is memory for an entry until the log has copied it.
type encoding struct{ plain, short []byte }

var encodings = sync.Pool{New: func() any { return new(encoding) }}

// ProposeChange is ProposeWrites for a change. A change of members must be one that the
// applied state Allows. It is refused until any other is applied, and an entry of this term too,
// which rules out those in the logs of earlier leaders.
func (g *Group) ProposeChange(c *wire.Change) (index uint64, ok bool) {
	if c.Members != nil && (!g.Serving() || slices.ContainsFunc(g.log.changes, func(c loggedChange) bool { return c.Members != nil })) {
		return 0, false
	}
	if !g.owner.LogFloor() {
		return 0, false
	}
	if c.Thaw != nil {
		c.Convert = g.conversion()
	}
	return g.propose(wire.EncodeChecked(checkedChangeTag, c))
}

// proposeRecord records the incarnations that the log lacks. It cannot wait for the
// leader to commit an entry first, which may be impossible without it.
func (g *Group) proposeRecord() {
	record := &wire.Incarnations{}
	state, changes := g.config.followed()
	for _, heard := range g.tally.recordable() {
		newest := state.IncarnationOf(heard.Replica)
		for _, c := range changes {
			if logged := c.Record.Of(heard.Replica); logged != 0 {
				newest = logged
			}
		}
		if heard.Incarnation != newest {
			record.Set(heard.Replica, heard.Incarnation)
		}
	}
	if len(record.Members) == 0 {
		return
	}
	if _, ok := g.ProposeChange(&wire.Change{Record: record}); ok {
		g.replicator.HurryNotices()
	}
}

func (g *Group) propose(data []byte) (index uint64, ok bool) {
	if !g.replicator.reserve(sizeOf(data)) {
		return 0, false
	}
	index = g.log.lastIndex() + 1
	g.appendToLog(index, g.log.meta.Term, data)
	g.replicator.advanceSoon()
	return index, true
}

// firstEntry returns the entry that begins a term.
func (g *Group) firstEntry() []byte {
	if c := g.conversion(); c != nil {
		return wire.EncodeAfter(changeTag, &wire.Change{Convert: c})
	}
	return nil
}

// conversion returns nil unless the range may still have an earlier format, which must end before it takes a write (package legacy).
func (g *Group) conversion() *wire.Convert {
	if g.config.state.Legacy == nil {
		return nil
	}
	now := g.env.Peers.Guess() // with no vote, this machine has the range's majority, and will go by its own clocks
	if g.env.Peers.Vote() {
		now = g.env.Peers.Now()
	}
	return &wire.Convert{Rebuilt: g.env.Rebuilt, Forgotten: now - int64(g.env.Settings().RequestKeep)}
}
