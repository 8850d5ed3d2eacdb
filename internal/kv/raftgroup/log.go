package raftgroup

import (
	"math"
	"sort"
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// Log is one replica's copy of its range's log, with its term and its vote, and how far the log is committed, synced and applied.
// It knows nothing of the other replicas. While Raft runs, its indexes stand in this order:
//
//	firstIndex-1 <= durable <= applied <= stable <= lastIndex
//	                           applied <= meta.Commit
//
// So an entry is applied only once it is committed and synced here (R34), and is dropped only once the engine no longer needs it (R17).
type Log struct {
	shared
	*wiring
	entries *raftlog.Range
	// meta has the term, the vote and the commit index.
	meta raftlog.Meta
	// stable is the index up to which the log is synced.
	stable uint64
	// applied is the last entry taken. durable is the index up to which its effects would survive a power cut.
	applied rangestate.Position
	durable uint64
	// kept is the index up to which the leader says that nobody needs the log.
	kept uint64
	// changes are the structural entries after applied.
	changes []loggedChange
	// takenBytes is what the entries taken in this turn weigh.
	takenBytes int
	// mark is where the applied position is left for the next process, or nil.
	mark *atomic.Uint64
	// endTerm and endIndex are where the log ends, for operators' commands.
	endTerm, endIndex atomic.Uint64
	// runs counts the times that Raft has started. cuts counts those too, and the times that the log has lost its tail.
	runs, cuts uint32
	// open is set while Raft runs, and commitOwed while the host owes a call of SaveCommit.
	open, commitOwed bool
}

// shared is what a read uses of a log, on any goroutine.
type shared struct {
	// committed is the commit index. It is stored before any message reveals it.
	committed atomic.Uint64
	// promised is the term. It is stored before any vote is sent.
	promised atomic.Uint64
}

// noPromise is the term of a replica that confirms no leader's reads.
const noPromise = math.MaxUint64

func (l *Log) firstIndex() uint64 { return l.entries.FirstIndex() }
func (l *Log) lastIndex() uint64  { return l.entries.LastIndex() }

// term returns that of an entry from firstIndex-1 to lastIndex, and false for any other.
func (l *Log) term(index uint64) (term uint64, ok bool) { return l.entries.Term(index) }

func (l *Log) lastEntry() *wire.Position {
	last := l.lastIndex()
	term, _ := l.term(last)
	return &wire.Position{Index: last, Term: term}
}

func (l *Log) hasEntry(index, term uint64) bool {
	held, ok := l.term(index)
	return ok && held == term
}

// holds reports whether the log has the entry, or has applied past it.
func (l *Log) holds(at *wire.Position) bool {
	return at.Index <= l.meta.Commit || l.hasEntry(at.Index, at.Term)
}

// lastUpToTerm returns the last entry up to an index whose term is no later than the given
// one. No entry after it can match a log that has that term at the index. Where the
// log is truncated it returns an index before its start, and term 0.
func (l *Log) lastUpToTerm(index, term uint64) (lastIndex, lastTerm uint64) {
	lastIndex = index - uint64(sort.Search(int(index), func(back int) bool {
		held, _ := l.term(index - uint64(back))
		return held <= term
	}))
	lastTerm, _ = l.term(lastIndex)
	return lastIndex, lastTerm
}

// read appends entries to dst, as raftlog does. If the disk fails it stops the store, and returns none.
func (l *Log) read(dst [][]byte, lo, hi, maxSize uint64) [][]byte {
	entries, err := l.entries.Entries(dst, lo, hi, maxSize)
	if err != nil {
		l.host.Fail(err)
	}
	return entries
}

// End may be called from anywhere. It is exact only while the log stands still.
func (l *Log) End() (term, index uint64) { return l.endTerm.Load(), l.endIndex.Load() }

func (l *Log) setEnd(term, index uint64) {
	if l.endIndex.Store(index); l.endTerm.Load() != term {
		l.endTerm.Store(term)
	}
}

// promise sets the term and the vote. The messages that rely on them wait for the log (R34).
func (l *Log) promise(term, vote uint64) {
	if invariant.Thorough {
		l.assert(term > l.meta.Term || term == l.meta.Term && l.meta.Vote == 0, "a term or a vote is taken back")
	}
	l.meta.Term, l.meta.Vote = term, vote
	l.promised.Store(term)
	l.saveMeta()
}

// ConfirmsTerm answers a leader's ReadIndex (R2): it reports whether the replica has so far
// voted in no term after the given one. It may be called from anywhere.
func (l *Log) ConfirmsTerm(term uint64) bool { return l.promised.Load() <= term }

// Promised returns the latest term in which the replica may have voted, or false if it
// takes no part in its range. It may be called from anywhere.
func (l *Log) Promised() (term uint64, ok bool) {
	term = l.promised.Load()
	return term, term != noPromise
}

func (l *Log) saveMeta() { l.host.LogBatch().SetMeta(l.entries, l.meta) }
