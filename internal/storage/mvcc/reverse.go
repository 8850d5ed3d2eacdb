package mvcc

import (
	"bytes"
	"math"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A reverse scan reads forward through one window after another, from the end of its span, and gives out
// each one's items backwards. So it judges versions, and skips dead keys, exactly as a forward scan does.
const (
	// A window's width is about how many bytes it takes of each table and buffer.
	leastWidth, firstWidth = 256, 4 << 10
	// A window whose entries come to more than windowBytes is given up for a narrower one. A batch of values has no more, or just one.
	windowBytes = 512 << 10
	// heldEntryBytes is about what an entry takes beside its keys and its value.
	heldEntryBytes = 48
)

// ReverseScan is Scan from the last key to the first. The view must be from PinForScan.
func (v *View) ReverseScan(at int64, fn func(item *seampb.Item) (more bool)) error {
	lower, upper := v.lower, v.upper
	defer v.narrow(lower, upper)
	w := window{batch: 2} // a scan for one key also looks whether there is another
	for end, width := upper, firstWidth; bytes.Compare(lower, end) < 0; {
		start := v.gaps.skipBack(keys.Span{Start: lower, End: end}, at)
		if v.narrow(lower, end); bytes.Compare(lower, start) < 0 {
			start = greater(lower, v.back(start, width))
		}
		v.narrow(start, end)
		w.entries, w.data = w.entries[:0], w.data[:0]
		fits := true
		if err := v.eachLive(cursor{it: v.it, outlines: true}, at, func(key []byte, _ Version) bool {
			w.add(key, v.it)
			fits = w.size() <= windowBytes || width == leastWidth
			return fits
		}); err != nil {
			return err
		}
		if !fits {
			width = max(width/4, leastWidth)
			continue
		}
		if more, err := w.giveBackwards(v.it, fn); !more {
			return err
		}
		end = start
		if w.size() < windowBytes/4 {
			width = min(2*width, math.MaxInt32)
		}
	}
	return nil
}

// narrow makes the view one of a part of what was pinned.
func (v *View) narrow(lower, upper []byte) {
	v.lower, v.upper, v.it.lower, v.it.upper = lower, upper, lower, upper
	for i := range v.it.layers {
		v.it.layers[i].Upper = upper
	}
	v.merge.SetBounds(lower, upper)
}

// back returns where a window should start, which is before its end and parts no key's entries. No answer depends on how far back that is.
func (v *View) back(end []byte, width int) []byte {
	start := v.merge.Back(end, width)
	for i := range v.it.layers {
		start = greater(start, v.it.layers[i].Back(end, width/leastWidth))
	}
	if at := kindOffset(start); at > 0 {
		return append(start[:at:at], kindFirst)
	}
	return start
}

// A window has copies of entries, which lie end to end in data. A value that is in a file is read only
// when its turn is near, since one block of a table can point to hundreds of the largest.
type window struct {
	entries []heldEntry
	data    []byte
	// The values are read in batches, forward, as their files are best read. The next batch has up to so many entries.
	batch    int
	versions []Version
	values   []byte
}

// A heldEntry has the places in data of a key, its stored key, and its version or a pointer to that.
type heldEntry struct {
	keyAt, storedAt, valueAt, end int
	// size is that of the whole version.
	size int
}

func (w *window) size() int { return len(w.data) + heldEntryBytes*len(w.entries) }

// add copies the entry that an iterator is on.
func (w *window) add(key []byte, it *iterator) {
	value, _ := it.inPlace() // the cursor has read it
	at := len(w.data)
	w.data = append(append(append(w.data, key...), it.Key()...), value...)
	w.entries = append(w.entries, heldEntry{at, at + len(key), len(w.data) - len(value), len(w.data), it.size()})
}

func (w *window) giveBackwards(it *iterator, fn func(*seampb.Item) bool) (more bool, _ error) {
	item := new(seampb.Item)
	for left := w.entries; len(left) > 0; w.batch = min(2*w.batch, windowBytes) {
		first := len(left) - 1
		for size := left[first].size; first > 0 && len(left)-first < w.batch && size+left[first-1].size <= windowBytes; first-- {
			size += left[first-1].size
		}
		if err := w.load(it, left[first:]); err != nil {
			return false, err
		}
		for i, h := range slices.Backward(left[first:]) {
			if !fn(w.versions[i].lend(w.data[h.keyAt:h.storedAt:h.storedAt], item)) {
				return false, nil
			}
		}
		left = left[:first]
	}
	return true, nil
}

// load puts a batch's versions in the place of the last one's.
func (w *window) load(it *iterator, batch []heldEntry) error {
	w.versions, w.values = w.versions[:0], w.values[:0]
	for _, h := range batch {
		stored, data := w.data[h.storedAt:h.valueAt], w.data[h.valueAt:h.end]
		if p, ok := pointerIn(stored, data); ok {
			value, err := it.follow(stored, p)
			if err != nil {
				return err
			}
			w.values = append(w.values, value...)
			data = w.values[len(w.values)-len(value):]
		}
		version, err := decodeVersion(timestampOf(stored), slices.Clip(data))
		if err != nil {
			return err
		}
		w.versions = append(w.versions, version)
	}
	return nil
}
