package backup

import (
	"bytes"
	"context"

	"github.com/google/btree"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

const (
	// mergeBytes bounds the changes that one Scan holds. It takes a larger span in parts.
	mergeBytes = 24 << 20
	// heldOverhead is about what a change takes in memory besides its bytes.
	heldOverhead = 150
)

func (im *Image) scan(ctx context.Context, span keys.Span, fn func(*Chunk) error) error {
	out := &chunker{fn: fn}
	for rest, first := span, true; ; first = false {
		m := merge{Image: im, ctx: ctx, span: rest, out: out, withRecords: first}
		m.newest = btree.NewG(32, func(a, b *seampb.Item) bool { return bytes.Compare(a.Key, b.Key) < 0 })
		if err := m.run(span); err != nil {
			return err
		}
		if rest.Start = m.span.End; bytes.Equal(m.span.End, span.End) {
			return out.flush()
		}
	}
}

// A merge lays the newest change of each key over the full backup, for as much of a span as fits in memory.
type merge struct {
	*Image
	ctx  context.Context
	span keys.Span
	out  *chunker
	// withRecords is set for a Scan's first merge, which gives the changes' records of all its span.
	withRecords bool

	newest *btree.BTreeG[*seampb.Item]
	held   int
}

func (m *merge) run(whole keys.Span) error {
	if m.deletedFrom != 0 {
		return m.gatherLosses()
	}
	if err := m.gatherChanges(whole); err != nil {
		return err
	}
	return m.layOverBase()
}

func (m *merge) read(p piece) (*Chunk, error) {
	if err := m.ctx.Err(); err != nil {
		return nil, err
	}
	return readChunk(m.ctx, m.bucket, p.Span, p.index)
}

func (m *merge) gatherChanges(whole keys.Span) error {
	wanted := &m.span
	if m.withRecords {
		wanted = &whole
	}
	return eachChunk(m.changeSources(), wanted, func(c *Chunk) error {
		for _, v := range c.Versions {
			if v.Modified <= m.at && m.span.Contains(v.Key) {
				m.hold(v)
			}
		}
		for _, r := range c.Records {
			if m.withRecords && r.Committed <= m.at && !m.refusedLater(r) && whole.Contains(r.Key) {
				m.out.putRecord(r.CloneVT()) // or it would keep all of its chunk
			}
		}
		return m.out.err
	})
}

// eachChunk reads the sources that overlap a span, which fn may shrink.
func eachChunk(sources []source, span *keys.Span, fn func(*Chunk) error) (err error) {
	for len(sources) > 0 && err == nil {
		var group []source
		for ; len(sources) > 0 && len(group) < readsAtOnce; sources = sources[1:] {
			if sources[0].overlaps(*span) {
				group = append(group, sources[0])
			}
		}
		err = inGroups(group, func(s source) (*Chunk, error) { return s.read() }, fn)
	}
	return err
}

// hold keeps a change if it is its key's newest. It makes room by ending the span sooner.
func (m *merge) hold(v *seampb.Item) {
	size := func(v *seampb.Item) int { return len(v.Key) + len(v.Value) + heldOverhead }
	if old, found := m.newest.Get(v); found && old.Modified >= v.Modified {
		return
	} else if found {
		m.held -= size(old)
	}
	m.newest.ReplaceOrInsert(v.CloneVT())
	for m.held += size(v); m.held > m.mergeBytes && m.newest.Len() > 1; {
		last, _ := m.newest.DeleteMax()
		m.span.End, m.held = last.Key, m.held-size(last)
	}
}

// layOverBase reads one chunk at a time, as those of a full backup are large.
func (m *merge) layOverBase() error {
	for _, p := range pieces([]*Manifest{m.base}, m.span) {
		c, err := m.read(p)
		if err != nil {
			return err
		}
		for _, v := range c.Versions {
			if m.span.Contains(v.Key) && !m.release(keys.Span{End: v.Key}) {
				m.out.put(v)
			}
		}
		for _, r := range c.Records {
			if m.span.Contains(r.Key) && !m.refusedLater(r) {
				m.out.putRecord(r)
			}
		}
		if m.out.err != nil {
			return m.out.err
		}
	}
	m.release(keys.Span{})
	return m.out.err
}

// release gives out the changes that lie in a span, and reports whether the next is of the key that ends it.
func (m *merge) release(span keys.Span) (changed bool) {
	for {
		v, found := m.newest.Min()
		if !found || !span.Contains(v.Key) {
			return found && bytes.Equal(v.Key, span.End)
		}
		if m.newest.DeleteMin(); !v.Deleted() || m.since != 0 {
			m.out.put(v)
		}
	}
}

// chunker gathers entries into chunks. After an error it does nothing.
type chunker struct {
	fn    func(*Chunk) error
	err   error
	chunk *Chunk
	bytes int
}

func (c *chunker) put(v *seampb.Item) {
	chunk := c.roomFor(len(v.Key) + len(v.Value))
	chunk.Versions = append(chunk.Versions, v)
}

func (c *chunker) putRecord(r *seampb.RequestRecord) {
	chunk := c.roomFor(len(r.Key) + len(r.Data))
	chunk.Records = append(chunk.Records, r)
}

func (c *chunker) roomFor(size int) *Chunk {
	if c.bytes >= chunkBytes {
		_ = c.flush() // it is kept
	}
	if c.bytes += size + heldOverhead; c.chunk == nil {
		c.chunk = new(Chunk)
	}
	return c.chunk
}

func (c *chunker) flush() error {
	if c.chunk != nil && c.err == nil {
		c.err = c.fn(c.chunk)
	}
	c.chunk, c.bytes = nil, 0
	return c.err
}
