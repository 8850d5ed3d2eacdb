package pointread

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/keys"
)

// changed remembers when keys last changed, as positions in Pebble's sequence. It
// has a fixed size, and so may take a key to have changed later than it did.
type changed struct {
	mu           sync.Mutex // for writers
	lines        []changedLine
	spans, swept atomic.Pointer[spanMarks]
	// deleting counts the deletions that Pebble may have, though they are not yet noted.
	deleting atomic.Int32
}

// changedLine fills one cache line. A cell is a position over a tag of the key's hash.
type changedLine struct {
	cells [7]atomic.Int64
	// evicted is the latest position that has lost its cell.
	evicted atomic.Int64
}

const (
	changedTagBits = 15
	changedTagMask = 1<<changedTagBits - 1
	// LastPosition is later than every change.
	LastPosition = math.MaxInt64 >> changedTagBits
)

func newChanged(size int64) *changed {
	c := new(changed)
	c.lines = makeTable[changedLine](c, int(max(size/cacheLine, 1)))
	c.spans.Store(new(spanMarks))
	c.swept.Store(new(spanMarks))
	return c
}

func (c *changed) locate(hash uint64) (line *changedLine, tag int64) {
	return &c.lines[(hash>>32)*uint64(len(c.lines))>>32], int64(hash & changedTagMask)
}

// since reports whether a key may have changed after a position.
func (c *changed) since(position int64, hash uint64, key []byte) bool {
	line, tag := c.locate(hash)
	for i := range line.cells {
		if cell := line.cells[i].Load(); cell&changedTagMask == tag && cell>>changedTagBits > position {
			return true
		}
	}
	return line.evicted.Load() > position || c.spans.Load().at(key) > position
}

// deletedSince reports whether anything that a scan of a span finds may have been deleted after a position.
func (c *changed) deletedSince(position int64, span keys.Span) bool {
	return c.deleting.Load() > 0 || max(c.spans.Load().highest(span), c.swept.Load().highest(span)) > position
}

func (c *changed) noteKeys(position int64, hashes ...uint64) {
	for _, hash := range hashes { // loads can miss the processor's cache together; atomic stores cannot
		line, _ := c.locate(hash)
		line.evicted.Load()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, hash := range hashes {
		line, tag := c.locate(hash)
		line.note(position<<changedTagBits | tag)
	}
}

func (l *changedLine) note(cell int64) {
	oldest := &l.cells[0]
	for i := range l.cells {
		switch old := l.cells[i].Load(); {
		case old&changedTagMask == cell&changedTagMask:
			if old < cell {
				l.cells[i].Store(cell)
			}
			return
		case old < oldest.Load():
			oldest = &l.cells[i]
		}
	}
	l.evicted.Store(max(l.evicted.Load(), oldest.Load()>>changedTagBits)) // first, as readers look here last
	oldest.Store(cell)
}

func (c *changed) noteSpan(marks *atomic.Pointer[spanMarks], span keys.Span, position int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	spans := marks.Load().with(span, position)
	if len(spans) > maxMarks {
		for _, m := range spans {
			position = max(position, m.number)
		}
		spans = spanMarks{{number: position}}
	}
	marks.Store(&spans)
}

// forgetThrough says that nobody will ask about an earlier position again.
func (c *changed) forgetThrough(position int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spans.Store(new(c.spans.Load().above(position)))
	c.swept.Store(new(c.swept.Load().above(position)))
}
