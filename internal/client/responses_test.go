package client

import (
	"bytes"
	"fmt"
	"sync"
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
			batch.Go(ctx, OpGet(fmt.Append(nil, i%(len(values)+1))), func(r Result, err error) {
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
