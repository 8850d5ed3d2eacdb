package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/seamkv/seam/internal/base/keys"
)

const (
	manifestPattern  = "manifest-%06d"
	maxManifestBytes = 1 << 30
)

// noManifest is the error for a place without one.
type noManifest struct{ files int }

func (noManifest) Unwrap() error { return fs.ErrNotExist }

func (e noManifest) Error() string {
	if e.files == 0 {
		return "it holds no files"
	}
	return "it has no manifest: it is no backup, or the command that writes it has not finished"
}

// WriteManifest completes a backup. It puts the spans in order. If the number is taken, the error wraps fs.ErrExist.
func WriteManifest(ctx context.Context, b Bucket, m *Manifest) error {
	slices.SortFunc(m.Spans, func(x, y *Span) int { return bytes.Compare(x.Start, y.Start) })
	if err := m.validate(); err != nil {
		return err
	}
	encoded, err := encode(manifestMagic, m)
	if err != nil {
		return err
	}
	return b.Create(ctx, fmt.Sprintf(manifestPattern, m.Number), func(w io.Writer) error {
		_, err := w.Write(encoded)
		return err
	})
}

// ReadManifest returns the manifest with the highest number. If there is none, the error wraps fs.ErrNotExist.
func ReadManifest(ctx context.Context, b Bucket) (*Manifest, error) {
	names, err := b.List(ctx)
	if err != nil {
		return nil, err
	}
	var latest uint64
	for _, name := range names {
		var n uint64
		if _, err := fmt.Sscanf(name, "manifest-%d", &n); err == nil && name == fmt.Sprintf(manifestPattern, n) {
			latest = max(latest, n)
		}
	}
	if latest == 0 {
		return nil, noManifest{len(names)}
	}
	return readManifest(ctx, b, latest)
}

func readManifest(ctx context.Context, b Bucket, number uint64) (*Manifest, error) {
	name := fmt.Sprintf(manifestPattern, number)
	size, err := b.Size(ctx, name)
	if err != nil {
		return nil, err
	}
	encoded, err := read(ctx, b, name, 0, min(size, maxManifestBytes))
	if err != nil {
		return nil, err
	}
	m := new(Manifest)
	if err := decode(name, manifestMagic, encoded, m); err != nil {
		return nil, err
	}
	if m.Number != number {
		return nil, damaged(name, "it was written as number %d", m.Number)
	}
	if err := m.validate(); err != nil {
		return nil, damaged(name, "%v", err)
	}
	return m, nil
}

func (m *Manifest) validate() error {
	if m.Number == 0 || m.Cluster == "" || len(m.Spans) == 0 {
		return errors.New("a manifest needs a number, a cluster and spans")
	}
	var next []byte
	for i, s := range m.Spans {
		if last := i == len(m.Spans)-1; !bytes.Equal(s.Start, next) || last != (len(s.End) == 0) {
			return fmt.Errorf("the spans do not tile the keys at %v", s.Bounds())
		}
		if err := s.validate(); err != nil {
			return err
		}
		next = s.End
	}
	return nil
}

func (s *Span) validate() error {
	tooLarge := func(e *Extent) bool { return max(e.GetLength(), e.GetPlainLength()) > maxChunkBytes }
	switch {
	case len(s.End) > 0 && bytes.Compare(s.Start, s.End) >= 0:
		return fmt.Errorf("the span %v is empty or reversed", s.Bounds())
	case (len(s.Chunks) > 0 || s.File != "") && !plainName(s.File):
		return fmt.Errorf("the span %v names the file %q", s.Bounds(), s.File)
	case slices.ContainsFunc(s.Chunks, tooLarge):
		return fmt.Errorf("the span %v has a chunk that is too large", s.Bounds())
	}
	return nil
}

func plainName(name string) bool {
	return fs.ValidPath(name) && name != "." && !strings.ContainsAny(name, `/\`)
}

// ID tells the backup from any other. It is never 0.
func (m *Manifest) ID() uint64 {
	encoded, _ := m.MarshalVT() // generated code has no way to fail
	sum := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// Latest returns a time that no version and no threshold is after.
func (m *Manifest) Latest() (latest int64) {
	for _, s := range m.Spans {
		latest = max(latest, s.Timestamp, s.RequestThreshold, s.CallThreshold, s.DatedThreshold, s.Doubt)
	}
	return latest
}

// Bounds returns the span's keys.
func (s *Span) Bounds() keys.Span { return keys.Span{Start: s.Start, End: s.End} }

// FileBytes is what the span's data takes in its file.
func (s *Span) FileBytes() (n int64) {
	for _, e := range s.Chunks {
		n += int64(e.Length)
	}
	return n
}

// PlainBytes is what it takes once it is decompressed.
func (s *Span) PlainBytes() (n int64) {
	for _, e := range s.Chunks {
		n += int64(e.PlainLength)
	}
	return n
}
