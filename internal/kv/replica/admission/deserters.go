package admission

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/holds"
)

// If the queue for a key is longer than its callers wait, the oldest is always about to leave, or has left, and none
// commits. A caller need not know how long it will wait, so a leader goes by what it sees. Once the head of a queue has
// deserted its hold several times running, those that wait stand aside for newcomers (R33).
//
// It is the coordinator that lowers a transaction's age, so all its ranges still agree on who goes first.
// It does so once at most, so the oldest still gets through.

const (
	// desertionsInARow is how many it takes. One or two may have been barred, and be on their way back.
	desertionsInARow = 3
	// maxDelay bounds how much of its age a transaction gives up, since a deserter's age is its own word.
	maxDelay = time.Minute
	// maxQueues is how many keys' queues a leader remembers, before it begins anew.
	maxQueues = 256
)

// queues has the keys whose holders have lately deserted, by hash. A span goes by its first key.
type queues map[uint64]queue

type queue struct {
	// desertions counts those since the last commit, and deserter is the age of the last.
	desertions int
	deserter   int64
	// Transactions that began after first, and no later than last, are to stand aside by delay.
	first, last int64
	delay       time.Duration
}

// isTelling reports whether some that are to stand aside may not have been told. One that waits comes again within parkTimeout.
func (k queue) isTelling(now int64) bool { return now < k.last+int64(parkTimeout) }

// delayOf returns how much of its age a waiting Prepare must give up, or 0.
func (qs queues) delayOf(prepare *seampb.TxnCommand, now int64) time.Duration {
	if len(qs) == 0 || prepare.StoodAside {
		return 0
	}
	for _, l := range prepare.Legs {
		if k := qs[xxhash.Sum64(l.Key)]; k.first < prepare.Since && prepare.Since <= k.last && k.isTelling(now) {
			return k.delay
		}
	}
	return 0
}

func (qs *queues) set(key uint64, k queue, now int64) {
	if k.desertions == 0 && !k.isTelling(now) {
		delete(*qs, key)
		return
	}
	if *qs == nil || len(*qs) > maxQueues {
		*qs = queues{}
	}
	(*qs)[key] = k
}

// noteResolve learns from a Resolve how its attempt has used its turn.
func (q *Queue) noteResolve(w *seampb.Write) {
	n, committed := &q.leading.contention, w.Txn.Outcome != nil
	if committed && len(n.queues) == 0 || !committed && len(n.claims) == 0 {
		return
	}
	id, now := holds.IDOf(w), q.env.Peers.Now()
	for h := range q.machine.Data.Holds.Holds().All() {
		if !h.Of(id) {
			continue
		}
		key := xxhash.Sum64(h.Leg.Key)
		k, waited := n.queues[key], time.Duration(now-h.Since)-(q.host.Now()-h.At)
		switch {
		case committed:
			k.desertions = 0
		case waited < usualPatience || h.Since == k.deserter || !n.claims.queueBehind(h):
			continue // it had not come to the head of a queue, or has been counted
		case k.desertions+1 < desertionsInARow:
			k.desertions, k.deserter = k.desertions+1, h.Since
		default: // by the time that their turn comes, those that wait no longer than this one will be gone
			k = queue{deserter: h.Since, first: h.Since, last: now, delay: 2 * min(waited, maxDelay/2)}
		}
		n.queues.set(key, k, now)
	}
}
