package mvcc

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/buffer"
	"github.com/seamkv/seam/internal/storage/pointread"
)

// View is a span as it was when it was pinned, whatever is cleared or installed
// later (R4). It is used by one goroutine at a time. It can make one export and
// one pass of garbage collection, and any number of scans.
//
// It is an open iterator, because a pebble.Snapshot silently loses a span that
// is excised.
type View struct {
	e            *Engine
	it           *iterator
	merge        *pointread.Merge // nil unless it is from PinForScan
	span         keys.Span
	lower, upper []byte // the span, as stored keys
	tombstones   Tombstones
	// gaps is those that were known just before it was pinned.
	gaps *gapMap
	// uncommitted is set if it shows a batch's changes, so that its gaps are not the engine's.
	uncommitted bool
	export      export
	gc          gcPass
	// whole, if it is not nil, has the blocks that this view skips.
	whole  *View
	digest digestPass
	// worked is what scans have done since they last called onTurn.
	worked int
	onTurn func()

	// If it lingers, whoever moves its iterator holds using. The last so many layers have been copied.
	lingers bool
	using   sync.Mutex
	copied  int
}

// Pin opens a view, which must be closed.
func (e *Engine) Pin(span keys.Span, tombstones Tombstones) (*View, error) {
	return e.pin(span, tombstones, nil)
}

// Pin opens a view, which must be closed, of what the engine would hold if the batch were committed.
func (b *Batch) Pin(span keys.Span, tombstones Tombstones) (*View, error) {
	return b.e.pin(span, tombstones, &b.changes)
}

// PinForScan opens a view that can only Scan or FindGarbage, and does so faster. It keeps every
// table's filter and index in memory until it is closed, or has lingered past a flush.
func (e *Engine) PinForScan(span keys.Span, tombstones Tombstones) (*View, error) {
	merge := e.tables.NewMerge()
	v, err := e.pin(span, tombstones, nil)
	if err != nil {
		merge.Close()
		return nil, err
	}
	v.merge, v.it.tables = merge, merge
	merge.Start(v.it.pebble, v.upper)
	return v, nil
}

func (e *Engine) pin(span keys.Span, tombstones Tombstones, uncommitted *buffer.Changes, filters ...pebble.BlockPropertyFilter) (*View, error) {
	lower, upper := storedSpan(span)
	gaps := noGaps
	if uncommitted == nil {
		gaps = e.gaps.load()
	}
	it, err := e.iterate(lower, upper, uncommitted, filters...)
	if err != nil {
		return nil, err
	}
	return &View{e: e, it: it, span: span, lower: lower, upper: upper, tombstones: tombstones, gaps: gaps, uncommitted: uncommitted != nil}, nil
}

// Close releases the view. It may be called again.
func (v *View) Close() {
	if v.whole != nil {
		v.whole.Close()
	}
	if v.lingers {
		v.e.lingering.remove(v)
		v.using.Lock()
		defer v.using.Unlock()
	}
	if v.it != nil {
		_ = v.it.Close() // the call that met an error has returned it
		v.it = nil
	}
	if v.closeMerge(); v.gc.found != nil && v.gc.found.collected {
		garbages.Put(v.gc.found)
		v.gc.found = nil
	}
}

func (v *View) closeMerge() {
	if v.merge != nil {
		v.merge.Close()
		v.merge = nil
	}
}

// WrittenAfter reports whether a key of a span may have been put or deleted after a timestamp,
// which must not be behind the GC threshold.
func (v *View) WrittenAfter(at int64, span keys.Span) (written bool, err error) {
	span = v.span.Intersect(span)
	if slices.ContainsFunc(v.tombstones.between(at, never), func(t tombstone) bool { return t.span.Overlaps(span) }) {
		return true, nil
	}
	c := cursor{it: v.it, outlines: true}
	err = c.eachKey(appendKey(nil, span.Start, kindFirst), at, func(key []byte, _ Version) bool {
		written = c.newer && span.Contains(key)
		return !written && span.Contains(key)
	})
	return written, err
}

func (v *View) cursor() cursor { return cursor{it: v.it, hiding: v.tombstones} }

// Steps counts the entries that were passed, with those that were collected and are not yet compacted away.
func (v *View) Steps() int {
	steps := v.it.passed + int(v.it.pebble.Stats().InternalStats.PointCount)
	if v.merge != nil {
		steps += v.merge.Steps()
	}
	return steps
}

// SplitKey returns the first live key with at least leftBytes of live data, and
// at least one live key, before it, and how much there is. If no key has that much
// before it, it returns the last. It finds none if there is only one.
func (v *View) SplitKey(at, leftBytes int64) (key []byte, actual int64, err error) {
	var passed int64
	err = v.Scan(at, func(item *seampb.Item) bool {
		if passed > 0 {
			key, actual = append(key[:0], item.Key...), passed
		}
		passed += LiveSize(item.Key, item.Value)
		return key == nil || actual < leftBytes
	})
	return key, actual, err
}

