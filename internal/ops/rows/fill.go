package rows

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/seamkv/seam/internal/client"
)

// A batch's writes are all in flight at once.
const batchRows, batchBytes = 4096, 4 << 20

// Filler writes rows with the same effect as if it did so one by one. They are ordinary writes, so backups
// see them, and they are not atomic together. It is for one goroutine.
type Filler struct {
	Client *client.Client
	// Overwrite replaces the values of keys that have one. It is off by default, so that a repeat or a wrong file destroys
	// nothing. Give it to correct keys.
	Overwrite bool
	// Progress, if set, is called after each batch.
	Progress func()

	// Written and Kept count the rows that were written, and those whose keys had a value. Flush makes them exact.
	Written, Kept uint64

	inFlight sync.WaitGroup
	keys     map[string]bool
	bytes    int
	mu       sync.Mutex
	err      error
}

// Put keeps its arguments. An error may be that of an earlier row.
func (f *Filler) Put(ctx context.Context, key, value []byte) error {
	if f.keys == nil || len(f.keys) >= batchRows || f.bytes >= batchBytes || f.keys[string(key)] {
		if err := f.Flush(); err != nil {
			return err
		}
	}
	f.keys[string(key)], f.bytes = true, f.bytes+len(key)+len(value)
	op := client.OpPutIfAbsent(key, value)
	if f.Overwrite {
		op = client.OpPut(key, value)
	}
	f.inFlight.Add(1)
	f.Client.Go(ctx, op, func(_ client.Result, err error) {
		defer f.inFlight.Done()
		f.mu.Lock()
		defer f.mu.Unlock()
		switch {
		case err == nil:
			f.Written++
		case errors.Is(err, client.ErrConditionFailed):
			f.Kept++
		case f.err == nil || errors.Is(err, client.ErrUnknownOutcome):
			f.err = fmt.Errorf("writing %.100q: %w", key, err)
		}
	})
	return nil
}

// Flush waits for all that has been put.
func (f *Filler) Flush() error {
	f.inFlight.Wait()
	if f.keys, f.bytes = map[string]bool{}, 0; f.Progress != nil {
		f.Progress()
	}
	return f.err
}
