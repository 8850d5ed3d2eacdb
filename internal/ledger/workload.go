// Package ledger drives a payments ledger's traffic against a store, and
// checks every answer.
//
// A run loads accounts and a backlog of old journal spans under a prefix of its
// own (load.go), or takes over an earlier run's accounts (reuse.go). It sends the mix of requests (traffic.go) on a schedule (pace.go)
// while archival empties the old spans (archive.go), and then reads everything
// back (verify.go). Package oracle decides whether an answer is right.
//
// Several drivers share a run by its seed. Each shard owns a block of accounts
// and every n-th old span, so that it knows all that was written there. Only the
// house account is common to them, and Merge completes its check.
package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/ledger/oracle"
)

// Config describes a run. Its counts and rates are totals over all shards,
// except Concurrency.
type Config struct {
	// Seed determines the keys, the values and the choices. A cluster can be
	// given each seed once, unless Reuse is set.
	Seed uint64
	// Reuse goes on with the accounts of the seed's earlier runs, if there were any.
	//
	// It saves loading them again, and is off by default so that a run does not depend on earlier ones. Set it for
	// repeated runs on large data. The time saved was not measured, and no journal entry discusses it.
	Reuse         bool
	Shard, Shards int

	Accounts int64
	// Ranges is how many ranges the accounts are split into as they are loaded.
	Ranges int
	// Skew is the exponent of the accounts' Zipf distribution; 0 is uniform.
	Skew float64
	// House is the fraction of writes that add to the house account.
	House float64
	// HotRate is how many more adds a second go to it, in an open loop of their own.
	//
	// It is off by default, as House already gives the ledger its busy key. Set it to measure one key apart: 20,000
	// adds a second beside 100,000 ops/s had a p99 of 4.2 ms (journal/runs/earlier-figures.md, journal/runs/measurements.md).
	HotRate float64
	// RequestIDs gives each write of the traffic one. The house account's are dated.
	//
	// It is off by default, as the client's retries apply once without them. Set it to measure their records, which
	// raised the engine's CPU for a request from about 13 µs to 21 (journal/decisions/exactly-once.md).
	RequestIDs bool
	// Feed follows the traffic with a feed of all its keys, checks that against the acknowledged writes, and reports its delay.
	//
	// It is off by default, as the main job has no feed. Set it to measure what one costs (journal/decisions/feed.md).
	Feed bool
	Shape

	// Rate is in requests a second. At 0 the loop is closed, and Concurrency
	// requests are kept in flight.
	Rate        float64
	Concurrency int
	Duration    time.Duration
	// Settle is a pause between loading and the traffic, in which a new cluster can balance.
	//
	// It is off by default, as it lengthens the run. Set it on a large or new cluster. Runs at scale waited 45 to 90
	// s, and the gain was not measured apart (journal/runs/scale.md).
	Settle time.Duration
	// Stop, if it is closed, ends the traffic before Duration has passed.
	Stop <-chan struct{}
	// Timeout is how long after its scheduled time a request fails.
	Timeout time.Duration
	// MinAge and MaxAge bound how far in the past follower reads are.
	MinAge, MaxAge time.Duration

	// Archive deletes old spans of the journal, so that ranges merge under the traffic. It is off by default, so that
	// a plain run measures the traffic alone. Set it for the main job, as bench/ does. With light archival the write
	// p99 was 12.5, 7.3 and 7.7 ms, against 7.5, 7.3 and 6.8 (journal/runs/earlier-figures.md, journal/runs/measurements.md).
	Archive bool
	// ArchiveRate is in spans a second. It sizes the backlog even without Archive.
	ArchiveRate float64
	// SpanEntries is the size of a span. At 0, archival deletes as many entries as Rate inserts.
	SpanEntries int
	// MergeAfter is how long an emptied span is left to the cluster, before its
	// merge is asked for. At 0 it never is.
	MergeAfter time.Duration

	// Period, if set, has the report give the latencies of each stretch of this length.
	//
	// It is off by default, as it lengthens the report. Set it if conditions change during the run.
	Period time.Duration
	// Progress, if set, is called as each phase begins and then every second,
	// never concurrently.
	Progress func(Progress)
}

