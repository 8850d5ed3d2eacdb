package backup

// A round's changes are spread over all the keys, so nearly every part of a restore needs a little of each of its chunks. Such wide
// chunks are bundled. The first Scan that needs a bundle reads it and keeps a copy, sorted by key, of which each Scan reads only its own share.
// A Scan that cannot have a copy reads the place, and meets only the damage that it would have met anyway.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

const (
	// A chunk is wide if it has keys of so many of the outline's spans.
	wideSpans = 3
	// A copy is cut into blocks of blockBytes, whose bounds stay in memory.
	blockBytes, blockOverhead = 32 << 10, 100
	// A bundle is given up once its copy has failed so often.
	copyTries = 2
)

// Scratch keeps blocks of bytes. Any call may fail, but a read gives nothing else than what was appended.
type Scratch interface {
	Append([]byte) (offset int64, length int, _ error)
	Read(offset int64, length int, buf []byte) ([]byte, error)
	Close()
}

// WillScan prepares for Scans within a span, so that together they read each change about once, however many they are.
// What outgrows memory goes to a file from open. It must come before the first Scan, and the image must then be closed.
func (im *Image) WillScan(span keys.Span, open func() (Scratch, error)) {
	im.sorter = &sorter{span: span, open: open}
}

// Close frees the image's scratch files. It can still be scanned. A nil image has none.
func (im *Image) Close() {
	if im == nil || im.sorter == nil {
		return
	}
	im.sorter.close()
	if im.spare != nil {
		im.spare.image.Load().Close()
	}
}

// A sorter has an image's bundles.
type sorter struct {
	span keys.Span
	open func() (Scratch, error)

	planned sync.Once
	narrow  []piece
	bundles []*bundle

	// Once it is closed, Scans read the place.
	closed atomic.Bool
	mu     sync.Mutex
	file   Scratch
	// The blocks in memory, and the bounds of all, may each take as much as one Scan.
	kept, bounds int
}

func (s *sorter) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed.Store(true)
	if s.file != nil {
		s.file.Close()
	}
}

type bundle struct {
	pieces []piece

	mu       sync.Mutex
	copied   bool
	failures int
	blocks   []block
}

// A block is an encoded Chunk. It is in the scratch file if data is nil.
type block struct {
	first, last []byte
	data        []byte
	offset      int64
	length      int
}

// A source has some changes of the keys from first through last.
type source struct {
	first, last []byte
	read        func() (*Chunk, error)
}

func (s source) overlaps(span keys.Span) bool {
	return keys.Before(s.first, span.End) && bytes.Compare(s.last, span.Start) >= 0
}

func (m *merge) sourcesOf(found []piece) (sources []source) {
	for _, p := range found {
		if p.overlaps(m.span) {
			sources = append(sources, source{p.extent().First, p.extent().Last, func() (*Chunk, error) { return m.read(p) }})
		}
	}
	return sources
}

// changeSources returns what has the changes of the merge's span, in the order of their first keys.
func (m *merge) changeSources() (sources []source) {
	if s := m.sorter; s == nil || s.closed.Load() || !s.span.Covers(m.span) {
		sources = m.sourcesOf(pieces(m.changes, m.span))
	} else {
		s.planned.Do(func() { s.plan(m.Image) })
		sources = append(m.sourcesOf(s.narrow), m.bundledSources()...)
	}
	slices.Reverse(sources) // the newest of equals first, so that few versions are copied only to be replaced
	slices.SortStableFunc(sources, func(a, b source) int { return bytes.Compare(a.first, b.first) })
	return sources
}

func (m *merge) bundledSources() (sources []source) {
	needed := slices.DeleteFunc(slices.Clone(m.sorter.bundles), func(b *bundle) bool {
		return !slices.ContainsFunc(b.pieces, func(p piece) bool { return p.overlaps(m.span) })
	})
	for _, b := range needed { // so Scans that begin together share the copying
		if b.mu.TryLock() {
			b.ensureCopy(m.ctx, m.Image)
			b.mu.Unlock()
		}
	}
	for _, b := range needed {
		b.mu.Lock()
		b.ensureCopy(m.ctx, m.Image)
		copied, blocks := b.copied, b.blocks
		b.mu.Unlock()
		if !copied {
			sources = append(sources, m.sourcesOf(b.pieces)...)
		}
		blocks = blocks[sort.Search(len(blocks), func(i int) bool { return bytes.Compare(blocks[i].last, m.span.Start) >= 0 }):]
		for i := 0; i < len(blocks) && keys.Before(blocks[i].first, m.span.End); i++ {
			k := &blocks[i]
			sources = append(sources, source{k.first, k.last, func() (*Chunk, error) { return m.sorter.read(m.ctx, k) }})
		}
	}
	return sources
}

