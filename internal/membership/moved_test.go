package membership

import (
	"math/rand/v2"
	"net"
	"testing"

	"github.com/seamkv/seam/internal/cluster/placement"
)

// move gives the hosts' disks to as many new ones, which are off and have rebooted.
func move(hosts []*host) []*host {
	moved := newHosts(hosts[0].t, len(hosts))
	for i, h := range hosts {
		h.kill()
		moved[i].store, moved[i].disk, moved[i].incarnation = h.store, h.disk, rand.Uint64()|1
	}
	return moved
}

// Only news corrects the address that the roster has, so news must not depend on it.
func TestNewsReachesANeighborWhereTheDetectorFoundIt(t *testing.T) {
	t.Parallel()
	hosts := move(form(newHosts(t, 2)))
	a, b := hosts[0], hosts[1]
	a.start()
	b.start()
	a.setAlive(b.self, true) // as on a third node's word
	agree(hosts[:1], "the peer that has moved", b.store, has(placement.Live))
}

func TestClusterMeetsAgainAfterEveryNodeHasMoved(t *testing.T) {
	t.Parallel()
	hosts := move(form(newHosts(t, 5)))
	for _, h := range hosts {
		h.start(hosts...)
	}
	allLive(hosts)
}

// The failure detector is told that each old address is alive, as it would believe for long if many had moved.
func TestStoreThatHasMovedIsNotKeptOutByTheFailureDetector(t *testing.T) {
	t.Parallel()
	hosts := form(newHosts(t, 2))
	survivor := hosts[0]
	deaf, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer deaf.Close()
	contested := func(store uint64, old string) bool {
		survivor.hear([]*Record{facts(store, old, 1)})
		survivor.setAlive(place{store, old}, true)
		return survivor.contested(Peer{Store: store, Addr: "elsewhere", Credentials: &Credentials{Tenure: &Tenure{Incarnation: 7}}})
	}
	if !contested(1, deaf.Addr().String()) {
		t.Error("one call without an answer has let a rival in")
	}
	eventually(t, "a silent address to be given up", func() bool { return !contested(1, deaf.Addr().String()) })
	eventually(t, "a closed port to be given up", func() bool { return !contested(2, "127.0.0.1:1") })
	eventually(t, "an address with another store to be given up", func() bool { return !contested(3, hosts[1].addr) })
	eventually(t, "a store that answers to keep its rival out", func() bool { return contested(hosts[1].store, hosts[1].addr) })
}
