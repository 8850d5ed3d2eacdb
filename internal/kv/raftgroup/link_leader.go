package raftgroup

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A leader sets no timer for an append that goes in a frame. The link reviews its appends in order, and
// tells the follower of those that are committed. Only a range whose append is late gets a look of its own.

const (
	// keptWait is how long a notice waits for the other followers, so that it can also say that nobody needs the entries.
	keptWait = 20 * time.Millisecond
	// answerWait is how long a number is remembered for a follower's disk. An acknowledgement after that is lost.
	answerWait = 30 * time.Second
)

type sending struct {
	// sent has the appends from number first on. The first reviewed of them are waited for no more, and
	// the first forgotten of those can get no answer.
	sent                []sentAppend
	first               uint64
	reviewed, forgotten int
	// answered is after the highest number that has been acknowledged.
	answered uint64
}

type sentAppend struct {
	extent
	acked bool
}

func (g *Group) sendInFrame(store uint64, m *wire.Message) { g.host.Link(store, g.rangeID).send(g, m) }

// send puts an append in the link's frame.
func (l *Link) send(g *Group, m *wire.Message) {
	f := l.frame()
	if len(f.Appends) == 0 {
		f.First = l.first + uint64(len(l.sent))
	}
	*l.host.NextNumber()++
	l.sent = append(l.sent, sentAppend{extent: extent{g, m.To, m.Term, m.Index + uint64(len(m.Entries)), l.host.Now()}})
	if f.Add(m); len(f.Appends) >= frameBytes {
		l.host.SendFrame(l, &wire.Frame{FromWorker: f.FromWorker, ToWorker: f.ToWorker, First: f.First, Appends: f.Appends})
		f.Appends = nil
	}
}

// stillLeads reports whether the append's sender leads in the same term, and so has the same log up to there.
func (e *extent) stillLeads() bool { return e.g.replicator.term == e.term }

// takeAcks takes each number in a run as an APPEND_RESPONSE.
func (l *Link) takeAcks(lo, hi uint64) {
	lo, hi = max(lo, l.first), min(hi, l.first+uint64(len(l.sent)))
	if lo >= hi {
		return
	}
	l.answered = max(l.answered, hi)
	at, answer := int(lo-l.first), wire.Message{Kind: wire.Message_APPEND_RESPONSE}
	prefetch.Each(l.sent[at:hi-l.first], ackDepth, func(s *sentAppend, depth int) { s.g.Prefetch(depth) }, func(s *sentAppend) {
		if s.acked = true; s.stillLeads() {
			answer.From, answer.Index = s.replica, s.last
			if s.g.replicator.stepFromFollower(l.Peer, &answer); at < l.reviewed {
				s.g.replicator.watchFollowers()
			}
		}
		at++
	})
}

// AwaitsAcks reports whether an acknowledgement should be taken at once. One that comes after its entry is committed
// can wait for the next round, unless its range is being watched or handed over.
func (l *Link) AwaitsAcks() bool {
	const few = 8
	owed := l.sent[max(l.forgotten, int(max(l.answered, l.first)-l.first)):]
	return len(owed) > few || slices.ContainsFunc(owed, func(s sentAppend) bool {
		return s.stillLeads() && (s.last > s.g.log.meta.Commit || s.g.replicator.checkAt != 0 || s.g.replicator.transferee != 0)
	})
}

// review adds notices to a frame, up to the first append that is still worth waiting for.
func (l *Link) review(now time.Duration, frame *wire.Frame) {
	for ; l.reviewed < len(l.sent); l.reviewed++ {
		s, number := &l.sent[l.reviewed], l.first+uint64(l.reviewed)
		if !s.stillLeads() {
			continue
		}
		g, f := s.g, s.g.replicator.follower(s.replica)
		committed := s.acked && s.last <= g.log.meta.Commit
		switch g.replicator.raiseKept(); {
		case f == nil:
		case committed && s.last <= g.log.kept:
			frame.Kept = wire.Runs(frame.Kept).With(number)
			g.replicator.toldKept(f, s.last)
		case committed && now >= s.at+keptWait:
			frame.Committed = wire.Runs(frame.Committed).With(number)
			g.replicator.toldCommitted(f, s.last)
		case now >= s.at+followerCheck, !s.acked && number < l.answered: // it is late, lost or refused
			g.replicator.watchFollowersFrom(s.at)
		default:
			return
		}
	}
}

func (l *Link) reviewDue() time.Duration {
	if l.reviewed == len(l.sent) {
		return 0
	}
	return l.sent[l.reviewed].at + followerCheck
}

// forgetSent lets go of the reviewed appends that will not be acknowledged now. Answers come in order, but for faults.
func (l *Link) forgetSent(now time.Duration) {
	for l.forgotten < l.reviewed && (l.first+uint64(l.forgotten) < l.answered || now >= l.sent[l.forgotten].at+answerWait) {
		l.forgotten++
	}
	n := dropFront(&l.sent, l.forgotten)
	l.first, l.reviewed, l.forgotten = l.first+uint64(n), l.reviewed-n, l.forgotten-n
}

func (l *Link) forgetDue() time.Duration {
	if l.forgotten == l.reviewed {
		return 0
	}
	return l.sent[l.forgotten].at + answerWait + time.Second // with all that have come due by then
}
