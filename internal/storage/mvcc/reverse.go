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
	// A window whose items come to more than windowBytes is given up for a narrower one.
	windowBytes = 512 << 10
	// heldItemBytes is about what one takes beside its key and its value.
	heldItemBytes = 48
)

// ReverseScan is Scan from the last key to the first. The view must be from PinForScan.
func (v *View) ReverseScan(at int64, fn func(item *seampb.Item) (more bool)) error {
	lower, upper := v.lower, v.upper
	defer v.narrow(lower, upper)
	var w window
	for end, width := upper, firstWidth; bytes.Compare(lower, end) < 0; {
		start := v.gaps.skipBack(keys.Span{Start: lower, End: end}, at)
		if v.narrow(lower, end); bytes.Compare(lower, start) < 0 {
			start = greater(lower, v.back(start, width))
		}
		v.narrow(start, end)
		w.items, w.data = w.items[:0], w.data[:0]
		fits := true
		if err := v.Scan(at, func(item *seampb.Item) bool {
			w.add(item)
			fits = w.size() <= windowBytes || width == leastWidth
			return fits
		}); err != nil {
			return err
		}
		if !fits {
			width = max(width/4, leastWidth)
			continue
		}
		if end = start; !w.giveBackwards(fn) {
			break
		} else if w.size() < windowBytes/4 {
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

// A window has copies of items. Their keys and values lie end to end in data.
type window struct {
	items []heldItem
	data  []byte
}

type heldItem struct {
	keyAt, valueAt, end        int
	modified, created, version int64
}

func (w *window) size() int { return len(w.data) + heldItemBytes*len(w.items) }

func (w *window) add(item *seampb.Item) {
	at := len(w.data)
	w.data = append(append(w.data, item.Key...), item.Value...)
	w.items = append(w.items, heldItem{at, at + len(item.Key), len(w.data), item.Modified, item.Created, item.Version})
}

func (w *window) giveBackwards(fn func(*seampb.Item) bool) (more bool) {
	item := new(seampb.Item)
	for _, h := range slices.Backward(w.items) {
		item.Key, item.Value = w.data[h.keyAt:h.valueAt:h.valueAt], w.data[h.valueAt:h.end:h.end]
		if item.Modified, item.Created, item.Version = h.modified, h.created, h.version; !fn(item) {
			return false
		}
	}
	return true
}
