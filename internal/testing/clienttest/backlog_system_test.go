//go:build system

package clienttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// steadyCluster starts nodes whose ranges stay as they are split.
func steadyCluster(t *testing.T, nodes int, change func(*settings.Settings)) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Config{Nodes: nodes, Settings: func(s *settings.Settings) {
		s.RangeMergeAfter, s.RangeSplitLoad, s.NodeSlowFactor = time.Hour, 1<<40, 0
		if change != nil {
			change(s)
		}
	}})
}

func splitAt(t *testing.T, c *client.Client, at ...string) {
	t.Helper()
	for _, key := range at {
		check(t, c.Split(t.Context(), []byte(key)))
	}
}

func nthAccount(prefix string, i int) []byte { return fmt.Appendf(nil, "%s/%06d", prefix, i) }

// loadedLedger sends transfers that have a floor and a journal entry, and counts what becomes of them.
// Each has the client's usual 15 s.
type loadedLedger struct {
	ctx                          context.Context
	clients                      []*client.Client
	accounts, journals           int
	sent, paid, declined, failed atomic.Int64
	open                         sync.WaitGroup
}

func newLoadedLedger(t *testing.T, endpoints []string, clients, accounts, ranges, journals int, balance int64) *loadedLedger {
	ctx, cancel := context.WithCancel(t.Context())
	l := &loadedLedger{ctx: ctx, accounts: accounts, journals: journals}
	for range clients {
		l.clients = append(l.clients, clientOf(t, endpoints...))
	}
	t.Cleanup(func() { cancel(); l.open.Wait() })
	c := l.clients[0]
	for i := range ranges {
		splitAt(t, c, string(nthAccount("a", i*accounts/ranges)))
	}
	for i := range journals {
		splitAt(t, c, fmt.Sprint("j", i))
	}
	for first := 0; first < accounts; first += client.MaxLegs {
		opening := client.NewTxn()
		for i := first; i < min(first+client.MaxLegs, accounts); i++ {
			opening.Add(nthAccount("a", i), balance)
		}
		_, err := c.Commit(ctx, opening)
		check(t, err)
	}
	return l
}

func (l *loadedLedger) send(then func()) {
	n, from := int(l.sent.Add(1)), rand.IntN(l.accounts)
	to, entry := (from+1+rand.IntN(l.accounts-1))%l.accounts, fmt.Sprint("j", n%l.journals, "/", n)
	txn := client.NewTxn().Transfer(nthAccount("a", from), nthAccount("a", to), 1+rand.Int64N(200), client.Floor(0)).Put([]byte(entry), nil)
	l.open.Add(1)
	l.clients[rand.IntN(len(l.clients))].GoCommit(l.ctx, txn, func(_ client.TxnResult, err error) {
		switch {
		case err == nil:
			l.paid.Add(1)
		case errors.Is(err, client.ErrBelowFloor):
			l.declined.Add(1)
		default:
			l.failed.Add(1)
		}
		then()
		l.open.Done()
	}, client.RequestID(entry))
}

// capacity returns how many a second are decided while so many are under way.
func (l *loadedLedger) capacity(callers int) int {
	const seconds = 4
	var wg sync.WaitGroup
	before, end := l.sent.Load(), time.Now().Add(seconds*time.Second)
	for range callers {
		wg.Go(func() {
			for done := make(chan struct{}, 1); time.Now().Before(end); <-done {
				l.send(func() { done <- struct{}{} })
			}
		})
	}
	wg.Wait()
	return int(l.sent.Load()-before) / seconds
}

// flow sends so many a second until the test ends.
func (l *loadedLedger) flow(rate int) {
	l.open.Go(func() {
		for began, n := time.Now(), 0; l.ctx.Err() == nil; time.Sleep(time.Millisecond) {
			for ; n < int(time.Since(began).Seconds()*float64(rate)); n++ {
				l.send(func() {})
			}
		}
	})
}

// watch logs each five seconds of some, and returns how many failed in the last five.
func (l *loadedLedger) watch(t *testing.T, what string, seconds int) (failed int64) {
	for s := 5; s <= seconds; s += 5 {
		paid, declined, before := l.paid.Load(), l.declined.Load(), l.failed.Load()
		time.Sleep(5 * time.Second)
		failed = l.failed.Load() - before
		t.Logf("%s, to %2d s: %6d paid, %6d declined, %6d failed", what, s, l.paid.Load()-paid, l.declined.Load()-declined, failed)
	}
	return failed
}

// Eight nearly empty accounts carry 1,000 transfers a second with ease. After a burst, the debits
// that cannot be reserved must still get their counters.
func TestNearlyEmptyAccountsGetOverOneBurst(t *testing.T) {
	cluster := steadyCluster(t, 3, nil)
	l := newLoadedLedger(t, cluster.Endpoints(), 1, 8, 8, 1, 300)
	l.flow(1000)
	l.watch(t, "before the burst", 5)
	for range 5000 {
		l.send(func() {})
	}
	if failed := l.watch(t, "after the burst", 45); failed > 0 {
		t.Errorf("%d transfers failed from 40 s to 45 s after the burst, with no fault at all", failed)
	}
}

