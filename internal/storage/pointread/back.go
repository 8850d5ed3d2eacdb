package pointread

import "bytes"

// usualBlock is about the size of a block's entries.
const usualBlock = 8 << 10

// SetBounds takes stored keys within those that the iterator was opened with. A seek must follow.
func (m *Merge) SetBounds(lower, upper []byte) {
	m.it.SetBounds(lower, upper)
	m.upper, m.stretch = upper, -1
}

// Back returns a stored key before another, from which each table has about so many bytes up to that, or a block.
// It need not be an entry's, and is nil if they have less. It reads only indexes, unless Pebble has taken over. A seek must follow.
func (m *Merge) Back(end []byte, size int) (start []byte) {
	i := m.listing.stretchOf(end)
	for i >= 0 && bytes.Equal(m.listing.stretches[i].start, end) {
		i--
	}
	if !m.direct {
		return m.stepBack(end, size)
	} else if i < 0 {
		return nil
	}
	start = m.listing.stretches[i].start
	for _, t := range m.listing.stretches[i].tables {
		if t.file == nil {
			return m.stepBack(end, size)
		} else if key := t.file.index.back(end, 1+size/usualBlock); bytes.Compare(key, start) > 0 {
			start = key
		}
	}
	return start
}

// stepBack leaves any error to the scan that follows.
func (m *Merge) stepBack(end []byte, size int) []byte {
	for ok := m.it.SeekLT(end); ok; ok = m.it.Prev() {
		value := m.it.LazyValue()
		if size -= len(m.it.Key()) + value.Len(); size <= 0 {
			return bytes.Clone(m.it.Key())
		}
	}
	return nil
}

// back returns the separator that is so many before a key, or nil.
func (x *index) back(key []byte, blocks int) []byte {
	var c indexCursor
	run := x.runOf(key)
	n := run*blocksPerRun - blocks
	for c.beginRun(x, run); c.next(x) && bytes.Compare(c.separator, key) < 0; {
		n++
	}
	if n < 0 {
		return nil
	}
	c.beginRun(x, n/blocksPerRun)
	for range n%blocksPerRun + 1 {
		c.next(x)
	}
	return c.separator
}
