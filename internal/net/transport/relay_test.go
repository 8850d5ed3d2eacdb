package transport

import (
	"net"
	"testing"

	"github.com/seamkv/seam/internal/kv/wire"
)

func TestRelayDialsOnlySoManyStoresAtOnce(t *testing.T) {
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	a, b := attach(t, 1, "127.0.0.1:0", nil), attach(t, 2, "127.0.0.1:0", nil)
	const firstMute = 3
	for i := range uint64(100_000) { // so many that no dial runs out of patience
		a.SetAddrOf(firstMute+i, mute.Addr().String())
	}
	a.SetAddrOf(2, b.Addr())
	got := make(chan bool, 2)
	NewNetwork(b, fakeStore{receive: func(*wire.Batch) { got <- true }})
	network := NewNetwork(a, fakeStore{})
	relay := func(to uint64) { network.Send(&wire.Batch{From: 1 << 40, To: to, Via: 1, Relayed: true}) }
	relay(2)
	next(t, got)
	for i := range uint64(manyDials) {
		relay(firstMute + i)
	}
	eventually(t, "the dials to begin", func() bool { return network.Store.dialing.Load() == manyDials })

	if relay(firstMute + manyDials); network.Store.Stats().DroppedBytes == 0 {
		t.Error("it took a batch that needs one more dial")
	}
	relay(2)
	next(t, got)
}
