package transport

import (
	"context"
	"testing"

	"github.com/seamkv/seam/internal/kv/wire"
)

func TestReaderWhoseErrandHangsIsRelieved(t *testing.T) {
	a, b := attach(t, 1, "127.0.0.1:0", nil), attach(t, 2, "127.0.0.1:0", nil)
	a.SetAddrOf(2, b.Addr())
	got := make(chan *wire.Batch, 2)
	hang, release := context.WithCancel(t.Context())
	defer release()
	NewNetwork(b, fakeStore{receive: func(batch *wire.Batch) { got <- batch.CloneVT() }, errand: func() { <-hang.Done() }})
	network := NewNetwork(a, fakeStore{})
	for sent := range int64(100) {
		if sent == 2 { // both of the readers that were relieved come back, and must read no more
			release()
		}
		network.Send(&wire.Batch{From: 1, To: 2, Sent: sent})
		if batch := next(t, got); batch.Sent != sent {
			t.Fatalf("batch %d came in the place of %d", batch.Sent, sent)
		}
	}
	if dials := network.Store.Stats().Dials; dials != 1 {
		t.Errorf("it took %d connections", dials)
	}
}
