package pointread

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// errNeedsPebble ends the direct part of a Merge.
var errNeedsPebble = errors.New("pointread: only Pebble can tell what is there")

// maxMergedBlock bounds a Merge's memory, which is a block for each table. Pebble's iterators share theirs.
const maxMergedBlock = 256 << 10

// Merge walks forward through a span, as one of Pebble's iterators would. It reads the listed
// tables itself, which costs a third as much for each level. The caller lays over it whatever
// Pebble has been given since the listing, or tells of that by Deleting.
//
// Whatever is odd (a span that a table clears, a huge block, any error) makes it go on with
// Pebble's iterator, which has until then read nothing.
type Merge struct {
	tables  *Tables
	listing *listing
	it      *pebble.Iterator
	upper   []byte
	// direct is set until the iterator takes over, which it would do at from.
	direct bool
	from   []byte

	// cursors are in the order of their keys, and then of their ranks.
	cursors []*mergeCursor
	// stretch is the first whose table has no cursor yet, or -1 before the first seek.
	stretch int
	spare   []*mergeCursor
	steps   int
}

type mergeCursor struct {
	tableCursor
	table *table
}

// checkSize returns errNeedsPebble once the cursor has read a huge block.
func (c *mergeCursor) checkSize() error {
	if max(cap(c.stored), cap(c.plain)) > maxMergedBlock {
		return errNeedsPebble
	}
	return nil
}

// Cursors have a pool of their own. Each has room for the largest block that it has read,
// which a Merge must not keep while its scan waits for a turn.
var (
	merges       = sync.Pool{New: func() any { return new(Merge) }}
	mergeCursors = sync.Pool{New: func() any { return new(mergeCursor) }}
)

// NewMerge is to be followed by opening an iterator, and then by Start or Close.
func (s *Tables) NewMerge() *Merge {
	m := merges.Get().(*Merge)
	m.tables, m.listing, m.steps = s, s.pin(), 0
	return m
}

// Start takes an iterator that ends before a stored key. The caller closes it, and then the Merge.
func (m *Merge) Start(it *pebble.Iterator, upper []byte) {
	m.it, m.upper, m.stretch = it, upper, -1
	m.direct = m.listing.listed && m.tables.deleting.Load() == 0 && m.tables.listing.Load() == m.listing
}

// Close lets go of the tables.
func (m *Merge) Close() {
	m.dropCursors()
	for _, c := range m.spare {
		if c.checkSize() == nil {
			mergeCursors.Put(c)
		}
	}
	m.spare = slices.Delete(m.spare, 0, len(m.spare))
	m.listing.unpin()
	m.tables, m.listing, m.it = nil, nil, nil
	merges.Put(m)
}

func (m *Merge) dropCursors() {
	for len(m.cursors) > 0 {
		m.drop(len(m.cursors) - 1)
	}
}

// Key and ValueAndErr are valid until the next move, if the last returned true.
func (m *Merge) Key() []byte {
	if !m.direct {
		return m.it.Key()
	}
	return m.cursors[0].key
}

// ValueAndErr returns the value that goes with Key.
func (m *Merge) ValueAndErr() ([]byte, error) {
	if !m.direct {
		return m.it.ValueAndErr()
	}
	return m.cursors[0].value, nil
}

// Error says why a move returned false, unless that was the end.
func (m *Merge) Error() error { return m.it.Error() }

// Steps counts the entries that were passed in the listed tables, dead or alive.
func (m *Merge) Steps() int { return m.steps }

// SeekGE moves to the first entry at or after a stored key, which must be within the bounds.
func (m *Merge) SeekGE(key []byte) bool {
	if !m.direct {
		return m.it.SeekGE(key)
	}
	onward := m.stretch >= 0 && bytes.Compare(key, m.from) >= 0
	m.from = append(m.from[:0], key...)
	if !onward {
		return m.settle(m.begin())
	}
	var err error
	for err == nil && len(m.cursors) > 0 && bytes.Compare(m.cursors[0].key, key) < 0 {
		err = m.seek(0)
	}
	return m.settle(err)
}

// Next moves on by one entry.
func (m *Merge) Next() bool {
	if !m.direct {
		return m.it.Next()
	}
	m.from = append(append(m.from[:0], m.cursors[0].key...), 0)
	return m.settle(m.next(0))
}

// begin opens a cursor on each table that reaches across m.from.
func (m *Merge) begin() error {
	m.dropCursors()
	var tables []*table
	if m.stretch = m.listing.stretchOf(m.from) + 1; m.stretch > 0 {
		tables = m.listing.stretches[m.stretch-1].tables
	}
	var cold []*table // the levels wait for the disk together
	for _, t := range tables {
		if err := m.open(t, true); errors.Is(err, errWouldWait) {
			cold = append(cold, t)
		} else if err != nil {
			return err
		}
	}
	for _, t := range cold {
		if err := m.open(t, false); err != nil {
			return err
		}
	}
	return nil
}

func (m *Merge) open(t *table, onlyBegin bool) error {
	switch {
	case t.endsBefore(m.from):
		return nil
	case t.file == nil:
		return errNeedsPebble
	}
	if len(m.spare) == 0 {
		m.spare = append(m.spare, mergeCursors.Get().(*mergeCursor))
	}
	last := len(m.spare) - 1
	c := m.spare[last]
	m.spare = slices.Delete(m.spare, last, last+1)
	c.table, c.deletion, c.inBlock, c.onlyBegin = t, false, false, onlyBegin
	m.cursors = slices.Insert(m.cursors, 0, c)
	err := m.seek(0)
	c.onlyBegin = false
	return err
}

// seek and next move one cursor.
func (m *Merge) seek(i int) error {
	c := m.cursors[i]
	ok, err := c.seek(m.tables, c.table, m.from)
	m.place(i, ok)
	return cmp.Or(err, c.checkSize())
}

func (m *Merge) next(i int) error {
	c := m.cursors[i]
	m.steps++
	ok, err := c.next(m.tables, c.table, m.upper)
	m.place(i, ok)
	return cmp.Or(err, c.checkSize())
}

// place puts a cursor that has moved on back in order, or drops it if it is at its end.
func (m *Merge) place(i int, ok bool) {
	c := m.cursors[i]
	if !ok || bytes.Compare(c.key, m.upper) >= 0 {
		m.drop(i)
		return
	}
	for ; i+1 < len(m.cursors); i++ {
		other := m.cursors[i+1]
		if order := bytes.Compare(c.key, other.key); order < 0 || order == 0 && c.table.rank < other.table.rank {
			break
		}
		m.cursors[i], m.cursors[i+1] = other, c
	}
}

func (m *Merge) drop(i int) {
	c := m.cursors[i]
	c.table = nil
	m.cursors, m.spare = slices.Delete(m.cursors, i, i+1), append(m.spare, c)
}

// settle leaves the first cursor on an entry that counts, and no other on the same stored key.
func (m *Merge) settle(err error) bool {
	for stretches := m.listing.stretches; err == nil; {
		reached := m.upper
		if len(m.cursors) > 0 {
			reached = m.cursors[0].key
		}
		switch {
		case m.stretch < len(stretches) && bytes.Compare(stretches[m.stretch].start, reached) <= 0:
			m.stretch++
			err = m.open(stretches[m.stretch-1].first, false)
		case len(m.cursors) == 0:
			return false
		case len(m.cursors) > 1 && bytes.Equal(reached, m.cursors[1].key):
			err = m.next(1)
		case m.cursors[0].deletion:
			err = m.next(0)
		default:
			return true
		}
	}
	m.direct = false
	return m.it.SeekGE(m.from)
}
