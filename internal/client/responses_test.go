package client

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// Responses and large frames are decoded in memory that is used again, but a value is its caller's for ever.
func TestValuesOutliveLaterAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := newFake(t, 3).client(Config{}), testContext(t)
		values := make([][]byte, 40)
		for i := range values {
			values[i] = bytes.Repeat([]byte{byte(i)}, 1+i*i*40)
			if _, err := c.Put(ctx, fmt.Append(nil, i), values[i]); err != nil {
				t.Fatal(err)
			}
		}
		results, batch := make([]Result, 10*len(values)), c.NewBatch()
		var all sync.WaitGroup
		for i := range results {
			all.Add(1)
			var options []ReadOption
			if i%2 == 0 { // its answer has no claim, and so is plain
				options = append(options, Recent())
			}
			batch.Go(ctx, OpGet(fmt.Append(nil, i%(len(values)+1)), options...), func(r Result, err error) {
				if results[i] = r; err != nil {
					t.Error(err)
				}
				all.Done()
			})
			if i%7 == 6 {
				batch.Flush()
				all.Wait()
			}
		}
		batch.Flush()
		all.Wait()
		for i, r := range results {
			if i %= len(values) + 1; r.Found != (i < len(values)) || r.Found && !bytes.Equal(r.Value, values[i]) {
				t.Fatalf("key %d: found %v, with %d bytes that begin %.8q", i, r.Found, len(r.Value), r.Value)
			}
		}
	})
}

// A batch counts its calls as pending by the group, and a connection counts them out by the frame.
func TestBatchKeepsToMaxPendingAndLeavesNoneCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := newFake(t, 3).warm(Config{MaxPending: 5}), testContext(t)
		for range 3 {
			var all sync.WaitGroup
			var served atomic.Int64
			batch := c.NewBatch()
			for i := range 12 {
				all.Add(1)
				batch.Go(ctx, OpPut(fmt.Append(nil, i), nil), func(r Result, err error) {
					defer all.Done()
					if err == nil {
						served.Add(1)
					} else if !errors.Is(err, ErrOverloaded) || i < 5 {
						t.Errorf("put %d: %v", i, err)
					}
					if floor := c.clock.floor.Load(); floor < r.Timestamp {
						t.Errorf("a callback is given %d, while the client's clock may read %d", r.Timestamp, floor)
					}
				})
			}
			batch.Flush()
			if all.Wait(); served.Load() != 5 || c.pending.Load() != 0 {
				t.Fatalf("%d were served, and %d are pending", served.Load(), c.pending.Load())
			}
		}
	})
}
