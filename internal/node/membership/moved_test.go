package membership

import (
	"math/rand/v2"
	"testing"

	"github.com/seamkv/seam/internal/kv/placement"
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
