package place

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/storage/backup"
)

// hungAfter is how long a folder may finish none of the reads that wait for it.
const hungAfter = 20 * time.Second

// A Watch tells whether a mount hangs, which no context can interrupt. The zero Watch is ready.
type Watch struct {
	mu      sync.Mutex
	waiting int
	movedAt time.Time
}

// Open is the package's Open, for a place that is only read. Calls to S3 end by themselves, and are not watched.
func (w *Watch) Open(name string) (backup.Bucket, error) {
	b, err := Open(name)
	if err != nil || strings.HasPrefix(name, "s3://") {
		return b, err
	}
	return watched{b, w}, nil
}

// Busy reports whether any read waits.
func (w *Watch) Busy() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.waiting > 0
}

// Hung reports whether reads wait, and none has ended for a long time.
func (w *Watch) Hung() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.waiting > 0 && time.Since(w.movedAt) > hungAfter
}

func (w *Watch) add(calls int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waiting == 0 || calls < 0 {
		w.movedAt = time.Now()
	}
	w.waiting += calls
}

type watched struct {
	backup.Bucket
	*Watch
}

func (w watched) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	w.add(1)
	defer w.add(-1)
	return w.Bucket.ReadAt(ctx, name, p, offset)
}

func (w watched) Size(ctx context.Context, name string) (int64, error) {
	w.add(1)
	defer w.add(-1)
	return w.Bucket.Size(ctx, name)
}

func (w watched) List(ctx context.Context, prefix string) ([]string, error) {
	w.add(1)
	defer w.add(-1)
	return w.Bucket.List(ctx, prefix)
}

func (w watched) First(ctx context.Context, prefix, end string, limit int) ([]string, error) {
	w.add(1)
	defer w.add(-1)
	return w.Bucket.First(ctx, prefix, end, limit)
}

func (w watched) Survey(ctx context.Context, prefix, after string) (map[string]backup.FileState, error) {
	w.add(1)
	defer w.add(-1)
	return w.Bucket.Survey(ctx, prefix, after)
}
