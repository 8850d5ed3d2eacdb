package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client/feed"
	"github.com/seamkv/seam/internal/client/scan"
)

const (
	// Rounds end at multiples of feedTick, about 33 ms, so that all the feeds of an idle range share one entry in its log.
	feedTick = 32 * feed.Grain
	// A feed holds feedBytes at most. In a node it is sure only of leastFeedBytes.
	feedBytes, leastFeedBytes = 128 << 20, 32 << 10
	// A slow reader keeps its round for as long as it likes. So rounds grow past smallRoundBytes only within a share of the node's memory.
	smallRoundBytes, feedsShare = 1 << 20, 8
	// It has so many reads under way, each for so large a page. On the smallest node that must leave room for the changes.
	feedWidth, feedPageBytes = 384, 16 << 10
	// The pages of a range that has much to give grow to feedLargestPage, while together they are within feedLargeBytes.
	feedLargestPage, feedLargeBytes = 1 << 20, 4 << 20
	// It asks this often which ranges have merged, and who leads them.
	feedRoutesEvery = 5 * time.Second
	feedRetryAfter  = 200 * time.Millisecond
	// A late round that is getting pages repeats the checkpoint this often, so that no reader takes it for stuck.
	// It goes on through a lull of half the time that it has got on, up to feedLongestLull, since a reader that leaves wastes that work.
	feedBeatEvery, feedLongestLull = 250 * time.Millisecond, 5 * time.Second
	// Outside a node, the feeds that are far behind keep up to so much in the folder for temporary files.
	feedScratchBytes = 2 << 30
	// So many idle ranges lengthen the interval as one read does: on the store that has the most, and in all.
	skippedOnOne, skippedInAll = 4, 64
)

// errNoRoomForFeed ends a feed in a node, so that those which hold memory do not wait for each other.
var errNoRoomForFeed = fmt.Errorf("%w: the node has no room for this feed now", ErrOverloaded)

// Change is what one write did to one key. Modified is the write's timestamp.
type Change struct {
	Item
	// Deleted means that the key lost its value. The item then has only Key and Modified.
	Deleted bool
	// Archived means that it was deleted by "seam archive" or a [Txn.Archival]. A mirror that keeps history should keep the key.
	Archived bool
	// Previous is what the key held until then, if it had a value and [WatchOptions] asked for it.
	Previous *Item

	place uint32
}

// PlaceOf returns which step of an ordered transaction made a change, counted from 1, or 0.
func PlaceOf(c Change) uint32 { return c.place }

// ChangeBatch is the next part of a feed.
type ChangeBatch struct {
	// Changes are in order of timestamp, and then of key. There may be none.
	Changes []Change
	// Checkpoint says that every change through this timestamp has now been given, and no later one. So a copy that
	// is kept up to here equals a scan at it, and has no half of a transaction.
	//
	// It is 0 if one timestamp has more changes than the feed may hold, as a large span delete can. The next batch goes on with them.
	Checkpoint int64
	// Position is the checkpoint and its cluster, or empty if that is 0. Save it with the copy, and resume from it.
	Position string
}

// WatchOptions say where a feed begins, and what it carries.
type WatchOptions struct {
	// Position resumes a feed from that of an earlier batch. Any other cluster refuses it with [ErrOtherCluster].
	Position string
	// After begins a feed after a timestamp, such as a scan's, in place of Position. With neither, the feed
	// has no write that was acknowledged before the call, and all that are sent after its first batch.
	After int64
	// Previous asks for the value that each change replaced. It is off by default, since it costs the
	// nodes a lookup for each change (journal/decisions/feed.md). Set it if the reader keeps no copy of its own.
	Previous bool
}

// Watch yields every change to a span, once and in order, until the context ends. A span delete is a
// deletion of each key that had a value. The first batch is empty, and its checkpoint is where the feed begins.
//
// After that batch it waits out any failure of nodes. It reads only when the loop asks for more, so a slow
// loop costs the cluster nothing. One that is far behind may read ahead into a temporary file, and meanwhile
// repeats its checkpoint. An error is the last thing yielded. It is [ErrTooOld] if the
// feed has fallen behind the kept history: scan the span, and watch After the scan's timestamp.
func (c *Client) Watch(ctx context.Context, start, end []byte, options WatchOptions) iter.Seq2[ChangeBatch, error] {
	return c.watch(ctx, start, end, options, false)
}

