// Package coordinator runs a node's transactions in batches. docs/architecture.md has the protocol.
//
//	        ranges                     coordinator                     home
//	apply the last batch's parts,  <-- Exchange
//	and lock the next one's keys   --> run the transactions in memory
//	                                   Commit ----------------------> keeps the batch, if the session is open
//
// A transaction is answered once its parts have applied. Any node may coordinate at any time, since a key
// has one lock, and a session that has lost any of its locks commits nothing (R25).
//
// The answers rest on session.go, pieces.go, exchange.go, batch.go, adds.go, ticket.go and proof.go. The rest says who goes when.
// It has no clock, threads or connections of its own, so the simulator runs the code that nodes do.
package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

const (
	// tickEvery is how often a coordinator that has work looks at the time.
	tickEvery = 10 * time.Millisecond
	// goneEvery is how often it asks whether its callers still wait.
	goneEvery = 100 * time.Millisecond
	// A session is closed after idleAfter, so that an idle cluster keeps nothing. The next transaction then waits for one more commit.
	idleAfter = 2 * time.Second
	// Never is what Advance returns if only news can give it work.
	Never = time.Duration(math.MaxInt64)
)

// Heard has the incarnation in which each store was last heard of. It is never changed in place.
type Heard = map[uint64]uint64

// Cluster is a coordinator's world.
type Cluster interface {
	// Send routes a request, and retries for a while. If heard is not nil, each attempt names the incarnation that it has
	// for the store which it goes to. then is called once, between calls of the coordinator, and Advance must follow.
	Send(req *seampb.Request, heard Heard, then func(*seampb.Response))
	Heard() Heard
	// Range returns the cached descriptor of a key's range. If there is none, it looks for one.
	Range(key []byte) *seampb.Descriptor
	// Home returns the node's store, and a key in a range that it leads, which is the last one if that will do.
	// To move on, it gives another range if it has one. The store is 0 if the node had better not coordinate.
	Home(last []byte, moveOn bool) (store uint64, key []byte)
	// Leads reports whether a step to a key's range stays within the node.
	Leads(key []byte) bool
	// Ticket asks a sequencer, and to move on, not the last one. then is called as for Send, at most once, and with nil for a failure.
	Ticket(asked *seampb.Ticket, moveOn bool, then func(*seampb.Ticket))
	// Outranked reports whether another node should have the transactions.
	Outranked() bool
	Mono() time.Duration
	// Now is the cluster's clock. It only decides how round a timestamp is.
	Now() int64
	Random() uint64
}

// Coordinator is one node's. It is not safe for concurrent use.
type Coordinator struct {
	cluster Cluster
	now     time.Duration
	clock   int64
	queue   queue
	// session is nil while there is no work. Another is not opened before reopenAt.
	session  *session
	reopenAt time.Duration
	// retired sessions take no transactions, and release what they can.
	retired []*session
	// store and home are as the cluster gave them at the last tick.
	store     uint64
	home      []byte
	outranked bool
	tickAt    time.Duration
	// expireAt is when the transactions are next looked over. None runs out of time sooner.
	expireAt time.Duration
	// homesLeft counts those that have been left since one last answered in time.
	homesLeft int
	// usual is how long the median step of a round has lately taken.
	usual time.Duration
	// cycle is how long it has lately been from one round to the next, with a Commit between them. Others hold their locks about as long.
	cycle  time.Duration
	proofs proofs
	sequencing
	Stats Stats
	// LatestTime, unless it is nil, gives the latest that the true time may be. If it is not sure, that may be any time.
	LatestTime func() (latest int64, sure bool)
	// Shares has each transaction share its keys from its next Locks on. A backlog that came earlier would keep them from all other nodes.
	Shares bool
}

// Stats are counts since the coordinator was made.
type Stats struct {
	// Transactions were decided in Batches. StoodBack counts the times that one gave up its locks to wait.
	Transactions, Batches, StoodBack, LostSessions uint64
	// WrongGuesses counts the times that one had all its locks but that of a computed key.
	WrongGuesses uint64
	// Contended counts those that were sent back, to go to the first coordinator.
	Contended uint64
	// Tickets counts the requests that a sequencer has answered in time, and MissedTickets the others.
	Tickets, MissedTickets uint64
}

