package raftgroup

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	maxAppendBytes = 512 << 10
	// A follower is sent only so much that it has not acknowledged.
	maxInFlight      = 1024
	maxInFlightBytes = 4 << 20
)

// flow is what a leader is sending a follower. It probes, one append at a time, until it
// finds where their logs match. From then on appends flow without waiting for answers.
type flow struct {
	// match is the most that the follower's incarnation has acknowledged in this term,
	// and next is the first entry to send.
	match, next uint64
	flowing     bool
	// probed is set while a probe has had no answer.
	probed        bool
	inFlight      []flight
	inFlightBytes int
	// room holds inFlight for as long as that is short.
	room [2]flight
}

type flight struct {
	last  uint64
	bytes int
}

func (f *flow) blocked() bool {
	return f.probed || len(f.inFlight) >= maxInFlight || f.inFlightBytes >= maxInFlightBytes
}

func (f *flow) sent(last uint64, bytes int) {
	if len(f.inFlight) == 0 {
		f.inFlight = f.room[:0]
	}
	if f.probed = !f.flowing; f.flowing {
		f.next, f.inFlight, f.inFlightBytes = last+1, append(f.inFlight, flight{last, bytes}), f.inFlightBytes+bytes
	}
}

// accepted takes an acknowledgement that is no older than the last.
func (f *flow) accepted(index uint64) {
	if !f.flowing || index >= f.next {
		f.next = index + 1
	}
	f.match, f.flowing, f.probed = index, true, false
	landed := 0
	for ; landed < len(f.inFlight) && f.inFlight[landed].last <= index; landed++ {
		f.inFlightBytes -= f.inFlight[landed].bytes
	}
	f.inFlight = slices.Delete(f.inFlight, 0, landed)
}

// interrupt gives up on what is in flight, and goes back to probing.
func (f *flow) interrupt() {
	if f.flowing {
		*f = flow{match: f.match, next: f.match + 1}
	}
}

// Advance has a leader propose the round's entries, and send its followers what they lack.
func (g *Group) Advance() {
	if !g.Leads() {
		return
	}
	l := g.leader
	l.advancing = true
	if g.owner.ProposeWaiting(); l.reviewing {
		g.proposeRecord()
	}
	l.advancing = false
	for _, f := range l.followers {
		g.replicate(f)
	}
}

// advanceSoon has a leader's Advance called, unless one is about to send anyway.
func (g *Group) advanceSoon() {
	if !g.leader.advancing {
		g.owner.Schedule()
	}
}

// replicate sends all that a follower can take. An append that carries only a commit index
// would be half of all messages, so one is sent only in a hurry.
func (g *Group) replicate(f *follower) {
	for g.sendEntries(f) {
	}
	if f.flowing && f.told < min(g.leader.hurry, g.log.meta.Commit, f.next-1) && !g.logTooShort(f) {
		g.sendAppend(f, g.host.Draft(), f.next-1)
	}
	if (!f.flowing || f.next <= g.log.lastIndex()) && !f.silent { // or its link watches over all that it lacks
		g.watchFollowers()
	}
}

// sendEntries sends one append, if there is anything that the follower can take. Entries are
// withheld from one that is stuck (R8).
func (g *Group) sendEntries(f *follower) bool {
	end := g.log.lastIndex() + 1
	if f.stuck != 0 {
		end = min(end, f.stuck)
	}
	if f.next >= end || f.blocked() || g.logTooShort(f) {
		return false
	}
	m := g.host.Draft()
	if m.Entries = g.readFor(f, m.Entries, min(end, g.log.entries.TermEnd(f.next))); len(m.Entries) == 0 {
		return false
	}
	if i := slices.IndexFunc(m.Entries, altered); i >= 0 { // no follower would take it, so another must lead
		g.Halt(f.next+uint64(i), ErrAltered)
		return false
	}
	if len(m.Entries[0]) > maxSendable && f.next > g.log.meta.Commit && g.config.members.Voters().Len() > 1 { // likewise
		g.Halt(f.next, errUnsendable)
		return false
	}
	m.EntriesTerm, _ = g.log.term(f.next)
	after, bytes := f.next-1, 0
	for _, e := range m.Entries {
		bytes += len(e)
	}
	f.sent(after+uint64(len(m.Entries)), bytes)
	g.sendAppend(f, m, after)
	return true
}

