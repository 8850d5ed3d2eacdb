package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The simulator has one thread. This is the same code on many, for the race detector.

// threaded is three stores on real goroutines and clocks.
type threaded struct {
	t *testing.T
	// ctx ends with the test, or once that has plainly hung.
	ctx     context.Context
	gossip  gossip
	configs [3]Config
	inboxes [3]chan *wire.Batch
	// stores are nil while they are down.
	stores [3]atomic.Pointer[Running]
	ids    [3]atomic.Uint64
	// cut is the ID of a store that hears nothing and is not heard.
	cut atomic.Uint64
}

type memorySyncCounter struct{ incarnation, sequence atomic.Uint64 }

func (w *memorySyncCounter) Load() (incarnation, sequence uint64) {
	return w.incarnation.Load(), w.sequence.Load()
}
func (w *memorySyncCounter) Store(incarnation, sequence uint64) {
	w.incarnation.Store(incarnation)
	w.sequence.Store(sequence)
}

func newThreaded(t *testing.T) *threaded {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	c := &threaded{t: t, ctx: ctx}
	var links sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		links.Wait()
		for i := range c.stores {
			c.stop(i)
		}
	})
	for i := range c.stores {
		syncCounter := new(memorySyncCounter)
		c.configs[i], c.inboxes[i] = c.gossip.config(0, c), make(chan *wire.Batch, 4096)
		c.configs[i].SyncCounter = func(uint64) (SyncCounter, error) { return syncCounter, nil }
	}
	for i := range c.stores {
		c.start(i)
		links.Go(func() { c.deliver(i) })
		links.Go(func() { c.deliver(i) }) // so batches pass each other
	}
	c.gossip.announce(c.stores[0].Load().Store, c.stores[1].Load().Store, c.stores[2].Load().Store)
	if err := c.stores[0].Load().Bootstrap(); err != nil {
		t.Fatal(err)
	}
	c.await("three replicas", func() bool { return replicated(c.stores[1].Load().Store) && replicated(c.stores[2].Load().Store) })
	return c
}

func (c *threaded) start(i int) {
	c.configs[i].Seed = rand.Uint64()
	s, err := Start(c.configs[i])
	if err != nil {
		c.t.Fatal(err)
	}
	c.ids[i].Store(s.ID())
	c.stores[i].Store(s)
}

// stop does not wait for the callers that are in the store.
func (c *threaded) stop(i int) {
	s := c.stores[i].Swap(nil)
	if s == nil {
		return
	}
	select {
	case err := <-s.Failed():
		c.t.Error(err)
	default:
	}
	if err := s.Stop(); err != nil {
		c.t.Error(err)
	}
}

func (c *threaded) Send(b *wire.Batch) {
	for i, inbox := range c.inboxes {
		if cut := c.cut.Load(); c.ids[i].Load() == b.To && b.To != cut && b.From != cut {
			select {
			case inbox <- overTheWire(b):
			default:
			}
		}
	}
}

func (c *threaded) deliver(i int) {
	for {
		select {
		case b := <-c.inboxes[i]:
			if s := c.stores[i].Load(); s != nil {
				s.Receive(b)
			}
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *threaded) await(what string, done func() bool) {
	for !done() {
		if time.Sleep(5 * time.Millisecond); c.ctx.Err() != nil {
			c.t.Fatalf("waited in vain for %s", what)
		}
	}
}

// do tries a request at one store after another, and returns nil if none ever serves it.
func (c *threaded) do(request *seampb.Request) *seampb.Response {
	answer := make(chan *seampb.Response, 1)
	for i := rand.IntN(3); c.ctx.Err() == nil; i = (i + 1) % 3 {
		s := c.stores[i].Load()
		if s == nil || s.ID() == c.cut.Load() && request.Read == nil {
			continue
		}
		s.Submit([]*seampb.Request{request}, responder(func(r *seampb.Response) { answer <- r }))
		select {
		case r := <-answer:
			if r.Error == nil {
				return r
			}
			time.Sleep(time.Millisecond)
		case <-c.ctx.Done():
		}
	}
	c.t.Errorf("never served: %v", request)
	return nil
}

// count adds 1 to a key of its own again and again, and so knows what every read must find.
func (c *threaded) count(key []byte, stop *atomic.Bool) {
	for total := int64(1); !stop.Load() && !c.t.Failed(); total++ {
		add := &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 1}
		added := c.do(&seampb.Request{Write: &seampb.Write{Key: key, Mutation: add, RequestId: fmt.Append(nil, total)}})
		if added.GetTotal() != total {
			c.t.Errorf("add %d to %s gave %v", total, key, added)
			return
		}
		read := &seampb.Read{Key: key, Mode: seampb.Read_Mode(rand.IntN(2)), Shape: seampb.Read_Shape(rand.IntN(2)), Limit: 1}
		read.Timestamp = added.Timestamp
		found := c.do(&seampb.Request{Read: read})
		item := found.GetItem()
		if items := found.GetItems(); len(items) > 0 {
			item = items[0]
		}
		if string(item.GetValue()) != strconv.FormatInt(total, 10) {
			c.t.Errorf("after add %d, %v found %v", total, read, found)
		}
		time.Sleep(time.Millisecond)
	}
}

func live(s *Store) (count int) {
	for _, info := range s.Replicas() {
		if info.State == "live" {
			count++
		}
	}
	return count
}

func TestAnswersAreRightWhileRangesChangeOnManyThreads(t *testing.T) {
	c := newThreaded(t)
	var stop atomic.Bool
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop.Store(true)
	for _, key := range "aehknqtw" {
		clients.Go(func() { c.count([]byte{byte(key)}, &stop) })
	}
	boundaries := []string{"d", "j", "p", "v"}
	for away := range c.stores {
		for _, key := range boundaries {
			c.do(split(key))
		}
		s := c.stores[away].Load()
		c.await("the splits", func() bool { return live(s.Store) == len(boundaries)+1 })

		// One store misses the merges, and is read from all the while.
		c.cut.Store(s.ID())
		for _, key := range boundaries {
			c.do(merge("a", key))
		}
		c.cut.Store(0)
		c.await("a snapshot", func() bool { return s.Stats().ReplicasSubsumed >= uint64(len(boundaries)) })
		if problems, err := s.Audit(); len(problems) > 0 || err != nil {
			t.Errorf("after its snapshot the store has %v, %v", problems, err)
		}
		c.stop(away)
		c.start(away)
	}
}