// WatchSteps is [Client.Watch], and also has the steps of ordered transactions that left no version.
func WatchSteps(ctx context.Context, c *Client, start, end []byte, options WatchOptions) iter.Seq2[ChangeBatch, error] {
	return c.watch(ctx, start, end, options, true)
}

func (c *Client) watch(ctx context.Context, start, end []byte, options WatchOptions, fleeting bool) iter.Seq2[ChangeBatch, error] {
	return func(yield func(ChangeBatch, error) bool) {
		span, err := spanOf(start, end)
		if err == nil {
			f := &follower{c: c, span: span, fleeting: fleeting, yield: func(batch ChangeBatch) bool { return yield(batch, nil) }}
			err = f.run(ctx, options)
		}
		if err != nil {
			yield(ChangeBatch{}, err)
		}
	}
}

// A follower runs the rounds of one feed.
type follower struct {
	c        *Client
	span     keys.Span
	fleeting bool
	cursor   *feed.Cursor
	// through is the cursor's, for reports.
	through atomic.Int64
	// ranges is how many the last whole round has asked, and skipped how many reads its idle ones count as.
	ranges, skipped int
	routesAt        time.Duration
	// last is the round whose memory is counted until its batch has been taken.
	last *feedRound
	// failing is set if that round failed. The pages of other ranges are then no sign of progress.
	failing bool
	// yield gives the reader a batch, and returns false if it wants no more.
	yield func(ChangeBatch) bool
}

var errReaderLeft = errors.New("the feed's reader wants no more")

func (f *follower) run(ctx context.Context, o WatchOptions) error {
	if account := f.c.accountOf(ctx); account != nil {
		if !account.TakeSpare(leastFeedBytes + feedPageBytes) {
			return errNoRoomForFeed
		}
		defer account.Release(leastFeedBytes + feedPageBytes)
	}
	defer func() { f.last.release() }()
	batch, err := f.resume(ctx, o)
	if err != nil {
		return err
	}
	f.c.feeds.Store(f, nil)
	defer f.c.feeds.Delete(f)
	defer f.cursor.Close()
	for f.yield(batch) {
		for batch, err = f.next(ctx); err != nil; batch, err = f.next(ctx) {
			if err == errReaderLeft {
				return nil
			} else if ctx.Err() != nil {
				return ctx.Err()
			} else if errors.Is(err, ErrTooOld) {
				return fmt.Errorf("the feed has fallen behind, at %d: %w", f.cursor.Through(), err)
			} else if errors.Is(err, errNoRoomForFeed) || !IsRetryable(err) && !errors.Is(err, ErrFuture) { // a clock may have been set back
				return err
			} else if err := f.c.shutOut(ctx); err != nil {
				return err
			}
			sleep.For(ctx, feedRetryAfter)
		}
	}
	return nil
}

// shutOut returns an error if no node answers, and one refuses the client's certificate. No wait would mend that.
func (c *Client) shutOut(ctx context.Context) error {
	if c.config.Local != nil || c.config.TLS == nil {
		return nil
	}
	if err := c.Connect(ctx); err != nil && strings.Contains(err.Error(), "remote error: tls: bad certificate") {
		return fmt.Errorf("%w: the nodes no longer take this certificate, which may be revoked or expired: %v", ErrRefused, err)
	}
	return nil
}

// resume is begin for a feed that may have a position. The client may learn its cluster only from that first round, which has no changes.
func (f *follower) resume(ctx context.Context, o WatchOptions) (ChangeBatch, error) {
	if o.Position == "" {
		return f.begin(ctx, o)
	} else if o.After != 0 {
		return ChangeBatch{}, invalid("a feed begins either at a position or after a timestamp")
	}
	from, err := ParsePosition(o.Position)
	if err != nil {
		return ChangeBatch{}, err
	}
	o.After = from.Checkpoint
	batch, err := f.begin(ctx, o)
	if own := f.c.identity.cluster(); own != from.Cluster && (own != "" || err == nil) {
		return ChangeBatch{}, fmt.Errorf("%w: it names %.80q, and this is %q", ErrOtherCluster, from.Cluster, own)
	}
	return batch, err
}

