package clienttest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// A mirror is built from a feed alone.
type mirror struct {
	t          *testing.T
	next       func() (client.ChangeBatch, error, bool)
	items      map[string]client.Item
	last       client.Item
	checkpoint int64
}

func (m *mirror) follow(c *client.Client, after int64) {
	next, stop := iter.Pull2(c.Watch(m.t.Context(), nil, nil, client.WatchOptions{After: after, Previous: true}))
	m.t.Cleanup(stop)
	if m.next = next; m.take() != 0 || after != 0 && m.checkpoint != after {
		m.t.Fatalf("the feed after %d began with changes, or at %d", after, m.checkpoint)
	}
}

// take applies the next batch, and returns how many changes it had.
func (m *mirror) take() int {
	batch, err, _ := m.next()
	check(m.t, err)
	for _, c := range batch.Changes {
		if c.Modified <= m.checkpoint || cmp.Or(cmp.Compare(c.Modified, m.last.Modified), bytes.Compare(c.Key, m.last.Key)) <= 0 {
			m.t.Fatalf("%+v follows %+v and the checkpoint %d", c, m.last, m.checkpoint)
		}
		if was, had := m.items[string(c.Key)]; had != (c.Previous != nil) || had && !reflect.DeepEqual(was, *c.Previous) || c.Deleted && !had {
			m.t.Fatalf("%+v replaces %+v, and the copy has %+v", c, c.Previous, was)
		}
		if m.last, m.items[string(c.Key)] = c.Item, c.Item; c.Deleted {
			delete(m.items, string(c.Key))
		}
	}
	if batch.Checkpoint < max(m.checkpoint, m.last.Modified) {
		m.t.Fatalf("the checkpoint %d follows %d and %+v", batch.Checkpoint, m.checkpoint, m.last)
	}
	m.checkpoint = batch.Checkpoint
	return len(batch.Changes)
}

// catchUp compares the copy with a scan at each checkpoint until now.
func (m *mirror) catchUp(c *client.Client) {
	for now := c.Now(); m.checkpoint < now; {
		m.take()
		page, sum := must(c.Scan(m.t.Context(), nil, nil, client.AtConfirmed(m.checkpoint))), int64(0)
		for _, item := range page.Items {
			if copied := m.items[string(item.Key)]; !reflect.DeepEqual(item, copied) {
				m.t.Fatalf("at %d the store has %+v, and the copy %+v", m.checkpoint, item, copied)
			} else if item.Key[0] == 'a' {
				sum += must(strconv.ParseInt(string(item.Value), 10, 64))
			}
		}
		if len(page.Items) != len(m.items) || sum != 0 {
			m.t.Fatalf("at %d the store has %d keys and the copy %d, whose sum is %d", m.checkpoint, len(page.Items), len(m.items), sum)
		}
	}
}

func TestACopyFromTheFeedEqualsTheStore(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{})
	cluster.WaitHealthy()
	c, ctx := clientOf(t, cluster.Endpoints()...), t.Context()
	m := &mirror{t: t, items: map[string]client.Item{}}
	m.follow(clientOf(t, cluster.Endpoints()...), 0)

	paying, stop := context.WithCancel(ctx)
	var payers sync.WaitGroup
	defer payers.Wait()
	defer stop()
	for range 4 {
		payers.Go(func() {
			for paying.Err() == nil {
				_, _ = c.Commit(paying, client.NewTxn().Transfer(numbered("a", rand.IntN(10)), numbered("a", 10+rand.IntN(10)), 7)) // the scans show what it did
			}
		})
	}
	for _, step := range []func(){
		func() { check(t, errors.Join(c.Split(ctx, numbered("a", 10)), c.Split(ctx, numbered("j", 50)))) },
		func() {
			for i := range 100 {
				must(c.Put(ctx, numbered("j", i), []byte("entry")))
			}
		},
		func() { must(c.DeleteSpan(ctx, []byte("j/"), numbered("j", 99))) },
		func() { must(c.Put(ctx, numbered("j", 7), []byte("again"))) },
		func() { must(c.Merge(ctx, []byte("j"))) },
		func() { m.follow(c, m.checkpoint) },
		func() {
			leader := must(c.Describe(ctx, nil)).Leader.Store
			for i := range 3 {
				if cluster.Node(i).StoreID() == leader {
					cluster.Kill(i)
				}
			}
			must(c.Commit(ctx, client.NewTxn().Transfer([]byte("a"), []byte("az"), 1)))
		},
	} {
		step()
		m.catchUp(c)
	}
	if _, kept := m.items["j/000098"]; kept || m.items["j/000099"].Version != 1 || string(m.items["az"].Value) != "1" {
		t.Errorf("in the end the copy has %v", m.items)
	}
}

