package backupapi

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
)

const (
	// callsPerPlace bounds the threads and the memory that a dead mount can hold. No context ends a call to one, and every new owner tries again.
	callsPerPlace = 16
	// Calls to a mount that was replaced never return. So one that nobody waits for is written off after writeOffAfter, or after one part in
	// writeOffShare of the time for which the place has hung. A month of that holds about 700 threads.
	writeOffAfter, writeOffShare = 5 * time.Second, 64
)

// open returns a place at which the node has at most callsPerPlace calls under way, besides those that it has written off.
func (s *Service) open(to string) (backup.Bucket, error) {
	b, err := place.Open(to)
	if err != nil {
		return nil, err
	}
	return limited{b, s.callsTo(to)}, nil
}

func (s *Service) callsTo(to string) *calls {
	c, _ := s.calls.LoadOrStore(to, &calls{slots: make(chan struct{}, callsPerPlace), abandoned: map[*call]bool{}})
	return c.(*calls)
}

// openFor is open for a job's writer.
func (s *Service) openFor(to string, e *seampb.Encryption) (backup.Bucket, error) {
	b, err := s.open(to)
	if err != nil {
		return nil, err
	}
	return backup.Encrypting(b, e)
}

type limited struct {
	bucket backup.Bucket
	*calls
}

// calls are those that are under way at one place.
type calls struct {
	slots chan struct{}

	mu sync.Mutex
	// abandoned have slots, though their contexts have ended.
	abandoned map[*call]bool
	// hungAt is when the first call was abandoned since a file was written, and freedAt is that or when the last was written off.
	hungAt, freedAt time.Time
}

type call struct{ freed bool }

func (c *calls) do(ctx context.Context, fn func() error) error {
	for taken := false; !taken; {
		select {
		case c.slots <- struct{}{}:
			taken = true
		case <-time.After(time.Second):
			c.writeOffOne()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	this := new(call)
	stop := context.AfterFunc(ctx, func() { c.abandon(this) })
	defer func() {
		stop()
		c.mu.Lock()
		defer c.mu.Unlock()
		c.free(this)
	}()
	return fn()
}

func (c *calls) abandon(this *call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if this.freed {
		return
	} else if c.abandoned[this] = true; c.hungAt.IsZero() {
		c.hungAt, c.freedAt = time.Now(), time.Now()
	}
}

// free runs under mu.
func (c *calls) free(this *call) {
	if delete(c.abandoned, this); !this.freed {
		this.freed = true
		<-c.slots
	}
}

func (c *calls) writeOffOne() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for this := range c.abandoned {
		if time.Since(c.freedAt) >= max(writeOffAfter, time.Since(c.hungAt)/writeOffShare) {
			c.freedAt = time.Now()
			c.free(this)
		}
	}
}

// writeOffAll follows a write, which shows that the place works. A cache may answer anything else.
func (c *calls) writeOffAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for this := range c.abandoned {
		c.free(this)
	}
	c.hungAt = time.Time{}
}

func (l limited) Keys() *backup.Keys { return l.bucket.Keys() }

func (l limited) Create(ctx context.Context, name string, write func(io.Writer) error) error {
	err := l.do(ctx, func() error { return l.bucket.Create(ctx, name, write) })
	if err == nil {
		l.writeOffAll()
	}
	return err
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

func (l limited) First(ctx context.Context, prefix, end string, limit int) (names []string, err error) {
	err = l.do(ctx, func() error {
		names, err = l.bucket.First(ctx, prefix, end, limit)
		return err
	})
	return names, err
}
