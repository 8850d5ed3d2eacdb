package pointread

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/keys"
)

// Tables is the direct table reader. It looks up a key that has not changed lately
// straight in Pebble's tables.
//
// Pebble's iterator searches every memtable and opens a table on every level, which
// is most of the cost of a key that is not cached. This keeps the tables
// open, and reads only those whose filters have the key.
//
// It knows the tables as they were at the last refresh, when they held every change
// up to a position in Pebble's sequence. Whoever changes what a key reads as notes
// a later position for it, before any reader may depend on that. For such a key,
// and on anything but a plain version found once, it declines, and Pebble is asked.
type Tables struct {
	config TablesConfig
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

// TablesConfig says where the tables are, and how they are written.
type TablesConfig struct {
	FS  vfs.FS
	Dir string
	// Options are Pebble's. Its comparer must split a key before the timestamp, which
	// has a fixed length and sorts newest first.
	Options *pebble.Options
	// TimestampOf returns a stored key's timestamp, which is positive.
	TimestampOf func(stored []byte) int64
	// OpenBytes is the most that open tables may take out of Pebble's cache, and
	// ChangedBytes is the size of the record of changed keys.
	OpenBytes, ChangedBytes int64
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

// NewTables returns a reader that declines everything until Refresh.
func NewTables(config TablesConfig) *Tables {
	s := &Tables{config: config, changed: newChanged(config.ChangedBytes)}
	s.Reshaped()
	return s
}

// Reshaped tells that the set of tables changes. It may be called just before it does, so
// the first refresh may be too early.
func (s *Tables) Reshaped() { s.due.Store(2) }

// Flushed tells that the tables hold every change up to a position. One goroutine calls it at a time.
func (s *Tables) Flushed(position int64) { s.flushed.Store(max(s.flushed.Load(), position)) }

// KeysChanged tells of changes to some keys, no later than a position.
func (s *Tables) KeysChanged(position int64, hashes ...uint64) {
	s.changed.noteKeys(position, hashes...)
}

// SpanChanged tells of a change to a whole span, no later than a position.
func (s *Tables) SpanChanged(span keys.Span, position int64) { s.changed.noteSpan(span, position) }

// Close closes the tables.
func (s *Tables) Close() { s.replace(listing{}, nil) }

// Lookup holds the buffers of a search for one entry.
type Lookup struct {
	// Target is the stored key to begin at, and Found the value of the entry that was found.
	Target, Found []byte
	// NoWait makes Seek decline rather than wait for the disk. Either way it
	// sets Cold if it needs a block that is not in memory.
	NoWait, Cold bool
}

// Seek finds the first entry at or after the target that differs from it only in its
// timestamp, and returns that, or 0. The key and its hash are the user's. It may decline.
func (s *Tables) Seek(f *Lookup, hash uint64, key []byte) (ts int64, ok bool) {
	if !s.mu.TryRLock() {
		return 0, false
	}
	defer s.mu.RUnlock()
	l := &s.listing
	if !l.listed || s.changed.since(l.through, hash, key) {
		return 0, false
	}
	prefix := f.Target[:s.config.Options.Comparer.Split(f.Target)]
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
		if found, isPlain, err := t.seek(f, prefix, ts); err != nil {
			return 0, false
		} else if found > 0 && found >= ts {
			ts, plain = found, isPlain && found > ts
		}
	}
	return ts, plain
}

// Refresh lists the tables again, if they have changed.
func (s *Tables) Refresh(db *pebble.DB) {
	s.refreshMu.Lock()
	defer s.refreshMu.Unlock()
	if s.due.Load() == 0 {
		return
	}
	s.due.Add(-1)
	through := s.flushed.Load()
	levels, err := db.SSTables()
	if err != nil {
		return // the last listing is still good
	}
	infos := slices.Concat(levels...)
	slices.SortFunc(infos, func(a, b pebble.SSTableInfo) int { return bytes.Compare(s.startOf(a), s.startOf(b)) })

	next, open, room := listing{through: through, listed: true}, map[uint64]*tableFile{}, s.config.OpenBytes
	var overlapping []*table
	for _, info := range infos {
		number := uint64(info.BackingSSTNum)
		file, seen := open[number]
		if !seen && room > 0 {
			if file, seen = s.open[number]; !seen {
				file = openTable(&s.config, info)
			}
			open[number], room = file, room-file.memory()
		}
		start := s.startOf(info)
		overlapping = slices.DeleteFunc(overlapping, func(t *table) bool { return bytes.Compare(t.last, start) < 0 })
		overlapping = append(overlapping, &table{file, info.Smallest.UserKey, info.Largest.UserKey, info.Virtual})
		next.stretches = append(next.stretches, stretch{start, slices.Clone(overlapping)})
	}
	s.replace(next, open)
}

// startOf returns a table's first key without its timestamp.
func (s *Tables) startOf(info pebble.SSTableInfo) []byte {
	return info.Smallest.UserKey[:s.config.Options.Comparer.Split(info.Smallest.UserKey)]
}

// replace puts a listing in use, and closes the files that it does not need.
func (s *Tables) replace(next listing, open map[uint64]*tableFile) {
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
