package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/membership/inquiry"
)

const (
	// digestWithin is how long a voter has to read one range, at first.
	digestWithin = 30 * time.Second
	// readingLasts is how long that counts, unless the voter finds damage meanwhile.
	readingLasts = 10 * time.Minute
)

var (
	errUnreadable = errors.New("no other voter can read all of it")
	errUnread     = errors.New("no other voter has yet read all of it")
	errSlow       = errors.New("no other voter has read all of it in time")
)

// Readings remembers which stores have lately read which spans, so that one
// range that fails does not have all the others read again. The zero value is ready.
type Readings struct {
	mu sync.Mutex
	at map[reading]time.Time
	// within takes the place of digestWithin after a range was left unread for want of time.
	within atomic.Int64
}

type reading struct {
	store      uint64
	start, end string
}

func (r *Readings) recent() map[reading]time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.at, func(_ reading, at time.Time) bool { return time.Since(at) > readingLasts })
	return maps.Clone(r.at)
}

func (r *Readings) add(done []reading) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.at == nil {
		r.at = map[reading]time.Time{}
	}
	for _, one := range done {
		r.at[one] = time.Now()
	}
}

// Readable returns nil if each range that holds some spans has a voter, besides a store, that can supply its data.
// A store knows of a bad page only once it has met it, so that voter must read it all, unless the range has been refilled already.
func (c *Client) Readable(ctx context.Context, without uint64, spans []keys.Span, tiling *inquiry.Tiling, past *Readings) error {
	recent, within := past.recent(), cmp.Or(time.Duration(past.within.Load()), digestWithin)
	done, err := c.findReaders(ctx, without, spans, tiling, within, func(d *seampb.Descriptor, r reading) bool {
		_, read := recent[r]
		return read || without != 0 && d.OnStore(without) == nil && len(d.Voters()) >= d.Wanted()
	})
	if past.add(done); errors.Is(err, errSlow) {
		past.within.Store(int64(2 * within))
	} else if err == nil {
		past.within.Store(0)
	}
	return err
}

// HasLastCopy reports whether all of some range's voters besides a store say that they cannot read it.
// Silence shows nothing, since that store may get an answer and go.
func (c *Client) HasLastCopy(ctx context.Context, store uint64, spans []keys.Span, tiling *inquiry.Tiling) bool {
	_, err := c.findReaders(ctx, store, spans, tiling, digestWithin, func(*seampb.Descriptor, reading) bool { return true })
	return errors.Is(err, errUnreadable)
}

// findReaders has each range read by a voter that is up to date, unless one is excused.
// None is that drains, which is all that a damaged store says.
func (c *Client) findReaders(ctx context.Context, without uint64, spans []keys.Span, tiling *inquiry.Tiling, within time.Duration, excused func(*seampb.Descriptor, reading) bool) (done []reading, _ error) {
	if len(spans) == 0 {
		return nil, nil
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	addrs, drains, failures := map[uint64]string{}, map[uint64]bool{}, map[uint64]int{}
	for _, n := range status.Nodes {
		addrs[n.Store], drains[n.Store] = n.Addr, n.Draining
	}
	for _, span := range spans {
		ranges, err := tiling.Ranges(span)
		if err != nil {
			return done, err
		}
		for _, r := range ranges {
			d, part := r.Route.Range, r.Route.Range.Span().Intersect(span)
			by := func(store uint64) reading { return reading{store, string(part.Start), string(part.End)} }
			others := slices.DeleteFunc(d.Voters(), func(store uint64) bool { return store == without || slices.Contains(r.Behind, store) })
			if slices.ContainsFunc(others, func(store uint64) bool { return !drains[store] && excused(d, by(store)) }) {
				continue
			}
			slices.SortStableFunc(others, func(a, b uint64) int { return failures[a] - failures[b] }) // one may hang
			why := errUnreadable
			i := slices.IndexFunc(others, func(store uint64) bool {
				began := time.Now()
				err := c.readAll(ctx, addrs[store], part, within)
				if err != nil {
					if failures[store]++; time.Since(began) >= within {
						why = errSlow
					} else if !blamesData(err) && why != errSlow {
						why = errUnread
					}
				}
				return err == nil
			})
			if i < 0 {
				return done, fmt.Errorf("range %d: %w", d.Id, why)
			}
			done = append(done, by(others[i]))
		}
	}
	return done, nil
}

func (c *Client) readAll(ctx context.Context, addr string, span keys.Span, within time.Duration) error {
	limited, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	resp, err := c.Read(limited, addr, &seampb.Read{Key: span.Start, End: span.End, Mode: seampb.Read_RECENT, Shape: seampb.Read_DIGEST, Thorough: true})
	if err != nil || len(resp.Resume) == 0 {
		return err
	}
	return c.readAll(ctx, addr, keys.Span{Start: resp.Resume, End: span.End}, within) // the range has split
}

func blamesData(err error) bool {
	return strings.HasSuffix(err.Error(), seampb.WhyUnreadable) || strings.HasSuffix(err.Error(), seampb.WhyPaused)
}
