package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// getsAtOnce bounds the reads that are wasted if one fails.
const getsAtOnce = 128

// BatchGet reads some keys at one timestamp, and returns a result for each, in their order. By default
// they are together one linearizable read, whatever ranges they are in. An absent key is no error: see [Result.Found].
func (c *Client) BatchGet(ctx context.Context, keys [][]byte, options ...ReadOption) ([]Result, error) {
	if o := readOptionsOf(options); len(keys) == 0 { // which needs no timestamp, and so no key that a certificate might not allow
		return []Result{}, o.check(aBatchGet)
	}
	results, _, err := c.BatchGetWithin(ctx, keys, func(Item) error { return nil }, options...)
	return results, err
}

// BatchGetWithin is BatchGet that also returns the timestamp. admit may refuse each item as it arrives, on any goroutine.
func (c *Client) BatchGetWithin(ctx context.Context, list [][]byte, admit func(Item) error, options ...ReadOption) (_ []Result, at int64, err error) {
	ctx, o := sharingTimeout(ctx), readOptionsOf(options)
	if err := o.check(aBatchGet); err != nil {
		return nil, 0, err
	} else if o.mode == seampb.Read_AT {
		at = o.timestamp
	} else if at, err = c.timeToGet(ctx, list, o); err != nil {
		return nil, 0, err
	} else {
		options = append(slices.Clip(options), AtConfirmed(at))
	}
	batch, results := c.NewBatch(), make([]Result, len(list))
	for first := 0; first < len(list); first += getsAtOnce {
		var wg sync.WaitGroup
		var errs [getsAtOnce]error
		for i, key := range list[first:min(first+getsAtOnce, len(list))] {
			wg.Add(1)
			batch.Go(ctx, OpGet(key, options...), func(got Result, err error) {
				defer wg.Done()
				if err == nil {
					err = admit(got.Item)
				}
				if errs[i] = err; err == nil {
					results[first+i] = got
				}
			})
		}
		batch.Flush()
		if wg.Wait(); cmp.Or(errs[:]...) != nil {
			return nil, 0, cmp.Or(errs[:]...)
		}
	}
	return results, at, nil
}

// timeToGet returns the timestamp for a current or a recent read of some keys.
func (c *Client) timeToGet(ctx context.Context, list [][]byte, o readOptions) (int64, error) {
	if o.mode == seampb.Read_RECENT && len(list) > 0 {
		got, err := c.Do(ctx, Op{key: list[0], isRead: true, read: o})
		return got.Timestamp, err
	}
	spans := make([]Span, len(list))
	for i, key := range list {
		if err := (&Op{key: key, isRead: true}).validate(); err != nil {
			return 0, err
		}
		spans[i] = Span(keys.Only(key))
	}
	return c.instant(ctx, spans, o.covering)
}
