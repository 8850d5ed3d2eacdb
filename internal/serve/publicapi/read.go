package publicapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"sync/atomic"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/rpc"
)

const (
	usualPage, maxPage = 1000, 10_000
	// With one more item, a page is still within the 4 MiB that gRPC's clients take by default.
	pageBytes = 2 << 20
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

func (s *service) BatchGet(ctx context.Context, r *apipb.BatchGetRequest) (*apipb.BatchGetResponse, error) {
	if n := len(r.Keys) + len(r.KeysBytes); n > maxBatch {
		return nil, invalid("the batch has %d keys, and the limit is %d", n, maxBatch)
	} else if len(r.Keys) > 0 && len(r.KeysBytes) > 0 {
		return nil, invalid("both keys and keys_bytes are set")
	}
	p := forReading(ctx)
	var list [][]byte
	for _, key := range r.Keys {
		list = append(list, p.key("key", key, nil))
	}
	for _, key := range r.KeysBytes {
		list = append(list, p.key("key", "", key))
	}
	when := p.when(r.At, false)
	if p.err != nil {
		return nil, p.err
	}
	resp, err := rpc.Compose(ctx, func(ctx context.Context) (*apipb.BatchGetResponse, error) { return s.getEach(ctx, list, when) })
	if err != nil {
		return nil, failureOf(err)
	}
	return resp, nil
}

// getEach counts each value as it arrives, or drops it.
func (s *service) getEach(ctx context.Context, list [][]byte, when client.ReadOption) (*apipb.BatchGetResponse, error) {
	var size atomic.Int64
	results, at, err := s.c.BatchGetWithin(ctx, list, func(item client.Item) error {
		if size.Add(sizeOf(item)) > maxAnswer {
			return invalid("the values come to more than %d MiB; ask for fewer keys", maxAnswer>>20)
		}
		return hold(ctx, item)
	}, when)
	resp := &apipb.BatchGetResponse{Timestamp: at, Results: make([]*apipb.Result, len(results))}
	for i, got := range results {
		if resp.Results[i] = new(apipb.Result); got.Found {
			resp.Results[i].Item = itemOf(got.Item)
		}
	}
	return resp, err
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
	if !memory.DraftOf(ctx).MayBegin() {
		return nil, errNoMemory
	}
	options := []client.ReadOption{when, onlyIf(r.KeysOnly, client.KeysOnly()), onlyIf(r.Snapshot, client.Snapshot()), onlyIf(r.Reverse, client.Reverse())}
	if !r.StopAtLimit {
		return s.page(ctx, span, limit, r.KeysOnly, append(options, client.Limit(limit+1), client.ForPaging()))
	}
	options = append(options, client.Limit(limit))
	resp, err := s.page(ctx, span, limit, r.KeysOnly, options)
	if resp.GetNextPageToken() != "" && r.PageToken == "" { // its size has ended it, so others follow after all
		return s.page(ctx, span, limit, r.KeysOnly, append(options, client.ForPaging()))
	}
	return resp, err
}

// page has a token if the scan has more than fits.
func (s *service) page(ctx context.Context, span keys.Span, limit int, keysOnly bool, options []client.ReadOption) (*apipb.ScanResponse, error) {
	resp, size := new(apipb.ScanResponse), 0
	for page, err := range client.Stream(ctx, s.c, span.Start, span.End, options...) {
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
			if resp.Items, size = append(resp.Items, out), size+out.SizeVT(); keysOnly {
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
