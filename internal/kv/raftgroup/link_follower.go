package raftgroup

import (
	"cmp"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A follower sets no timer for an append that it acknowledges by number. The link wakes it if no notice follows.

type taking struct {
	// taken has the appends that were acknowledged, by rising number. The first swept of them are waited for no more.
	taken []takenAppend
	swept int
	// acks are those that the next flush will promise.
	acks wire.Runs
}

type takenAppend struct {
	extent
	number  uint64
	noticed bool
}

// acknowledge answers an append that the group's log now matches to its end. It reports false
// if it came out of order, or is not from the link's process, and so needs a message.
func (l *Link) acknowledge(g *Group, from Sender, m *wire.Message) bool {
	if n := len(l.taken); from != l.Peer || n > 0 && m.Number <= l.taken[n-1].number {
		return false
	}
	l.acks = l.acks.With(m.Number)
	l.taken = append(l.taken, takenAppend{extent: extent{g, m.From, m.Term, m.Index + uint64(len(m.Entries)), l.host.Now()}, number: m.Number})
	return true
}

// takeNotices takes each number in a run as a NOTICE, if this process acknowledged it.
func (l *Link) takeNotices(lo, hi uint64, kept bool) {
	find := func(in []takenAppend, number uint64) int {
		at, _ := slices.BinarySearchFunc(in, number, func(t takenAppend, n uint64) int { return cmp.Compare(t.number, n) })
		return at
	}
	run := l.taken[find(l.taken, lo):]
	notice := wire.Message{Kind: wire.Message_NOTICE}
	prefetch.Each(run[:find(run, hi)], ackDepth, func(t *takenAppend, depth int) { t.g.Prefetch(depth) }, func(t *takenAppend) {
		g := t.g
		if notice.From, notice.Term, notice.Commit, notice.ToIncarnation = t.replica, t.term, t.last, g.env.Incarnation; kept {
			notice.Kept = t.last
		}
		if g.Running() {
			g.takeNotice(l.Peer, &notice)
		}
		t.noticed = t.last <= g.log.meta.Commit
	})
}

// sweep has the followers whose commits are overdue check on their leaders.
func (l *Link) sweep(now time.Duration) {
	for ; l.swept < len(l.taken); l.swept++ {
		if t := &l.taken[l.swept]; t.noticed {
			continue
		} else if now < t.at+commitOverdue {
			break
		} else if t.last > t.g.log.meta.Commit {
			t.g.clock.WakeIn(0)
		}
	}
	l.swept -= dropFront(&l.taken, l.swept)
}

func (l *Link) sweepDue() time.Duration {
	if l.swept == len(l.taken) {
		return 0
	}
	return l.taken[l.swept].at + commitOverdue
}
