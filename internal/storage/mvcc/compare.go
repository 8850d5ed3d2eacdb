package mvcc

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/seamkv/seam/internal/base/keys"
)

// ErrDiffers means that an export cannot have come from a view's data by later writes.
var ErrDiffers = errors.New("mvcc: the data differs")

// Comparison holds a view against a later export of the same keys, or of more. It looks only at values that both
// must have, whatever either has collected.
type Comparison struct {
	view *View
	// The view has every write up to complete, and the export all that can be read from threshold on.
	complete, threshold int64
	ours, theirs        lifetimes
	chunks              int64
}

// Compare takes over a view that has every write up to a timestamp. The rest describes the export, whose GC threshold
// must be no earlier than the view's. The comparison must be closed.
func (v *View) Compare(complete int64, tombstones Tombstones, threshold int64) *Comparison {
	return &Comparison{
		view: v, complete: complete, threshold: threshold,
		ours: lifetimes{tombstones: v.tombstones}, theirs: lifetimes{tombstones: tombstones},
	}
}

// Add takes the export's next chunk, which an Import has accepted. It returns ErrDiffers, or the error of a read.
func (c *Comparison) Add(chunk []byte) error {
	entries, last, err := openChunk(chunk, c.chunks)
	if err != nil {
		return err
	}
	if c.chunks++; c.chunks == 1 {
		c.view.it.First()
	}
	if err := eachEntry(entries, c.match); err != nil || !last {
		return err
	}
	return c.passTo(c.view.upper)
}

// match requires of the view each value that was written in its time, and can still be read in the export.
func (c *Comparison) match(stored, value []byte) error {
	if !(keys.Span{Start: c.view.lower, End: c.view.upper}).Contains(stored) {
		return nil
	}
	e, err := parseEntry(stored)
	if err == nil {
		err = c.passTo(stored)
	}
	if err != nil {
		return err
	}
	it, same := c.view.it, false
	if it.Valid() && bytes.Equal(it.Key(), stored) {
		own, err := it.ValueAndErr()
		if err != nil {
			return err
		}
		same = bytes.Equal(own, value)
		c.ours.end(e)
		it.Next()
	}
	if end := c.theirs.end(e); !same && c.covers(e, len(value)) && end > c.threshold {
		return differs(e)
	}
	return nil
}

// passTo steps over the view's entries before a stored key, which the export lacks. If its history reaches
// back to the view's time, it may lack no value that the view then had.
func (c *Comparison) passTo(stored []byte) error {
	it := c.view.it
	for ; it.Valid() && bytes.Compare(it.Key(), stored) < 0; it.Next() {
		e, err := parseEntry(it.Key())
		if err != nil {
			return err
		}
		value := it.LazyValue()
		if end := c.ours.end(e); c.threshold <= c.complete && c.covers(e, value.Len()) && end > c.complete {
			return differs(e)
		}
	}
	return it.Error()
}

// covers reports whether an entry gave its key a value in the view's time.
func (c *Comparison) covers(e entry, valueSize int) bool {
	return e.kind == kindVersion && valueSize != nonceSize && e.timestamp <= c.complete
}

func differs(e entry) error {
	return fmt.Errorf("%w: key %q at %d", ErrDiffers, appendUserKey(nil, e.owner), e.timestamp)
}

// Close releases the view.
func (c *Comparison) Close() { c.view.Close() }
