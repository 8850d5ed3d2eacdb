package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// memoryScratch fails its writes once it has no room, and its reads once it is closed.
type memoryScratch struct {
	mu     sync.Mutex
	data   []byte
	room   int
	closed bool
}

func (s *memoryScratch) open() (Scratch, error) { return s, nil }

func (s *memoryScratch) Append(data []byte) (int64, int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.data)+len(data) > s.room {
		return 0, 0, errors.New("it is full")
	}
	s.data = append(s.data, data...)
	return int64(len(s.data) - len(data)), len(data), nil
}

func (s *memoryScratch) Read(offset int64, length int, buf []byte) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, errors.New("it is closed")
	}
	return append(buf[:0], s.data[offset:][:length]...), nil
}

func (s *memoryScratch) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
}

// variedImages finds an image twice, to be merged in parts of any size. The second has sorted copies of all of its changes, of some, or of none.
func (c *madeUpCluster) variedImages(t *testing.T, find func() (*Image, error)) []*Image {
	plain, err := find()
	must(t, err)
	plain.mergeBytes = []int{1, 1000, mergeBytes}[c.rnd.IntN(3)]
	sorted, err := find()
	must(t, err)
	sorted.mergeBytes = []int{1, 1000, 5000, mergeBytes}[c.memory.IntN(4)]
	span := []keys.Span{{}, {}, {Start: []byte("k1"), End: []byte("k25")}}[c.memory.IntN(3)]
	sorted.WillScan(span, (&memoryScratch{room: []int{0, 2000, 1 << 30}[c.memory.IntN(3)]}).open)
	t.Cleanup(sorted.Close)
	return []*Image{plain, sorted}
}

// metered is a place that counts the bytes that are read.
type metered struct {
	Bucket
	read *atomic.Int64
}

func (b metered) ReadAt(ctx context.Context, file string, p []byte, offset int64) error {
	b.read.Add(int64(len(p)))
	return b.Bucket.ReadAt(ctx, file, p, offset)
}

// spreadRounds returns an image in which every round has changes all over the keyspace.
func spreadRounds(t *testing.T, rounds int64) (*madeUpCluster, metered, *Image) {
	const each = 100
	c, b := makeUpCluster(1, int(1+rounds)*each), metered{InMemory(), new(atomic.Int64)}
	must(t, Claim(t.Context(), b, "old"))
	c.backUp(t, b, Name{0, each})
	for since := int64(each); since <= rounds*each; since += each {
		n := Name{since, since + each}
		copier := Copy{Name: n, Enough: func(*seampb.Changes) bool { return false }}
		copier.Read = func(context.Context, *seampb.Read) (*seampb.Changes, error) { return c.changes(keys.Span{}, n), nil }
		spans, err := copier.To(t.Context(), b, keys.Span{}, fmt.Sprint("round", since))
		must(t, err)
		must(t, WriteManifest(t.Context(), b, &Manifest{Cluster: "old", Since: n.Since, Timestamp: n.Timestamp, Spans: spans}))
	}
	image, err := Find(t.Context(), b, (1+rounds)*each)
	must(t, err)
	return c, b, image
}

// A restore scans each span of the full backup by itself, to check it and to load it.
func TestRestoreInPartsReadsEachChangeAboutOnce(t *testing.T) {
	for _, rounds := range []int64{20, 200} {
		_, b, image := spreadRounds(t, rounds)
		b.read.Store(0)
		must(t, image.Scan(t.Context(), keys.Span{}, discard))
		whole, scratch := b.read.Swap(0), &memoryScratch{room: 1 << 30}
		image.mergeBytes = 100_000
		image.WillScan(keys.Span{}, scratch.open)
		parts := image.Outline().Spans
		var scans sync.WaitGroup
		for _, part := range append(parts, parts...) {
			scans.Go(func() {
				if err := image.Scan(t.Context(), part.Bounds(), discard); err != nil {
					t.Error(err)
				}
			})
		}
		scans.Wait()
		if image.Close(); b.read.Load() > whole*5/4 || !scratch.closed && len(scratch.data) > 0 {
			t.Errorf("%d parts read %d bytes, and all of it takes %d", len(parts), b.read.Load(), whole)
		}
	}
}

func TestAScanThatLosesItsSortedCopyCanBeRepeated(t *testing.T) {
	c, _, image := spreadRounds(t, 3)
	scratch := &memoryScratch{room: 1 << 30}
	image.mergeBytes = 1
	image.WillScan(keys.Span{}, scratch.open)
	want, err := image.Verify(t.Context(), keys.Span{})
	must(t, err)
	scratch.Close()
	if _, err := image.Verify(t.Context(), keys.Span{}); !errors.Is(err, ErrAway) {
		t.Fatalf("with its copy lost it says: %v", err)
	}
	if got, err := image.Verify(t.Context(), keys.Span{}); err != nil || !got.EqualVT(want) || int(got.Records) != len(c.writes) {
		t.Errorf("it counts %v, and not %v: %v", got, want, err)
	}
}
