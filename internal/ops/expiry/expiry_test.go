package expiry_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/ops/expiry"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T, cfg testcluster.Config) (*testcluster.Cluster, *client.Client) {
	t.Parallel()
	cluster := testcluster.Start(t, cfg)
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true, Timeout: time.Minute})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	for began := time.Now(); cfg.Settings == nil; time.Sleep(10 * time.Millisecond) { // a new node takes a moment to learn its cluster's version
		_, err := c.Mutate(t.Context(), []byte("absent"), &seampb.Mutation{Kind: seampb.Mutation_DELETE, Before: math.MaxInt64})
		if !errors.Is(err, client.ErrRefused) || time.Since(began) > time.Minute {
			must(t, err)
			break
		}
	}
	return cluster, c
}

func setExpiry(ctx context.Context, cluster *testcluster.Cluster, after time.Duration) error {
	_, err := seampb.NewSystemClient(cluster.Conn(0)).SetPolicy(ctx, &seampb.SetPolicyRequest{
		Nonce: 1 + rand.Uint64N(1<<60), Start: []byte("s/"), End: []byte("s0"), ExpireAfter: new(int64(after))})
	return err
}

// sweeperOf returns one that leads every range, and has only just started.
func sweeperOf(c *client.Client) *expiry.Sweeper {
	return &expiry.Sweeper{Config: expiry.Config{
		Client: c, Logger: slog.New(slog.DiscardHandler), Version: func() version.Version { return version.Newest },
		Witnessed: func() time.Duration { return 0 }, Led: func(all keys.Span) []keys.Span { return []keys.Span{all} },
	}}
}

// markedCopy lets every key expire after a minute, and has a mark that is an hour old.
func markedCopy(closed, freshUntil int64) *system.Copy {
	marks := []*seampb.Ages_Mark{{Closed: closed, Age: int64(time.Hour)}}
	return &system.Copy{Policies: system.Policies{{ExpireAfter: int64(time.Minute)}}, Ages: &seampb.Ages{Spans: []*seampb.Ages_Span{{Marks: marks}}}, FreshUntil: freshUntil}
}

// Keys are written again at about the moment when they are due, and a node dies meanwhile.
func TestKeysExpireAndNeverEarly(t *testing.T) {
	const many, busy = 3000, 250
	cluster, c := start(t, testcluster.Config{})
	cluster.WaitHealthy()
	ctx, began, txn := t.Context(), c.Now(), client.NewTxn().Put([]byte("s"), nil).Put([]byte("s0"), nil)
	for i := range many {
		txn.Put(fmt.Appendf(nil, "s/%04d", i), nil)
	}
	_, err := c.Commit(ctx, txn)
	must(t, err)
	must(t, c.Split(ctx, []byte("s/1000")))
	must(t, setExpiry(ctx, cluster, time.Second))
	var writers sync.WaitGroup
	for i := range busy {
		writers.Go(func() {
			for range 3 {
				time.Sleep(time.Second + rand.N(time.Second+2*peers.Overrun))
				if _, err := c.Put(ctx, fmt.Appendf(nil, "s/%04d", i*many/busy), nil); err != nil {
					t.Error(err)
				}
			}
		})
	}
	time.Sleep(time.Second)
	cluster.Kill(1)
	writers.Wait()
	last, err := c.Put(ctx, []byte("s/last"), nil)
	must(t, err)
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	live := map[string]int64{}
	for batch, err := range c.Watch(ctx, nil, nil, client.WatchOptions{After: began - int64(time.Second)}) {
		must(t, err)
		for _, change := range batch.Changes {
			key := string(change.Key)
			if age := time.Duration(change.Modified - live[key]); !change.Deleted {
				live[key] = change.Modified
			} else if delete(live, key); age < time.Second || !strings.HasPrefix(key, "s/") {
				t.Fatalf("%s was deleted at an age of %v", key, age)
			}
		}
		if batch.Checkpoint > last.Timestamp && len(live) == 2 {
			return
		}
	}
}

