package client

import (
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client/witness"
)

const (
	// A witness is waited for twice as long as it or the leader usually takes, and this much more.
	witnessGrace = time.Millisecond
	// A spare is given this many times as long. After that the leader is asked again.
	secondPatience = 4
	// One read in so many asks every voter, to notice when another has become the quicker.
	askAllEvery = 64
	// maxWitnesses is all the voters of five but the leader.
	maxWitnesses = 4
)

// An inquiry is the witnesses' side of one current read. Connections keep it until they
// are answered, so it may outlast its call. It owns the call while the leader's answer waits.
type inquiry struct {
	rangeID uint64

	mu    sync.Mutex
	tally witness.Tally
	// spares are the voters that have not been asked.
	spares []*node
	room   [maxWitnesses]*node
	// usual is how long those that were asked first were expected to take.
	usual time.Duration

	waiting  *call
	answer   *seampb.Response
	patience time.Duration
	timer    *time.Timer
}

// sendTo runs under mu, and passes the call to a node's connection. With the first attempt at a
// current read of one key it also asks witnesses, unless too few are prompt or the leader is crowded.
func (k *call) sendTo(n *node, sender *Batch) *seampb.Error {
	read := k.req.Read
	if read == nil || read.Mode != seampb.Read_CURRENT || read.Shape != seampb.Read_GET ||
		k.inquiry != nil || k.target.addr != "" || k.store != k.route.Leader || n.connection().crowding.at(k.sent) {
		return n.send(k, sender)
	}
	var room [maxWitnesses]*node
	voters, needed, usual := k.witnesses(room[:0])
	if len(voters) < needed {
		return n.send(k, sender)
	}
	q, asked := &inquiry{rangeID: k.route.Range.Id, usual: usual}, needed
	if k.spin%askAllEvery == 0 && !voters[needed-1].local {
		asked = len(voters)
	}
	voters, q.spares = voters[:asked], append(q.room[:0], voters[asked:]...)
	for range voters {
		q.tally.Asked()
	}
	if voters[0].local {
		q.tally.Heard(k.c.config.Local.Witness([]*seampb.Question{{Range: q.rangeID}})[0])
		voters = voters[1:]
	}
	k.inquiry, read.Witnessed, read.MoreWitnesses = q, true, uint32(needed-1)
	if failure := n.send(k, sender); failure != nil {
		k.inquiry = nil
		return failure
	}
	for _, voter := range voters {
		q.ask(voter, sender)
	}
	return nil
}

// witnesses appends the other voters that are prompt, quickest first. It also returns how many
// make a majority with the leader, and how soon that many should answer.
func (k *call) witnesses(voters []*node) (_ []*node, needed int, usual time.Duration) {
	var room [maxWitnesses]time.Duration
	stores, delays := k.c.nodes.stores(), room[:0]
	var before, after int
	for _, m := range k.route.Range.Members {
		if m.VotedBefore() {
			before++
		}
		if m.VotesAfter() {
			after++
		}
		s, ok := stores[m.Store]
		if !ok || m.Store == k.store || m.Learner || m.Joining || m.Leaving || !s.node.usable() || s.node.avoid(k.spin) {
			continue
		}
		if delay, ok := s.node.wordDelay(k.sent); ok {
			at, _ := slices.BinarySearch(delays, delay+1)
			voters, delays = slices.Insert(voters, at, s.node), slices.Insert(delays, at, delay)
		}
	}
	if needed = max(before/2, after/2, 1); len(delays) >= needed {
		usual = delays[needed-1]
	}
	return voters, needed, usual
}

// wordDelay estimates how long the node would take to answer a question, unless it should not be asked.
func (n *node) wordDelay(now time.Duration) (delay time.Duration, ok bool) {
	if n.local {
		return -1, true
	}
	return n.connection().questions.delay(now)
}

// ask follows the tally's Asked. Its caller may hold the call's lock, so a failure comes by another goroutine.
func (q *inquiry) ask(n *node, sender *Batch) {
	if !n.connection().ask(q, sender) {
		go q.heard(nil)
	}
}

// claimed takes an answer that a witness has yet to bear out.
func (k *call) claimed(answer *seampb.Response) {
	q := k.inquiry
	if q == nil {
		k.failed(&seampb.Error{Message: "the node did not confirm the read"})
		return
	}
	q.mu.Lock()
	q.tally.Claimed(answer.Claim)
	q.waiting, q.answer, q.patience = k, answer, 2*max(k.c.clock.mono()-k.sent, q.usual)+witnessGrace
	q.decide()
}

// heard takes a witness's word, or nil if none will come.
func (q *inquiry) heard(word *seampb.Word) {
	q.mu.Lock()
	q.tally.Heard(word)
	q.decide()
}

// decide releases mu, and moves the call on if it can.
func (q *inquiry) decide() {
	k := q.waiting
	if k == nil {
		q.mu.Unlock()
		return
	}
	switch q.tally.Verdict() {
	case witness.Confirmed:
		answer := q.answer
		q.letGo()
		k.finish(answer, nil)
	case witness.Short:
		k.c.finder.searchSoon(k.route.Range.Start) // the witness may have left the range
		q.moveOn()
	default:
		if q.timer == nil {
			q.giveUpIn(q.patience - (k.c.clock.mono() - k.sent))
		}
		q.mu.Unlock()
	}
}

// letGo gives up the call, and releases mu.
func (q *inquiry) letGo() {
	if q.waiting, q.answer = nil, nil; q.timer != nil {
		q.timer.Stop()
	}
	q.mu.Unlock()
}

func (q *inquiry) overdue() {
	q.mu.Lock()
	q.moveOn()
}

// moveOn turns to the other voters, or else to the leader. It releases mu.
func (q *inquiry) moveOn() {
	switch k, spares := q.waiting, q.spares; {
	case k == nil:
		q.mu.Unlock()
	case len(spares) == 0:
		q.letGo()
		k.attempt()
	default:
		q.spares = nil
		for range spares {
			q.tally.Asked()
		}
		q.giveUpIn(secondPatience * q.patience)
		q.mu.Unlock()
		for _, spare := range spares {
			q.ask(spare, nil)
		}
	}
}

func (q *inquiry) giveUpIn(d time.Duration) {
	if q.timer == nil {
		q.timer = time.AfterFunc(d, q.overdue)
	} else {
		q.timer.Reset(d)
	}
}