// begin reads a period of no length. Every range has then resolved it, so later writes are after it.
func (f *follower) begin(ctx context.Context, o WatchOptions) (ChangeBatch, error) {
	switch {
	case f.span.Empty():
		return ChangeBatch{}, invalid("the span has no keys")
	case o.After < 0:
		return ChangeBatch{}, invalid("the timestamp %d is negative", o.After)
	case o.After == 0:
		written, err := scan.Latest(scanner{c: f.c, ctx: sharingTimeout(ctx), target: target{leader: true}}, f.span, seampb.Read_CURRENT, true)
		if err != nil {
			return ChangeBatch{}, err
		}
		o.After = (max(written, f.c.clock.estimate())/feed.Grain + 1) * feed.Grain
	}
	f.cursor = feed.After(o.After, f.span, o.Previous)
	f.cursor.Fleeting = f.fleeting
	f.cursor.Scratch = func() (feed.File, error) { return f.c.config.Scratch.Create() }
	return f.round(ctx, o.After, 0)
}

// next waits until another round is due, and runs it. One that is on time spreads its reads over most of the interval.
func (f *follower) next(ctx context.Context) (ChangeBatch, error) {
	f.last.release()
	f.last = nil
	interval := feedInterval(f.ranges + f.skipped)
	due := (f.cursor.Through()/interval + 1) * interval
	for f.c.clock.estimate() < due && f.c.lifetime.Err() == nil {
		if !sleep.For(ctx, time.Duration(min(due-f.c.clock.estimate(), interval))) {
			return ChangeBatch{}, ctx.Err()
		}
	}
	now := f.c.clock.estimate()
	return f.round(ctx, now/feedTick*feedTick, time.Duration(due-now+(feedInterval(f.ranges)-feedTick)*7/8))
}

// feedInterval grows with the root of the ranges, and so does what a feed costs in a second. Beyond 8,000 that grows no more.
func feedInterval(ranges int) int64 {
	return feedTick * int64(max(1, math.Ceil(math.Sqrt(float64(ranges)/110)), float64(ranges/900)))
}

func (f *follower) round(ctx context.Context, latest int64, spread time.Duration) (ChangeBatch, error) {
	r := &feedRound{c: f.c, account: f.c.accountOf(ctx), slots: make(chan struct{}, feedWidth)}
	f.last = r
	if r.Round = f.cursor.Begin(latest, r.fits); r.Behind {
		spread = 0
	}
	var err error
	switch since, through := r.Period(); {
	case r.Loaded && !r.holdAll():
		err = errNoRoomForFeed
	case r.Loaded && f.c.lifetime.Err() != nil:
		err = ErrClosed
	case r.Loaded:
		err = ctx.Err()
	case spread <= 0 && (r.Behind || through-since > int64(feedBeatEvery)) && f.cursor.Whole() && !f.failing:
		err = f.readLate(ctx, r)
	default:
		err = f.read(ctx, r, spread)
	}
	f.failing = err != nil
	if f.failing {
		return ChangeBatch{}, err
	}
	changes, checkpoint := r.End()
	f.through.Store(f.cursor.Through())
	return f.batchOf(changes, checkpoint), nil
}

func (f *follower) batchOf(changes []feed.Change, checkpoint int64) ChangeBatch {
	return ChangeBatch{Changes: changesOf(changes), Checkpoint: checkpoint, Position: PositionAt(f.c, checkpoint)}
}

// readLate is read for a round that may take long.
func (f *follower) readLate(ctx context.Context, r *feedRound) error {
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended, beat := make(chan error, 1), time.NewTicker(feedBeatEvery)
	defer beat.Stop()
	reading.Go(func() { ended <- f.read(ctx, r, 0) })
	for worked, lull := time.Duration(0), time.Duration(0); ; {
		select {
		case err := <-ended:
			return err
		case <-beat.C:
			lull += feedBeatEvery
		}
		if r.lively.Swap(false) {
			worked, lull = worked+feedBeatEvery, 0
		}
		if lull <= min(worked/2, feedLongestLull) && !f.yield(f.batchOf(nil, f.cursor.Through())) {
			return errReaderLeft
		}
	}
}

// read gives a round the pages of all its ranges, and spreads its asking over some time.
func (f *follower) read(ctx context.Context, r *feedRound, spread time.Duration) error {
	began, asked := f.c.clock.mono(), 0
	w := walk{c: f.c, width: math.MaxInt32, bytes: feedPageBytes, ask: r.read, take: func(keys.Span, *seampb.Response) bool { return true }}
	w.pace = func() {
		if early := began + spread*time.Duration(min(asked, f.ranges))/time.Duration(f.ranges+1) - f.c.clock.mono(); early > time.Millisecond {
			sleep.For(ctx, early)
		}
		asked++
		r.slots <- struct{}{}
	}
	if w.trusting = f.routesAt != 0 && began < f.routesAt+feedRoutesEvery; !w.trusting {
		f.routesAt = began
	}
	since, through := r.Period()
	tally := CloseIdle(ctx, f.c, r.Span, since, through)
	if err := w.run(ctx, tally.Runs().Rest(r.Span)...); err != nil {
		return err
	}
	if r.Span.Covers(f.span) {
		f.ranges, f.skipped = asked, max(tally.Longest-asked, 0)/skippedOnOne+max(tally.Ranges-asked, 0)/skippedInAll
	}
	return nil
}

