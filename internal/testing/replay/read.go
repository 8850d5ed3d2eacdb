package replay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/seamkv/seam/client"
)

// readAfter may read what a write has just written, now or at its timestamp.
func (c caller) readAfter(o *op) {
	if o.ts == 0 || c.IntN(2) == 0 {
		return
	}
	if c.focus = o; c.IntN(3) == 0 {
		c.etcdRead()
	} else if c.publicly {
		c.readPublicly()
	} else {
		c.read()
	}
}

// A query is a read through the Go client. Each of its shapes fills in what the op got and should get, and returns its timestamp.
type query struct {
	caller
	*op
	via        *client.Client
	start, end []byte
	options    []client.ReadOption
	values     bool
}

var shapes = []struct {
	name string
	send func(query, context.Context) (int64, error)
}{
	{"get", query.get}, {"get", query.get}, {"scan", query.scan}, {"scan", query.scan},
	{"pages", query.pages}, {"count", query.count}, {"instant", query.instant},
}

func (c caller) read() {
	o, shape := c.newOp(read, ""), shapes[c.IntN(len(shapes))]
	q := query{caller: c, op: o, via: c.client(), values: c.IntN(4) > 0 || shape.name == "get" || shape.name == "instant"}
	q.start, q.end = c.anySpan()
	var of *op
	switch n := c.IntN(10); {
	case n < 2 || shape.name == "instant":
		o.how, o.current, o.complete = "current", true, true
	case n < 3 && shape.name != "get":
		o.how, o.complete, q.options = "snapshot", true, append(q.options, client.Snapshot())
	case n < 5:
		o.how, q.options = "recent", append(q.options, client.Recent())
	default:
		if o.ts, of = c.someTime(); of != nil && n == 9 {
			o.how, q.options = "confirmed", append(q.options, client.AtConfirmed(o.ts))
		} else {
			o.how, q.options = "at", append(q.options, client.At(o.ts))
		}
	}
	if !o.complete && c.IntN(2) == 0 {
		q.options = append(q.options, client.PreferNode(c.cfg().Endpoints[c.IntN(len(c.cfg().Endpoints))]))
	}
	if !q.values {
		q.options = append(q.options, client.KeysOnly())
	}
	o.how, o.span = o.how+" "+shape.name, spanOf(q.start, q.end)
	o.want = func(rows []row) string { return textOf(rows, q.values) }
	c.within(callTimeout, o, func(ctx context.Context) {
		switch ts, err := shape.send(q, ctx); {
		case err == nil:
			c.keepRead(o, ts)
		case errors.Is(err, client.ErrTooOld):
			c.checkTooOld(o, of, err)
		case errors.Is(err, client.ErrFuture):
			c.checkFuture(o, of, err)
		case !client.IsRetryable(err):
			c.fail(checkError, "%v\n%v", o, err)
		}
	})
}

func (q query) get(ctx context.Context) (int64, error) {
	key := q.anyKey()
	q.span = spanOf(key, nil)
	r, err := q.via.Get(ctx, key, q.options...)
	found := rowOf(key, r.Item)
	if r.Found {
		q.got = textOf([]row{found}, true)
	}
	q.see(found)
	return r.Timestamp, err
}

func (q query) count(ctx context.Context) (int64, error) {
	n, ts, err := q.via.Count(ctx, q.start, q.end, q.options...)
	q.got, q.want = fmt.Sprint(n), func(rows []row) string { return fmt.Sprint(len(rows)) }
	return ts, err
}

func (q query) instant(ctx context.Context) (int64, error) {
	ts, err := q.via.Instant(ctx, client.Span{Start: q.start, End: q.end}, client.Span{Start: q.account(), End: []byte(accountsEnd)})
	if err != nil {
		return 0, err
	}
	page, err := q.client().Scan(ctx, q.start, q.end, client.AtConfirmed(ts))
	q.got = textOf(rowsOf(page.Items), true)
	return ts, err
}

