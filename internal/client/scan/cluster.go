// Package scan is the caller's side of reading a span at one timestamp: which
// timestamp, which ranges are asked, and when to begin again.
//
// It has no clock, threads or connections of its own. The Go client and the
// simulator each give it a [Cluster], so the simulator tests the code that users run.
package scan

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/idle"
)

// MaxWidth is the most requests that a walk has in flight.
const MaxWidth = 128

// The errors that a scan makes or acts on. The Go client gives them to its users.
var (
	ErrUnavailable = errors.New("unavailable")
	ErrTooOld      = errors.New("timestamp too old")
	ErrFuture      = errors.New("timestamp in the future")
	ErrTooBusy     = fmt.Errorf("%w: the span is too wide or too busy for a linearizable scan; "+
		"ask for less, or for a snapshot scan (seam scan --snapshot, client.Snapshot, or etcd's serializable)", ErrUnavailable)
)

// Cluster carries a scan's requests. It routes and retries each until it has an
// answer or an error that is final.
type Cluster interface {
	// Ask sends the reads at once, and waits for all their responses.
	Ask(reads ...*seampb.Read) ([]*seampb.Response, error)
	Walk(Walk) error
	// Routes returns the first cached routes of a span, which are only hints.
	Routes(span keys.Span, limit int) []*seampb.Route
	// Head is Routes, but may ask a node for those that the cache lacks.
	Head(span keys.Span, limit int) []*seampb.Route
	// Tail returns the part of a span that seems to be in its last so many ranges. It is never empty.
	Tail(span keys.Span, ranges int) keys.Span
	// Wide reports whether a span seems to have so many leaders that a node should seal it for the caller.
	Wide(keys.Span) bool
	// IdleAfter is 0 unless a span seems to have so many ranges that it should ask which have had no write for that long.
	IdleAfter(keys.Span) time.Duration
	// Idle returns parts of a span that have no change after since, and in which through is closed (R70). They may be fewer than there are.
	// It also says about how many ranges the span has.
	Idle(span keys.Span, since, through int64) (_ idle.Runs, ranges int)
	// Transact runs a transaction that only reads, and returns its timestamp. It gives up after so long, or sooner to leave the caller time to go on.
	Transact(t *seampb.Txn, within time.Duration) (int64, error)
	// Pause waits for up to that long.
	Pause(time.Duration) error
	// Now is the cluster's clock. No answer depends on it.
	Now() int64
	Random() uint64
}

// Walk covers a span with reads, whose responses tile it in key order, or in reverse.
type Walk struct {
	Span    keys.Span
	Reverse bool
	// Width is how many reads to begin with at once.
	Width int
	// Relay lets one node answer for a run of ranges.
	Relay bool
	// Bytes is the most that a response may hold in items.
	Bytes int64
	// Read makes the request for a piece of the span. It may be called from anywhere.
	Read func(piece keys.Span) *seampb.Read
	// Take is given each response with what was asked for, and returns false to end the walk.
	Take func(piece keys.Span, resp *seampb.Response) bool
}

// Remainder returns what a response left of its piece, if anything.
func Remainder(piece keys.Span, resp *seampb.Response) (rest keys.Span, more bool, err error) {
	switch {
	case len(resp.Resume) == 0 || !keys.Before(resp.Resume, piece.End):
		return keys.Span{}, false, nil
	case bytes.Compare(resp.Resume, piece.Start) <= 0:
		return keys.Span{}, false, fmt.Errorf("%w: a node made no progress in %v", ErrUnavailable, piece)
	}
	return keys.Span{Start: resp.Resume, End: piece.End}, true, nil
}

// Remainders is Remainder in either direction. It returns the parts in the order in which they must be read.
func Remainders(piece keys.Span, resp *seampb.Response, reverse bool) ([]keys.Span, error) {
	after, more, err := Remainder(piece, resp)
	switch before := (keys.Span{Start: piece.Start, End: resp.Resume}); {
	case !more:
		return nil, err
	case !reverse:
		return []keys.Span{after}, nil
	case resp.Whole:
		return []keys.Span{before}, nil
	default:
		return []keys.Span{after, before}, nil
	}
}

func askOne(c Cluster, read *seampb.Read) (*seampb.Response, error) {
	responses, err := c.Ask(read)
	if err != nil {
		return nil, err
	}
	return responses[0], nil
}

// bounds makes a current read of no data.
func bounds(piece keys.Span) *seampb.Read {
	return &seampb.Read{Key: piece.Start, End: piece.End, Shape: seampb.Read_BOUNDS}
}
