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

const maxManifestBytes = 1 << 30

// Name returns the one that the manifest has in its place.
func (m *Manifest) Name() Name { return Name{m.Since, m.Timestamp} }

// WriteManifest completes a backup. It puts the spans in order. If its name is taken, the error wraps fs.ErrExist.
func WriteManifest(ctx context.Context, b Bucket, m *Manifest) error {
	return writeManifest(ctx, b, m.Name().File(), m)
}

func writeManifest(ctx context.Context, b Bucket, file string, m *Manifest) error {
	slices.SortFunc(m.Spans, func(x, y *Span) int { return bytes.Compare(x.Start, y.Start) })
	if err := m.validate(); err != nil {
		return err
	}
	if err := m.requireFiles(ctx, b); err != nil {
		return err
	}
	if b.Keys().Encrypts() {
		sealed, err := b.Keys().sealOutline(m)
		if err != nil {
			return err
		}
		m = &Manifest{Cluster: m.Cluster, Since: m.Since, Timestamp: m.Timestamp, Author: m.Author, Authors: m.Authors, Spans: bare(m.Spans), Sealed: sealed}
	}
	encoded, err := encode(manifestMagic, m)
	if err != nil {
		return err
	}
	return b.Create(ctx, file, func(w io.Writer) error {
		_, err := w.Write(encoded)
		return err
	})
}

// requireFiles finds any that was removed while the rest were written.
func (m *Manifest) requireFiles(ctx context.Context, b Bucket) error {
	var files []string
	for _, s := range m.Spans {
		if s.File != "" {
			files = append(files, s.File)
		}
	}
	slices.Sort(files)
	return inGroups(slices.Compact(files), func(file string) (int64, error) {
		size, err := b.Size(ctx, file)
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("the file %s was written, and is missing: %w", file, fs.ErrNotExist)
		}
		return size, err
	}, func(int64) error { return nil })
}

// ReadManifest returns a place's latest. If there is none, the error wraps fs.ErrNotExist.
func ReadManifest(ctx context.Context, b Bucket) (*Manifest, error) {
	t, err := ReadTimeline(ctx, b)
	if err != nil {
		return nil, err
	}
	return ReadNamed(ctx, b, t.Latest())
}

func readAll(ctx context.Context, b Bucket, name string) ([]byte, error) {
	size, err := b.Size(ctx, name)
	if err != nil {
		return nil, err
	}
	return read(ctx, b, name, 0, min(size, maxManifestBytes))
}

// ReadHead is ReadNamed for one who needs no identity. If the manifest is encrypted, only its times, its cluster, its authors and its files are known.
func ReadHead(ctx context.Context, b Bucket, n Name) (*Manifest, error) {
	return readHead(ctx, b, n.File(), n)
}

// ReadNamed returns one manifest.
func ReadNamed(ctx context.Context, b Bucket, n Name) (*Manifest, error) {
	return readManifest(ctx, b, n.File(), n)
}

func readManifest(ctx context.Context, b Bucket, name string, n Name) (*Manifest, error) {
	head, err := readHead(ctx, b, name, n)
	if err != nil || len(head.Sealed) == 0 {
		return head, err
	}
	m := new(Manifest)
	if err := b.Keys().openOutline(name, head.Sealed, m); err != nil {
		return nil, err
	}
	return m.checked(name, n)
}

func readHead(ctx context.Context, b Bucket, name string, n Name) (*Manifest, error) {
	encoded, err := readAll(ctx, b, name)
	if err != nil {
		return nil, err
	}
	m := new(Manifest)
	if err := decode(name, manifestMagic, encoded, m); err != nil {
		return nil, err
	}
	return m.checked(name, n)
}

func (m *Manifest) checked(name string, n Name) (*Manifest, error) {
	if m.Name() != n {
		return nil, damaged(name, "it was written as %s", m.Name().File())
	}
	if err := m.validate(); err != nil {
		return nil, damaged(name, "%v", err)
	}
	return m, nil
}

func (m *Manifest) validate() (err error) {
	if len(m.Sealed) > 0 {
		for _, s := range m.Spans {
			err = errors.Join(err, s.validate())
		}
		return err
	}
	if m.Cluster == "" || len(m.Spans) == 0 || m.Salvage == nil && m.Timestamp <= m.Since {
		return errors.New("a manifest needs a cluster, a time and spans")
	}
	var next []byte
	for i, s := range m.Spans {
		if last := i == len(m.Spans)-1; !bytes.Equal(s.Start, next) || last != (len(s.End) == 0) {
			return fmt.Errorf("the spans do not tile the keys at %v", s.Bounds())
		}
		if m.Salvage == nil && (Name{s.Since, s.Timestamp}) != m.Name() {
			return fmt.Errorf("the span %v is of another time than its manifest", s.Bounds())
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

// ID tells what an outline restores from anything else, whichever files hold that. It is never 0.
func (m *Manifest) ID() uint64 {
	if m.Salvage == nil {
		return hashOf([]byte(m.Cluster)) ^ uint64(m.Timestamp)
	}
	encoded, _ := m.MarshalVT() // generated code has no way to fail
	return hashOf(encoded)
}

// TimeIn undoes ID for one of a cluster's backups.
func TimeIn(id uint64, cluster string) int64 { return int64(id ^ hashOf([]byte(cluster))) }

// hashOf has the one bit set that no timestamp has.
func hashOf(b []byte) uint64 {
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:]) | 1<<63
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
	return n + s.Bytes
}
