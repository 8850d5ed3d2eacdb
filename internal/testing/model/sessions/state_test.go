//go:build !race

package sessions

import "slices"

const (
	nKeys, nSessions, nCalls = 3, 3, 5
	nBatches, nVersions      = 3, 4
	// Only the first nPaired keys can share a range, and a scan reads those.
	nPaired = 2
	// A search goes no further once a timestamp has passed lastTime, since refusals can repeat for ever.
	lastTime = 14
)

// A value lists the calls that have written it, in order. So a write that is lost, repeated or misplaced shows.
// Quiet adds commute, so they are a set. Like all of the state it is made of bytes, which makes it quick to hash.
type value struct {
	writes [nVersions]int8 // each call is counted from 1
	adds   uint8
}

func (v value) after(call int, u use) value {
	if u.quiet() {
		v.adds |= 1 << call
	} else {
		*firstZero(v.writes[:]) = int8(call + 1)
	}
	return v
}

type values [nKeys]value

type use uint8

const (
	unused use = iota
	reads
	// writes adds 1, and debits takes 1 with a floor of 0. Both return the value.
	writes
	debits
	// line marks the keys among which a put chooses as it runs. It changes only one of them.
	line
	// The quiet uses return nothing. Only takes has a floor, which is 0.
	takes
	gives
	spends
)

func (u use) changes() bool { return u >= writes }
func (u use) quiet() bool   { return u >= takes }
func (u use) floored() bool { return u == debits || u == takes }

func (u use) delta() int8 {
	return [...]int8{writes: 1, debits: -1, takes: -1, gives: 1, spends: -1}[u]
}

type kind uint8

const (
	transaction kind = iota
	plainWrite
	// A currentRead is of one key or, while one range has them, of both.
	currentRead
	// A sealedScan is of both keys, wherever they are. A fencedScan puts fences first.
	sealedScan
	fencedScan
)

type call struct {
	kind    kind
	uses    [nKeys]use
	session int
	// named calls have the same request ID, whose record is at their last key.
	named bool
	// A line is chosen by key 0's sequence number, or else by the commit time. A call that guesses begins by locking only the last line.
	byTime, guesses bool
}

func (c call) idKey() (last int) {
	for k, u := range c.uses {
		if u != unused {
			last = k
		}
	}
	return last
}

func (c call) changes() bool { return slices.ContainsFunc(c.uses[:], use.changes) }

// A record is the answer of the call that has had the request ID, and its timestamp.
type record struct {
	at   int8
	seen values
}

type version struct {
	at    int8
	value value
}

// A part is none if it has no grant, and bare if it has no through.
type part struct {
	grant, through int8
	versions       [nBatches]version
	record         record
	// adds is set under an add lock. Each version then has only what it adds.
	adds bool
}

// A lock is none if it has no grant.
type lock struct {
	grant int8
	escrow
	// beside is set if the key had another lock at the grant.
	beside bool
}

// A key's closed, since and fenced are its range's.
type key struct {
	closed, since int8
	fenced        bool
	locks         [nSessions]lock
	versions      [nVersions]version
	record        record
	// deferred adds have applied, and are not versions yet. They are in order.
	deferred [nVersions]version
	// A receipt is stored with each add. Only its contents are searched: the call is its index so that equal states look equal.
	receipts [nCalls]receipt
}

// earliest returns the lock with the first grant, or none.
func (k *key) earliest() (first lock) {
	for _, l := range k.locks {
		if l.grant != 0 && (first.grant == 0 || l.grant < first.grant) {
			first = l
		}
	}
	return first
}

func (k *key) locked() bool { return k.earliest().grant != 0 }

func (k *key) at(ts int8) (v value) {
	for _, version := range k.versions {
		if version.at != 0 && version.at <= ts {
			v = version.value
		}
	}
	return v
}

func (k *key) present() value { return k.at(127) }

type home struct {
	opened, open bool
	kept         [nBatches][nKeys]part
}

// A step is an Exchange for one key, which allows every order that a split could cause.
type step struct {
	part  part
	locks bool
	asks  escrow
}