// Many clients send half of what the cluster can carry, among accounts that are far from their floors. All the nodes
// are down for 5 s. A minute after they are back, the transfers must be getting through again.
func TestClusterGetsOverTheBacklogOfAnOutage(t *testing.T) {
	cluster := steadyCluster(t, 3, func(s *settings.Settings) { s.NodeMemory = 1 << 30 })
	l := newLoadedLedger(t, cluster.Endpoints(), 32, 20_000, 12, 3, 1<<30)
	rate := l.capacity(512) / 2
	t.Logf("sending %d a second", rate)
	l.flow(rate)
	l.watch(t, "before the outage", 5)
	for i := range 3 {
		cluster.Kill(i)
	}
	time.Sleep(5 * time.Second)
	for i := range 3 {
		cluster.Restart(i)
	}
	if failed := l.watch(t, "after the outage", 60); failed > 0 {
		t.Errorf("%d transfers failed from 55 s to 60 s after the nodes were back", failed)
	}
}

// Callers go on beginning transfers at a lost home, each with a journal entry elsewhere. Their
// holds must not fill the journal's range, which would then refuse every transaction.
func TestLostHomeHoldsUpOnlyTheKeysOfItsOwnTransactions(t *testing.T) {
	const rate = 1500
	cluster, ctx := steadyCluster(t, 4, nil), t.Context()
	c := clientOf(t, cluster.Endpoints()...)
	for i := range 16 {
		splitAt(t, c, fmt.Sprintf("r%02d", i))
	}
	var home client.Range
	var victims []string
	notOn := func(ranges []client.Range, addr string) []client.Range {
		return slices.DeleteFunc(slices.Clone(ranges), func(r client.Range) bool {
			return slices.ContainsFunc(r.Replicas, func(m client.Replica) bool { return m.Addr == addr })
		})
	}
	for deadline, last := time.Now().Add(50*time.Second), ""; victims == nil; time.Sleep(2 * time.Second) {
		if time.Now().After(deadline) {
			t.Fatal("the ranges did not spread over the nodes")
		}
		ranges, err := c.Ranges(ctx, []byte("r00"), []byte("s"))
		check(t, err)
		layout := ""
		for _, r := range ranges {
			layout += fmt.Sprint(r.Generation, " ")
		}
		if layout != last {
			last = layout
			continue
		}
		mostSpared := 0
		for i, m := range ranges[0].Replicas {
			if spared := len(notOn(ranges, m.Addr)); spared > mostSpared {
				home, mostSpared, victims = ranges[0], spared, []string{m.Addr, ranges[0].Replicas[(i+1)%3].Addr}
			}
		}
	}
	// The journal is chosen once the first victim is dead, since a range may move there until then.
	cluster.Kill(slices.Index(cluster.Endpoints(), victims[0]))
	others, err := c.Ranges(ctx, home.End, []byte("s"))
	check(t, err)
	if others = notOn(others, victims[0]); len(others) == 0 {
		t.Fatal("every range has moved to the first victim")
	}
	journal := others[len(others)-1]
	cluster.Kill(slices.Index(cluster.Endpoints(), victims[1]))
	keyIn := func(r client.Range, name string, i int) []byte { return nthAccount(string(r.Start)+"/"+name, i) }
	bystander, sent := clientOf(t, cluster.Endpoints()...), 0
	unrelated := func() error {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		sent++
		_, err := bystander.Commit(ctx, client.NewTxn().Transfer(keyIn(journal, "x", sent), keyIn(journal, "y", sent), 1))
		return err
	}
	check(t, unrelated())

	load, stop := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	wg.Go(func() {
		for began, n := time.Now(), 0; load.Err() == nil; time.Sleep(time.Millisecond) {
			for ; n < int(time.Since(began).Seconds()*rate); n++ {
				ctx, cancel := context.WithTimeout(load, 30*time.Second)
				wg.Add(1)
				c.GoCommit(ctx, client.NewTxn().Transfer(keyIn(home, "a", n), keyIn(home, "b", n), 1).Put(keyIn(journal, "entry", n), nil),
					func(client.TxnResult, error) { cancel(); wg.Done() })
			}
		}
	})
	for began := time.Now(); time.Since(began) < 25*time.Second; time.Sleep(50 * time.Millisecond) {
		if err := unrelated(); err != nil {
			t.Fatalf("after %v, a transfer between two keys that nobody holds, in a range that has its majority: %v",
				time.Since(began).Round(time.Second), err)
		}
	}
}