// The sweeper is paused after it has looked at the keys and the policy.
func TestPausedSweeperDeletesNothingThatIsNoLongerDue(t *testing.T) {
	for name, written := range map[string]bool{"a key is written": true, "its copy goes stale": false} {
		for lateAfter, at := range map[time.Duration]version.Version{0: version.Five, time.Minute: version.Four, time.Hour: version.Five} {
			t.Run(fmt.Sprint(name, lateAfter), func(t *testing.T) {
				_, c := start(t, testcluster.Config{Nodes: 1})
				_, err := c.Commit(t.Context(), client.NewTxn().Put([]byte("a"), nil).Put([]byte("b"), nil))
				must(t, err)
				now, paused := c.Now()+int64(time.Hour), false
				s, held := sweeperOf(c), markedCopy(now, now)
				s.Version = func() version.Version { return at }
				s.View = func() (*system.Copy, int64) {
					if !paused && written {
						_, err = c.Put(t.Context(), []byte("a"), nil)
					} else if !paused {
						held.FreshUntil = c.Now() - int64(time.Second)
					}
					paused = true
					return held, now
				}
				if failure := s.SweepOnce(t.Context(), lateAfter); (failure == nil) != written {
					t.Errorf("the pass ended with %v", failure)
				}
				must(t, err)
				page, err := c.Scan(t.Context(), nil, nil)
				if must(t, err); len(page.Items) != map[bool]int{true: 1, false: 2}[written] || string(page.Items[0].Key) != "a" {
					t.Errorf("the keys left are %v", page.Items)
				}
			})
		}
	}
}

// The clock was an hour behind when "b" was written, and has leapt since.
func TestNoKeyAgesByALeapOfTheClock(t *testing.T) {
	_, c := start(t, testcluster.Config{Nodes: 1})
	ctx := t.Context()
	old, err := c.Put(ctx, []byte("a"), nil)
	must(t, err)
	_, err = c.Put(ctx, []byte("b"), nil)
	must(t, err)
	now := c.Now() + int64(time.Hour)
	s := sweeperOf(c)
	s.View = func() (*system.Copy, int64) { return markedCopy(old.Timestamp, now), now }
	must(t, s.SweepOnce(ctx, time.Hour))
	page, err := c.Scan(t.Context(), nil, nil)
	if must(t, err); len(page.Items) != 1 || string(page.Items[0].Key) != "b" {
		t.Errorf("the keys left are %v", page.Items)
	}
}

// Nodes that are cut off may go on with a clock that is behind. So a time that no range has closed says nothing of a key's age.
func TestSpanIsMarkedOnlyOnceItHasBeenRead(t *testing.T) {
	cluster, c := start(t, testcluster.Config{Nodes: 1})
	_, err := c.Put(t.Context(), []byte("a"), nil)
	must(t, err)
	cluster.Kill(0)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	now := c.Now() + int64(time.Hour)
	held := &system.Copy{Policies: system.Policies{{ExpireAfter: int64(time.Minute)}}, FreshUntil: now}
	s, rounds := sweeperOf(c), 0
	s.View = func() (*system.Copy, int64) {
		if rounds++; rounds == 2 {
			stop()
			return nil, 0
		}
		return held, now
	}
	s.KeepMarks(ctx)

	cluster.Restart(0)
	_, err = c.Get(t.Context(), []byte("a"))
	must(t, err)
	s.Witnessed, s.View = func() time.Duration { return time.Hour }, func() (*system.Copy, int64) { return held, now }
	if must(t, s.SweepOnce(t.Context(), time.Hour)); s.Expired.Load() > 0 {
		t.Error("the key has expired")
	}
}

// A restore loads keys with old timestamps, so a mark from before its end would give them an age that they do not have.
func TestClosedSpanIsNotMarked(t *testing.T) {
	_, c := start(t, testcluster.Config{Nodes: 1})
	enter := func(phases ...seampb.Restoration_Phase) {
		for _, phase := range phases {
			_, err := c.AskLeader(t.Context(), &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Restore: &seampb.RestoreStep{Phase: phase, Backup: 1}}})
			must(t, err)
		}
	}
	enter(seampb.Restoration_CLOSED, seampb.Restoration_LOADING)
	load := &seampb.Load{Backup: 1, Versions: []*seampb.Item{{Key: []byte("a"), Created: 1, Modified: 1, Version: 1}}}
	_, err := c.AskLeader(t.Context(), &seampb.Request{Write: &seampb.Write{Key: []byte("a"), Mutation: &seampb.Mutation{}, Load: load}})
	must(t, err)

	now := c.Now() + int64(time.Hour)
	held := &system.Copy{Policies: system.Policies{{ExpireAfter: int64(time.Minute)}}, FreshUntil: now}
	s := sweeperOf(c)
	once := func(run func(context.Context), views int) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		s.View = func() (*system.Copy, int64) {
			if views--; views < 0 {
				stop()
				return nil, 0
			}
			return held, now
		}
		run(ctx)
	}
	once(s.KeepMarks, 1)
	enter(seampb.Restoration_LOADED, seampb.Restoration_REVIEW)
	once(s.KeepMarks, 1)
	enter(seampb.Restoration_OPEN)
	s.Witnessed, s.View = func() time.Duration { return time.Hour }, func() (*system.Copy, int64) { return held, now }
	if must(t, s.SweepOnce(t.Context(), time.Hour)); s.Expired.Load() > 0 {
		t.Error("the key has expired")
	}
}