func (s step) any() bool { return s.locks || s.part.grant != 0 }

type slot struct {
	grant, last int8
	value       value
	record      record
	step        step
	// Under an add lock, value has only the batch's adds.
	escrow
}

type batch struct {
	number int8
	parts  [nKeys]part
	// calls are in the order in which they ran, each counted from 1.
	calls      [nCalls]int8
	unfinished [nBatches]bool
}

type coordinator struct {
	lost, committing bool
	slots            [nKeys]slot
	batch            batch
	// owed is the batch whose part each key's step has, counted from 1.
	owed [nKeys]int8
	// exact is set once an add lock or a guess has proved too small, and the key is then locked exclusively.
	exact [nKeys]bool
	// sequencer is the one that its add locks name.
	sequencer int8
	ticket    ticket
}

// A stray is a copy of a step, an Open or a Commit. It may arrive at any time.
type stray struct {
	what         uint8
	session, key int8
	step         step
	batch        batch
}

const (
	strayStep = 1 + iota
	strayOpen
	strayCommit
)

type phase uint8

const (
	unsent phase = iota
	waiting
	ran
	committed
	answered
)

type progress struct {
	phase phase
	// A transaction ran at a timestamp in a batch, and saw some values. It may wait for one key alone, counted from 1.
	at, batch, obstacle int8
	seen                values
	declined            bool
	// line is the key that its put has chosen.
	line int8
	// addLocks has the grant of each add lock that it ran under.
	addLocks [nKeys]int8
	// A read has found a closed timestamp in each range. A scan has visited and sealed so many keys.
	found           [nKeys]int8
	visited, sealed uint8
	spoiled         bool
	// from is the first entry of the truth's history that a read may return.
	from int8
}

// truth is a store that runs one call at a time. Only the checks read it.
type truth struct {
	history [nCalls + 1]values
	length  int8
	record  record
	// used is the timestamp of the last call that used each key, and resolved the latest that anyone could have been told is complete.
	used, resolved [nKeys]int8
	// excluded is like used, but leaves out the calls under add locks. added has the timestamps and grants of those.
	excluded [nKeys]int8
	added    [nCalls][nKeys]receipt
	// applied is set for each call that has committed, and wrote has what the one with the request ID wrote.
	applied [nCalls]bool
	wrote   [nCalls]values
	first   int8
	// An ordered scenario keeps each call's timestamp, and those that had committed when it was made.
	at        [nCalls]int8
	madeAfter [nCalls]uint8
}

func (t *truth) now() values { return t.history[t.length] }

// A budget is how often each fault may still happen.
type budget struct {
	leaderChanges, suspicions, reshapes, leaps int8
	// A yield gives up a lock that is wanted, an exclusive is asked for where an add lock would do, and a loss is of session 0's home.
	yields, exclusives, losses int8
	// A restart is of the sequencer.
	restarts int8
}

type state struct {
	keys             [nKeys]key
	joined, homeLost bool
	homes            [nSessions]home
	coordinators     [nSessions]coordinator
	// recoveries are the Unlocks that leaders are about to send.
	recoveries [nKeys]stray
	stray      stray
	calls      [nCalls]progress
	// issued is each sequencer's last timestamp.
	issued    [2]int8
	restarted int8
	truth     truth
	budget    budget
}

// rangeOf returns the keys that share one with a key.
func (s *state) rangeOf(k int) []key {
	if s.joined && k < nPaired {
		return s.keys[:nPaired]
	}
	return s.keys[k : k+1]
}

func (s *state) cutOff(session int) bool { return s.homeLost && session == 0 }

func (s *state) raise(k int, ts int8) {
	for i := range s.rangeOf(k) {
		key := &s.rangeOf(k)[i]
		key.closed = max(key.closed, ts)
	}
}

func (s *state) rangeIsLocked(k int) (locked bool) {
	for _, key := range s.rangeOf(k) {
		locked = locked || key.locked()
	}
	return locked
}
