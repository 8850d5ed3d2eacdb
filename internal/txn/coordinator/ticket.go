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

// askForTicket reports whether the next batch has to wait for one, or for the name of a sequencer.
func (s *session) askForTicket() bool {
	asked := s.timestampsNeeded()
	if asked == nil && (s.sequencer != 0 || !s.needsSequencer && !s.Shares || s.now < s.seekAt || len(s.active)+s.queue.count == 0) {
		return false
	} else if asked == nil {
		asked = new(seampb.Ticket)
	}
	k := &ticketing{deadline: s.now + 2*s.patience()}
	s.ticketing = k
	s.cluster.Ticket(asked, s.unanswered > 0, func(t *seampb.Ticket) { k.ticket, k.answered = t, true })
	return true
}

// checkSequencer follows the refusal of an add lock. The holders may have another sequencer by now, and a coordinator
// that gets no lock asks for no ticket. Nothing waits for the answer.
func (s *session) checkSequencer() {
	if s.sequencer == 0 || s.now < s.checkAt {
		return
	}
	was := s.sequencer
	s.checkAt = s.now + s.turn()
	s.cluster.Ticket(new(seampb.Ticket), false, func(t *seampb.Ticket) {
		if t != nil && s.sequencer == was {
			s.sequencer = t.Sequencer
		}
	})
}

// timestampsNeeded returns nil unless a transaction with an add lock could run. It counts the longest chain of those that follow each other on a key.
func (s *session) timestampsNeeded() *seampb.Ticket {
	if s.addLocks == 0 {
		return nil
	}
	var from int64
	var longest uint32
	needed, pass := false, s.passes+1
	ahead := fetchAhead(s.active, (*Transaction).fetchState, (*Transaction).fetchToMark)
	for _, t := range s.active {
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
	return &seampb.Ticket{From: from, Count: min(longest+uint32(2*s.unshared)+spareTimestamps, mostTimestamps)}
}

// useTicket ends the wait for one, with a batch if any can run. No later batch may have it.
func (s *session) useTicket() {
	k := s.ticketing
	if s.sequencer = k.ticket.GetSequencer(); k.ticket != nil {
		s.unanswered, s.Stats.Tickets = 0, s.Stats.Tickets+1
	} else if s.unanswered, s.Stats.MissedTickets = s.unanswered+1, s.Stats.MissedTickets+1; s.unanswered > 1 {
		s.seekAt = s.now + sequencerRest
	}
	again := s.unanswered == 1 // the next sequencer is asked first, or the Locks would be exclusive
	ran := !again && s == s.session && s.runBatch()
	if s.ticketing, s.unshared = nil, max(k.unshared, s.unshared*7/8); again {
		s.news = true
	} else if !ran {
		s.exchange()
	}
	for _, take := range k.late {
		s.news = true
		take()
	}
}

// ticket returns that of the batch which is running, or nil.
func (s *session) ticket() *seampb.Ticket {
	if s.ticketing == nil {
		return nil
	}
	return s.ticketing.ticket
}

// isOrdered reports whether the batch's ticket is from the sequencer that an add lock names.
func (s *session) isOrdered(l *slot) bool {
	return s.ticket() != nil && s.ticket().Sequencer == l.allowed.Sequencer
}

// outlastsTicket reports whether a transaction with an add lock might need a later timestamp than the ticket has. It then waits for the next.
func (s *session) outlastsTicket(t *Transaction) bool {
	if !t.hasAddLock() || s.timestamp(t, false) <= s.ticket().Through {
		return false
	}
	s.ticketing.unshared++
	s.news = true
	return true
}
