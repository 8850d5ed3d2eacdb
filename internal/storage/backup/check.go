package backup

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/seamkv/seam/api/seampb"
)

var errNoSpan = errors.New("no span has begun")

// checker holds a span's entries to the format, as they are written and as they are read.
type checker struct {
	span *Span
	// These are of the last version.
	last     []byte
	modified int64
}

func (c *checker) chunk(chunk *Chunk) error {
	for _, v := range chunk.Versions {
		if err := c.version(v); err != nil {
			return err
		}
	}
	for _, r := range chunk.Records {
		if err := c.record(r); err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) version(v *seampb.Item) error {
	if err := c.within(v.Key); err != nil {
		return err
	}
	ofChanges := c.span.Since != 0
	switch order := bytes.Compare(v.Key, c.last); {
	case !v.Loadable() && !(ofChanges && v.Deleted()):
		return fmt.Errorf("the version of %q is none that a write could leave", v.Key)
	case v.Modified > c.span.Timestamp || v.Modified <= c.span.Since:
		return fmt.Errorf("the version of %q is not of its span's time", v.Key)
	case order < 0, order == 0 && !(ofChanges && v.Modified < c.modified):
		return fmt.Errorf("the key %q follows %q", v.Key, c.last)
	}
	c.last, c.modified = append(c.last[:0], v.Key...), v.Modified
	return nil
}

func (c *checker) record(r *seampb.RequestRecord) error {
	if !r.Loadable() {
		return fmt.Errorf("a request record of %q is none that a write could leave", r.Key)
	}
	return c.within(r.Key)
}

func (c *checker) within(key []byte) error {
	switch {
	case c.span == nil:
		return errNoSpan
	case !c.span.Bounds().Contains(key):
		return fmt.Errorf("the key %q is outside its span %v", key, c.span.Bounds())
	}
	return nil
}
