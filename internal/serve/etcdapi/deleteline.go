package etcdapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// linePatience is how long a delete with no deadline waits for its turn.
const linePatience = 15 * time.Second

var errNoTurn = status.Error(codes.Unavailable, "seam: an earlier delete of the span has not finished, so this one changed nothing")

// A lineName has the certificate, so that the audit trail names each one that deletes a span.
type lineName struct{ caller, key, rangeEnd string }

// deleteLines lets the deletes of one span share a transaction, since those go one at a time.
//
// A call is served by any delete that began after the call came, and succeeded. It takes effect just after that one, at
// its revision, where the span is empty. A delete that began earlier will not do: it may precede a put that the caller has seen.
type deleteLines struct {
	mu    sync.Mutex
	lines map[lineName]*deleteLine
}

type deleteLine struct {
	calls int           // guarded by deleteLines.mu
	begun atomic.Uint64 // numbers the deletes
	// Whoever has filled turn may delete, and owns the rest, which describes the last delete that succeeded.
	turn      chan struct{}
	succeeded uint64
	revision  int64
}

// serve returns a revision, committed during the call, at which the span is empty. It calls del unless another's delete will do.
func (d *deleteLines) serve(ctx context.Context, name lineName, del func() (revision int64, _ error)) (int64, error) {
	l := d.join(name)
	defer d.leave(name, l)
	earlier := l.begun.Load()
	var late <-chan time.Time
	if _, ok := ctx.Deadline(); !ok {
		late = time.After(linePatience)
	}
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return 0, statusOf(ctx, ctx.Err())
	case <-late:
		return 0, errNoTurn
	}
	if l.succeeded <= earlier {
		number := l.begun.Add(1)
		revision, err := del()
		if err != nil {
			return 0, err
		}
		l.succeeded, l.revision = number, revision
	}
	return l.revision, nil
}

func (d *deleteLines) join(name lineName) *deleteLine {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lines == nil {
		d.lines = make(map[lineName]*deleteLine)
	}
	l := d.lines[name]
	if l == nil {
		l = &deleteLine{turn: make(chan struct{}, 1)}
		d.lines[name] = l
	}
	l.calls++
	return l
}

func (d *deleteLines) leave(name lineName, l *deleteLine) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if l.calls--; l.calls == 0 {
		delete(d.lines, name)
	}
}
