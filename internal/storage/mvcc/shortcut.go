package mvcc

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// shortcut looks up a key that has not changed lately straight in Pebble's tables.
//
// Pebble's iterator searches every memtable and opens a table on every level, which
// is most of the cost of a key that is not cached. The shortcut keeps the tables
// open, and reads only those whose filters have the key.
//
// It knows the tables as they were at the last refresh, when they held every change
// up to a position in Pebble's sequence. Whoever changes what a key reads as notes
// a later position for it, before any reader may depend on that. For such a key,
// and on anything but a plain version found once, it declines, and Pebble is asked.
type shortcut struct {
	// flushed is the position up to which the memtables have been flushed.
	flushed atomic.Int64
	changed *changed

	// mu is held shared during a lookup, so that no table is closed under it.
	mu      sync.RWMutex
	listing listing

	refreshMu sync.Mutex
	// due counts the refreshes that must list the tables again.
	due  atomic.Int32
	open map[uint64]*tableFile
}

// listing is the tables at one moment.
type listing struct {
	through int64 // they hold every change up to this position
	// A stretch begins wherever a table does.
	stretches []stretch
	listed    bool
}

type stretch struct {
	start  []byte
	tables []*table
}

// table is a file, or the part of one that an install has left.
type table struct {
	*tableFile         // nil if only Pebble can read it
	first, last []byte // stored keys
	partial     bool   // if so, what the file has from last on may be gone
}

func newShortcut(size int64) *shortcut {
	s := &shortcut{changed: newChanged(size)}
	s.tablesChanged()
	return s
}

// tablesChanged may be called just before they do, so the first refresh may be too early.
func (s *shortcut) tablesChanged() { s.due.Store(2) }

// seekTables is seek for a version that is in no buffer, unless it declines.
func (f *finder) seekTables(s *shortcut, hash uint64, key []byte) (ts int64, ok bool) {
	if !s.mu.TryRLock() {
		return 0, false
	}
	defer s.mu.RUnlock()
	l := &s.listing
	if !l.listed || s.changed.since(l.through, hash, key) {
		return 0, false
	}
	prefix := f.target[:len(f.target)-timestampSize]
	after := sort.Search(len(l.stretches), func(i int) bool { return bytes.Compare(l.stretches[i].start, prefix) > 0 })
	if after == 0 {
		return 0, true
	}
	// The latest entry counts. If two tables have it, only Pebble knows which prevails.
	plain := true
	for _, t := range l.stretches[after-1].tables {
		if t.tableFile != nil && !t.mayHave(prefix) || bytes.Compare(t.last, prefix) < 0 {
			continue
		}
		if t.tableFile == nil {
			return 0, false
		}
		if found, isPlain, err := t.seek(f, ts); err != nil {
			return 0, false
		} else if found > 0 && found >= ts {
			ts, plain = found, isPlain && found > ts
		}
	}
	return ts, plain
}

// refreshShortcut lists the tables again, if they have changed.
func (e *Engine) refreshShortcut() {
	s := e.shortcut
	s.refreshMu.Lock()
	defer s.refreshMu.Unlock()
	if s.due.Load() == 0 {
		return
	}
	s.due.Add(-1)
	through := s.flushed.Load()
	levels, err := e.db.SSTables()
	if err != nil {
		return // the last listing is still good
	}
	infos := slices.Concat(levels...)
	slices.SortFunc(infos, func(a, b pebble.SSTableInfo) int { return bytes.Compare(startOf(a), startOf(b)) })

	next, open, room := listing{through: through, listed: true}, map[uint64]*tableFile{}, e.opts.shortcutBytes()
	var overlapping []*table
	for _, info := range infos {
		number := uint64(info.BackingSSTNum)
		file, seen := open[number]
		if !seen && room > 0 {
			if file, seen = s.open[number]; !seen {
				file = e.openTable(info)
			}
			open[number], room = file, room-file.memory()
		}
		start := startOf(info)
		overlapping = slices.DeleteFunc(overlapping, func(t *table) bool { return bytes.Compare(t.last, start) < 0 })
		overlapping = append(overlapping, &table{file, info.Smallest.UserKey, info.Largest.UserKey, info.Virtual})
		next.stretches = append(next.stretches, stretch{start, slices.Clone(overlapping)})
	}
	s.replace(next, open)
}

// startOf returns a table's first key without its timestamp.
func startOf(info pebble.SSTableInfo) []byte {
	return info.Smallest.UserKey[:prefixLen(info.Smallest.UserKey)]
}

// replace puts a listing in use, and closes the files that it does not need.
func (s *shortcut) replace(next listing, open map[uint64]*tableFile) {
	s.mu.Lock()
	s.listing = next
	s.mu.Unlock()
	for number, file := range s.open {
		if open[number] == nil {
			file.close()
		}
	}
	s.open = open
	s.changed.forgetThrough(next.through)
}
