package pointread

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/striped"
	"github.com/seamkv/seam/internal/storage/enginefs"
)

// maxDeleted is how many collected versions of a key a lookup steps over before it declines.
const maxDeleted = 4

// Tables is the direct table reader. It looks up a key straight in Pebble's tables.
//
// Pebble's iterator opens a table on every level, which is most of the cost of a key that
// is not cached. This keeps the tables open, each with a filter and an index in memory. So
// a key that is nowhere seldom costs a read, and any other costs about one.
//
// It knows the tables as they were at the last refresh, and nothing of the memtables. Whoever
// changes what they hold refreshes it, before any reader may depend on that. In a span that
// a table clears, and on any error, it declines, and Pebble is asked.
type Tables struct {
	config TablesConfig
	schema *colblk.KeySchema
	// deleting counts the deletions that Pebble may have, though they are not yet listed.
	deleting atomic.Int32
	listing  atomic.Pointer[listing]

	blockReads   striped.Counter
	summaryBytes atomic.Int64
	sampled      atomic.Int64 // lookups, since the last listing

	refreshMu sync.Mutex
	// due counts the refreshes that must list the tables again.
	due     atomic.Int32
	retired []*listing
	closed  bool
}

// TablesConfig says where the tables are, and how they are written.
type TablesConfig struct {
	FS       vfs.FS
	Dir      string
	EngineID enginefs.EngineID
	// Options are Pebble's, after Prepare. Its comparer must split a key before the
	// timestamp, which has a fixed length and sorts newest first.
	Options *pebble.Options
	// TimestampOf returns a stored key's timestamp, which is positive.
	TimestampOf func(stored []byte) int64
	// Damaged is told of a table whose filter, index or footer is.
	Damaged func(error)
	// SummaryBytes is the most memory for the tables' filters and indexes.
	SummaryBytes int64
	// EachAtOnce calls a function for each number below n, several at a time. It serves the first listing.
	EachAtOnce func(n int, fn func(i int) error) error
}

// NewTables returns a reader that declines everything until Refresh.
func NewTables(config TablesConfig) *Tables {
	s := &Tables{config: config, schema: config.Options.KeySchemas[config.Options.KeySchema]}
	s.replace(new(listing))
	s.Reshaped()
	return s
}

// Reshaped tells that the set of tables changes. It may be called just before it does, so
// the first refresh may be too early.
func (s *Tables) Reshaped() { s.due.Store(2) }

// Deleting tells that Pebble is about to be given deletions which nothing lies over. Call done after the next Refresh.
func (s *Tables) Deleting() (done func()) {
	s.deleting.Add(1)
	return func() { s.deleting.Add(-1) }
}

// SummaryBytes is the memory that the filters and indexes take.
func (s *Tables) SummaryBytes() int64 { return s.summaryBytes.Load() }

// BlockReads counts the blocks that lookups have read, from the kernel's cache or the disk.
func (s *Tables) BlockReads() int64 { return s.blockReads.Load() }

// Close closes the tables, for good. No lookup may be under way.
func (s *Tables) Close() {
	s.refreshMu.Lock()
	defer s.refreshMu.Unlock()
	s.closed = true
	s.replace(new(listing))
	s.closeUnused()
}

// Lookup holds the buffers of a search for one entry.
type Lookup struct {
	// Target is the stored key to begin at, and Found the value of the entry that was found.
	Target, Found []byte
	// NoWait makes Seek decline rather than wait for the disk. Either way it
	// sets Cold if it needs a block that is not in memory.
	NoWait, Cold bool

	cursor     tableCursor
	from, best []byte
}

// Seek finds the first entry at or after the target that differs from it only in its
// timestamp, and returns that, or 0. It may decline.
func (s *Tables) Seek(f *Lookup) (ts int64, ok bool) {
	l, stripe := s.listing.Load(), striped.Of(f)
	for !l.pins.PinBriefly(stripe) {
		l = s.listing.Load()
	}
	defer l.pins.UnpinBriefly(stripe)
	if !l.listed {
		return 0, false
	}
	prefix := f.Target[:s.config.Options.Comparer.Split(f.Target)]
	probes, hash := l.probes.At(prefix), filterHash(prefix)
	if hash%askedSample == 0 {
		s.sample(probes)
	}
	f.cursor.noWait = f.NoWait
	defer s.account(f)
	f.from = append(f.from[:0], f.Target...)
	for range maxDeleted {
		ts, deleted, err := s.latest(f, probes, prefix, hash)
		if !deleted || err != nil {
			return ts, err == nil
		}
		f.from = append(append(f.from[:0], f.best...), 0)
	}
	return 0, false
}

// latest finds the latest entry with a prefix, from f.from on. It cannot stop at the first
// table that has one, since a compaction may cut between two versions and move the newer down.
func (s *Tables) latest(f *Lookup, probes []probe, prefix []byte, hash uint64) (ts int64, deleted bool, err error) {
	c := &f.cursor
	for i := range probes { // so that they wait for memory together
		probes[i].prefetch(hash)
	}
	for i := range probes {
		t := probes[i].table
		if !probes[i].mayHave(hash) || t.endsBefore(prefix) {
			continue
		}
		if t.file == nil {
			return 0, false, errNotPlain
		}
		found, err := c.seekPrefix(s, t, f.from, prefix, ts)
		if err != nil {
			return 0, false, err
		}
		if found && s.config.TimestampOf(c.key) > ts {
			ts, deleted = s.config.TimestampOf(c.key), c.deletion
			f.best, f.Found = append(f.best[:0], c.key...), append(f.Found[:0], c.value...)
		}
	}
	return ts, deleted, nil
}

func (s *Tables) sample(probes []probe) {
	s.sampled.Add(1)
	for _, p := range probes {
		if file := p.table.file; file != nil {
			file.demand.asked.Add(1)
		}
	}
}

func (s *Tables) account(f *Lookup) {
	c := &f.cursor
	if c.reads > 0 {
		s.blockReads.Add(striped.Of(f), c.reads)
	}
	f.Cold, c.cold, c.reads = f.Cold || c.cold, false, 0
}
