package client

import (
	"hash/maphash"
	"math"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// Coordinators say in their answers how many of them there should be. Their clients then send each transaction to any of so many nodes,
// except those on keys that some node has found contended. No answer depends on that (journal/decisions/add-locks.md).

const (
	// spreadLasts is for how long an answer is heeded.
	spreadLasts = time.Second
	// A key counts as contended for shortestMark. That doubles each time that it is found so again soon after.
	shortestMark, mostMarkDoublings = 100 * time.Millisecond, 4
	// For probation after a renewed mark has run out, one transaction in probeOneIn tries its key.
	probation, probeOneIn = 400 * time.Millisecond, 16
	// A transaction of more parts is a batch of its own.
	mostPartsSpread = 64
)

type spreading struct {
	// width is how many nodes coordinate, until a time.
	width atomic.Uint32
	until atomic.Int64 // mono
	// marks is nil until some key is contended.
	marks atomic.Pointer[marks]
}

// marks has, by the hash of a key, until when it is contended. The low bits of that count the doublings.
type marks [1 << 15]atomic.Int64

const doublingsMask = 7

var markSeed = maphash.MakeSeed()

func (m *marks) of(key []byte) *atomic.Int64 { return &m[maphash.Bytes(markSeed, key)%uint64(len(m))] }

// widthIn returns 0 if an answer says nothing of spreading.
func widthIn(resp *seampb.Response) uint32 {
	if resp.GetSpread() {
		return math.MaxInt32
	}
	return resp.GetCoordinators()
}

func (s *spreading) heed(now time.Duration, width uint32) {
	if until := int64(now + spreadLasts); width != s.width.Load() || until > s.until.Load()+int64(spreadLasts/16) { // most answers leave the cache line alone
		s.width.Store(width)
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

// suits reports whether a transaction may go to any coordinator. Those with spans do best together, where they can share their locks.
func (s *spreading) suits(t *seampb.Txn, now time.Duration, spin uint32) bool {
	if int64(now) >= s.until.Load() || s.width.Load() < 2 {
		return false
	}
	marks, parts := s.marks.Load(), 0
	for part := range t.Parts {
		if parts++; part.End != nil || parts > mostPartsSpread || marks != nil && keeps(time.Duration(marks.of(part.Key).Load()), now, spin) {
			return false
		}
	}
	return true
}

// keeps reports whether a mark keeps a transaction at the first coordinator. Each that is sent back has waited for several rounds, so few try.
func keeps(until, now time.Duration, spin uint32) bool {
	return now < until || until&doublingsMask != 0 && now < until+probation && spin%probeOneIn != 0
}

// spreadTo returns any of the coordinators for a transaction, or nil if it should go to the first.
func (k *call) spreadTo() *node {
	cs := &k.c.candidates
	if k.forwarded || k.contended || k.turn > 0 || !cs.spreading.suits(k.req.Txn.Txn, k.sent, k.spin) {
		return nil
	}
	// The better of two draws spares a node that is behind, as the first may be with the contended keys.
	const draws = 4
	var best *node
	among, found := cs.leading(), 0
	width := min(int(cs.spreading.width.Load()), len(among))
	for i := 0; i < draws && found < 2 && width > 0; i++ {
		k.spin = k.spin*1664525 + 1013904223
		n := inSeat(among, int(uint64(k.spin)*uint64(width)>>32), width, k.sent)
		if n == nil {
			continue
		} else if found++; best == nil || n.coordinating.Load() < best.coordinating.Load() {
			best = n
		}
	}
	return best
}

// inSeat returns the node that has one of so many seats, or nil. All clients give that of an unfit node to the same other one.
func inSeat(among []candidate, seat, seats int, now time.Duration) *node {
	for i := seat; i < len(among); i += seats {
		switch n := among[i].node; {
		case !n.mayCoordinate(now):
		case n.shunned.Load() || n.slow.Load():
			n.retime(now) // only an answer can show that it has recovered
		default:
			return n
		}
	}
	return nil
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