// Default returns the main job's proportions at a small size, without a seed.
func Default() Config {
	return Config{
		Shards:      1,
		Accounts:    100_000,
		Skew:        0.99,
		House:       0.015, // 2,250 of 150,000 writes a second
		Rate:        10_000,
		Concurrency: 1024,
		Duration:    30 * time.Second,
		Timeout:     10 * time.Second,
		MinAge:      2 * time.Second,
		MaxAge:      5 * time.Second,
		ArchiveRate: 5,
		MergeAfter:  15 * time.Second,
	}
}

// leastSpanEntries is the size of a span when there is no pace to keep, as in a closed loop.
const leastSpanEntries = 256

func (c Config) spanEntries() int {
	switch {
	case c.SpanEntries != 0:
		return c.SpanEntries
	case !c.Archive:
		return leastSpanEntries
	}
	return max(leastSpanEntries, int(min(c.Rate*writeShare*journalShare/c.ArchiveRate, math.MaxInt32)))
}

// Validate says what is wrong with c, if anything.
func (c Config) Validate() error {
	for _, rule := range []struct {
		holds bool
		text  string
	}{
		{0 <= c.Shard && c.Shard < c.Shards, "the shard must be from 0 to one less than the number of shards"},
		{int64(c.Shards) <= c.Accounts && c.Accounts <= maxAccounts, "there must be an account for each shard, and at most 2 billion"},
		{0 <= c.Ranges && int64(c.Ranges) <= c.Accounts, "the number of ranges must be from 0 to the number of accounts"},
		{0 <= c.Skew && c.Skew <= 2, "the skew must be from 0 to 2"},
		{0 <= c.House && c.House <= 1-journalShare, "the house account's share of the writes must be from 0 to 0.6"},
		{0 <= c.Rate && c.Rate <= 1e9, "the rate must be from 0 to a billion"},
		{0 <= c.HotRate && c.HotRate <= 1e9, "the hot key's rate must be from 0 to a billion"},
		{!c.Feed || c.Shards == 1 && !c.RequestIDs, "a feed can be checked only with one shard, and without request IDs"},
		{0 <= c.Large && c.Large <= 1, "the share of large values must be from 0 to 1"},
		{0 <= c.Tail && c.Tail <= 1, "the tail's share of the journal must be from 0 to 1"},
		{c.Burst == 0 || 1 <= c.Burst && c.Burst <= 1000 && c.Rate > 0, "a burst must have from 1 to 1,000 times the rate, and needs an open loop"},
		{c.ReshapeRate == 0 || 0.001 <= c.ReshapeRate && c.ReshapeRate <= 10_000, "there may be from 0.001 to 10,000 splits and merges a second"},
		{c.Concurrency > 0, "the concurrency must be positive"},
		{c.Duration > 0 && c.Timeout > 0, "the duration and the timeout must be positive"},
		{c.Period == 0 || c.Period >= time.Second, "a period must last a second or more"},
		{0 <= c.MinAge && c.MinAge <= c.MaxAge, "the age of follower reads must go from a lower bound to a higher one"},
		{0 < c.ArchiveRate && c.ArchiveRate*c.Duration.Seconds() <= maxSpans, "the archival rate must be positive, and give at most 10 million spans"},
		{0 <= c.SpanEntries && c.spanEntries() <= 100_000, "a span may have at most 100,000 entries: archive more spans a second"},
	} {
		if !rule.holds {
			return errors.New(rule.text)
		}
	}
	return nil
}

// run is one shard's state.
type run struct {
	Config
	store  Store
	ranges Ranges // nil if the store has none
	layout layout
	began  time.Time

	oracle       *oracle.Oracle
	timeline     timeline
	archive      *archive
	mergeCounter *mergeCounter
	monitor      monitor
	feed         *feedCheck // nil without Feed

	_                     prefetch.Gap // the rest changes all the time
	entries, tail         atomic.Int64 // how many of each kind of journal entry were begun
	houseAdded, houseOpen atomic.Int64 // the sums of acknowledged adds, and of those in doubt
	houseBefore           int64        // what earlier runs had added
	wrongs, failures      complaints
}