// Plus adds those of another coordinator.
func (a Stats) Plus(b Stats) Stats {
	return Stats{a.Transactions + b.Transactions, a.Batches + b.Batches, a.StoodBack + b.StoodBack,
		a.LostSessions + b.LostSessions, a.WrongGuesses + b.WrongGuesses, a.Contended + b.Contended, a.Tickets + b.Tickets, a.MissedTickets + b.MissedTickets}
}

// New returns a coordinator.
func New(cluster Cluster) *Coordinator { return &Coordinator{cluster: cluster} }

// Submit takes a transaction, whose caller will be told once that it is done. Advance must follow.
func (c *Coordinator) Submit(t *Transaction) {
	c.expireAt, c.needsSequencer = min(c.expireAt, t.Deadline), c.needsSequencer || t.sharing != 0
	if c.queue.push(t); c.session != nil {
		c.session.news = true
	}
}

// Advance does all that can be done now, and returns when it should next be called.
func (c *Coordinator) Advance() (next time.Duration) {
	if c.now, c.clock = c.cluster.Mono(), c.cluster.Now(); c.now >= c.tickAt {
		c.tick()
	}
	if c.store == 0 {
		c.queue.drop(func(t *Transaction) bool { return t.fail(errUnfit) })
	}
	if c.session == nil && c.queue.count > 0 && c.now >= c.reopenAt {
		c.open()
	}
	next = Never
	if c.queue.count > 0 || len(c.proofs.open) > 0 {
		next = c.tickAt
	}
	for _, s := range c.sessions() {
		if next = min(next, s.advance()); s.idle() && s == c.session {
			next = min(next, max(s.busyAt+idleAfter, c.tickAt))
		} else {
			next = min(next, c.tickAt)
		}
	}
	return next
}

func (c *Coordinator) sessions() []*session {
	if c.session == nil {
		return slices.Clone(c.retired)
	}
	return append(slices.Clip(c.retired), c.session)
}

// tick sees to what depends on the time.
func (c *Coordinator) tick() {
	s := c.session
	if c.tickAt = c.now + tickEvery; s != nil {
		c.home = s.id.Home
	}
	c.store, c.home = c.cluster.Home(c.home, s != nil && s.stuck())
	if c.outranked = c.cluster.Outranked(); c.now >= c.expireAt {
		c.expire()
	}
	for _, s := range c.sessions() {
		s.tick()
	}
}

// expire fails the transactions that have run out of time, or whose callers have gone.
func (c *Coordinator) expire() {
	c.expireAt = c.now + goneEvery
	done := func(t *Transaction) bool {
		if t.expire(c.now) {
			return true
		}
		c.expireAt = min(c.expireAt, t.Deadline)
		return false
	}
	c.expireProofs()
	crowded := c.session != nil && c.session.crowded
	c.queue.drop(func(t *Transaction) bool {
		return done(t) || crowded && c.now-t.Arrived > longestQueue && t.fail(errCrowded)
	})
	for _, s := range c.sessions() {
		for _, t := range s.active {
			done(t)
		}
		for _, b := range s.batches {
			b.run = slices.DeleteFunc(b.run, done)
		}
	}
}

// stretch lengthens a time for slow disks and links.
func (c *Coordinator) stretch(d time.Duration) time.Duration {
	const stepsEach = 8
	return max(d, stepsEach*c.usual)
}

// Nonces appends those of its sessions.
func (c *Coordinator) Nonces(list []uint64) []uint64 {
	for _, s := range c.sessions() {
		list = append(list, s.id.Nonce)
	}
	return list
}

// Stop fails every transaction. The leaders will finish the session.
func (c *Coordinator) Stop() {
	for _, s := range c.sessions() {
		s.lose()
	}
	c.queue.drop(func(t *Transaction) bool { return t.fail(errStopping) })
	for _, p := range c.proofs.open {
		p.end(errStopping)
	}
}
