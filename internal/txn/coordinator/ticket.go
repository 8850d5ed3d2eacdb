package coordinator

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Add locks overlap, so they do not put their holders in order. A sequencer does. A batch asks it for a ticket once it has all
// its locks, and takes effect as that is issued. Its adds get the ticket's timestamps, which follow those of every earlier one (R71).
//
// A sequencer keeps one number in memory, and nothing elects it. Each add lock names the one that is to date
// its adds, and locks that name different ones exclude each other. So no answer depends on which is asked.

const (
	// A ticket has spareTimestamps more than its batch seems to need.
	spareTimestamps, mostTimestamps = 4, 2 * mostActive
	// Once two sequencers in a row have not answered, all locks are exclusive for sequencerRest.
	sequencerRest = time.Second
)

// Sequencer is one process's. It is not safe for concurrent use.
type Sequencer struct {
	name uint64
	last int64
}

// Issue answers a request for a ticket.
func (q *Sequencer) Issue(asked *seampb.Ticket, now int64, random func() uint64) *seampb.Response {
	if asked.From > steps.MaxTimestamp || asked.Count > mostTimestamps {
		return &seampb.Response{Error: &seampb.Error{Code: seampb.Error_INVALID_ARGUMENT, Message: "no coordinator asks for such a ticket"}}
	}
	if q.name == 0 || q.last-seampb.ClockMargin > max(asked.From, now) { // or one range that is far ahead would stop all the others' parts
		*q = Sequencer{name: max(random(), 1)}
	}
	t := &seampb.Ticket{Sequencer: q.name, From: max(asked.From, q.last+1)}
	for range asked.Count {
		q.last = seampb.CommitSoonest(max(t.From, q.last+1))
	}
	t.Through = q.last
	return &seampb.Response{Step: &seampb.StepReply{Ticket: t}}
}

// sequencing is what a coordinator knows of sequencers.
type sequencing struct {
	// sequencer is the one that its add locks are to name. While that is 0 it asks for none.
	sequencer uint64
	// needsSequencer is set once a transaction has shared its keys. None is looked for before seekAt.
	needsSequencer bool
	seekAt         time.Duration
	unanswered     int
	// The name is not checked again before checkAt.
	checkAt time.Duration
	// unshared is about how many of a batch have lately had an add lock, and needed a timestamp that nobody foresaw.
	unshared int
}

// A ticketDesk gets the tickets of one session's batches.
type ticketDesk struct {
	s *session
	// addLocks counts those among the slots. asked is nil unless the next batch has asked for a ticket.
	addLocks int
	asked    *ticketing
}

// A ticketing is a batch's, from when it asks until it has run.
type ticketing struct {
	deadline time.Duration
	answered bool
	// ticket is nil unless one has come.
	ticket *seampb.Ticket
	// late are the answers to steps that have come meanwhile. The batch must not see their grants.
	late     []func()
	unshared int
}

// ask reports whether the next batch has to wait for one, or for the name of a sequencer.
func (d *ticketDesk) ask() bool {
	asked := d.timestampsNeeded()
	if asked == nil && (d.s.sequencer != 0 || !d.s.needsSequencer && !d.s.Shares || d.s.now < d.s.seekAt || len(d.s.active)+d.s.queue.count == 0) {
		return false
	} else if asked == nil {
		asked = new(seampb.Ticket)
	}
	k := &ticketing{deadline: d.s.now + 2*d.s.patience()}
	d.asked = k
	d.s.cluster.Ticket(asked, d.s.unanswered > 0, func(t *seampb.Ticket) { k.ticket, k.answered = t, true })
	return true
}

// checkSequencer follows the refusal of an add lock. The holders may have another sequencer by now, and a coordinator
// that gets no lock asks for no ticket. Nothing waits for the answer.
func (d *ticketDesk) checkSequencer() {
	if d.s.sequencer == 0 || d.s.now < d.s.checkAt {
		return
	}
	was := d.s.sequencer
	d.s.checkAt = d.s.now + d.s.turn()
	d.s.cluster.Ticket(new(seampb.Ticket), false, func(t *seampb.Ticket) {
		if t != nil && d.s.sequencer == was {
			d.s.sequencer = t.Sequencer
		}
	})
}

// timestampsNeeded returns nil unless a transaction with an add lock could run. It counts the longest chain of those that follow each other on a key.
func (d *ticketDesk) timestampsNeeded() *seampb.Ticket {
	if d.addLocks == 0 {
		return nil
	}
	var from int64
	var longest uint32
	needed, pass := false, d.s.passes+1
	ahead := fetchAhead(d.s.active, (*Transaction).fetchState, (*Transaction).fetchToMark)
	for _, t := range d.s.active {
		if ahead(); t.done || !t.joined || !t.hasLocks() {
			continue
		}
		var chain uint32
		timed := t.plan.Timed()
		for l := range t.slots {
			from, needed = max(from, l.grant+1), needed || l.adds
			if l.chainIn == pass && l.adds && !timed && !l.chainTimed {
				chain = max(chain, l.chain)
			} else if l.chainIn == pass {
				chain = max(chain, l.chain+1)
			}
		}
		for l := range t.slots {
			l.chain, l.chainTimed, l.chainIn = chain, timed, pass
		}
		longest = max(longest, chain)
	}
	if !needed {
		return nil
	}
	return &seampb.Ticket{From: from, Count: min(longest+uint32(2*d.s.unshared)+spareTimestamps, mostTimestamps)}
}

// use ends the wait for one, with a batch if any can run. No later batch may have it.
func (d *ticketDesk) use() {
	k := d.asked
	if d.s.sequencer = k.ticket.GetSequencer(); k.ticket != nil {
		d.s.unanswered, d.s.Stats.Tickets = 0, d.s.Stats.Tickets+1
	} else if d.s.unanswered, d.s.Stats.MissedTickets = d.s.unanswered+1, d.s.Stats.MissedTickets+1; d.s.unanswered > 1 {
		d.s.seekAt = d.s.now + sequencerRest
	}
	again := d.s.unanswered == 1 // the next sequencer is asked first, or the Locks would be exclusive
	ran := !again && d.s == d.s.session && d.s.runBatch()
	if d.asked, d.s.unshared = nil, max(k.unshared, d.s.unshared*7/8); again {
		d.s.news = true
	} else if !ran {
		d.s.exchange()
	}
	for _, take := range k.late {
		d.s.news = true
		take()
	}
}

// ticket returns that of the batch which is running, or nil.
func (d *ticketDesk) ticket() *seampb.Ticket {
	if d.asked == nil {
		return nil
	}
	return d.asked.ticket
}

// isOrdered reports whether the batch's ticket is from the sequencer that an add lock names.
func (d *ticketDesk) isOrdered(l *slot) bool {
	return d.ticket() != nil && d.ticket().Sequencer == l.allowed.Sequencer
}

// outlastsTicket reports whether a transaction with an add lock might need a later timestamp than the ticket has. It then waits for the next.
func (d *ticketDesk) outlastsTicket(t *Transaction) bool {
	if !t.hasAddLock() || d.s.timestamp(t, false) <= d.ticket().Through {
		return false
	}
	d.asked.unshared++
	d.s.news = true
	return true
}
