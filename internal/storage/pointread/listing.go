package pointread

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/striped"
)

// openedPerRefresh bounds the bytes of the tables that one refresh opens, of which it reads up to a twentieth.
const openedPerRefresh = 4 << 30

// listing is the tables at one moment. It is immutable.
type listing struct {
	listed bool
	// A stretch begins wherever a table does.
	stretches []stretch
	// probes has the stretches' tables again, laid out for a lookup.
	probes *keys.Map[[]probe]
	files  map[string]*tableFile // by name
	byID   map[tableID]*tableFile
	// Tables owns it while it is the latest.
	pins striped.Pins
}

type stretch struct {
	start []byte
	first *table // the one that begins there
	// tables begins with the one that prevails, should several have the same stored key.
	tables []*table
}

// table is a file, the part of one that an install has left, or a span that only Pebble can read.
type table struct {
	file        *tableFile // nil for the last kind
	first, last []byte     // stored keys
	partial     bool
	open        bool // last is the first key after it
	rank        int
}

// A probe is all that a lookup needs of a table that lacks its key. The zero filter may have any.
type probe struct {
	filter
	table *table
}

func probesOf(stretches []stretch) *keys.Map[[]probe] {
	pieces := make([]keys.Piece[[]probe], 1, len(stretches)+1)
	for _, s := range stretches {
		probes := make([]probe, len(s.tables))
		for i, t := range s.tables {
			if probes[i].table = t; t.file != nil {
				probes[i].filter = t.file.filter
			}
		}
		if !bytes.Equal(pieces[len(pieces)-1].Start, s.start) {
			pieces = append(pieces, keys.Piece[[]probe]{Span: keys.Span{Start: s.start}})
		}
		pieces[len(pieces)-1].Value = probes
	}
	return keys.MapOf(pieces)
}

func (t *table) endsBefore(key []byte) bool {
	order := bytes.Compare(t.last, key)
	return order < 0 || order == 0 && t.open
}

// stretchOf returns the position of the stretch that has a key, or -1 if it is before them all.
func (l *listing) stretchOf(key []byte) int {
	return sort.Search(len(l.stretches), func(i int) bool { return bytes.Compare(l.stretches[i].start, key) > 0 }) - 1
}

// fileWith returns the listed table that has a property, or nil. Pebble asks about blocks too.
func (l *listing) fileWith(property []byte) *tableFile {
	if len(property) != tablePropertySize {
		return nil
	}
	return l.byID[tableID(property[blockPropertySize:])]
}

// pin returns the latest listing, whose files stay open until it is unpinned.
func (s *Tables) pin() *listing {
	for {
		if l := s.listing.Load(); l.pins.Pin() {
			return l
		}
	}
}

func (l *listing) unpin() { l.pins.Unpin() }

// Refresh lists the tables again, if they have changed.
func (s *Tables) Refresh(db *pebble.DB) {
	s.refreshMu.Lock()
	defer s.refreshMu.Unlock()
	defer s.closeUnused()
	if s.due.Load() <= 0 || s.closed {
		return
	}
	s.due.Add(-1)
	levels, err := db.SSTables()
	if err != nil {
		return // the last listing is still good
	}
	slices.Reverse(levels[0]) // the newest first
	next := &listing{listed: true, files: s.openFiles(levels), byID: map[tableID]*tableFile{}}
	var tables []*table
	for rank, info := range slices.Concat(levels...) {
		file := next.files[fileName(info)]
		t := &table{file: file, first: info.Smallest.UserKey, last: info.Largest.UserKey, partial: info.Virtual, open: info.Largest.IsExclusiveSentinel(), rank: rank}
		if file == nil {
			tables = append(tables, t)
			continue
		}
		if file.hasKeys() {
			next.byID[file.id] = file
			tables = append(tables, t)
		}
		for _, span := range file.cleared {
			tables = append(tables, &table{first: span.Start, last: span.End, open: true, rank: rank})
		}
	}
	next.stretches = s.stretches(tables)
	next.probes = probesOf(next.stretches)
	s.replace(next)
}

