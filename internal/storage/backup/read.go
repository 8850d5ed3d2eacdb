package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

var decompressor = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxChunkBytes))
})

// ReadSpan calls fn, which may keep what it is given, for each chunk of a span. It has checked the whole chunk by then.
func ReadSpan(ctx context.Context, b Bucket, s *Span, fn func(*Chunk) error) error {
	check := checker{span: s}
	var versions, records uint64
	for i := range s.Chunks {
		if err := ctx.Err(); err != nil {
			return err
		}
		chunk, err := readChunk(ctx, b, s, i)
		if err != nil {
			return err
		}
		if err := check.chunk(chunk); err != nil {
			return damaged(s.File, "%v", err)
		}
		versions, records = versions+uint64(len(chunk.Versions)), records+uint64(len(chunk.Records))
		if err := fn(chunk); err != nil {
			return err
		}
	}
	if versions != s.Versions || records != s.Records {
		return damaged(s.File, "%v has %d keys and %d request records, not %d and %d", s.Bounds(), versions, records, s.Versions, s.Records)
	}
	return nil
}

// checkSpan needs no identity, and calls moved for each chunk. Checksums alone show that encrypted ones are as they were written.
func checkSpan(ctx context.Context, b Bucket, s *Span, moved func()) error {
	if !s.encrypted() {
		return ReadSpan(ctx, b, s, func(*Chunk) error { moved(); return nil })
	}
	for i := range s.Chunks {
		if _, err := readStored(ctx, b, s, i); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		moved()
	}
	return nil
}

// Verify checks some spans' chunks, and the indexes of their files. It decrypts them unless the spans are of a manifest's head.
func Verify(ctx context.Context, b Bucket, spans ...*Span) error {
	firstIn := map[string]*Span{} // an index has every span of its file
	for _, s := range slices.Backward(spans) {
		firstIn[s.File] = s
	}
	return inGroups(spans, func(s *Span) (_ bool, err error) {
		if s.Versions+s.Records == 0 {
			err = checkSpan(ctx, b, s, func() {})
		} else {
			err = ReadSpan(ctx, b, s, discard)
		}
		if err == nil && s.File != "" && firstIn[s.File] == s {
			_, err = readIndex(ctx, b, s.File)
		}
		return true, err
	}, func(bool) error { return nil })
}

func discard(*Chunk) error { return nil }

// readStored returns one of a span's chunks, if it has the checksum that the span names.
func readStored(ctx context.Context, b Bucket, s *Span, i int) ([]byte, error) {
	file, e := s.File, s.Chunks[i]
	compressed, err := read(ctx, b, file, int64(e.Offset), int64(e.Length))
	if err != nil {
		return nil, err
	}
	if sum := sha256.Sum256(compressed); !bytes.Equal(sum[:], e.Sha256) {
		return nil, damaged(file, "the chunk at offset %d fails its checksum", e.Offset)
	}
	return compressed, nil
}

func readChunk(ctx context.Context, b Bucket, s *Span, i int) (*Chunk, error) {
	file, e := s.File, s.Chunks[i]
	compressed, err := readStored(ctx, b, s, i)
	if err == nil && s.encrypted() {
		compressed, err = b.Keys().open(file, compressed)
	}
	if err != nil {
		return nil, err
	}
	d, err := decompressor()
	if err != nil {
		return nil, err
	}
	chunk := new(Chunk)
	plain, err := d.DecodeAll(compressed, make([]byte, 0, e.PlainLength))
	if err == nil {
		err = chunk.UnmarshalVTUnsafe(plain)
	}
	if err != nil {
		return nil, damaged(file, "the chunk at offset %d: %v", e.Offset, err)
	}
	return chunk, nil
}

func read(ctx context.Context, b Bucket, file string, offset, length int64) ([]byte, error) {
	if offset < 0 {
		return nil, damaged(file, "it is too short")
	}
	p := make([]byte, length)
	err := b.ReadAt(ctx, file, p, offset)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, damaged(file, "it is too short")
	}
	return p, err
}

// ReadIndex returns what WriteFile did, once it has checked every byte of the file.
func ReadIndex(ctx context.Context, b Bucket, name string) ([]*Span, error) {
	spans, err := ListSpans(ctx, b, name)
	for i := 0; err == nil && i < len(spans); i++ {
		err = checkSpan(ctx, b, spans[i], func() {})
	}
	if err != nil {
		return nil, err
	}
	return spans, nil
}

// ListSpans is ReadIndex for a file that has been checked already. It reads only the index.
func ListSpans(ctx context.Context, b Bucket, name string) ([]*Span, error) {
	index, err := readIndex(ctx, b, name)
	if err != nil || len(index.Sealed) == 0 {
		return index.GetSpans(), err
	}
	whole := new(Index)
	if err := b.Keys().openOutline(name, index.Sealed, whole); err != nil {
		return nil, err
	}
	for _, s := range index.Spans { // of which there is at most one
		whole.setSealed(s.SealedIndex)
	}
	if !slices.EqualFunc(bare(whole.Spans), index.Spans, (*Span).EqualVT) {
		return nil, damaged(name, "its index is another file's")
	}
	return whole.Spans, nil
}

func (x *Index) setSealed(length uint32) {
	for _, s := range x.Spans {
		s.SealedIndex = length
	}
}

// readIndex makes sure that the index and its chunks account for all of the file. It decrypts nothing.
func readIndex(ctx context.Context, b Bucket, name string) (*Index, error) {
	size, err := b.Size(ctx, name)
	if err != nil {
		return nil, err
	}
	tail, err := read(ctx, b, name, size-4, 4)
	if err != nil {
		return nil, err
	}
	length := int64(binary.BigEndian.Uint32(tail))
	rest := size - 4 - length
	encoded, err := read(ctx, b, name, rest, length)
	if err != nil {
		return nil, err
	}
	index := new(Index)
	if err := decode(name, indexMagic, encoded, index); err != nil {
		return nil, err
	}
	for _, s := range index.Spans {
		if s.File != name {
			return nil, damaged(name, "it was written as %s", s.File)
		}
		rest -= s.FileBytes()
	}
	if rest != 0 {
		return nil, damaged(name, "its length is wrong")
	} else if len(index.Sealed) > 0 {
		index.setSealed(uint32(length))
	}
	return index, nil
}
