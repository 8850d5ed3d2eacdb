package raftgroup

import (
	"errors"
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

// maxUnapplied is how many bytes of entries a leader may be waiting to apply. That bounds a single entry too,
// since one that no frame could carry would never commit, and nor would any after it.
const maxUnapplied = 16 << 20

// maxSendable is the most that a frame can carry. Only an earlier release can have logged a larger entry.
const maxSendable = 64 << 20

var errUnsendable = errors.New("it is too large to send; restart this node once the range has another leader")

// gather begins a round's proposals, and sendAll ends them.
func (r *Replicator) gather() { r.advancing = true }

func (r *Replicator) sendAll() {
	r.advancing = false
	for _, f := range r.followers {
		r.replicate(f)
	}
}

// reserve reports whether the leader may log an entry of that size, and if so counts it until it is applied.
func (r *Replicator) reserve(bytes int) bool {
	if !r.leads() || r.transferee != 0 || r.unapplied+bytes > maxUnapplied {
		return false
	}
	r.unapplied += bytes
	return true
}

func (r *Replicator) noteApplied(e Entry) {
	if e.Index > r.firstIndex {
		r.unapplied -= e.size
	}
}

// advanceSoon has a leader's Advance called, unless one is about to send anyway.
func (r *Replicator) advanceSoon() {
	if !r.advancing {
		r.owner.Schedule()
	}
}

// replicate sends all that a follower can take. An append that carries only a commit index
// would be half of all messages, so one is sent only in a hurry.
func (r *Replicator) replicate(f *follower) {
	for r.sendEntries(f) {
	}
	if f.flowing && f.told < min(r.hurry, r.log.meta.Commit, f.next-1) && !r.logTooShort(f) {
		r.sendAppend(f, r.host.Draft(), f.next-1)
	}
	if (!f.flowing || f.next <= r.log.lastIndex()) && !f.silent { // or its link watches over all that it lacks
		r.watchFollowers()
	}
}

// sendEntries sends one append, if there is anything that the follower can take. Entries are
// withheld from one that is stuck (R8).
func (r *Replicator) sendEntries(f *follower) bool {
	end := r.log.lastIndex() + 1
	if f.stuck != 0 {
		end = min(end, f.stuck)
	}
	if f.next >= end || f.blocked() || r.logTooShort(f) {
		return false
	}
	m := r.host.Draft()
	if m.Entries = r.readFor(f, m.Entries, min(end, r.log.entries.TermEnd(f.next))); len(m.Entries) == 0 {
		return false
	}
	if i := slices.IndexFunc(m.Entries, altered); i >= 0 { // no follower would take it, so another must lead
		r.group.Halt(f.next+uint64(i), ErrAltered)
		return false
	}
	if len(m.Entries[0]) > maxSendable && f.next > r.log.meta.Commit && r.config.members.Voters().Len() > 1 { // likewise
		r.group.Halt(f.next, errUnsendable)
		return false
	}
	m.EntriesTerm, _ = r.log.term(f.next)
	after, bytes := f.next-1, 0
	for _, e := range m.Entries {
		bytes += len(e)
	}
	f.sent(after+uint64(len(m.Entries)), bytes)
	r.sendAppend(f, m, after)
	return true
}

// sendAppend sends a draft's entries, if it has any, as those after an index.
func (r *Replicator) sendAppend(f *follower, m *wire.Message, after uint64) {
	m.Kind, m.Range, m.From, m.To, m.Term = wire.Message_APPEND, r.rangeID, r.id, f.replica, r.log.meta.Term
	m.Index, m.Commit, m.Kept, m.Pressing = after, r.log.meta.Commit, r.log.kept, f.pressed
	m.LogTerm, _ = r.log.term(after)
	if f.flowing {
		f.told, f.toldKept = max(f.told, min(m.Commit, after+uint64(len(m.Entries)))), m.Kept
	} else {
		r.config.introduce(m)
	}
	if f.flowing && len(m.Entries) > 0 {
		r.group.sendInFrame(f.store, m)
	} else {
		r.host.Send(f.store, m.CloneVT())
	}
}

// logTooShort reports whether the next entry for a follower has been truncated.
func (r *Replicator) logTooShort(f *follower) bool { return f.next < r.log.firstIndex() }

// stepFromFollower takes an answer in the leader's own term.
func (r *Replicator) stepFromFollower(from Sender, m *wire.Message) {
	f := r.follower(m.From)
	if f == nil || m.Index > r.log.lastIndex() {
		return
	}
	if f.incarnation != from.Incarnation {
		r.followIncarnation(f, from.Incarnation)
	}
	f.unanswered, f.silent = 0, false
	r.noteStuck(f, m.Stuck)
	switch {
	case m.Kind == wire.Message_HEARTBEAT_RESPONSE:
		r.takeHeartbeatResponse(f)
	case m.Reject:
		r.takeRejection(f, m)
	case m.Index >= max(f.match, 1):
		r.takeAck(f, m.Index)
	}
	r.replicate(f)
}

// takeHeartbeatResponse draws an answer from a follower that may be behind, since appends get
// lost. If the log is too short, that tells whether it can do without a snapshot after all,
// as it can once it has applied a split.
func (r *Replicator) takeHeartbeatResponse(f *follower) {
	f.probed = false
	if (f.match < r.log.lastIndex() || !f.flowing) && !r.sendEntries(f) {
		r.sendAppend(f, r.host.Draft(), max(f.next, r.log.firstIndex())-1)
	}
}

// takeRejection moves the next probe back, unless the append was one that is no longer awaited.
func (r *Replicator) takeRejection(f *follower, m *wire.Message) {
	switch {
	case m.Index <= f.match:
	case f.flowing:
		f.interrupt()
	case m.Index == f.next-1:
		hint, _ := r.log.lastUpToTerm(min(m.RejectHint, m.Index-1), m.LogTerm)
		f.next, f.probed = max(hint, f.match)+1, false
	}
	if f.neededAt == 0 && r.logTooShort(f) {
		f.neededAt = r.clock.Now()
		r.considerSnapshot(f)
	}
}

func (r *Replicator) takeAck(f *follower, index uint64) {
	advanced := index > f.match
	if f.accepted(index); index+1 >= r.log.firstIndex() {
		f.neededAt = 0
	}
	if advanced {
		f.advancedAt = r.clock.Now()
		r.renewHold(f)
	}
	if index > r.log.meta.Commit {
		r.countAcks()
	}
	r.handOver(f)
}

// followIncarnation stops counting on what an earlier incarnation acknowledged.
func (r *Replicator) followIncarnation(f *follower, incarnation uint64) {
	f.interrupt()
	f.incarnation, f.match, f.told = incarnation, 0, 0
	if !r.config.members.Full(f.replica, incarnation) {
		r.reviewIncarnations()
	}
}

// noteStuck takes a follower's report. It has dropped the entries from the Commit on, so
// they will have to be sent again.
func (r *Replicator) noteStuck(f *follower, index uint64) {
	if index <= f.match {
		index = 0
	}
	if index == f.stuck {
		return
	}
	if index != 0 {
		r.env.Counters.StuckFollowers.Add(1)
	}
	f.interrupt()
	f.stuck, f.stuckSince = index, r.clock.Now()
}