func fileName(info pebble.SSTableInfo) string { return info.BackingSSTNum.String() + ".sst" }

// openFiles returns the files that there is room for, from the top level down. It opens one
// anew if its filter must be narrower, or can be much wider.
func (s *Tables) openFiles(levels [][]pebble.SSTableInfo) map[string]*tableFile {
	old, files := s.listing.Load().files, map[string]*tableFile{}
	widths := s.planWidths(levels, old)
	ahead := s.openAhead(slices.Concat(levels...), widths)
	room, toOpen := s.config.SummaryBytes, int64(openedPerRefresh)
	for i, info := range slices.Concat(levels...) {
		name := fileName(info)
		file := old[name]
		switch {
		case files[name] != nil, room <= 0:
			continue
		case file != nil && (!file.hasKeys() || file.filter.width <= widths[i] && widths[i] <= file.filter.width+1):
		case ahead[name] != nil:
			file, toOpen = ahead[name], toOpen-int64(info.Size)
			delete(ahead, name)
		case toOpen <= 0:
			s.Reshaped()
		default:
			file, toOpen = cmp.Or(openTable(&s.config, name, widths[i], file), file), toOpen-int64(info.Size)
		}
		if file != nil {
			files[name], room = file, room-file.bytes()
		}
	}
	for _, file := range ahead {
		file.close()
	}
	s.summaryBytes.Store(s.config.SummaryBytes - room)
	return files
}

// openAhead opens the tables of the first listing together. Later ones are opened one by one, which leaves the cores to requests.
func (s *Tables) openAhead(infos []pebble.SSTableInfo, widths []int) map[string]*tableFile {
	if s.listing.Load().listed {
		return nil
	}
	var first []int
	ahead, toOpen := map[string]*tableFile{}, min(openedPerRefresh, 16*s.config.SummaryBytes)
	for i := 0; i < len(infos) && toOpen > 0; i++ {
		if _, listed := ahead[fileName(infos[i])]; !listed {
			ahead[fileName(infos[i])], first, toOpen = nil, append(first, i), toOpen-int64(infos[i].Size)
		}
	}
	opened := make([]*tableFile, len(first))
	_ = s.config.EachAtOnce(len(first), func(n int) error { // it has no error but fn's
		opened[n] = openTable(&s.config, fileName(infos[first[n]]), widths[first[n]], nil)
		return nil
	})
	for n, file := range opened {
		if ahead[fileName(infos[first[n]])] = file; file == nil {
			delete(ahead, fileName(infos[first[n]]))
		}
	}
	return ahead
}

func (s *Tables) stretches(tables []*table) (stretches []stretch) {
	startOf := func(t *table) []byte { return t.first[:s.config.Options.Comparer.Split(t.first)] }
	slices.SortFunc(tables, func(a, b *table) int { return bytes.Compare(startOf(a), startOf(b)) })
	var overlapping []*table
	for _, t := range tables {
		start := startOf(t)
		overlapping = append(slices.DeleteFunc(overlapping, func(t *table) bool { return t.endsBefore(start) }), t)
		slices.SortFunc(overlapping, func(a, b *table) int { return a.rank - b.rank })
		stretches = append(stretches, stretch{start, t, slices.Clone(overlapping)})
	}
	return stretches
}

// replace puts a listing in use.
func (s *Tables) replace(next *listing) {
	for _, file := range next.files {
		file.listings++
	}
	next.pins.Own()
	if old := s.listing.Swap(next); old != nil {
		old.unpin()
		s.retired = append(s.retired, old)
	}
}

// closeUnused closes the files that only listings which are over have.
func (s *Tables) closeUnused() {
	s.retired = slices.DeleteFunc(s.retired, func(l *listing) bool {
		if l.pins.Pinned() {
			return false
		}
		for _, file := range l.files {
			if file.listings--; file.listings == 0 {
				file.close()
			}
		}
		return true
	})
}
