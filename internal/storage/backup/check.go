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
	last []byte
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
	switch {
	case !v.Loadable():
		return fmt.Errorf("the version of %q is none that a write could leave", v.Key)
	case v.Modified > c.span.Timestamp:
		return fmt.Errorf("the version of %q is later than its span", v.Key)
	case bytes.Compare(v.Key, c.last) <= 0:
		return fmt.Errorf("the key %q follows %q", v.Key, c.last)
	}
	c.last = append(c.last[:0], v.Key...)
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