// Run runs the ledger. Ranges may be nil. An error means that the run could not
// be finished; wrong answers and failed requests are in the report, which comes
// with the error too once traffic has begun.
func Run(ctx context.Context, cfg Config, store Store, ranges Ranges) (*Report, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	} else if cfg.ReshapeRate > 0 && ranges == nil {
		return nil, errors.New("this store has no ranges to split and merge")
	}
	r := &run{Config: cfg, store: store, ranges: ranges, layout: newLayout(cfg), began: time.Now()}
	r.oracle = oracle.New(r.now)
	r.archive = newArchive(r)
	if ranges != nil && cfg.Shard == 0 {
		r.mergeCounter = &mergeCounter{ranges: ranges}
	}
	r.monitor = monitor{r: r, total: newTally(), period: newTally(), recent: newTally(), empty: newTally()}
	defer r.monitor.stop()

	report := newReport(cfg, string(r.layout.prefix))
	if err := r.load(ctx); err != nil {
		return nil, fmt.Errorf("loading: %w", err)
	}
	if cfg.Shards > 1 {
		r.oracle.Share(houseKey)
	}
	report.LoadSeconds = r.now().Seconds()
	if err := r.rendezvous(ctx); err != nil {
		return nil, fmt.Errorf("waiting for the other shards: %w", err)
	}
	err := r.driveWithFeeds(ctx, report)
	if failure := r.verify(ctx, report); failure != nil {
		err = errors.Join(err, fmt.Errorf("verifying: %w", failure))
	}
	report.WrongAnswers, report.Wrong = r.wrongs.list()
	_, report.Failures = r.failures.list()
	return report, err
}

// now is the run's monotonic clock.
func (r *run) now() time.Duration { return time.Since(r.began) }

// judge counts a wrong answer about a key, unless wrong is nil.
func (r *run) judge(key []byte, wrong error) {
	if wrong != nil {
		r.wrongs.add(fmt.Errorf("%s: %w", key, wrong))
	}
}

// complaints counts errors, and keeps the first of each of a few kinds, so that a common one hides no rare one.
type complaints struct {
	mu           sync.Mutex
	count        int64
	first, kinds []string
}

const keptComplaints = 10

func (c *complaints) add(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count++
	if len(c.first) == keptComplaints {
		return
	}
	if kind := kindOf(err); !slices.Contains(c.kinds, kind) {
		c.first, c.kinds = append(c.first, err.Error()), append(c.kinds, kind)
	}
}

// kindOf returns what an error says, without the key that it was wrapped in and without its numbers.
func kindOf(err error) string {
	return strings.Join(strings.FieldsFunc(cmp.Or(errors.Unwrap(err), err).Error(), unicode.IsDigit), "")
}

func (c *complaints) list() (int64, []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.count, c.first
}

// every calls fn at intervals on another goroutine. After stop returns, fn is
// not running and is not called again.
func every(interval time.Duration, fn func()) (stop func()) {
	ticker, done := time.NewTicker(interval), make(chan struct{})
	go func() {
		for {
			select {
			case <-ticker.C:
				fn()
			case <-done:
				return
			}
		}
	}()
	return func() {
		done <- struct{}{}
		ticker.Stop()
	}
}

// attempts is how often work outside the measured traffic is tried, each time
// for Config.Timeout or more, before the run is given up.
const attempts = 6

// leastStepTime keeps a short timeout for the traffic from failing the load, whose steps are large.
const leastStepTime = 10 * time.Second

// persist retries a step that is safe to repeat.
func (r *run) persist(ctx context.Context, step func(context.Context) error) error {
	for attempt := 1; ; attempt++ {
		limited, cancel := context.WithTimeout(ctx, max(r.Timeout, leastStepTime))
		err := step(limited)
		cancel()
		if err == nil || attempt == attempts || !sleep.For(ctx, r.Timeout/100) {
			return err
		}
	}
}