// StoredSplitKey is SplitKey by all that is stored, live or not. It does not read through the
// last key, since a range that is one key with millions of records is searched again and again.
func (v *View) StoredSplitKey(leftBytes int64) (key []byte, err error) {
	if !v.it.Last() {
		return nil, v.it.Error()
	}
	last, err := parseEntry(bytes.Clone(v.it.Key()))
	if err != nil {
		return nil, err
	}
	var owner []byte
	var left int64
	for ok := v.it.First(); ok; ok = v.it.Next() {
		e, err := parseEntry(v.it.Key())
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(e.owner, owner) {
			if owner = append(owner[:0], e.owner...); left > 0 {
				key = appendUserKey(key[:0], owner)
			}
			if left > 0 && left >= leftBytes || bytes.Equal(owner, last.owner) {
				break
			}
		}
		left += entrySize(len(v.it.Key()), v.it.size())
	}
	return key, v.it.Error()
}

// FirstStoredKey returns the first key under which anything is stored, or nil.
func (v *View) FirstStoredKey() ([]byte, error) {
	if !v.it.First() {
		return nil, v.it.Error()
	}
	first, err := parseEntry(v.it.Key())
	if err != nil {
		return nil, err
	}
	return appendUserKey(nil, first.owner), nil
}

// cursor walks entries key by key.
type cursor struct {
	it *iterator
	// eachKey reads no value file for a version that hiding hides, nor any if outlines is set. valueSize is right even so.
	hiding      Tombstones
	outlines    bool
	valueSize   int
	key, target []byte // scratch
	owner       int    // the size of the present key's, with which target begins
	// newer is set if the present key has a version later than the time asked for.
	newer bool
	// leap may be set by eachKey's fn, to a stored key before which it wants nothing more.
	leap []byte
}

// eachKey calls fn for each key under which anything is stored, with its newest
// version at a timestamp, or the zero Version. It begins at a stored key.
func (c *cursor) eachKey(from []byte, at int64, fn func(key []byte, v Version) (more bool)) error {
	for ok := c.it.SeekGE(from); ok; {
		e, err := parseEntry(c.it.Key())
		if err != nil {
			return err
		}
		c.key = appendUserKey(c.key[:0], e.owner)
		c.target = append(append(c.target[:0], e.owner...), kindVersion)
		prefix := len(c.target)
		c.owner = len(e.owner)

		if c.newer = e.kind == kindVersion && e.timestamp > at; c.newer {
			c.target = appendTimestamp(c.target, at)
			if ok = c.advance(); !ok && c.it.Error() != nil {
				break
			}
		}
		var v Version
		if ok && bytes.HasPrefix(c.it.Key(), c.target[:prefix]) {
			if v, err = c.version(at); err != nil {
				return err
			}
		}
		if !fn(c.key, v) {
			break
		}
		if bytes.Compare(c.leap, c.afterKey()) > 0 {
			ok = ok && (bytes.Compare(c.it.Key(), c.leap) >= 0 || c.it.SeekGE(c.leap))
		} else {
			ok = ok && c.advance()
		}
		c.leap = nil
	}
	return c.it.Error()
}

func (c *cursor) version(at int64) (v Version, err error) {
	if c.outlines || c.hiding.firstAfter(c.key, timestampOf(c.it.Key())) <= min(at, never-1) {
		v, c.valueSize, err = c.it.outline()
		return v, err
	}
	return versionAt(c.it)
}

// afterKey makes the target the stored key that follows all of the present key's entries.
func (c *cursor) afterKey() []byte {
	c.target = append(c.target[:c.owner], kindLast)
	return c.target
}

// versionAt decodes the version that an iterator is on.
func versionAt(it entries) (Version, error) {
	data, err := it.ValueAndErr()
	if err != nil {
		return Version{}, err
	}
	return decodeVersion(timestampOf(it.Key()), data)
}

func (c *cursor) advance() bool { return advanceTo(c.it, c.target) }

// advanceTo moves on to the first entry at or after a stored key. Most keys have few
// versions, so it tries some steps before it pays for a seek.
func advanceTo(it entries, stored []byte) bool {
	for range 8 {
		if bytes.Compare(it.Key(), stored) >= 0 {
			return true
		}
		if !it.Next() {
			return false
		}
	}
	return it.SeekGE(stored)
}

// resume moves to the first entry at or after a stored key, or to the very
// first if that is nil.
func (v *View) resume(stored []byte) bool {
	switch {
	case stored == nil:
		return v.it.First()
	case v.it.Valid() && bytes.Equal(v.it.Key(), stored):
		return true
	}
	return v.it.SeekGE(stored)
}