// plan also takes a chunk for wide if it overlaps more changes than one merge may hold. Neighbors share a bundle, which fewer Scans then need.
func (s *sorter) plan(im *Image) {
	all, outline := pieces(im.changes, s.span), &Manifest{Spans: im.cut()}
	slices.SortStableFunc(all, func(a, b piece) int { return bytes.Compare(a.extent().First, b.extent().First) })
	byLast := slices.SortedFunc(slices.Values(all), func(a, b piece) int { return bytes.Compare(a.extent().Last, b.extent().Last) })
	begun, ended, room := runningWeights(all), runningWeights(byLast), 0
	for _, p := range all {
		e := p.extent()
		beside := begun[sort.Search(len(all), func(i int) bool { return bytes.Compare(all[i].extent().First, e.Last) > 0 })] -
			ended[sort.Search(len(all), func(i int) bool { return bytes.Compare(byLast[i].extent().Last, e.First) >= 0 })]
		if beside <= im.mergeBytes && len(outline.overlapping(keys.Span{Start: e.First, End: keys.Next(e.Last)})) < wideSpans {
			s.narrow = append(s.narrow, p)
			continue
		}
		if room < p.weight() {
			s.bundles, room = append(s.bundles, new(bundle)), im.mergeBytes
		}
		last := s.bundles[len(s.bundles)-1]
		last.pieces, room = append(last.pieces, p), room-p.weight()
	}
}

// weight is about what the chunk takes in memory.
func (p piece) weight() int {
	return int(p.extent().PlainLength) + heldOverhead*int(p.Versions+p.Records)/len(p.Chunks)
}

// runningWeights has the weight of the first i pieces at i.
func runningWeights(found []piece) []int {
	sums := make([]int, len(found)+1)
	for i, p := range found {
		sums[i+1] = sums[i] + p.weight()
	}
	return sums
}

// ensureCopy runs under the bundle's lock.
func (b *bundle) ensureCopy(ctx context.Context, im *Image) {
	if b.copied || b.failures >= copyTries || ctx.Err() != nil {
		return
	}
	all, err := im.readSorted(ctx, b.pieces)
	if err == nil {
		b.blocks, err = im.sorter.keepAll(all, im.mergeBytes)
	}
	b.copied = err == nil
	if err != nil && ctx.Err() == nil {
		b.failures++
	}
}

// readSorted returns what a Scan may need of some chunks, by key. That is only each key's newest version, unless the image is of deleted values.
func (im *Image) readSorted(ctx context.Context, found []piece) (*Chunk, error) {
	all, span := new(Chunk), im.sorter.span
	err := inGroups(found, func(p piece) (*Chunk, error) { return readChunk(ctx, im.bucket, p.Span, p.index) }, func(c *Chunk) error {
		all.Versions = append(all.Versions, slices.DeleteFunc(c.Versions, func(v *seampb.Item) bool { return v.Modified > im.at || !span.Contains(v.Key) })...)
		all.Records = append(all.Records, slices.DeleteFunc(c.Records, func(r *seampb.RequestRecord) bool { return !span.Contains(r.Key) })...)
		return ctx.Err()
	})
	slices.SortFunc(all.Versions, func(a, b *seampb.Item) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(b.Modified, a.Modified))
	})
	if im.deletedFrom == 0 {
		all.Versions = slices.CompactFunc(all.Versions, func(a, b *seampb.Item) bool { return bytes.Equal(a.Key, b.Key) })
	}
	slices.SortFunc(all.Records, func(a, b *seampb.RequestRecord) int { return bytes.Compare(a.Key, b.Key) })
	return all, err
}

// keepAll cuts a sorted chunk into blocks, in the order of their keys.
func (s *sorter) keepAll(all *Chunk, memory int) (blocks []block, _ error) {
	for len(all.Versions)+len(all.Records) > 0 {
		var k block
		var versions, records int
		for size := 0; size <= min(blockBytes, memory/8) && versions+records < len(all.Versions)+len(all.Records); {
			var next entry
			if records == len(all.Records) || versions < len(all.Versions) && bytes.Compare(all.Versions[versions].Key, all.Records[records].Key) <= 0 {
				next, versions = all.Versions[versions], versions+1
			} else {
				next, records = all.Records[records], records+1
			}
			if size == 0 {
				k.first = bytes.Clone(next.GetKey())
			}
			k.last, size = append(k.last[:0], next.GetKey()...), size+next.SizeVT()
		}
		data, err := (&Chunk{Versions: all.Versions[:versions], Records: all.Records[:records]}).MarshalVT()
		if err == nil {
			err = s.keep(&k, data, memory)
		}
		if err != nil {
			return nil, err
		}
		blocks, all.Versions, all.Records = append(blocks, k), all.Versions[versions:], all.Records[records:]
	}
	return blocks, nil
}

func (s *sorter) keep(k *block, data []byte, memory int) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bounds += len(k.first) + len(k.last) + blockOverhead
	switch {
	case s.closed.Load() || s.bounds > mergeBytes:
		return errors.New("the image may keep no more")
	case s.kept+len(data) <= memory:
		k.data, s.kept = data, s.kept+len(data)
		return nil
	case s.file == nil:
		file, err := s.open()
		if err != nil {
			return err
		}
		s.file = file
	}
	k.offset, k.length, err = s.file.Append(data)
	return err
}

// read gives up the copies if it fails, so the Scan may be repeated.
func (s *sorter) read(ctx context.Context, k *block) (_ *Chunk, err error) {
	data, c := k.data, new(Chunk)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if data == nil {
		data, err = s.file.Read(k.offset, k.length, nil)
	}
	if err == nil {
		err = c.UnmarshalVTUnsafe(data)
	}
	if err != nil {
		s.close()
		return nil, fmt.Errorf("%w: a temporary copy of some changes was lost: %v", ErrAway, err)
	}
	return c, nil
}
