package admission

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/controller"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

const (
	// The log may stand still for proposalTimeout, or for syncsPerEntry of its slowest disk, before the
	// writes in it are reported as unknown. An entry waits for the sync that is under way, and then for its own.
	proposalTimeout = 5 * time.Second
	syncsPerEntry   = 3
	// entryBytes is the size at which an entry takes no more writes. That is seldom more than entryCalls.
	entryBytes = 256 << 10
	entryCalls = 2 << 10
)

func (q *Queue) handleWrite(c Call) {
	w, rides := c.Request.Write, c.rides
	c.rides = false
	switch now, sure := q.env.Peers.Time(); {
	case !sure && !q.env.Peers.Vote():
		q.awaitTime(c)
	case w.Step != nil:
		q.handleStep(c)
	case w.Replay && w.Born > max(now+seampb.ClockMargin, q.machine.Data.Closed) && !q.env.Peers.Future(w.Born):
		c.blameless = true
		q.awaitTime(c) // a refusal of its birth would be final
	case len(q.writes) >= maxWaiting, q.env.Engine.Overloaded():
		q.refuse(c, seampb.Error_OVERLOADED, "too many writes")
	case w.DeletesSpan() && q.tombstonesAreFull():
		q.refuse(c, seampb.Error_OVERLOADED, "too many span deletes await collection")
	case (q.env.Space() != storeenv.Ample || q.raft.Replicator().Full()) && storeenv.AddsData(w):
		q.refuse(c, seampb.Error_OVERLOADED, "the disk is full")
	case q.leading.Transferring():
		q.park(c, "leadership is being transferred")
	case q.machine.Data.RareUntil > now && q.spills(w):
		q.refuse(c, seampb.Error_SPILL, eval.WhySpilled)
	case q.machine.Data.Locks != nil && !rides && q.awaitLocks(c):
	default:
		q.writes = enlist(q.writes, c)
		q.owner.Schedule()
	}
}

// spills reports whether a write is known, from what is in memory, to be one that its key sends away.
func (q *Queue) spills(w *seampb.Write) (spills bool) {
	data, latest := &q.machine.Data, q.env.Peers.Latest()
	return data.MaySpill(w, latest) && q.env.Engine.Probe(w.Key, func(b *mvcc.Batch) (err error) {
		spills, err = eval.Spills(b, data, latest, w)
		return err
	}) == nil && spills
}

// ProposeWaiting is a leader's last chance to add entries to the round.
func (q *Queue) ProposeWaiting() {
	if len(q.writes) == 0 || !q.clock.Due(q.rate.next()) {
		return
	} else if q.anyFenceable() && q.fencedOff() {
		q.proposeSteps()
	} else if ration := q.raft.Replicator().Ration(); ration != 0 {
		q.proposeRationed(ration)
	} else {
		q.proposeWaitingWrites(false)
	}
}

// FlushWrites proposes all the writes that wait, fenced or not.
func (q *Queue) FlushWrites() {
	q.FlushSeals()
	q.leading.scans.fences = fences{}
	q.proposeWaitingWrites(false)
}

