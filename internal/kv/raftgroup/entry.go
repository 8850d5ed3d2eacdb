package raftgroup

import (
	"cmp"
	"errors"
	"slices"

	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The first byte of an entry names its format. An entry with no bytes begins a term.
const (
	writesTag = 1
	changeTag = 2
	// checkedChangeTag is for a change and its checksum. Before version.Strict every change had changeTag.
	checkedChangeTag = 4
)

var errUnknownFormat = errors.New("unknown format of entry")

// Entry is a log entry. It has a change, an encoded wire.Writes, or neither.
type Entry struct {
	rangestate.Position
	Change *wire.Change
	Writes []byte
	size   int
}

func newEntry(at rangestate.Position, data []byte, change *wire.Change) Entry {
	return Entry{Position: at, Change: change, Writes: PlainWrites(data), size: len(data)}
}

// ReadEntry decodes an entry of any replica's log, and reports whether it is sound.
func ReadEntry(at rangestate.Position, data []byte) (Entry, bool) {
	change, err := ChangeIn(data)
	return newEntry(at, data, change), err == nil && !altered(data)
}

// maxUnapplied is how many bytes of entries a leader may be waiting to apply. That bounds a single entry too,
// since one that no frame could carry would never commit, and nor would any after it.
const maxUnapplied = 16 << 20

// maxSendable is the most that a frame can carry. Only an earlier release can have logged a larger entry.
const maxSendable = 64 << 20

var errUnsendable = errors.New("it is too large to send; restart this node once the range has another leader")

// ProposeWrites appends an entry, if the replica leads and has room for it.
func (g *Group) ProposeWrites(writes *wire.Writes) (index uint64, ok bool) {
	return g.propose(wire.EncodeChecked(writesTag, writes))
}

// ProposeChange is ProposeWrites for a change. A change of members must be one that the
// applied state Allows. It is refused until any other is applied, and an entry of this term too,
// which rules out those in the logs of earlier leaders.
func (g *Group) ProposeChange(c *wire.Change) (index uint64, ok bool) {
	if c.Members != nil && (!g.Serving() || slices.ContainsFunc(g.log.changes, func(c loggedChange) bool { return c.Members != nil })) {
		return 0, false
	}
	if c.Thaw != nil {
		c.Convert = g.conversion()
	}
	return g.propose(wire.EncodeChecked(checkedChangeTag, c))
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

// awaitsTime puts off a campaign whose first entry would judge by the time what doubt is left, while another machine may yet tell it.
func (g *Group) awaitsTime() bool {
	if g.config.state.Legacy == nil || len(g.config.desc().Members) == 1 || g.env.Peers.Vote() {
		return false
	}
	g.unsureSince = cmp.Or(g.unsureSince, g.clock.Now())
	return g.clock.Now() < g.unsureSince+timeWithin
}

func (g *Group) propose(data []byte) (index uint64, ok bool) {
	if !g.Leads() {
		return 0, false
	}
	l := g.leader
	if l.transferee != 0 || l.unapplied+len(data) > maxUnapplied {
		return 0, false
	}
	index, l.unapplied = g.log.lastIndex()+1, l.unapplied+len(data)
	g.appendToLog(index, g.log.meta.Term, data)
	g.advanceSoon()
	return index, true
}

// ChangeIn returns the change in an entry, or nil if it holds none.
func ChangeIn(entry []byte) (*wire.Change, error) {
	if len(entry) == 0 || entry[0] == writesTag {
		return nil, nil
	}
	body, err := changeBody(entry)
	if err != nil {
		return nil, err
	}
	change := &wire.Change{}
	if err := change.UnmarshalVT(body); err != nil {
		return nil, err
	}
	if !change.WellFormed() {
		return nil, errors.New("a change that this version of Seam does not know")
	}
	return change, nil
}

// proposeRecord records the incarnations that the log lacks. It cannot wait for the
// leader to commit an entry first, which may be impossible without it.
func (g *Group) proposeRecord() {
	g.leader.reviewing = false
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
		g.HurryNotices()
	}
}
