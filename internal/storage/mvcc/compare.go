package mvcc

import (
	"bytes"
	"errors"
	"fmt"
)

// ErrDiffers means that an export cannot have come from a view's data by later writes.
var ErrDiffers = errors.New("mvcc: the data differs")

// Comparison holds some views against a later export of the same keys, or of more. It looks only at values that both
// must have, whatever either has collected. It reads the export once, however many the views are.
type Comparison struct {
	// The export has all that can be read from threshold on.
	threshold int64
	theirs    lifetimes
	chunks    int64
	// The export has gone beyond the views before next.
	views []*comparedView
	next  int
}

type comparedView struct {
	*View
	// It has every write up to complete.
	complete int64
	ours     lifetimes
	begun    bool
}

// NewComparison takes the export's tombstones and GC threshold. It must be closed.
func NewComparison(tombstones Tombstones, threshold int64) *Comparison {
	return &Comparison{threshold: threshold, theirs: lifetimes{tombstones: tombstones}}
}

// Include takes over a view that has every write up to a timestamp, and a GC threshold no later than the export's.
// The views must come in the order of their keys, and before the first chunk.
func (c *Comparison) Include(v *View, complete int64) {
	c.views = append(c.views, &comparedView{View: v.Linger(), complete: complete, ours: lifetimes{tombstones: v.tombstones}})
}

// Add takes the export's next chunk, which an Import has accepted. It returns ErrDiffers, or the error of a read.
func (c *Comparison) Add(chunk []byte) error {
	if c.next == len(c.views) {
		return nil
	}
	for _, v := range c.views[c.next:] {
		v.using.Lock()
		defer v.using.Unlock()
	}
	entries, last, err := openChunk(chunk, c.chunks)
	if err != nil {
		return err
	}
	c.chunks++
	if err := eachEntry(entries, c.match); err != nil || !last {
		return err
	}
	return c.finishViews(c.views[len(c.views)-1].upper)
}

// finishViews goes through what is left of the views that end at or before a stored key.
func (c *Comparison) finishViews(stored []byte) error {
	for ; c.next < len(c.views) && bytes.Compare(c.views[c.next].upper, stored) <= 0; c.next++ {
		if err := c.advance(c.views[c.next], c.views[c.next].upper); err != nil {
			return err
		}
	}
	return nil
}

// match requires of a view each value that was written in its time, and can still be read in the export.
func (c *Comparison) match(stored, value []byte) error {
	if err := c.finishViews(stored); err != nil || c.next == len(c.views) || bytes.Compare(stored, c.views[c.next].lower) < 0 {
		return err
	}
	v := c.views[c.next]
	e, err := parseEntry(stored)
	if err == nil {
		err = c.advance(v, stored)
	}
	if err != nil {
		return err
	}
	same := false
	if v.it.Valid() && bytes.Equal(v.it.Key(), stored) {
		own, err := v.it.ValueAndErr()
		if err != nil {
			return err
		}
		same = bytes.Equal(own, value)
		v.ours.end(e)
		v.it.Next()
	}
	if end := c.theirs.end(e); !same && v.covers(e, len(value)) && end > c.threshold {
		return differs(e)
	}
	return nil
}

// advance passes over a view's entries before a stored key, which the export lacks. If its history reaches back to the view's
// time, none may be a value that the view then had. Otherwise they prove nothing, and are not read: they can be far more than the export.
func (c *Comparison) advance(v *comparedView, stored []byte) error {
	if !v.begun {
		v.begun = true
		v.it.First()
	}
	if c.threshold > v.complete && v.it.Valid() && bytes.Compare(v.it.Key(), stored) < 0 {
		v.it.SeekGE(stored)
	}
	for ; v.it.Valid() && bytes.Compare(v.it.Key(), stored) < 0; v.it.Next() {
		e, err := parseEntry(v.it.Key())
		if err != nil {
			return err
		}
		if end := v.ours.end(e); v.covers(e, len(v.it.Value())) && end > v.complete {
			return differs(e)
		}
	}
	return v.it.Error()
}

// covers reports whether an entry gave its key a value in the view's time.
func (v *comparedView) covers(e entry, valueSize int) bool {
	return e.kind == kindVersion && valueSize != nonceSize && e.timestamp <= v.complete
}

func differs(e entry) error {
	return fmt.Errorf("%w: key %q at %d", ErrDiffers, appendUserKey(nil, e.owner), e.timestamp)
}

// Close releases the views. Later chunks are held against nothing.
func (c *Comparison) Close() {
	for _, v := range c.views {
		v.Close()
	}
	c.views, c.next = nil, 0
}
