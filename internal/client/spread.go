package client

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// The first coordinator says in its answers when it has too much to do. Its clients then send each transaction to any node,
// except those on keys that some node has found contended. No answer depends on that (journal/decisions/add-locks.md).

const (
	// spreadLasts is for how long an answer is heeded.
	spreadLasts = time.Second
	// A key counts as contended for shortestMark. That doubles each time that it is found so again soon after.
	shortestMark, mostMarkDoublings = 100 * time.Millisecond, 4
	// For probation after a renewed mark has run out, one transaction in probeOneIn tries its key.
	probation, probeOneIn = 400 * time.Millisecond, 16
	// If over half of each sample have such a key, for crowdedFor, the first coordinator is the limit anyway.
	// The others only get in its way, so the client rests from spreading. That lasts longer each time, up to spreadRest.
	spreadSample, crowdedFor, spreadRest = 512, time.Second, time.Minute
	// A transaction of more parts is a batch of its own.
	mostPartsSpread = 64
)

type spreading struct {
	until, crowdedSince, restsUntil atomic.Int64 // mono
	rested                          atomic.Int64 // how long, the last time
	// sampled counts the transactions that might have been spread, and marked those of this sample that had a contended key.
	sampled, marked atomic.Int64
	// marks is nil until some key is contended.
	marks atomic.Pointer[marks]
}

// marks has, by the hash of a key, until when it is contended. The low bits of that count the doublings.
type marks [1 << 15]atomic.Int64

const doublingsMask = 7

var markSeed = maphash.MakeSeed()

func (m *marks) of(key []byte) *atomic.Int64 { return &m[maphash.Bytes(markSeed, key)%uint64(len(m))] }

func (s *spreading) heed(now time.Duration) {
	if until := int64(now + spreadLasts); until > s.until.Load()+int64(spreadLasts/16) { // most answers leave the cache line alone
		s.until.Store(until)
	}
}

func (s *spreading) markContended(key []byte, now time.Duration) {
	if s.marks.Load() == nil {
		s.marks.CompareAndSwap(nil, new(marks))
	}
	mark := s.marks.Load().of(key)
	until := time.Duration(mark.Load())
	doublings := until & doublingsMask
	switch {
	case now < until:
		return
	case until != 0 && now < until+2*shortestMark<<doublings:
		doublings = min(doublings+1, mostMarkDoublings)
	default:
		doublings = 0
	}
	mark.Store(int64((now+shortestMark<<doublings)&^doublingsMask | doublings))
}

// suits reports whether a transaction may go to any node. Those with spans do best together, where they can share their locks.
func (s *spreading) suits(t *seampb.Txn, now time.Duration) bool {
	if int64(now) >= s.until.Load() || int64(now) < s.restsUntil.Load() {
		return false
	}
	marks, parts, marked := s.marks.Load(), 0, false
	for part := range t.Parts {
		if parts++; part.End != nil || parts > mostPartsSpread {
			return false
		}
		marked = marked || marks != nil && s.keeps(time.Duration(marks.of(part.Key).Load()), now)
	}
	if marked {
		s.marked.Add(1)
	}
	if s.sampled.Add(1)%spreadSample == 0 {
		s.endSample(now)
	}
	return !marked
}

// keeps reports whether a mark keeps a transaction at the first coordinator. Each that is sent back has waited for several rounds, so few try.
func (s *spreading) keeps(until, now time.Duration) bool {
	return now < until || until&doublingsMask != 0 && now < until+probation && s.sampled.Load()%probeOneIn != 0
}

func (s *spreading) endSample(now time.Duration) {
	switch since := s.crowdedSince.Load(); {
	case s.marked.Swap(0) <= spreadSample/2:
		s.crowdedSince.Store(0)
	case since == 0:
		s.crowdedSince.Store(int64(now))
	case int64(now-crowdedFor) >= since:
		s.crowdedSince.Store(0)
		rest := crowdedFor
		if now < time.Duration(s.restsUntil.Load())+4*crowdedFor {
			rest = min(4*time.Duration(s.rested.Load()), spreadRest)
		}
		s.rested.Store(int64(rest))
		s.restsUntil.Store(int64(now + rest))
	}
}

// spreadTo returns any node for a transaction, or nil if it should go to the first.
func (k *call) spreadTo() *node {
	cs := &k.c.candidates
	if k.forwarded || k.contended || k.turn > 0 || !cs.spreading.suits(k.req.Txn.Txn, k.sent) {
		return nil
	}
	// The better of two draws spares a node that is behind, as the first may be with the contended keys.
	const draws = 4
	var best *node
	among, found := cs.leading(), 0
	for i := 0; i < draws && found < 2 && len(among) > 0; i++ {
		k.spin = k.spin*1664525 + 1013904223
		n := among[uint64(k.spin)*uint64(len(among))>>32].node
		if !n.mayCoordinate(k.sent) || n.shunned.Load() || n.slow.Load() {
			continue
		} else if found++; best == nil || n.coordinating.Load() < best.coordinating.Load() {
			best = n
		}
	}
	return best
}

// countAt counts a transaction as under way at a node, and no longer at the last. The node may be nil.
func (k *call) countAt(n *node) {
	if k.counted != nil {
		k.counted.coordinating.Add(-1)
	}
	if k.counted = n; n != nil {
		n.coordinating.Add(1)
	}
}

// Coordinators is for a client that runs inside a node. It counts the nodes that transactions would spread over.
func (c *Client) Coordinators() int { return len(c.candidates.leading()) }

// leading returns those that are no bystanders, or else the first.
func (cs *candidates) leading() (among []candidate) {
	if list := cs.list.Load(); list != nil {
		among = *list
	}
	return among[:leadingIn(among)]
}

func leadingIn(list []candidate) (n int) {
	for n = len(list); n > 1 && list[n-1].bystander; n-- {
	}
	return n
}
