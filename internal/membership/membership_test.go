package membership

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/net/transport/proxytest"
)

// host is a port, on which stores come and go.
type host struct {
	*Membership
	t           testing.TB
	port        *transport.Port
	proxy       *proxytest.Proxy
	addr        string
	store       uint64
	disk        vfs.FS
	replicas    atomic.Uint32
	bootstraps  atomic.Int32
	broken      bool
	incarnation uint64
	// only is its --cluster.
	only     string
	versions Versions
	past     []*wire.Reach
	// routes is its directory, or nil if each start has an empty one.
	routes *directory.Table
}

type fakeStore struct{ h *host }

func (fakeStore) Affiliate(store.Affiliation) error { return nil }
func (fakeStore) Replicas() []*seampb.ReplicaInfo   { return nil }

func (s fakeStore) Bootstrap() error {
	if s.h.bootstraps.Add(1); s.h.broken {
		return errors.New("the disk failed")
	}
	return nil
}

func newHosts(t testing.TB, n int) []*host {
	hosts := make([]*host, n)
	for i := range hosts {
		port, err := transport.Listen("127.0.0.1:0", nil, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		h := &host{t: t, port: port, addr: port.Addr().String()}
		h.wipe()
		t.Cleanup(func() { h.kill(); port.Close() })
		hosts[i] = h
	}
	return hosts
}

func (h *host) wipe() {
	h.kill()
	h.store, h.disk = 1+rand.Uint64N(1<<52), vfs.NewMem()
	h.incarnation = h.store
}

func (h *host) kill() {
	if h.Membership != nil {
		h.Close()
		h.Membership = nil
	}
}

func (h *host) start(seeds ...*host) {
	h.t.Helper()
	h.kill()
	saved, err := Load(h.disk, "")
	if err != nil {
		h.t.Fatal(err)
	}
	cfg := Config{
		FS: h.disk, Saved: saved, Endpoint: h.port.Attach(h.store, h.addr), Directory: cmp.Or(h.routes, directory.New()),
		DeadAfter: time.Second, Logger: slog.New(slog.DiscardHandler),
		Facts: func() *Facts { return &Facts{Usage: &Usage{Replicas: h.replicas.Load()}} },
		Store: fakeStore{h}, Self: Self{Incarnation: h.incarnation, Boot: rand.Uint64() | 1, Cluster: h.only, Versions: h.versions, Past: h.past},
	}
	for _, seed := range seeds {
		cfg.Self.Seeds = append(cfg.Self.Seeds, seed.addr)
	}
	if h.Membership, err = Start(cfg); err != nil {
		h.t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(60 * time.Second); !ok(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// agree waits until every running host sees a store in a way that satisfies ok.
func agree(hosts []*host, what string, store uint64, ok func(placement.Store) bool) {
	for _, h := range hosts {
		h.t.Helper()
		eventually(h.t, what, func() bool {
			if h.Membership == nil {
				return true
			}
			s, known := h.View().Cluster.Store(store)
			return known && ok(s)
		})
	}
}

func has(status placement.Status) func(placement.Store) bool {
	return func(s placement.Store) bool { return s.Status == status }
}

func allLive(hosts []*host) {
	for _, h := range hosts {
		h.t.Helper()
		agree(hosts, "all to be live", h.store, has(placement.Live))
	}
}

// form starts a cluster in which only the first host is a seed.
func form(hosts []*host) []*host {
	for _, h := range hosts {
		h.start(hosts[0])
	}
	if _, err := hosts[0].Found(hosts[0].t.Context(), false); err != nil {
		hosts[0].t.Fatal(err)
	}
	allLive(hosts)
	return hosts
}

// spread teaches one host a route, and waits until all know it.
func spread(hosts []*host, from int, generation uint64, members ...*seampb.Member) {
	hosts[from].cfg.Directory.Learn(&seampb.Route{Range: &seampb.Descriptor{Id: 1, Generation: generation, Members: members}})
	for _, h := range hosts {
		eventually(h.t, "the route", func() bool { return h.cfg.Directory.Lookup(nil).GetRange().GetGeneration() == generation })
	}
}

func TestNewsReachesEveryone(t *testing.T) {
	t.Parallel()
	hosts := form(newHosts(t, 12))
	hosts[5].replicas.Store(7)
	agree(hosts, "a count", hosts[5].store, func(s placement.Store) bool { return s.Replicas == 7 })
	spread(hosts, 3, 1, &seampb.Member{Store: 99})
	agree(hosts, "a store that nobody has heard from to die", 99, has(placement.Dead))
	hosts[7].start()
	spread(hosts, 3, 1)
}

func TestNodeIsInformedOnlyOnceItHasAllOfItsNeighborsRoutes(t *testing.T) {
	t.Parallel()
	const routes = 8 * routesPerMessage
	hosts := form(newHosts(t, 2))
	hosts[1].kill()
	key := func(i uint64) []byte { return binary.BigEndian.AppendUint64(nil, i) }
	for i := range uint64(routes) {
		hosts[0].cfg.Directory.Learn(&seampb.Route{Range: &seampb.Descriptor{Id: 1 + i, Generation: 1, Start: key(i), End: key(i + 1)}})
	}
	hosts[1].start(hosts[0])
	eventually(t, "the node to be informed", hosts[1].Informed)
	if hosts[1].cfg.Directory.Lookup(key(routes-1)) == nil {
		t.Error("it lacks a route that its neighbor has")
	}
	hosts[0].kill()
	if hosts[1].start(hosts[0]); hosts[1].Informed() {
		t.Error("it is informed, though it has heard from nobody")
	}
}

// The rounds run alone, and in turn. Fifty hosts that all keep greeting would starve their own calls, and other tests'.
func TestRacingFoundersMakeOneCluster(t *testing.T) {
	for range 10 {
		t.Run("", raceFounders)
	}
}

func raceFounders(t *testing.T) {
	// A chain, so that founders at its ends share no seed.
	hosts := newHosts(t, 5)
	for i, h := range hosts {
		h.start(hosts[min(i+1, len(hosts)-1)])
	}
	for _, h := range hosts[1:] {
		eventually(t, "a visitor", func() bool {
			h.mu.Lock()
			defer h.mu.Unlock()
			return len(h.protocol.contacts(time.Now())) > 1
		})
	}
	var founded atomic.Int32
	var wg sync.WaitGroup
	for _, h := range append(hosts, hosts[0]) {
		wg.Go(func() {
			if _, err := h.Found(t.Context(), false); err == nil {
				founded.Add(1)
			} else if !errors.Is(err, ErrInCluster) {
				t.Error(err)
			}
		})
	}
	if wg.Wait(); founded.Load() != 1 {
		t.Fatalf("%d clusters were founded", founded.Load())
	}
	for _, h := range hosts { // one that the founder's offer missed hears from the others
		eventually(t, "a host to join", func() bool { return h.ClusterID() != "" })
		if h.ClusterID() != hosts[0].ClusterID() {
			t.Fatal("the hosts are in different clusters")
		}
	}
	for _, h := range hosts {
		h.kill()
	}
}

func TestInterruptedFoundingIsFinishedAtRestart(t *testing.T) {
	t.Parallel()
	h := newHosts(t, 1)[0]
	h.broken = true
	h.start()
	if _, err := h.Found(t.Context(), false); err == nil || h.ClusterID() != "" {
		t.Fatalf("got %v, and cluster %q", err, h.ClusterID())
	}
	h.broken = false
	h.start()
	h.start()
	if h.ClusterID() == "" || h.bootstraps.Load() != 2 {
		t.Errorf("cluster %q after %d bootstraps", h.ClusterID(), h.bootstraps.Load())
	}
}

func TestWipedNodeAndItsOldDisk(t *testing.T) {
	t.Parallel()
	hosts := form(newHosts(t, 3))
	h := hosts[0]
	oldStore, oldDisk := h.store, h.disk
	h.wipe()
	h.start() // with no seeds, its peers must find it
	// Init comes at once, and must give way when they call. Only the time that it allows them is stretched.
	h.started = h.started.Add(time.Minute)
	if _, err := h.Found(t.Context(), false); !errors.Is(err, ErrInCluster) {
		t.Fatalf("init on a wiped node: %v", err)
	}
	allLive(hosts)
	agree(hosts, "the old store to be displaced", oldStore, has(placement.Dead))

	// The stand-in's clock was an hour ahead.
	standIn := h.store
	h.kill()
	hosts[1].hear([]*Record{facts(standIn, h.addr, time.Now().Add(time.Hour).UnixNano())})
	h.store, h.incarnation, h.disk = oldStore, oldStore, oldDisk
	h.start()
	agree(hosts, "the stand-in to be displaced", standIn, has(placement.Dead))
	allLive(hosts)
}

func TestPeersAndMarksSurviveARestartWithoutSeeds(t *testing.T) {
	t.Parallel()
	hosts := form(newHosts(t, 4))
	seed, rest := hosts[0], hosts[1:]
	seed.kill()
	agree(rest, "a death", seed.store, has(placement.Dead))
	if err := errors.Join(rest[0].Mark(seed.store, Mark_GONE), rest[0].Mark(rest[1].store, Mark_LEAVING)); err != nil {
		t.Fatal(err)
	}
	for _, h := range rest {
		h.kill()
	}
	for _, h := range rest {
		h.start(seed)
	}
	allLive(rest)
	agree(rest, "a removal", rest[1].store, func(s placement.Store) bool { return s.Leaving })
	agree(rest, "a declaration", seed.store, has(placement.Gone))

	seed.start()
	select {
	case <-seed.Fenced():
	case <-time.After(30 * time.Second):
		t.Fatal("a store that was declared gone was not told")
	}
}

func TestPartitionHealsOverTCPAlone(t *testing.T) {
	t.Parallel()
	hosts := newHosts(t, 3)
	for _, h := range hosts {
		h.proxy = proxytest.Start(t, h.addr)
		h.addr = strings.Replace(h.proxy.Addr(), "127.0.0.1", "localhost", 1)
	}
	form(hosts)
	eventually(t, "packets to go by TCP", func() bool { return hosts[0].detector.Load().links.Stats().SentBytes > 0 })
	for _, h := range hosts {
		h.proxy.Cut()
	}
	agree(hosts[1:], "silence", hosts[0].store, has(placement.Dead))
	agree(hosts[:1], "silence", hosts[1].store, has(placement.Dead))
	for _, h := range hosts {
		h.proxy.Heal()
	}
	healed := time.Now()
	allLive(hosts)
	spread(hosts, 0, 1)
	t.Logf("healed in %v", time.Since(healed))
}

func TestFolderFromAnotherCluster(t *testing.T) {
	t.Parallel()
	ours, stray := form(newHosts(t, 2)), form(newHosts(t, 1))[0]
	stray.start(ours[0], ours[1], stray)
	if err := stray.CheckSeeds(t.Context()); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("got %v", err)
	}
	stray.start(ours[0], ours[1], stray)
	impatient, cancel := context.WithCancel(t.Context())
	if cancel(); stray.CheckSeeds(impatient) == nil {
		eventually(t, "slow seeds to stop it", func() bool { return len(stray.Fenced()) > 0 })
	}
	ours[0].start(ours[0], ours[1], stray)
	if err := ours[0].CheckSeeds(t.Context()); err != nil {
		t.Errorf("one stray seed stopped a rightful node: %v", err)
	}
	if _, known := ours[0].View().Member(stray.store); known {
		t.Error("the stray got in")
	}
}

func TestMarkBringsTheStoresThatWereKnown(t *testing.T) {
	t.Parallel()
	const successor = 1 << 40
	hosts := form(newHosts(t, 2))
	if err := hosts[0].Mark(hosts[1].store, Mark_RETIRED, successor); err != nil {
		t.Fatal(err)
	}
	if m, known := hosts[0].View().Member(successor); !known || m.Status == placement.Gone {
		t.Errorf("a survey would not ask the successor: %+v", m)
	}
}