func changesOf(list []feed.Change) []Change {
	changes := make([]Change, len(list))
	for i, c := range list {
		if changes[i] = (Change{Item: itemOf(c.Item.Key, c.Item), Deleted: c.Item.Deleted(), place: c.Place}); c.Previous != nil {
			changes[i].Previous = new(itemOf(c.Item.Key, c.Previous))
		}
		changes[i].Archived = changes[i].Deleted && c.Place == seampb.ArchivalPlace
	}
	return changes
}

// A feedRound is a round with its reads, which may briefly outlive it if it fails.
type feedRound struct {
	c     *Client
	slots chan struct{}
	// lively is set by each page.
	lively atomic.Bool

	mu sync.Mutex
	*feed.Round
	account  Account
	charged  int64
	released bool
	// large is the room of the pages under way that have grown.
	large int64
}

// read takes the pages of a piece, as far as its first range reaches.
func (r *feedRound) read(ctx context.Context, piece keys.Span) (*seampb.Response, error) {
	defer func() { <-r.slots }()
	r.mu.Lock()
	read := r.Read(piece)
	r.mu.Unlock()
	for extra := int64(0); read != nil; {
		read.MaxBytes = uint32(feedPageBytes + extra)
		page, err := r.c.readChanges(ctx, read, target{leader: true}) // a follower applies late, and must ask to advance
		if err != nil {
			return nil, err
		}
		r.lively.Store(true)
		r.mu.Lock()
		r.large -= extra
		read = r.Take(read, page)
		fits := r.holdAll()
		if read != nil && !page.RangeEnds {
			extra = r.grow(extra)
		}
		r.mu.Unlock()
		if !fits {
			return nil, errNoRoomForFeed
		} else if read != nil && page.RangeEnds {
			return &seampb.Response{Resume: read.Key}, nil
		}
	}
	return pieceEnded, nil
}

// grow returns by how much a range's next page may be larger than its first, and counts that. It runs under mu.
func (r *feedRound) grow(last int64) int64 {
	for extra := min(4*last+3*feedPageBytes, feedLargestPage, feedLargeBytes-r.large); extra >= feedPageBytes; extra /= 4 {
		if r.fits(r.Size() + extra) {
			r.large += extra
			return extra
		}
	}
	return 0
}

var pieceEnded = new(seampb.Response)

func (r *feedRound) fits(bytes int64) bool {
	return r.hold(bytes, func(a Account, more int64) bool {
		return (bytes+r.large <= smallRoundBytes || r.c.feedsHold.Load()+more <= a.Limit()/feedsShare) && a.TakeSpare(more)
	})
}

// holdAll counts what has not fitted. That is one change, and the feed cannot do without it.
func (r *feedRound) holdAll() bool { return r.hold(r.Size(), Account.Take) }

func (r *feedRound) hold(bytes int64, take func(Account, int64) bool) bool {
	more := bytes + r.large - leastFeedBytes - r.charged
	if bytes > feedBytes || r.released {
		return false
	} else if r.account == nil || more <= 0 {
		return true
	} else if !take(r.account, more) {
		return false
	}
	r.charged += more
	r.c.feedsHold.Add(more)
	return true
}

func (r *feedRound) release() {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.charged > 0 {
		r.account.Release(r.charged)
		r.c.feedsHold.Add(-r.charged)
	}
	if r.Round != nil {
		r.Abandon()
	}
	r.charged, r.released = 0, true
}

// SlowestFeed describes the client's open feed that is furthest behind, or returns nil.
func (c *Client) SlowestFeed() (slowest *seampb.Feed) {
	for key := range c.feeds.Range {
		f := key.(*follower)
		slowest = slowest.Slower(&seampb.Feed{Start: f.span.Start, End: f.span.End, Lag: max(c.clock.estimate()-f.through.Load(), 0)})
	}
	return slowest
}
