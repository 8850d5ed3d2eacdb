package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

const (
	// A chunk ends with the entry that takes it to chunkBytes, so none reaches maxChunkBytes.
	chunkBytes    = 2 << 20
	maxChunkBytes = 64 << 20
	// Changes are spread thinly over the keys, and a restore reads a whole chunk for any of them.
	changesChunkBytes = 256 << 10

	// These are the numbers of Chunk's fields.
	versionsField, recordsField = 1, 2
)

// Writer takes the spans of one file. It keeps nothing that it is given. After an error it does nothing but return that.
type Writer struct {
	ctx  context.Context
	file string
	out  io.Writer
	keys *Keys
	err  error

	index  Index
	check  checker
	offset uint64
	*workspace
	// These are the least and the greatest key in plain.
	first, last []byte
}

// A workspace is megabytes, and a backup that follows writes a file every few seconds.
type workspace struct {
	compressor                *zstd.Encoder
	plain, compressed, sealed []byte
}

var workspaces = sync.Pool{New: func() any {
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), // only a bad option fails
		zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(1<<20))
	return &workspace{compressor: compressor}
}}

// WriteFile creates a data file with the spans that fill gives it, and returns them as a manifest needs them.
func WriteFile(ctx context.Context, b Bucket, name string, fill func(*Writer) error) ([]*Span, error) {
	if !plainName(name) {
		return nil, fmt.Errorf("%q is no name for a backup's file", name)
	}
	w := &Writer{ctx: ctx, file: name, keys: b.Keys(), workspace: workspaces.Get().(*workspace)}
	defer workspaces.Put(w.workspace)
	w.plain = w.plain[:0]
	err := b.Create(ctx, name, func(out io.Writer) error {
		w.out = out
		if err := fill(w); err != nil {
			return err
		}
		return w.finish()
	})
	if err != nil {
		return nil, err
	}
	return w.index.Spans, nil
}

// Begin ends any span before, and starts one. It returns the file's own, whose thresholds may still be raised and whose end lowered.
func (w *Writer) Begin(s *Span) *Span {
	w.flush()
	s = s.CloneVT()
	s.File, s.Chunks, s.Versions, s.Records, s.SealedIndex = w.file, nil, 0, 0, 0
	w.index.Spans, w.check = append(w.index.Spans, s), checker{span: s}
	return s
}

// Put adds a version to the span. Versions must come in the order of their keys.
func (w *Writer) Put(item *seampb.Item) error {
	if w.admit(w.check.version(item)) {
		w.check.span.Versions++
		w.append(versionsField, item)
	}
	return w.err
}

// PutRecord adds the record of a request ID to the span.
func (w *Writer) PutRecord(r mvcc.Record) error {
	record := seampb.RequestRecord{Key: r.Key, Id: r.ID.ID[:], Timestamp: r.Timestamp, Data: r.Data}
	if r.ID.Kind != mvcc.NamedRecord {
		w.admit(errors.New("only the records of request IDs belong in a backup"))
	}
	return w.putRecord(&record)
}

func (w *Writer) putRecord(r *seampb.RequestRecord) error {
	if w.admit(w.check.record(r)) {
		w.check.span.Records++
		w.append(recordsField, r)
	}
	return w.err
}

func (w *Writer) putPage(page *seampb.Changes) error {
	for _, v := range page.Versions {
		_ = w.Put(v) // the error is kept
	}
	for _, r := range page.Records {
		_ = w.putRecord(r)
	}
	return w.err
}

// admit keeps the first error, and reports whether there has been none.
func (w *Writer) admit(err error) bool {
	if w.err == nil && err != nil {
		w.err = fmt.Errorf("writing %s: %w", w.file, err)
	}
	return w.err == nil
}

type entry interface {
	GetKey() []byte
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func (w *Writer) append(field protowire.Number, e entry) {
	if w.offset == 0 && len(w.plain) == 0 { // a folder creates the file now, and not only once a chunk is full
		_, err := w.out.Write(nil)
		w.admit(err)
	}
	key, size, full := e.GetKey(), e.SizeVT(), chunkBytes
	if w.check.span.Since != 0 {
		full = changesChunkBytes
	}
	if len(w.plain) == 0 || bytes.Compare(key, w.first) < 0 {
		w.first = append(w.first[:0], key...)
	}
	if len(w.plain) == 0 || bytes.Compare(key, w.last) > 0 {
		w.last = append(w.last[:0], key...)
	}
	w.plain = protowire.AppendVarint(protowire.AppendTag(w.plain, field, protowire.BytesType), uint64(size))
	w.plain = append(w.plain, make([]byte, size)...)
	_, err := e.MarshalToSizedBufferVT(w.plain)
	if w.admit(err) && len(w.plain) >= full {
		w.flush()
	}
}

func (w *Writer) flush() {
	if len(w.plain) == 0 || !w.admit(w.ctx.Err()) {
		return
	}
	w.compressed = w.compressor.EncodeAll(w.plain, w.compressed[:0])
	stored := w.compressed
	if w.keys.Encrypts() {
		var err error
		if w.sealed, err = seal(w.sealed[:0], w.compressed, w.keys.forData); !w.admit(err) {
			return
		}
		stored = w.sealed
	}
	sum, s := sha256.Sum256(stored), w.check.span
	s.Chunks = append(s.Chunks, &Extent{
		Offset: w.offset, Length: uint32(len(stored)), Sha256: sum[:], PlainLength: uint32(len(w.plain)), First: bytes.Clone(w.first), Last: bytes.Clone(w.last),
	})
	n, err := w.out.Write(stored)
	w.offset, w.plain = w.offset+uint64(n), w.plain[:0]
	w.admit(err)
}

func (w *Writer) finish() error {
	w.flush()
	outer := &w.index
	if w.keys.Encrypts() {
		sealed, err := w.keys.sealOutline(&w.index)
		outer = &Index{Spans: bare(w.index.Spans), Sealed: sealed}
		w.admit(err)
	}
	index, err := encode(indexMagic, outer)
	if w.keys.Encrypts() {
		w.index.setSealed(uint32(len(index)))
	}
	if w.admit(err) {
		_, err = w.out.Write(binary.BigEndian.AppendUint32(index, uint32(len(index))))
		w.admit(err)
	}
	return w.err
}
