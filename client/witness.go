package client

import (
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/clientlogic/witness"
)

const (
	// A witness is waited for twice as long as it or the leader usually takes, and this much more.
	witnessGrace = time.Millisecond
	// The second is given this many times as long. After that the leader is asked again.
	secondPatience = 4
	// One read in so many asks both voters, to notice when the other has become the quicker.
	askBothEvery = 64
)

// An inquiry is the witnesses' side of one current read. Connections keep it until they
// are answered, so it may outlast its call. It owns the call while the leader's answer waits.
type inquiry struct {
	rangeID uint64

	mu    sync.Mutex
	tally witness.Tally
	// spare is a voter that has not been asked, or nil.
	spare *node
	// usual is how long the first witness was expected to take.
	usual time.Duration

	waiting  *call
	answer   *seampb.Response
	patience time.Duration
	timer    *time.Timer
}

// sendTo runs under mu, and passes the call to a node's connection. With the first attempt at a
// current read of one key it also asks a witness, unless none is prompt or the leader is crowded.
func (k *call) sendTo(n *node) *seampb.Error {
	read := k.req.Read
	if read == nil || read.Mode != seampb.Read_CURRENT || read.Shape != seampb.Read_GET ||
		k.inquiry != nil || k.target.addr != "" || k.store != k.route.Leader || n.connection().crowding.at(k.sent) {
		return n.send(k)
	}
	first, second, usual := k.witnesses()
	if first == nil {
		return n.send(k)
	}
	q := &inquiry{rangeID: k.route.Range.Id, spare: second, usual: usual}
	remote := append(make([]*node, 0, 2), first)
	switch q.tally.Asked(); {
	case first.local:
		q.tally.Heard(k.c.config.Local.Witness([]*seampb.Question{{Range: q.rangeID}})[0])
		remote = nil
	case second != nil && k.spin%askBothEvery == 0:
		q.tally.Asked()
		remote, q.spare = append(remote, second), nil
	}
	k.inquiry, read.Witnessed = q, true
	if failure := n.send(k); failure != nil {
		k.inquiry = nil
		return failure
	}
	for _, voter := range remote {
		q.ask(voter)
	}
	return nil
}

// witnesses returns the two other voters that should answer soonest, and how soon the first should.
func (k *call) witnesses() (first, second *node, soonest time.Duration) {
	stores, next := k.c.nodes.stores(), time.Duration(0)
	for _, m := range k.route.Range.Members {
		s, ok := stores[m.Store]
		if !ok || m.Store == k.store || m.Learner || m.Joining || m.Leaving || !s.node.usable() || s.node.avoid(k.spin) {
			continue
		}
		switch delay, ok := s.node.wordDelay(k.sent); {
		case !ok:
		case first == nil || delay < soonest:
			first, soonest, second, next = s.node, delay, first, soonest
		case second == nil || delay < next:
			second, next = s.node, delay
		}
	}
	return first, second, soonest
}

// wordDelay estimates how long the node would take to answer a question, unless it should not be asked.
func (n *node) wordDelay(now time.Duration) (delay time.Duration, ok bool) {
	if n.local {
		return -1, true
	}
	return n.connection().questions.delay(now)
}

// ask follows the tally's Asked. Its caller may hold the call's lock, so a failure comes by another goroutine.
func (q *inquiry) ask(n *node) {
	if !n.connection().ask(q) {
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
	q.waiting, q.answer, q.patience = k, answer, 2*max(k.c.mono()-k.sent, q.usual)+witnessGrace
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
		k.c.searchSoon(k.route.Range.Start) // the witness may have left the range
		q.moveOn()
	default:
		if q.timer == nil {
			q.giveUpIn(q.patience - (k.c.mono() - k.sent))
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

// moveOn turns to the other voter, or else to the leader. It releases mu.
func (q *inquiry) moveOn() {
	switch k, spare := q.waiting, q.spare; {
	case k == nil:
		q.mu.Unlock()
	case spare == nil:
		q.letGo()
		k.attempt()
	default:
		q.spare = nil
		q.tally.Asked()
		q.giveUpIn(secondPatience * q.patience)
		q.mu.Unlock()
		q.ask(spare)
	}
}

func (q *inquiry) giveUpIn(d time.Duration) {
	if q.timer == nil {
		q.timer = time.AfterFunc(d, q.overdue)
	} else {
		q.timer.Reset(d)
	}
}
