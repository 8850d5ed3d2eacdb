package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// ErrDiffers means that an export cannot have come from a view's data by later writes.
var ErrDiffers = errors.New("mvcc: the data differs")

// Comparison holds some views against a later export of the same keys, or of more. It looks only at the values and the records
// that both must have, whatever either has collected. It reads the export once, however many the views are.
type Comparison struct {
	// The export has all that can be read from threshold on.
	threshold int64
	// It has the records of request IDs that are later than requests.
	requests int64
	theirs   lifetimes
	chunks   int64
	// The export has gone beyond the views before next.
	views []*comparedView
	next  int
}

type comparedView struct {
	*View
	// It has every write up to complete.
	complete int64
	// requests is the later of its own and the export's.
	requests int64
	ours     lifetimes
	begun    bool
}

// NewComparison takes the export's tombstones and thresholds. It must be closed.
func NewComparison(tombstones Tombstones, threshold, requests int64) *Comparison {
	return &Comparison{threshold: threshold, requests: requests, theirs: lifetimes{tombstones: tombstones}}
}

// Include takes over a view that has every write up to a timestamp, and a GC threshold no later than the export's.
// Its records of request IDs count if they are later than requests. The views must come in the order of their keys, and before the first chunk.
func (c *Comparison) Include(v *View, complete, requests int64) {
	c.views = append(c.views, &comparedView{View: v.Linger(), complete: complete, requests: max(requests, c.requests), ours: lifetimes{tombstones: v.tombstones}})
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
	if end := c.theirs.end(e); !same && (v.covers(e, len(value)) && end > c.threshold || v.remembers(e) && e.timestamp <= v.complete) {
		return differs(e)
	}
	return nil
}

// advance passes over a view's entries before a stored key, which the export lacks. None may be a record that counts. If its history reaches back
// to the view's time, none may be a value that the view then had. Otherwise values prove nothing, and can be far more than the export.
// So only the records of the first few keys are looked at.
func (c *Comparison) advance(v *comparedView, stored []byte) error {
	if !v.begun {
		v.begun = true
		v.it.First()
	}
	const fewKeys = 3
	for passed := 0; v.it.Valid() && bytes.Compare(v.it.Key(), stored) < 0; {
		e, err := parseEntry(v.it.Key())
		switch {
		case err != nil:
			return err
		case v.remembers(e):
			return differs(e)
		case c.threshold <= v.complete:
			if end := v.ours.end(e); v.covers(e, v.it.size()) && end > v.complete {
				return differs(e)
			}
			v.it.Next()
		case passed < fewKeys && e.kind < kindRequest:
			passed++
			v.it.SeekGE(slices.MinFunc([][]byte{append(bytes.Clone(e.owner), kindRequest), stored}, bytes.Compare))
		case passed < fewKeys: // an expired record
			passed++
			v.it.Next()
		default:
			v.it.SeekGE(stored)
		}
	}
	return v.it.Error()
}

// remembers reports whether an entry is the record of a request ID that neither side has forgotten.
func (v *comparedView) remembers(e entry) bool {
	return e.kind == kindRequest && e.timestamp > v.requests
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
