package coordinator

import (
	"bytes"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// A home is left for another once it has kept a step for homeTimeout. That doubles each time, in case all are slow.
const homeTimeout = time.Second

// A session has all that is known under one Open. If it is lost, all of that is dropped at once.
type session struct {
	*Coordinator
	id *seampb.Session
	// heard is from before the Open. A store that is still in that incarnation has not been restored since (R30).
	heard Heard
	over  bool
	// atHome is when the request that is under way to its home was first sent, or 0. answeredAt is when the last came back.
	atHome, answeredAt time.Duration
	// busyAt is when it last had anything to do.
	busyAt time.Duration

	// active are the transactions that have been taken from the queue and have not run, oldest first.
	active []*Transaction
	// crowded is set if they left no room for all of the queue.
	crowded bool
	room    room
	// spans is set if any has spans.
	spans bool
	// admin is set while the cluster serves only operators.
	admin bool

	// slots has every key and span that is locked or wanted, byKey those of one key, and pieces the rest. The first inOrder are sorted.
	slots, merged []*slot
	inOrder       int
	byKey         index
	pieces        pieces
	spare         []*slot
	// unknownSpans has, by their grants, when it was first reminded of spans that are in no piece.
	unknownSpans map[int64]time.Duration
	// readings counts the pieces that are being read, and helpers those beside others of their survey.
	readings, helpers int
	// heldBytes is what the values and records of their grants take.
	heldBytes int

	// batches are those whose parts have not all applied. The last may be committing.
	batches    []*batch
	lastBatch  uint64
	committing *batch
	// mustExchange is set by a Commit, whose parts go out before anything else runs.
	mustExchange bool
	// drafts are the next round's steps. Those of a full round are made during the Commit, and have its parts.
	drafts []*flight

	tickets ticketDesk
	referee referee

	rounds
	guessing
	// news is set if something has happened since the last turn. Otherwise the next is at wakeAt.
	news   bool
	wakeAt time.Duration
	passes uint64
}

func (c *Coordinator) open() {
	s := &session{Coordinator: c, heard: c.cluster.Heard(), byKey: newIndex(), unknownSpans: map[int64]time.Duration{}, atHome: max(c.now, 1), busyAt: c.now, wakeAt: Never}
	s.id = &seampb.Session{Home: c.home, Nonce: max(c.cluster.Random(), 1), Coordinator: c.store}
	c.session, s.tickets.s, s.referee.s = s, s, s
	s.send(s.id.Home, &seampb.SessionStep{Kind: seampb.SessionStep_OPEN, Session: s.id}, nil, func(resp *seampb.Response) {
		if e := resp.Error; e != nil {
			s.lose()
			c.queue.drop(func(t *Transaction) bool { return e.Final() && t.fail(e) })
			return
		}
		s.id = &seampb.Session{Home: s.id.Home, Nonce: s.id.Nonce, Coordinator: s.id.Coordinator, Opened: resp.Timestamp}
		s.atHome, s.answeredAt = 0, s.now
	})
}

// send has then called only while the session lasts. A store that has rebooted ends it, since the locks may be of a history that a restore has ended.
func (s *session) send(key []byte, step *seampb.SessionStep, heard Heard, then func(*seampb.Response)) {
	request := &seampb.Request{Write: &seampb.Write{Key: key, Step: step}, Admin: s.admin || len(step.Locks) == 0}
	s.cluster.Send(request, heard, func(resp *seampb.Response) {
		if s.over {
			return
		}
		if s.now, s.news = s.cluster.Mono(), true; resp.Step.GetStatus() != seampb.StepReply_DONE {
			s.lose()
		} else {
			then(resp)
		}
	})
}

func (s *session) idle() bool {
	return s.atHome == 0 && len(s.active) == 0 && len(s.slots) == 0 && len(s.batches) == 0
}

// advance takes turns for as long as nothing has to be waited for. It returns when the next is due.
func (s *session) advance() time.Duration {
	for !s.over && (s.atHome == 0 || s != s.session) {
		switch k := s.tickets.asked; {
		case k != nil && !k.answered && s.now < k.deadline:
			return k.deadline
		case k != nil:
			s.tickets.use()
			continue
		case s.awaited > 0 && s.now < s.roundEnds():
			s.prepare()
			return s.roundEnds()
		case !s.news && s.now < s.wakeAt:
			return s.wakeAt
		}
		if !s.idle() || s.queue.count > 0 {
			s.busyAt = s.now
		}
		s.news, s.wakeAt = false, Never
		if s.mustExchange || s != s.session || !s.tickets.ask() && !s.runBatch() {
			s.exchange()
		}
	}
	if s.committing != nil && !s.over {
		s.prepare()
	}
	return Never
}

// stuck reports whether the home has kept a step for too long.
func (s *session) stuck() bool {
	const mostDoublings = 5
	return s.atHome != 0 && s.now-s.atHome > s.stretch(homeTimeout)<<min(s.homesLeft, mostDoublings)
}

func (s *session) tick() {
	s.news = s.news || !s.idle()
	switch {
	case s == s.session && s.stuck() && (s.store == 0 || !bytes.Equal(s.home, s.id.Home)):
		s.retire()
	case s.idle() && (s != s.session || s.queue.count == 0 && s.now-s.busyAt >= idleAfter):
		s.end()
		s.send(s.id.Home, &seampb.SessionStep{Kind: seampb.SessionStep_FORGET, Session: s.id}, s.heard, nil)
	}
}

// probeHome commits an empty batch at a home that has not been heard from lately, while the Locks are on their way. A real one
// at a home that has lost its majority would be left in doubt, and keep its keys locked for as long. Until it is sent, they can still be released.
func (s *session) probeHome() {
	if s != s.session || s.now-s.answeredAt < s.patience() {
		return
	}
	s.atHome = max(s.now, 1)
	s.send(s.id.Home, s.nextCommit(), s.heard, func(resp *seampb.Response) {
		if s.atHome, s.answeredAt = 0, s.now; resp.Error != nil && s == s.session {
			s.retire()
		}
	})
}

// nextCommit returns a Commit that has no parts yet.
func (s *session) nextCommit() *seampb.SessionStep {
	s.lastBatch++
	step := &seampb.SessionStep{Kind: seampb.SessionStep_COMMIT, Session: s.id, Batch: s.lastBatch}
	for _, earlier := range s.batches {
		step.Unfinished = append(step.Unfinished, earlier.number)
	}
	return step
}

// retire leaves a home that does not answer. The transactions that have not run go on in a new session, and their locks are released.
func (s *session) retire() {
	s.session, s.retired, s.news, s.tickAt = nil, append(s.retired, s), true, 0
	s.Stats.LostSessions++
	s.homesLeft++
	s.dropDrafts()
	s.requeue(s.active)
	s.active = nil
}

func (s *session) requeue(list []*Transaction) {
	list = slices.DeleteFunc(list, func(t *Transaction) bool {
		t.disown()
		return t.done
	})
	for _, t := range list {
		t.leave()
	}
	s.queue.pushFront(list)
}

func (s *session) end() {
	if s.over = true; s == s.session {
		s.session = nil
	}
	s.retired = slices.DeleteFunc(slices.Clone(s.retired), func(o *session) bool { return o == s })
}

// commit sends a batch until its home answers.
func (s *session) commit(b *batch, step *seampb.SessionStep) {
	s.send(s.id.Home, step, s.heard, func(resp *seampb.Response) {
		if resp.Error != nil { // a copy may have applied, and only the home can say
			s.lose()
			return
		}
		s.atHome, s.answeredAt, s.committing, s.mustExchange = 0, s.now, nil, true
		s.homesLeft = 0
		s.Stats.Batches++
		s.Stats.Transactions += uint64(len(b.run))
		ahead := fetchAhead(b.run, (*Transaction).fetchState)
		for _, t := range b.run {
			if ahead(); !t.done {
				t.trail.committed = s.now
			}
			t.confirm()
		}
	})
}

// Committing returns the transactions of the Commit that is under way, in the order in which they ran.
func (c *Coordinator) Committing() []*Transaction { return c.session.committing.run }

// lose gives the session up, and releases nothing, since its last Commit may have applied (R25). The leaders will end it, and finish its locks.
func (s *session) lose() {
	if s == s.session {
		s.Stats.LostSessions++
		s.reopenAt, s.tickAt = s.now+time.Duration(s.cluster.Random()%uint64(tickEvery)), 0 // the home may have to change
	}
	s.end()
	var again []*Transaction
	for _, b := range s.batches {
		for _, t := range b.run {
			if t.owed = 0; !t.mayRepeat() {
				t.fail(errLost)
			}
		}
		again = append(again, b.run...)
	}
	s.requeue(append(again, s.active...))
}

// mayRepeat reports whether it is harmless to run a transaction that may have committed: its record will be found, or it has no writes.
func (t *Transaction) mayRepeat() bool { return t.plan.Name >= 0 || !t.plan.Writes() }
