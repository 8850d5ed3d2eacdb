package publicapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/rpc"
)

const (
	usualPage, maxPage = 1000, 10_000
	// With one more item, a page is still within the 4 MiB that gRPC's clients take by default.
	pageBytes = 2 << 20
	// getsAtOnce bounds the reads that are wasted if a batch's answer turns out too large.
	getsAtOnce = 128
)

func (s *service) Get(ctx context.Context, r *apipb.GetRequest) (*apipb.Item, error) {
	p := forReading(ctx)
	key, when := p.key("key", r.Key, r.KeyBytes), p.when(r.At, r.Recent)
	if p.err != nil {
		return nil, p.err
	}
	got, err := s.c.Get(ctx, key, when)
	if err != nil {
		return nil, failureOf(err)
	} else if !got.Found {
		return nil, fail(apipb.Error_NOT_FOUND, "there is no key %q", key)
	}
	return itemOf(got.Item), nil
}

func (s *service) BatchGet(ctx context.Context, r *apipb.BatchGetRequest) (_ *apipb.BatchGetResponse, err error) {
	if n := len(r.Keys) + len(r.KeysBytes); n > maxBatch {
		return nil, invalid("the batch has %d keys, and the limit is %d", n, maxBatch)
	} else if len(r.Keys) > 0 && len(r.KeysBytes) > 0 {
		return nil, invalid("both keys and keys_bytes are set")
	}
	p := forReading(ctx)
	var spans []client.Span
	for _, key := range r.Keys {
		spans = append(spans, client.Span(keys.Only(p.key("key", key, nil))))
	}
	for _, key := range r.KeysBytes {
		spans = append(spans, client.Span(keys.Only(p.key("key", "", key))))
	}
	resp, when := &apipb.BatchGetResponse{Timestamp: r.GetAt()}, p.when(r.At, false)
	if p.err != nil {
		return nil, p.err
	}
	if r.At == nil {
		if resp.Timestamp, err = s.c.Instant(ctx, spans...); err != nil {
			return nil, failureOf(err)
		}
		when = client.AtConfirmed(resp.Timestamp)
	}
	resp.Results, err = rpc.Compose(ctx, func(ctx context.Context) ([]*apipb.Result, error) { return s.getEach(ctx, spans, when) })
	if err != nil {
		return nil, failureOf(err)
	}
	return resp, nil
}

// getEach reads the first key of each span. It counts each value as it arrives, or drops it.
func (s *service) getEach(ctx context.Context, spans []client.Span, when client.ReadOption) ([]*apipb.Result, error) {
	batch := s.c.NewBatch()
	var size atomic.Int64
	results, errs := make([]*apipb.Result, len(spans)), make([]error, len(spans))
	for first := 0; first < len(spans) && cmp.Or(errs...) == nil; first += getsAtOnce {
		var wg sync.WaitGroup
		for i := first; i < min(first+getsAtOnce, len(spans)); i++ {
			wg.Add(1)
			batch.Go(ctx, client.OpGet(spans[i].Start, when), func(got client.Result, err error) {
				defer wg.Done()
				if size.Add(sizeOf(got.Item)) > maxAnswer {
					err = invalid("the values come to more than %d MiB; ask for fewer keys", maxAnswer>>20)
				} else if err == nil {
					err = hold(ctx, got.Item)
				}
				if results[i], errs[i] = new(apipb.Result), err; err == nil && got.Found {
					results[i].Item = itemOf(got.Item)
				}
			})
		}
		batch.Flush()
		wg.Wait()
	}
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return results, nil
}

func (s *service) Scan(ctx context.Context, r *apipb.ScanRequest) (*apipb.ScanResponse, error) {
	return rpc.Compose(ctx, func(ctx context.Context) (*apipb.ScanResponse, error) { return s.scan(ctx, r) })
}

func (s *service) scan(ctx context.Context, r *apipb.ScanRequest) (*apipb.ScanResponse, error) {
	p := forReading(ctx)
	span := p.span(&apipb.Span{Start: r.Start, StartBytes: r.StartBytes, End: r.End, EndBytes: r.EndBytes, Prefix: r.Prefix})
	when, limit := p.when(r.At, r.Recent), int(cmp.Or(r.Limit, usualPage))
	if limit < 0 || limit > maxPage {
		p.refuse("the limit is %d, and must be from 1 to %d", limit, maxPage)
	}
	if r.PageToken != "" {
		span, when = p.pageToken(r.PageToken, span, r.Reverse)
	}
	if p.err != nil {
		return nil, p.err
	}
	resp, size := new(apipb.ScanResponse), 0
	options := []client.ReadOption{when, client.Limit(limit + 1), onlyIf(r.KeysOnly, client.KeysOnly()), onlyIf(r.Snapshot, client.Snapshot()), onlyIf(r.Reverse, client.Reverse())}
	for page, err := range s.c.Pages(ctx, span.Start, span.End, options...) {
		if err != nil {
			return nil, failureOf(err)
		}
		resp.Timestamp = page.Timestamp
		for _, item := range page.Items {
			if len(resp.Items) == limit || size >= pageBytes {
				resp.NextPageToken = pageTokenOf(resp.Timestamp, item.Key)
				return resp, nil
			}
			if err := hold(ctx, item); err != nil {
				return nil, err
			}
			out := itemOf(item)
			if resp.Items, size = append(resp.Items, out), size+out.SizeVT(); r.KeysOnly {
				out.Value = nil
			}
		}
	}
	return resp, nil
}

// A page's token is the scan's timestamp, and the next key.
func pageTokenOf(timestamp int64, next []byte) string {
	return base64.RawURLEncoding.EncodeToString(append(binary.BigEndian.AppendUint64(nil, uint64(timestamp)), next...))
}

func (p *parser) pageToken(token string, span keys.Span, reverse bool) (rest keys.Span, when client.ReadOption) {
	b, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(b) <= 8 || !span.Contains(b[8:]) {
		p.refuse("page_token is not from a scan of this span")
		return span, when
	} else if reverse {
		span.End = keys.Next(b[8:])
	} else {
		span.Start = b[8:]
	}
	return span, client.AtConfirmed(int64(binary.BigEndian.Uint64(b)))
}