// sendAppend sends a draft's entries, if it has any, as those after an index.
func (g *Group) sendAppend(f *follower, m *wire.Message, after uint64) {
	m.Kind, m.Range, m.From, m.To, m.Term = wire.Message_APPEND, g.rangeID, g.id, f.replica, g.log.meta.Term
	m.Index, m.Commit, m.Kept, m.Pressing = after, g.log.meta.Commit, g.log.kept, f.pressed
	m.LogTerm, _ = g.log.term(after)
	if f.flowing {
		f.told, f.toldKept = max(f.told, min(m.Commit, after+uint64(len(m.Entries)))), m.Kept
	} else {
		g.config.introduce(m)
	}
	if f.flowing && len(m.Entries) > 0 {
		g.host.Link(f.store, g.rangeID).send(g, m)
	} else {
		g.host.Send(f.store, m.CloneVT())
	}
}

// logTooShort reports whether the next entry for a follower has been truncated.
func (g *Group) logTooShort(f *follower) bool { return f.next < g.log.firstIndex() }

// stepFromFollower takes an answer in the leader's own term.
func (g *Group) stepFromFollower(from Sender, m *wire.Message) {
	f := g.leader.follower(m.From)
	if f == nil || m.Index > g.log.lastIndex() {
		return
	}
	if f.incarnation != from.Incarnation {
		g.followIncarnation(f, from.Incarnation)
	}
	f.unanswered, f.silent = 0, false
	g.noteStuck(f, m.Stuck)
	switch {
	case m.Kind == wire.Message_HEARTBEAT_RESPONSE:
		g.takeHeartbeatResponse(f)
	case m.Reject:
		g.takeRejection(f, m)
	case m.Index >= max(f.match, 1):
		g.takeAck(f, m.Index)
	}
	g.replicate(f)
}

// takeHeartbeatResponse draws an answer from a follower that may be behind, since appends get
// lost. If the log is too short, that tells whether it can do without a snapshot after all,
// as it can once it has applied a split.
func (g *Group) takeHeartbeatResponse(f *follower) {
	f.probed = false
	if (f.match < g.log.lastIndex() || !f.flowing) && !g.sendEntries(f) {
		g.sendAppend(f, g.host.Draft(), max(f.next, g.log.firstIndex())-1)
	}
}

// takeRejection moves the next probe back, unless the append was one that is no longer awaited.
func (g *Group) takeRejection(f *follower, m *wire.Message) {
	switch {
	case m.Index <= f.match:
	case f.flowing:
		f.interrupt()
	case m.Index == f.next-1:
		hint, _ := g.log.lastUpToTerm(min(m.RejectHint, m.Index-1), m.LogTerm)
		f.next, f.probed = max(hint, f.match)+1, false
	}
	if f.neededAt == 0 && g.logTooShort(f) {
		f.neededAt = g.clock.Now()
		g.considerSnapshot(f)
	}
}

func (g *Group) takeAck(f *follower, index uint64) {
	advanced := index > f.match
	if f.accepted(index); index+1 >= g.log.firstIndex() {
		f.neededAt = 0
	}
	if advanced {
		f.advancedAt = g.clock.Now()
		g.renewHold(f)
	}
	if index > g.log.meta.Commit {
		g.countAcks()
	}
	g.handOver(f)
}

// followIncarnation stops counting on what an earlier incarnation acknowledged.
func (g *Group) followIncarnation(f *follower, incarnation uint64) {
	f.interrupt()
	f.incarnation, f.match, f.told = incarnation, 0, 0
	if !g.config.members.Full(f.replica, incarnation) {
		g.reviewIncarnations()
	}
}
