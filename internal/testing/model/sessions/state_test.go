//go:build !race

package sessions

const (
	nKeys, nSessions, nCalls = 2, 2, 4
	nBatches, nVersions      = 3, 4
	// idKey has the record of the one request ID.
	idKey = 1
	// A search goes no further once a timestamp has passed lastTime, since refusals can repeat for ever.
	lastTime = 14
)

// A value lists the calls that have written it, in order. So a write that is lost, repeated or misplaced shows.
type value uint16

func (v value) after(call int) value { return v*8 + value(call) + 1 }

type values [nKeys]value

type use uint8

const (
	unused use = iota
	reads
	writes
)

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
	// named calls have the same request ID.
	named bool
}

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
	versions       [nCalls]version
	record         record
}

type lock struct{ session, grant int8 }

// A key's closed, since and fenced are its range's.
type key struct {
	closed, since int8
	fenced        bool
	lock          lock
	versions      [nVersions]version
	record        record
}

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
}

func (s step) any() bool { return s.locks || s.part.grant != 0 }

type slot struct {
	grant, last int8
	value       value
	record      record
	step        step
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
	// applied is set for each call that has committed, and wrote has what the one with the request ID wrote.
	applied [nCalls]bool
	wrote   [nCalls]values
	first   int8
}

func (t *truth) now() values { return t.history[t.length] }

// A budget is how often each fault may still happen.
type budget struct{ leaderChanges, suspicions, reshapes, leaps int8 }

type state struct {
	keys         [nKeys]key
	joined       bool
	homes        [nSessions]home
	coordinators [nSessions]coordinator
	// recoveries are the Unlocks that leaders are about to send.
	recoveries [nKeys]stray
	stray      stray
	calls      [nCalls]progress
	truth      truth
	budget     budget
}

// rangeOf returns the keys that share one with a key.
func (s *state) rangeOf(k int) []key {
	if s.joined {
		return s.keys[:]
	}
	return s.keys[k : k+1]
}

func (s *state) raise(k int, ts int8) {
	for i := range s.rangeOf(k) {
		key := &s.rangeOf(k)[i]
		key.closed = max(key.closed, ts)
	}
}

func (s *state) rangeIsLocked(k int) (locked bool) {
	for _, key := range s.rangeOf(k) {
		locked = locked || key.lock.grant != 0
	}
	return locked
}
