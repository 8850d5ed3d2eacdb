// Package readindex confirms, for each current read, that its replica still leads.
//
// A current read is answered only after a majority has said, since the read was
// done, that it has voted for no later leader (R2). That is Raft's ReadIndex,
// except that one message asks a peer about the reads of many ranges, and is
// answered from atomics, so neither end involves a worker. Only words that count in
// full confirm a read (R19): a restored disk has forgotten whom it voted for.
//
// Reads gather while a peer has a round to answer. So rounds grow with the load,
// and a slow peer is not asked about reads that another has confirmed meanwhile.
// One prompt voter is enough for a read, so the others are asked less often.
// This file paces the rounds, and count.go decides from their answers.
//
// A caller that has asked a voter itself needs no round: see delegate.go.
package readindex

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/base/spare"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// roundTimeout is when the reads of an unanswered round are refused, but for any slack.
	roundTimeout = 500 * time.Millisecond
	// GatherFor is the longest that one round holds back the next, while reads come.
	GatherFor = time.Millisecond
	// OverdueAfter is how long a voter may leave a round unanswered, and still be prompt.
	OverdueAfter = 500 * time.Microsecond
	// ChaseEvery is how often the reads that have gathered are asked about, if no others come.
	ChaseEvery = 3 * time.Millisecond
	// Responses of up to smallResponse bytes are bounded by the number of requests.
	smallResponse = 512
	// No list of more than keptReads is used again.
	keptReads = 1024
)

// Host is the store.
type Host interface {
	Mono() time.Duration
	// Send keeps nothing of the batch.
	Send(*wire.Batch)
	// Wake asks for Chase. CheckLeadership has a replica find out whether it still leads.
	Wake()
	CheckLeadership(*replica.Replica)
}

// Confirmer runs the ReadIndex rounds of all a store's leaders. It is safe for concurrent use.
type Confirmer struct {
	env  *storeenv.Env
	host Host

	mu        sync.Mutex
	lastRound uint64
	rounds    map[uint64]round
	voters    map[uint64]*voter
	// doubted reads have been denied by one voter, and wait for another.
	doubted []Read
	// chaseAt is 0 only while no read is gathered or doubted.
	chaseAt time.Duration

	spareReads spare.Pool[unsettled, *unsettled]

	// held is the size of the larger responses that await confirmation.
	held  atomic.Int64
	limit int64
}

// New returns a Confirmer whose rounds are numbered after firstRound.
func New(env *storeenv.Env, host Host, firstRound uint64) *Confirmer {
	return &Confirmer{
		env: env, host: host, lastRound: firstRound, rounds: map[uint64]round{}, voters: map[uint64]*voter{},
		limit: memory.PlanFor(env.Settings().NodeMemory).Reads,
	}
}

// Held is a current read that is done, and that a majority has yet to confirm.
type Held struct {
	replica.Reading
	held int64 // its share of the confirmer's
}

// Read is one that the confirmer has taken. A slow voter's round keeps it long after it is settled, and its memory is then another's.
type Read struct {
	*unsettled
	use uint64
}

// settled runs under the confirmer's lock. Nothing else of a read may be used once it is true.
func (read Read) settled() bool { return read.use != read.uses }

type unsettled struct {
	tally
	Held
	spare.Bundle[unsettled]
}

// A tally is all that asking and counting need of a read. They are done on other processors than the reading was.
type tally struct {
	// uses counts the reads that have been settled in this memory.
	uses uint64

	members                 *quorum.Config
	rangeID, term           uint64
	confirmedBy, unanswered quorum.Set
}

// voter is another store, and the reads that it is yet to be asked about.
type voter struct {
	store    uint64
	gathered []Read
	// spare is the list of its last round that was answered.
	spare []Read
	// needed is set if some of them are counting on it.
	needed bool
	// round is its latest, until that is answered, and owesSince is when the first
	// since its last answer began.
	round              uint64
	askedAt, owesSince time.Duration
	wonAt              time.Duration
}

func (v *voter) prompt(now time.Duration) bool { return v.round == 0 || now < v.owesSince+OverdueAfter }

type round struct {
	store uint64
	at    time.Duration
	reads []Read
}

// Hold counts a read's response until it is settled, unless the limit has been reached.
func (c *Confirmer) Hold(reading replica.Reading) (Held, bool) {
	size := int64(reading.Response.SizeVT())
	switch {
	case size <= smallResponse:
		size = 0
	case c.held.Add(size)-size >= c.limit:
		c.held.Add(-size)
		return Held{}, false
	}
	return Held{reading, size}, true
}

