package mvcc

import (
	"maps"
	"slices"
	"sync"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/buffer"
)

// lingering is the views that may stay open for long. Each would keep whole buffers in memory for the little that it
// needs of them. So once a buffer is in the tables, they are given copies of their own parts.
type lingering struct {
	mu    sync.Mutex
	views map[*View]struct{}
}

// Linger says that the view may stay open for long. From then on it is only for Export, FindGarbage, a digest, or a Comparison.
func (v *View) Linger() *View {
	l := &v.e.lingering
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.views == nil {
		l.views = map[*View]struct{}{}
	}
	l.views[v], v.lingers = struct{}{}, true
	return v
}

func (l *lingering) remove(v *View) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.views, v)
}

// leaveBuffers has the views let go of the buffers before one. A view that is in use waits for the next call.
func (l *lingering) leaveBuffers(before uint64) {
	l.mu.Lock()
	views := slices.Collect(maps.Keys(l.views))
	l.mu.Unlock()
	for _, v := range views {
		if !v.using.TryLock() {
			continue
		}
		for ; v.it != nil && v.copied < len(v.it.layers); v.copied++ {
			layer := len(v.it.layers) - 1 - v.copied
			if v.it.layers[layer].Number >= before {
				break
			}
			if v.merge != nil { // the next step seeks again, through Pebble
				v.it.tables, v.it.key, v.it.tablesKey = v.it.pebble, nil, nil
				v.closeMerge()
			}
			v.it.copyLayer(layer)
		}
		v.using.Unlock()
	}
}

// copyLayer replaces a layer by one that has only what is within the bounds. The iterator stays where it is.
func (it *iterator) copyLayer(layer int) {
	old := it.layers[layer]
	defer old.Unpin()
	var cs buffer.Changes
	for span := range old.Cleared().Spans {
		if span = span.Intersect(keys.Span{Start: it.lower, End: it.upper}); !span.Empty() {
			cs.Add(buffer.Cleared, 0, span.Start, span.End)
		}
	}
	c := old
	for c.Seek(it.lower); c.Key != nil; c.Step() {
		if c.Sets() {
			cs.Add(buffer.Set, entryHash(c.Key), c.Key, c.Current().Value())
		} else {
			cs.Add(buffer.Discard, 0, c.Key, nil)
		}
	}
	own := it.bufferOf(&cs).Cursor(it.upper)
	if old.Key != nil {
		own.Seek(old.Key)
	}
	if it.layers[layer] = own; it.key != nil && it.layer == layer {
		it.key = own.Key
	}
}