func TestAFeedFromNowLeavesOutWhatWasAcknowledged(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 1})
	c, ctx := clientOf(t, cluster.Endpoints()...), t.Context()
	check(t, c.Split(ctx, []byte("m")))
	must(c.Get(ctx, []byte("b"), client.AtConfirmed(c.Now()+int64(400*time.Millisecond)))) // one range is now ahead of the clock
	before := must(c.Put(ctx, []byte("b"), []byte("before"))).Timestamp
	m := &mirror{t: t, items: map[string]client.Item{}}
	other := clientOf(t, cluster.Endpoints()...)
	m.follow(other, 0)
	for after := must(other.Put(ctx, []byte("z"), []byte("after"))).Timestamp; m.checkpoint < max(before, after); {
		m.take()
	}
	if len(m.items) != 1 || m.items["z"].Version != 1 {
		t.Errorf("the feed gave %v", m.items)
	}
}

func TestAFeedRefusesWhatItCannotFollow(t *testing.T) {
	t.Parallel()
	c := clientOf(t, testcluster.Start(t, testcluster.Config{Nodes: 1}).Endpoints()...)
	for _, bad := range []struct {
		start, end string
		after      int64
		want       error
	}{
		{"b", "a", 0, client.ErrInvalid}, {"a", "a", 0, client.ErrInvalid}, {"", "", -1, client.ErrInvalid},
		{"", "", 1<<63 - 1, client.ErrInvalid}, {"", "", c.Now() + int64(time.Hour), client.ErrFuture},
	} {
		for _, err := range c.Watch(t.Context(), []byte(bad.start), []byte(bad.end), client.WatchOptions{After: bad.after}) {
			if !errors.Is(err, bad.want) {
				t.Fatalf("%+v: %v", bad, err)
			}
		}
	}
	var last error
	for _, last = range c.Watch(t.Context(), nil, nil, client.WatchOptions{}) {
		c.Close()
	}
	if !errors.Is(last, client.ErrClosed) {
		t.Errorf("the feed of a closed client ended with %v", last)
	}
}

// The other cluster has the position's timestamp in its history, as one that was restored can.
func TestAFeedResumesOnlyInTheClusterOfItsPosition(t *testing.T) {
	t.Parallel()
	ctx, key := t.Context(), []byte("k")
	own, other := testcluster.Start(t, testcluster.Config{Nodes: 1}), testcluster.Start(t, testcluster.Config{Nodes: 1})
	// until returns the first batch that has so many changes. Its client is new, and has yet to learn its cluster.
	until := func(changes int, cluster *testcluster.Cluster, options client.WatchOptions) (batch client.ChangeBatch, err error) {
		for batch, err = range clientOf(t, cluster.Endpoints()...).Watch(ctx, nil, nil, options) {
			if len(batch.Changes) >= changes {
				break
			}
		}
		return batch, err
	}
	first := must(until(0, own, client.WatchOptions{}))
	put := must(clientOf(t, own.Endpoints()...).Put(ctx, key, key))
	if next := must(until(1, own, client.WatchOptions{Position: first.Position})); next.Changes[0].Modified != put.Timestamp || next.Position == first.Position {
		t.Errorf("from %q, the feed gave %+v", first.Position, next)
	}
	must(until(0, other, client.WatchOptions{After: first.Checkpoint}))
	_, cluster, _ := strings.Cut(first.Position, "@")
	for _, foreign := range []string{first.Position, fmt.Sprint(first.Checkpoint+int64(time.Hour), "@", cluster)} {
		if batch, err := until(0, other, client.WatchOptions{Position: foreign}); !errors.Is(err, client.ErrOtherCluster) {
			t.Errorf("from %q, another cluster gave %+v, %v", foreign, batch, err)
		}
	}
	for _, bad := range []client.WatchOptions{
		{Position: fmt.Sprint(first.Checkpoint)}, {Position: "0@" + cluster}, {Position: "@" + cluster}, {Position: first.Position, After: first.Checkpoint},
	} {
		if _, err := until(0, own, bad); !errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrOtherCluster) {
			t.Errorf("%+v: %v", bad, err)
		}
	}
}

func numbered(prefix string, i int) []byte { return fmt.Appendf(nil, "%s/%06d", prefix, i) }