// take appends the memory of each read to a list.
func (c *Confirmer) take(list []*unsettled, held []Held) []*unsettled {
	for group := range slices.Chunk(held, prefetch.Group) {
		list = c.spareReads.Take(list, len(group))
		room := list[len(list)-len(group):]
		for _, u := range room {
			prefetch.Value(u)
		}
		for i, u := range room {
			u.Held = group[i]
			u.members, u.rangeID, u.term, u.confirmedBy, u.unanswered = u.View.Members, u.Replica.RangeID(), u.View.Term, 0, 0
		}
	}
	return list
}

// prefetchMembers is for reads that are about to be asked about, or counted for.
func prefetchMembers(reads []Read) {
	for _, read := range reads {
		if u := read.unsettled; u != nil { // or the compiler would find that out by a load, and wait for it
			prefetch.Value(&u.tally)
		}
	}
	for _, read := range reads {
		if !read.settled() {
			prefetch.Value(read.members)
		}
	}
}

func (c *Confirmer) release(read *unsettled) {
	if read.held > 0 {
		c.held.Add(-read.held)
	}
}

// Confirm answers the reads once they are confirmed. It does not keep the slice.
func (c *Confirmer) Confirm(held []Held) {
	if len(held) == 0 {
		return
	}
	out, now := newOutcome(), c.host.Mono()
	out.taken = c.take(out.taken, held)
	var few [4]*voter
	asked := few[:0]
	c.mu.Lock()
	for _, u := range out.taken {
		read := Read{u, u.uses}
		var own [4]*voter
		voters := own[:0]
		members := read.members
		for position, m := range members.Members {
			if !members.Voters().Has(position) || m.Incarnation == 0 {
				continue
			}
			if m.Store == c.env.Store { // it passed the gate, so its own word counts in full
				read.confirmedBy = quorum.At(position)
				continue
			}
			read.unanswered |= quorum.At(position)
			at := slices.IndexFunc(asked, func(v *voter) bool { return v.store == m.Store })
			if at < 0 {
				at, asked = len(asked), append(asked, c.voter(m.Store))
			}
			voters = append(voters, asked[at])
		}
		if out.settle(read); !read.settled() {
			read.enlist(voters, now)
		}
	}
	for _, v := range asked {
		if c.ask(v, now, out); len(v.gathered) > 0 {
			c.chaseSoon(now, out)
		}
	}
	c.mu.Unlock()
	c.carryOut(out)
}

func (c *Confirmer) chaseSoon(now time.Duration, out *outcome) {
	if c.chaseAt == 0 {
		c.chaseAt, out.wake = now+ChaseEvery, true
	}
}

// enlist gives the read to all its other voters, and counts on as few as it needs:
// the prompt ones that were last the first to confirm a read, or else on all.
func (read Read) enlist(voters []*voter, now time.Duration) {
	lacking := read.members.Voters().Len() / 2
	slices.SortFunc(voters, func(a, b *voter) int { return cmp.Compare(b.wonAt, a.wonAt) })
	for _, v := range voters {
		if v.gathered = append(v.gathered, read); lacking > 0 && v.prompt(now) {
			v.needed = true
			lacking--
		}
	}
	for _, v := range voters {
		v.needed = v.needed || lacking > 0
	}
}

func (c *Confirmer) voter(store uint64) *voter {
	v := c.voters[store]
	if v == nil {
		v = &voter{store: store}
		c.voters[store] = v
	}
	return v
}

// A question is the memory of a round's batch, until that is sent.
type question struct {
	batch   wire.Batch
	request wire.ReadIndexRequest
}

var spareQuestions = sync.Pool{New: func() any { return new(question) }}

// ask begins a round for what has gathered, unless it is too soon.
func (c *Confirmer) ask(v *voter, now time.Duration, out *outcome) {
	if (v.round != 0 || !v.needed) && now < v.askedAt+GatherFor {
		return
	}
	prefetchMembers(v.gathered)
	reads := slices.DeleteFunc(v.gathered, Read.settled)
	if v.gathered, v.needed = reads, false; len(reads) == 0 {
		return
	}
	if v.round == 0 {
		v.owesSince = now
	}
	q := spareQuestions.Get().(*question)
	claims := q.request.Claims[:0]
	for _, read := range reads {
		claims = append(claims, read.rangeID, read.members.Members[read.members.OnStore(v.store)].Replica, read.term)
	}
	c.lastRound++
	c.rounds[c.lastRound] = round{v.store, now, reads}
	v.gathered, v.spare, v.round, v.askedAt = slices.Grow(v.spare, len(reads)), nil, c.lastRound, now
	*q = question{wire.Batch{To: v.store, ReadIndexRequest: &q.request}, wire.ReadIndexRequest{Round: v.round, Claims: claims}}
	out.questions = append(out.questions, q)
}

