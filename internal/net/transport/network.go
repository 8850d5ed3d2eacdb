package transport

import (
	"fmt"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

// storeIdle is how long a connection between stores outlasts its use.
const storeIdle = 30 * time.Second

// Network carries a store's batches. Snapshot data has connections of its own,
// so that nothing else queues behind it.
type Network struct {
	Endpoint    *Endpoint
	Store, Bulk *Links
}

// Store is what a Network serves.
type Store interface {
	Judge
	// Receive may keep the messages and frames within the batch. The batch, its lists and its ReadIndexRequest are used again.
	Receive(*wire.Batch)
}

// An arrival is the memory that a batch is decoded into.
type arrival struct {
	batch    wire.Batch
	question wire.ReadIndexRequest
	claims   []uint64
}

var arrivals = sync.Pool{New: func() any { return new(arrival) }}

func (a *arrival) decode(frame []byte) error {
	// The decoder would replace a list that is empty.
	a.batch.ReadIndexRequest, a.question.Claims = &a.question, append(a.claims[:0], 0)
	err := a.batch.Decode(frame)
	if a.claims, a.question.Claims = a.question.Claims, a.question.Claims[1:]; len(a.question.Claims) == 0 {
		a.batch.ReadIndexRequest = nil
	}
	return err
}

func (a *arrival) release() {
	clear(a.batch.Frames)
	*a = arrival{batch: wire.Batch{Frames: a.batch.Frames[:0]}, claims: a.claims}
	arrivals.Put(a)
}

// NewNetwork opens the store's lanes.
func NewNetwork(e *Endpoint, st Store) *Network {
	deliver := func(from uint64, frame []byte) error {
		a := arrivals.Get().(*arrival)
		defer a.release()
		if err := a.decode(frame); err != nil {
			return err
		}
		b := &a.batch
		if sender, receiver := b.Hop(); sender != from || receiver != e.store {
			return fmt.Errorf("a batch from %d to %d on a connection from %d to %d", b.From, b.To, from, e.store)
		}
		if !b.Relayed || !e.shuns(b) {
			st.Receive(b)
		}
		return nil
	}
	e.Handle(Lane_TUNNEL, e.serveTunnel)
	return &Network{
		Endpoint: e,
		Store:    (&Links{e: e, lane: Lane_STORE, idle: storeIdle, judge: st}).listen(deliver),
		Bulk:     (&Links{e: e, lane: Lane_BULK, idle: storeIdle, judge: st}).listen(deliver),
	}
}

// Send queues a batch for the next store on its way. It never blocks, and may drop.
func (n *Network) Send(b *wire.Batch) {
	lane := n.Store
	if b.Bulk {
		lane = n.Bulk
	}
	if _, to := b.Hop(); b.Relayed {
		lane.Relay(to, b)
	} else {
		lane.Send(to, b)
	}
}