func (q query) pages(ctx context.Context) (ts int64, _ error) {
	for page, err := range q.via.Pages(ctx, q.start, q.end, q.options...) {
		if err != nil {
			return 0, err
		}
		if ts != 0 && ts != page.Timestamp {
			q.fail(checkRead, "%v\nhas pages of %d and of %d", q.op, ts, page.Timestamp)
		}
		ts = page.Timestamp
		q.got += textOf(rowsOf(page.Items), q.values)
	}
	return ts, nil
}

func (q query) scan(ctx context.Context) (int64, error) {
	limit := q.IntN(2) * q.IntN(30)
	options := append(q.options, client.Limit(limit))
	if q.IntN(3) == 0 {
		options = append(options, client.ForPaging()) // which makes it depend on the whole span
	} else {
		q.limit = limit
	}
	page, err := q.via.Scan(ctx, q.start, q.end, options...)
	q.got = fmt.Sprint(textOf(rowsOf(page.Items), q.values), page.More, " ", string(page.Next))
	q.want = func(rows []row) string {
		if limit > 0 && len(rows) > limit {
			return textOf(rows[:limit], q.values) + "true " + rows[limit].key
		}
		return textOf(rows, q.values) + "false "
	}
	return page.Timestamp, err
}

func (r *Recorder) see(rows ...row) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, each := range rows {
		r.lastSeen[each.key] = each
	}
}

// keepRead records a read that was answered at a timestamp, which must be the one that it asked for, if any.
func (r *Recorder) keepRead(o *op, ts int64) {
	if o.ts != 0 && o.ts != ts {
		r.fail(checkRead, "%v\nwas answered at %d", o, ts)
	}
	o.ts, o.ret = ts, r.now()
	r.keep(o)
}

// checkTooOld judges a read that was refused as too old. If its timestamp was that of an earlier operation, of is that one.
func (r *Recorder) checkTooOld(o, of *op, err error) {
	// The cluster's time may be so far ahead of the true one, and a timestamp that it gives out half of the history old.
	const slack = time.Second
	if o.ts == 0 {
		of = o
	}
	withinHistory := o.ts != 0 && time.Since(time.Unix(0, o.ts)) < HistoryKeep-slack
	justGiven := of != nil && r.now()-of.call < HistoryKeep/2-slack
	if of != nil && of.pins && r.now()-of.call < pinTTL {
		r.fail(checkPin, "%v\n%v", o, err)
	} else if (withinHistory || justGiven) && !r.cfg().TimeMayJump {
		r.fail(checkTooOld, "%v\n%v", o, err)
	}
}

// checkFuture judges a read that was refused as ahead of the clock, as checkTooOld does.
func (r *Recorder) checkFuture(o, of *op, err error) {
	past := !r.cfg().TimeMayJump && o.ts <= r.cfg().Began.Add(o.call).UnixNano()
	if o.ts == 0 || of != nil || past {
		r.fail(checkFuture, "%v\n%v", o, err)
	}
}

// ReadBack scans every key as it is now, and then at that timestamp from one node's own
// replicas. It follows Stop, once no write that was left unanswered can still happen.
func (r *Recorder) ReadBack(ctx context.Context, endpoint string) error {
	scan := func(o *op, options ...client.ReadOption) error {
		o.span, o.want = span{Prefix, keysEnd}, func(rows []row) string { return textOf(rows, true) }
		page, err := r.cfg().Admin.Scan(ctx, []byte(Prefix), []byte(keysEnd), options...)
		if err != nil {
			return err
		}
		rows := rowsOf(page.Items)
		r.see(rows...)
		o.got = textOf(rows, true)
		r.keepRead(o, page.Timestamp)
		return nil
	}
	posted, err := r.cfg().Admin.Scan(ctx, []byte(statementPrefix), []byte(statementsEnd))
	if err != nil {
		return err
	}
	r.posted = rowsOf(posted.Items)
	last := r.newOp(read, "last")
	last.current, last.complete = true, true
	if err := scan(last); err != nil {
		return err
	}
	own := r.newOp(read, "last, from one node")
	own.ts = last.ts
	return scan(own, client.AtConfirmed(last.ts), client.PreferNode(endpoint))
}