// TakeAnswer takes a peer's answer to a round.
func (c *Confirmer) TakeAnswer(from raftgroup.Sender, answer *wire.ReadIndexResponse) {
	now, denied := c.host.Mono(), answer.Denied
	out := newOutcome()
	c.mu.Lock()
	if rd := c.rounds[answer.Round]; rd.store == from.Store {
		delete(c.rounds, answer.Round)
		prefetchMembers(rd.reads)
		allCounted := true
		for position, read := range rd.reads {
			word := from
			if len(denied) > 0 && int(denied[0]) == position {
				denied, word.Incarnation = denied[1:], 0
			}
			counted := out.count(read, word)
			if allCounted = allCounted && counted; !counted && !read.settled() {
				c.doubted, out.suspects = append(c.doubted, read), append(out.suspects, read.Replica)
				c.chaseSoon(now, out)
			}
		}
		v := c.voter(from.Store)
		clear(rd.reads)
		if cap(rd.reads) <= keptReads {
			v.spare = rd.reads[:0]
		}
		if v.owesSince = rd.at; v.round == answer.Round {
			v.round = 0
		}
		if len(out.confirmed) > 0 {
			v.wonAt = now
		}
		if c.ask(v, now, out); !allCounted {
			c.askAll(now, out)
		}
	}
	c.mu.Unlock()
	c.carryOut(out)
}

// askAll turns to every voter that has reads waiting, and forgets those long unused.
func (c *Confirmer) askAll(now time.Duration, out *outcome) {
	for _, store := range slices.Sorted(maps.Keys(c.voters)) {
		v := c.voters[store]
		v.needed = true
		if c.ask(v, now, out); now >= v.askedAt+roundTimeout {
			delete(c.voters, store)
		}
	}
}

// Expire gives up on old rounds, and asks about the reads that one held back.
func (c *Confirmer) Expire(now time.Duration) {
	out := newOutcome()
	c.mu.Lock()
	for _, id := range slices.Sorted(maps.Keys(c.rounds)) {
		if rd := c.rounds[id]; now >= rd.at+roundTimeout+c.env.Peers.Slack(rd.store) {
			delete(c.rounds, id)
			out.giveUp(rd.store, rd.reads)
		}
	}
	c.askAll(now, out)
	c.mu.Unlock()
	c.carryOut(out)
}

// Chase asks about the reads that count on a voter that may have stalled, since
// no later read may come to do so. It returns the earlier of next and its own next time.
func (c *Confirmer) Chase(now, next time.Duration) time.Duration {
	out := newOutcome()
	c.mu.Lock()
	if c.chaseAt != 0 && now >= c.chaseAt {
		c.chaseAt = 0
		for _, store := range slices.Sorted(maps.Keys(c.voters)) {
			v := c.voters[store]
			if c.ask(v, now, out); len(v.gathered) > 0 {
				c.chaseAt = now + ChaseEvery
			}
		}
		if c.doubted = slices.DeleteFunc(c.doubted, out.dropIfOutdated); len(c.doubted) > 0 {
			c.chaseAt = now + ChaseEvery
		}
	}
	if c.chaseAt != 0 {
		next = min(next, c.chaseAt)
	}
	c.mu.Unlock()
	c.carryOut(out)
	return next
}

// Abandon refuses every read that awaits confirmation.
func (c *Confirmer) Abandon() {
	out := newOutcome()
	c.mu.Lock()
	for _, id := range slices.Sorted(maps.Keys(c.rounds)) {
		out.giveUp(c.rounds[id].store, c.rounds[id].reads)
	}
	for _, store := range slices.Sorted(maps.Keys(c.voters)) {
		out.giveUp(store, c.voters[store].gathered)
	}
	clear(c.rounds)
	clear(c.voters)
	c.doubted = nil
	c.mu.Unlock()
	c.carryOut(out)
}

// Held returns the bytes of the larger responses that await confirmation, and their limit.
func (c *Confirmer) Held() (bytes, limit int64) { return c.held.Load(), c.limit }
