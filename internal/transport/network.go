package transport

import (
	"fmt"
	"time"

	"github.com/seamkv/seam/internal/wire"
)

// storeIdle is how long a connection between stores outlasts its use.
const storeIdle = 30 * time.Second

// Network carries a store's batches. Snapshot data has connections of its own,
// so that nothing else queues behind it.
type Network struct {
	Store, Bulk *Links
}

// Store is what a Network serves.
type Store interface {
	Judge
	// Receive may keep the batch.
	Receive(*wire.Batch)
}

// NewNetwork opens the store's lanes.
func NewNetwork(e *Endpoint, st Store) *Network {
	deliver := func(from uint64, frame []byte) error {
		b := new(wire.Batch)
		if err := b.UnmarshalVT(frame); err != nil {
			return err
		}
		if b.From != from || b.To != e.store {
			return fmt.Errorf("a batch from %d to %d on a connection from %d to %d", b.From, b.To, from, e.store)
		}
		st.Receive(b)
		return nil
	}
	return &Network{
		Store: (&Links{e: e, lane: Lane_STORE, idle: storeIdle, judge: st}).listen(deliver),
		Bulk:  (&Links{e: e, lane: Lane_BULK, idle: storeIdle, judge: st}).listen(deliver),
	}
}

// Send queues a batch for the store b.To. It never blocks, and may drop.
func (n *Network) Send(b *wire.Batch) {
	if b.Bulk {
		n.Bulk.Send(b.To, b)
	} else {
		n.Store.Send(b.To, b)
	}
}
