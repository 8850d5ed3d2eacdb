package mvcc

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/base/keys"
)

// changed remembers when keys last changed, as positions in Pebble's sequence. It
// has a fixed size, and so may take a key to have changed later than it did.
type changed struct {
	mu    sync.Mutex // for writers
	lines []changedLine
	// spans has positions for timestamps.
	spans atomic.Pointer[Tombstones]
}

// changedLine fills one cache line. A cell is a position over a tag of the key's hash.
type changedLine struct {
	cells [7]atomic.Int64
	// evicted is the latest position that has lost its cell.
	evicted atomic.Int64
}

const lastPosition = never >> tagBits

func newChanged(size int64) *changed {
	c := new(changed)
	c.lines = makeTable[changedLine](c, int(max(size/cacheLine, 1)))
	c.spans.Store(new(Tombstones))
	return c
}

func (c *changed) locate(hash uint64) (line *changedLine, tag int64) {
	return &c.lines[(hash>>32)*uint64(len(c.lines))>>32], int64(hash & tagMask)
}

// since reports whether a key may have changed after a position.
func (c *changed) since(position int64, hash uint64, key []byte) bool {
	line, tag := c.locate(hash)
	for i := range line.cells {
		if cell := line.cells[i].Load(); cell&tagMask == tag && cell>>tagBits > position {
			return true
		}
	}
	return line.evicted.Load() > position || c.spans.Load().firstAfter(key, position) != never
}

// noteKeys takes the keys of some changes to have changed at a position.
func (c *changed) noteKeys(cs *changes, position int64) {
	for i := range cs.list { // loads can miss the processor's cache together; atomic stores cannot
		line, _ := c.locate(cs.list[i].hash)
		line.evicted.Load()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range cs.list {
		if change := &cs.list[i]; cs.keys[change.key] == dataPrefix {
			line, tag := c.locate(change.hash)
			line.note(position<<tagBits | tag)
		}
	}
}

func (c *changed) noteKey(hash uint64, position int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	line, tag := c.locate(hash)
	line.note(position<<tagBits | tag)
}

func (l *changedLine) note(cell int64) {
	oldest := &l.cells[0]
	for i := range l.cells {
		switch old := l.cells[i].Load(); {
		case old&tagMask == cell&tagMask:
			if old < cell {
				l.cells[i].Store(cell)
			}
			return
		case old < oldest.Load():
			oldest = &l.cells[i]
		}
	}
	l.evicted.Store(max(l.evicted.Load(), oldest.Load()>>tagBits)) // first, as readers look here last
	oldest.Store(cell)
}

func (c *changed) noteSpan(span keys.Span, position int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	spans := c.spans.Load().Add(span, position)
	if spans.Len() > maxVoided {
		spans = Tombstones{}.Add(keys.Span{}, spans.newest)
	}
	c.spans.Store(&spans)
}

// forgetThrough says that nobody will ask about an earlier position again.
func (c *changed) forgetThrough(position int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spans.Store(new(c.spans.Load().DropThrough(position)))
}

// position returns one that is later than all that Pebble has been given.
func (e *Engine) position() (int64, error) {
	b := e.db.NewBatch()
	defer b.Close()
	_ = b.LogData(nil, nil)
	if err := e.commit(b, pebble.NoSync); err != nil {
		return lastPosition, err
	}
	return int64(b.SeqNum()), nil
}

// spanChanged tells the shortcut and the cache of a change that Pebble has been
// given. The cache comes second, or a fill could bring back what was there.
func (e *Engine) spanChanged(span keys.Span) error {
	position, err := e.position()
	e.shortcut.changed.noteSpan(span, position)
	e.cache.void(span)
	e.gaps.forget(storedSpan(span))
	return err
}