// proposeWaitingWrites puts the round's writes in as few entries as will hold them.
func (q *Queue) proposeWaitingWrites(fenced bool) {
	calls, now := q.writes, q.env.Peers.Now()
	q.writes = nil
	defer func(taken []Call) { q.writes = reuse(taken, q.writes) }(calls)
	calls = slices.DeleteFunc(calls, func(c Call) bool {
		if q.disputes(c.Request) { // it was admitted before the verdict
			q.refuse(c, seampb.Error_UNAVAILABLE, whyDisputed)
			return true
		}
		early := max(c.Request.Write.Born, c.Request.Write.Date) > max(now+seampb.ClockMargin, q.machine.Data.Closed) && c.Request.Write.Step == nil
		if early {
			q.refuse(c, seampb.Error_BAD_BIRTH, "the write's birth or date is ahead of the clock")
		}
		return early
	})
	calls, costly := q.withoutCostly(q.shedLocks(calls))
	defer q.endRound(len(q.proposed), len(calls)+len(costly) > fewWrites, costly)
	var against *refusals
	fullAt := entryBytes
	if q.lackedRoom { // what has gathered meanwhile must not take a small log past its limit in one entry
		fullAt = int(min(entryBytes, q.env.Settings().LogMaxBytes/16))
	}
	for len(calls) > 0 && !q.raft.Replicator().MustWaitForRoom() {
		p := newProposal(now, min(len(calls), entryCalls))
		writes, named := &p.writes, false
		writes.Strict = true
		for i := range calls {
			w := calls[i].Request.Write
			if p.bytes >= fullAt && (w.Step == nil || calls[i-1].waiting == nil) { // a step stays with its riders
				break
			}
			if len(w.Step.GetLocks()) > 0 {
				if against == nil {
					against = new(q.refusals(fenced))
				}
				w = against.onto(w)
				p.locking++
			}
			writes.Writes, p.bytes = append(writes.Writes, w), p.bytes+w.SizeVT()
			named = named || len(w.RequestId) > 0 || w.Step != nil
		}
		if named {
			writes.Latest, writes.NamesFull = q.env.Peers.Latest(), controller.NamesFull(q.env.Settings(), &q.machine.Data)
			writes.Spills = controller.Spills(q.env.Settings(), q.machine.Span(), &q.machine.Data)
		}
		batch := calls[:len(writes.Writes)]
		index, ok := q.proposeWrites(writes)
		calls = calls[len(batch):]
		if !ok {
			for _, c := range batch {
				q.refuse(c, seampb.Error_OVERLOADED, "the log cannot take the write now")
			}
			continue
		}
		q.await(index, p, batch...)
	}
	q.lackedRoom = len(calls) > 0
	for _, c := range calls {
		q.parkBlameless(c, "the node's logs have reached log.max-bytes")
	}
}

func (q *Queue) proposeWrites(writes *wire.Writes) (index uint64, ok bool) {
	if len(writes.Writes) == 0 { // reads will be answered at it
		writes.Proposed = seampb.Round(writes.Proposed)
	} else {
		writes.Proposed = max(writes.Proposed, q.env.Floor.Get()+1) // R70
	}
	q.RaiseHighWater(writes)
	if index, ok = q.raft.ProposeWrites(writes); ok {
		q.rate.note(q.host.Now(), len(writes.Writes))
		l := q.leading
		l.newestProposed, l.newestIndex = writes.Proposed, index
	}
	return index, ok
}

// await keeps the calls of the entry that was just proposed at an index.
func (q *Queue) await(index uint64, p *Proposal, calls ...Call) {
	p.Position, p.at, p.calls = rangestate.Position{Index: index, Term: q.raft.Term()}, q.host.Now(), append(p.calls, calls...)
	q.proposed = append(q.proposed, p)
	q.clock.WakeIn(proposalTimeout)
}

// BytesUnderWay is the size of the writes that have been proposed, and not yet applied.
func (q *Queue) BytesUnderWay() (bytes int) {
	for _, p := range q.proposed {
		bytes += p.bytes
	}
	return bytes
}

// entryTimeout is how long a leader waits for its log to get on.
func (q *Queue) entryTimeout() time.Duration {
	return max(proposalTimeout, syncsPerEntry*q.raft.Tally().SlowestSync())
}

// ProposedAt returns the writes of the next entry to apply, if it was proposed here.
func (q *Queue) ProposedAt(at rangestate.Position) *wire.Writes {
	if len(q.proposed) > 0 && q.proposed[0].Position == at {
		return &q.proposed[0].writes
	}
	return nil
}

