package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/client"
)

// A publicQuery is a read through the public API. Its shapes do what those of a query do.
type publicQuery struct {
	caller
	*op
	at *int64
}

var publicShapes = []struct {
	name string
	send func(publicQuery, context.Context) (int64, error)
}{{"get", publicQuery.get}, {"batch get", publicQuery.batchGet}, {"scan", publicQuery.scan}}

func (c caller) readPublicly() {
	shape := publicShapes[c.IntN(len(publicShapes))]
	o := c.newOp(read, "public "+shape.name)
	q := publicQuery{caller: c, op: o}
	var of *op
	if o.current = c.IntN(2) == 0; !o.current {
		o.ts, of = c.someTime()
		q.at = new(o.ts)
	}
	o.complete, o.want = o.current, func(rows []row) string { return textOf(rows, true) }
	c.within(callTimeout, o, func(ctx context.Context) {
		switch ts, err := shape.send(q, ctx); {
		case err == nil:
			c.keepRead(o, ts)
		case errors.Is(err, client.ErrTooOld):
			c.checkTooOld(o, of, err)
		case errors.Is(err, client.ErrFuture):
			c.checkFuture(o, of, err)
		default:
			c.checkError(o, err)
		}
	})
}

// mayBeRecent makes some current reads recent ones.
func (q publicQuery) mayBeRecent() bool {
	if !q.current || q.IntN(3) > 0 {
		return false
	}
	q.current, q.complete = false, false
	return true
}

// get is told no timestamp. That of the version which it finds will do, and an absence has none.
func (q publicQuery) get(ctx context.Context) (int64, error) {
	key := q.anyKey()
	item, err := callPublic(ctx, q.caller, apipb.SeamClient.Get, &apipb.GetRequest{KeyBytes: key, At: q.at, Recent: q.mayBeRecent()})
	if reasonOf(err).GetReason() == apipb.Error_NOT_FOUND {
		err = nil
	}
	if q.span, q.got = spanOf(key, nil), textOf(publicRows(item), true); q.at != nil {
		return *q.at, err
	}
	return item.GetModified(), err
}

// batchGet asks for every key that a span can have.
func (q publicQuery) batchGet(ctx context.Context) (int64, error) {
	var keys [][]byte
	for i, from := 0, q.IntN(2*entries); i < accounts; i++ {
		if from < entries {
			keys = append(keys, q.entry(from+i))
		} else {
			keys = append(keys, fmt.Appendf(nil, accountFormat, i))
		}
	}
	q.span = span{string(keys[0]), string(keys[len(keys)-1]) + "\x00"}
	r, err := callPublic(ctx, q.caller, apipb.SeamClient.BatchGet, &apipb.BatchGetRequest{KeysBytes: keys, At: q.at})
	for _, result := range r.GetResults() {
		q.got += textOf(publicRows(result.Item), true)
	}
	return r.GetTimestamp(), err
}

// scan asks any node for each page.
func (q publicQuery) scan(ctx context.Context) (ts int64, _ error) {
	request := &apipb.ScanRequest{At: q.at, Recent: q.mayBeRecent(), Limit: int32(q.IntN(30)), KeysOnly: q.IntN(4) == 0}
	if q.current && q.IntN(3) == 0 {
		request.Snapshot, q.current = true, false
	}
	request.StartBytes, request.EndBytes = q.anySpan()
	request.Reverse = q.IntN(3) == 0
	q.span, q.want = spanOf(request.StartBytes, request.EndBytes), func(rows []row) string {
		if rows = slices.Clone(rows); request.Reverse {
			slices.Reverse(rows)
		}
		return textOf(rows, !request.KeysOnly)
	}
	for {
		page, err := callPublic(ctx, q.caller, apipb.SeamClient.Scan, request)
		if err != nil {
			return 0, err
		}
		if ts != 0 && ts != page.Timestamp || request.Limit > 0 && len(page.Items) > int(request.Limit) {
			q.fail(checkRead, "%v\nbegan at %d, and has a page of %d items at %d", q.op, ts, len(page.Items), page.Timestamp)
		}
		q.got += textOf(publicRows(page.Items...), !request.KeysOnly)
		if ts, request.PageToken = page.Timestamp, page.NextPageToken; request.PageToken == "" {
			return ts, nil
		}
	}
}