func TestExpiryIsRefusedIfItIsTooShort(t *testing.T) {
	cluster, _ := start(t, testcluster.Config{Nodes: 1})
	for after, want := range map[time.Duration]string{time.Millisecond: "a second", -time.Hour: "a second"} {
		if err := setExpiry(t.Context(), cluster, after); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v gave %v", after, err)
		}
	}
}

func putMany(t *testing.T, c *client.Client, batches, each int) {
	for batch := range batches {
		txn := client.NewTxn()
		for i := range each {
			txn.Put(fmt.Appendf(nil, "a/%02d/%04d", batch, i), nil)
		}
		_, err := c.Commit(t.Context(), txn)
		must(t, err)
	}
}

// All keys are due. The first span has several pages of them, and the second has one key.
func TestLargeSpanHoldsUpNoOtherExpiry(t *testing.T) {
	const batches, each = 20, 1000
	_, c := start(t, testcluster.Config{Nodes: 1})
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	putMany(t, c, batches, each)
	small, err := c.Put(ctx, []byte("s/1"), nil)
	must(t, err)
	now := c.Now() + int64(time.Hour)
	s, held := sweeperOf(c), markedCopy(now, now)
	held.Policies = system.Policies{{End: []byte("b"), ExpireAfter: int64(time.Minute)}, {Start: []byte("s"), ExpireAfter: int64(time.Minute)}}
	s.View = func() (*system.Copy, int64) { return held, now }
	stopped := make(chan struct{})
	go func() { s.Run(ctx); close(stopped) }()
	defer func() { stop(); <-stopped }()
	earlier := 0
	for batch, err := range c.Watch(ctx, nil, nil, client.WatchOptions{After: small.Timestamp}) {
		must(t, err)
		for _, change := range batch.Changes {
			if string(change.Key) != "s/1" {
				earlier++
			} else if earlier > batches*each/2 {
				t.Fatalf("the small span's key went after %d of the large one's %d", earlier, batches*each)
			} else {
				return
			}
		}
	}
}

// A batch looks at the policies just before it is sent. Here none gets past that until another has come.
func TestLatePassHasSeveralBatchesUnderWay(t *testing.T) {
	const batches, each = 4, 1000
	_, c := start(t, testcluster.Config{Nodes: 1})
	putMany(t, c, batches, each)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	now, second := c.Now()+int64(time.Hour), make(chan struct{})
	s, held, looks := sweeperOf(c), markedCopy(now, now), new(atomic.Int32)
	s.View = func() (*system.Copy, int64) {
		switch looks.Add(1) { // the first is the page's
		case 2:
			select {
			case <-second:
			case <-ctx.Done():
			}
		case 3:
			close(second)
		}
		return held, now
	}
	if must(t, s.SweepOnce(ctx, 0)); s.Expired.Load() != batches*each {
		t.Errorf("%d keys have expired", s.Expired.Load())
	}
}

func TestBeforeTheUpgradeKeysExpireAndNoDeleteHasADeadline(t *testing.T) {
	cluster, c := start(t, testcluster.Config{Nodes: 1, Settings: func(s *settings.Settings) { s.NodeMaxVersion = int64(version.Four) }})
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	put, err := c.Put(ctx, []byte("s/1"), nil)
	must(t, err)
	if _, err := c.Mutate(ctx, []byte("s/1"), &seampb.Mutation{Kind: seampb.Mutation_DELETE, Before: 1}); !errors.Is(err, client.ErrRefused) {
		t.Errorf("a delete with a deadline gives %v", err)
	}
	must(t, setExpiry(ctx, cluster, time.Second))
	for batch, err := range c.Watch(ctx, nil, nil, client.WatchOptions{After: put.Timestamp}) {
		if must(t, err); len(batch.Changes) > 0 {
			return
		}
	}
}

// The next pass may be far off, if this one is following the inserts.
func TestBatchThatMissesItsDeadlineIsRepeated(t *testing.T) {
	_, c := start(t, testcluster.Config{Nodes: 1})
	putMany(t, c, 1, 10)
	now, looks := c.Now()+int64(time.Hour), 0
	s := sweeperOf(c)
	s.View = func() (*system.Copy, int64) {
		if looks++; looks <= 2 { // the page's, and the batch's first
			return markedCopy(now, 1), now
		}
		return markedCopy(now, now), now
	}
	if must(t, s.SweepOnce(t.Context(), time.Hour)); s.Expired.Load() != 10 {
		t.Errorf("%d keys have expired", s.Expired.Load())
	}
}