// TakeProposal returns the local proposal that became the entry, if there is
// one. A proposal that another entry replaced can never apply, and is tried again.
func (q *Queue) TakeProposal(at rangestate.Position) *Proposal {
	q.appliedAt = q.host.Now()
	for len(q.proposed) > 0 {
		p := q.proposed[0]
		if p.Index > at.Index && p.Term >= at.Term {
			break
		}
		if len(q.proposed) <= keptCalls {
			q.proposed = slices.Delete(q.proposed, 0, 1) // which keeps the list's memory
		} else {
			q.proposed[0], q.proposed = nil, q.proposed[1:]
		}
		if p.Position == at {
			q.commits.note(q.host.Now() - p.at)
			q.pace.note(p.at, q.appliedAt)
			return p
		}
		q.retries = append(q.retries, p.calls...)
	}
	return nil
}

// TakeResult is told what became of the proposal that TakeProposal returned, which holds the responses.
func (q *Queue) TakeResult(p *Proposal, result apply.Result) {
	switch calls := p.calls; {
	case q.machine.State.Frozen != nil:
		q.retries = append(q.retries, calls...)
	case calls[0].Request.Read != nil:
		q.sealApplied(p)
	case q.doubted(): // they were proposed before the verdict, and the right replica may answer otherwise
		q.GiveUp(p)
	default:
		q.takeFates(p, result)
	}
}

func (q *Queue) takeFates(p *Proposal, result apply.Result) {
	calls, answered := p.calls, p.calls[:0]
	for i, fate := range result.Fates {
		switch c := &calls[i]; fate {
		case apply.Done:
			if c.Request.Write.Step != nil {
				q.stepApplied(c.Request.Write, &p.responses[len(answered)])
			}
			answered = append(answered, *c)
		case apply.Overtaken:
			q.retries = append(q.retries, *c)
		case apply.PutOff:
			q.putOff(*c)
		default:
			q.noteConflict(c)
			q.retries = append(q.retries, *c)
		}
	}
	for _, c := range calls[len(result.Fates):] {
		q.putOff(c)
	}
	clear(calls[len(answered):])
	p.calls, q.answers = answered, append(q.answers, p)
	q.env.Counters.Writes.Add(uint64(len(calls)))
}

// putOff takes a write that its entry had no time for, on any replica.
func (q *Queue) putOff(c Call) {
	switch {
	case q.host.Now() >= c.since+parkTimeout:
		q.refuse(c, seampb.Error_OVERLOADED, "too many writes handle large values")
	case c.TakesTurns(): // it needs another, or its like would be first in every entry
		q.host.Resubmit(c)
	default:
		q.retries = append(q.retries, c)
	}
}

// Answer responds to the calls that were applied. The batch must have been committed.
func (q *Queue) Answer(replies *Replies) {
	for _, p := range q.answers {
		q.noteSlow(p)
		p.answer(replies)
	}
	clear(q.answers)
	q.parked = append(q.parked, q.retries...)
	q.answers, q.retries = q.answers[:0], nil
}

// GiveUp answers writes whose fate this replica will not learn (R3). p may be nil.
func (q *Queue) GiveUp(p *Proposal) {
	if p == nil {
		return
	}
	for _, c := range p.calls {
		q.refuse(c, seampb.Error_UNKNOWN_OUTCOME, "the write is in the log, but not known to be committed")
	}
}

// RaiseHighWater keeps the store's high-water mark above the writes of an entry that has yet to be applied.
// It must be given a range's entries in order, and each before any other store has it.
func (q *Queue) RaiseHighWater(entry *wire.Writes) {
	from := max(q.reach, q.machine.Data.Closed)
	if q.machine.State.Merge != nil || !q.raft.Leads() { // its log may take on a right range's time
		from = max(from, seampb.Round(q.env.Peers.Closed()))
	}
	if q.reach = eval.Reach(from, eval.Proposal{At: entry.Proposed, Strict: entry.Strict}, entry.Writes); len(entry.Writes) > 0 {
		q.env.Peers.MayWrite(q.reach)
	}
}
