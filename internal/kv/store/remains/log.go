package remains

import (
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// lentAtOnce is about how many bytes of entries one answer has.
const lentAtOnce = 4 << 20

// Log is the files of a log that nothing writes any more, from which a salvage borrows.
type Log struct {
	FS vfs.FS
	// Dir is the log's folder. Frames that another store wrote are passed over.
	Dir   string
	Store uint64

	mu      sync.Mutex
	byStore map[uint64][]*raftlog.Stretch
}

func (l *Log) read() (_ []*raftlog.Stretch, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byStore == nil {
		l.byStore, err = raftlog.ReadStretches(Lenient(l.FS), l.Dir)
	}
	return l.byStore[l.Store], err
}

// eachSound visits the entries from an index on that are as they were proposed.
func eachSound(s *raftlog.Stretch, from uint64, visit func(*salvage.Entry) bool) error {
	return s.Each(from, func(index uint64, data []byte) bool {
		e, sound := raftgroup.ReadEntry(rangestate.Position{Index: index, Term: s.Term(index)}, data)
		return !sound || visit(&salvage.Entry{Index: index, Term: e.Term, Change: e.Change, Writes: e.Writes})
	})
}

func (l *Log) outline() (all []*salvage.Stretch, _ error) {
	stretches, err := l.read()
	for i := 0; i < len(stretches) && err == nil; i++ {
		s := stretches[i]
		var open *salvage.Stretch
		before, plain := &salvage.Entry{Index: s.First() - 1, Term: s.TermBefore}, false
		err = eachSound(s, s.First(), func(e *salvage.Entry) bool {
			follows := e.Index == before.Index+1
			if open == nil || !follows {
				open = &salvage.Stretch{Range: s.Range, Committed: s.Commit}
				if all = append(all, open); follows {
					open.TermBefore = before.Term
				}
			} else if plain { // it was there only as the last
				open.Outline = open.Outline[:len(open.Outline)-1]
			}
			plain = len(open.Outline) > 0 && e.Change == nil && e.Term == before.Term
			open.Outline, open.Bytes = append(open.Outline, e), open.Bytes+int64(len(e.Writes))
			before, e.Writes = e, nil
			return true
		})
	}
	return all, err
}

func (l *Log) entries(loan *salvage.Loan) (entries []*salvage.Entry, _ error) {
	stretches, err := l.read()
	last, size := loan.Last.GetIndex(), 0
	for _, s := range stretches {
		if s.Range == loan.Range && s.First() <= loan.First && loan.First <= last && last <= s.Last() && s.Term(last) == loan.Last.Term && entries == nil && err == nil {
			err = eachSound(s, loan.First, func(e *salvage.Entry) bool {
				if e.Index != loan.First+uint64(len(entries)) {
					return false
				}
				entries, size = append(entries, e), size+len(e.Writes)
				return e.Index < last && size < lentAtOnce
			})
		}
	}
	return entries, err
}

// Writers returns the stores that have frames in the log.
func (l *Log) Writers() ([]uint64, error) {
	_, err := l.read()
	return slices.Sorted(maps.Keys(l.byStore)), err
}

// BeginsAt reports whether one of a range's stretches has its first entry at an index. It follows Writers.
func (l *Log) BeginsAt(rangeID, index uint64) bool {
	return slices.ContainsFunc(l.byStore[l.Store], func(s *raftlog.Stretch) bool { return s.Range == rangeID && s.First() == index })
}
