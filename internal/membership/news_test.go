package membership

import (
	"fmt"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// tiles returns a number of routes, as a cluster of 300 stores might have them.
func tiles(n int, stores ...uint64) (routes []*seampb.Route) {
	key := func(i int) []byte { return fmt.Appendf(nil, "ledger/1/jrnl/%016d", i) }
	for i := range n {
		d := &seampb.Descriptor{Id: uint64(1 + i), Generation: 9, Start: key(i), End: key(i + 1), NextReplica: 4}
		for r, store := range stores {
			d.Members = append(d.Members, &seampb.Member{Replica: uint64(1 + r), Store: store})
		}
		routes = append(routes, &seampb.Route{Range: d, Term: 2})
	}
	return routes
}

func awaitRoutes(hosts []*host, n int) {
	for _, h := range hosts {
		eventually(h.t, "all the routes", func() bool { return h.cfg.Directory.Len() == n && h.Informed() })
	}
}

func heard(hosts []*host) (routes int) {
	for _, h := range hosts {
		routes += int(h.news.routesHeard.Load())
	}
	return routes
}

func TestNodeThatStartsHearsTheDirectoryOnce(t *testing.T) {
	t.Parallel()
	const n = 16 * manyRoutes
	hosts := form(newHosts(t, 4))
	hosts[0].cfg.Directory.LearnAll(tiles(n))
	awaitRoutes(hosts, n)

	before := heard(hosts[:3])
	hosts[3].start()
	if eventually(t, "the node to be informed", hosts[3].Informed); hosts[3].cfg.Directory.Len() != n {
		t.Errorf("it is informed with %d routes of %d", hosts[3].cfg.Directory.Len(), n)
	}
	if got := heard(hosts[3:]); got >= 2*n {
		t.Errorf("its three neighbors sent it %d routes, of %d", got, n)
	}
	spread(hosts, 3, 10) // which follows whatever else it sends
	if got := heard(hosts[:3]) - before; got >= n {
		t.Errorf("it sent its neighbors %d routes that they had", got)
	}
}

// All want each other's sums at once, as after a power cut, and one is lost meanwhile.
func TestNodesThatEachHaveManyRoutesPoolThem(t *testing.T) {
	t.Parallel()
	const each = 2 * manyRoutes
	hosts := form(newHosts(t, 6))
	for i, h := range hosts {
		h.cfg.Directory.LearnAll(tiles(5 * each)[i%5*each:][:each])
	}
	eventually(t, "routes to flow", func() bool { return hosts[5].news.routesHeard.Load() > 0 })
	hosts[5].kill()
	awaitRoutes(hosts[:5], 5*each)
}

func TestNodeIsInformedWithoutANeighborThatItCannotDial(t *testing.T) {
	t.Parallel()
	near, far := place{1, "near"}, place{2, "far"}
	m := new(Membership)
	m.news = newNewsroom(m)
	m.news.neighbors[far], m.news.undialed[far] = func() {}, true
	if m.Informed() {
		t.Error("it is informed, though it reaches nobody")
	}
	if m.news.neighbors[near] = func() {}; m.Informed() {
		t.Error("it is informed before the neighbor that it reaches has passed on its routes")
	}
	if m.news.informedBy[near.store] = true; !m.Informed() {
		t.Error("it waits for the neighbor that it cannot dial")
	}
}
