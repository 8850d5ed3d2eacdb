package backupapi

import (
	"context"
	"io"

	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
)

// callsPerPlace bounds the threads and the memory that a dead mount can hold. No context ends a call to one, and every new owner tries again.
const callsPerPlace = 16

// open returns a place at which the node has at most callsPerPlace calls under way.
func (s *Service) open(to string) (backup.Bucket, error) {
	b, err := place.Open(to)
	if err != nil {
		return nil, err
	}
	calls, _ := s.calls.LoadOrStore(to, make(chan struct{}, callsPerPlace))
	return limited{b, calls.(chan struct{})}, nil
}

type limited struct {
	bucket backup.Bucket
	calls  chan struct{}
}

func (l limited) do(ctx context.Context, call func() error) error {
	select {
	case l.calls <- struct{}{}:
		defer func() { <-l.calls }()
		return call()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l limited) Create(ctx context.Context, name string, write func(io.Writer) error) error {
	return l.do(ctx, func() error { return l.bucket.Create(ctx, name, write) })
}

func (l limited) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	return l.do(ctx, func() error { return l.bucket.ReadAt(ctx, name, p, offset) })
}

func (l limited) Delete(ctx context.Context, name string) error {
	return l.do(ctx, func() error { return l.bucket.Delete(ctx, name) })
}

func (l limited) Size(ctx context.Context, name string) (size int64, err error) {
	err = l.do(ctx, func() error {
		size, err = l.bucket.Size(ctx, name)
		return err
	})
	return size, err
}

func (l limited) Survey(ctx context.Context, prefix, after string) (files map[string]backup.FileState, err error) {
	err = l.do(ctx, func() error {
		files, err = l.bucket.Survey(ctx, prefix, after)
		return err
	})
	return files, err
}

func (l limited) List(ctx context.Context, prefix string) (names []string, err error) {
	err = l.do(ctx, func() error {
		names, err = l.bucket.List(ctx, prefix)
		return err
	})
	return names, err
}
