package membership

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/net/transport/proxytest"
)

// A Kubernetes service leads to any pod, the caller included.
func TestJoinNameThatLedToTheNodeItselfIsDialedAgain(t *testing.T) {
	t.Parallel()
	hosts := newHosts(t, 3)
	first, late, moved := form(hosts[:1])[0], hosts[1], hosts[2]
	service := proxytest.Start(t, late.addr)
	name := &host{addr: service.Addr()}
	late.start(name)
	time.Sleep(3 * tick)
	service.SetTarget(first.addr)
	allLive(hosts[:2])

	// Both move, so that neither has the other's address.
	elsewhere := newHosts(t, 1)[0]
	for from, to := range map[*host]*host{first: elsewhere, late: moved} {
		from.kill()
		to.store, to.incarnation, to.disk = from.store, from.incarnation, from.disk
	}
	service.SetTarget(moved.addr)
	moved.start(name)
	elsewhere.start()
	time.Sleep(3 * tick)
	service.SetTarget(elsewhere.addr)
	allLive([]*host{moved, elsewhere})
}

func TestWipedSeedsRejoinThoughInitIsRun(t *testing.T) {
	t.Parallel()
	hosts := newHosts(t, 4)
	seeds := hosts[:2]
	for _, h := range hosts {
		h.start(seeds...)
	}
	if _, err := hosts[0].Found(t.Context(), false); err != nil {
		t.Fatal(err)
	}
	allLive(hosts)
	for _, h := range seeds {
		h.wipe()
	}
	for _, h := range seeds {
		h.start(seeds...)
	}
	if _, err := seeds[0].Found(t.Context(), false); !errors.Is(err, ErrInCluster) {
		t.Fatalf("init: %v", err)
	}
	allLive(hosts)
}

// Nothing else leads to that address, as the failure detector has yet to miss the store that was there.
func TestWipedNeighborIsFoundThoughItIsSlowToAnswer(t *testing.T) {
	t.Parallel()
	hosts := newHosts(t, 2)
	member, wiped := form(hosts[:1])[0], hosts[1]
	wiped.only = member.ClusterID()
	wiped.start()
	wiped.cfg.Endpoint.SetGate(slowGate{gate{wiped.Membership}})
	member.wg.Go(func() { member.news.stayInTouch(member.ctx, place{100, wiped.addr}) })
	eventually(t, "the wiped node to rejoin", func() bool { return wiped.ClusterID() != "" })
}

type slowGate struct{ gate }

func (g slowGate) Credentials() []byte {
	time.Sleep(3 * tick)
	return g.gate.Credentials()
}

func TestTimeInWhichANodeCouldNotAnswerGivesItsOldPeersNoNotice(t *testing.T) {
	t.Parallel()
	h := newHosts(t, 1)[0]
	eventually(t, "a pause that begins in time", func() bool {
		h.start()
		h.mu.Lock()
		if time.Since(h.started) < noticeTime/2 {
			return true
		}
		h.mu.Unlock()
		return false
	})
	time.Sleep(2 * noticeTime)
	granted := h.protocol.Welcome(Peer{Store: 2}, &Greeting{Claim: true}, time.Now()).ClaimGranted
	if h.mu.Unlock(); granted {
		t.Error("it gave a promise as it woke")
	}
}

func TestStoreThatIsDeclaredGoneAsItRunsIsCutOff(t *testing.T) {
	t.Parallel()
	hosts := form(newHosts(t, 2))
	ended := make(chan struct{})
	hosts[0].cfg.Endpoint.Handle(transport.Lane_STORE, func(c *transport.Conn) {
		c.Read(make([]byte, 1))
		close(ended)
	})
	c, err := hosts[1].cfg.Endpoint.Dial(t.Context(), transport.Lane_STORE, hosts[0].store, hosts[0].addr)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	hosts[1].mu.Lock() // so that it does not hang up by itself
	err = hosts[0].Mark(hosts[1].store, Mark_GONE)
	select {
	case <-ended:
	case <-time.After(30 * time.Second):
		err = errors.New("its connection is still open")
	}
	if hosts[1].mu.Unlock(); err != nil {
		t.Fatal(err)
	}
	agree(hosts[:1], "the mark", hosts[1].store, has(placement.Gone))
	eventually(t, "it to be told", func() bool { return len(hosts[1].Fenced()) > 0 })
}

// The hello of a node that is in no cluster yet does not show a sole voter that its --join address leads to a member.
func TestSeedThatJoinsByAGreetingIsNotTakenToHaveBeenFound(t *testing.T) {
	t.Parallel()
	hosts := newHosts(t, 2)
	founder, seed := form(hosts[:1])[0], hosts[1]
	seed.only = founder.ClusterID()
	founder.start(seed)
	founder.mu.Lock()
	founder.protocol.self.Company = []string{seed.addr}
	founder.mu.Unlock()
	seed.start()
	eventually(t, "the founder to stop looking for its seed", func() bool {
		founder.mu.Lock()
		defer founder.mu.Unlock()
		if founder.seeds[seed.addr] != founder.protocol.found[seed.addr] && founder.seeds[seed.addr] != 0 {
			t.Error("it will greet its seed again only by chance, and is in doubt until then")
		}
		return founder.seeds[seed.addr] != 0
	})
}

func TestGreetingsToASlowNodeDoNotPileUp(t *testing.T) {
	t.Parallel()
	hosts := newHosts(t, 2)
	member, slow := form(hosts[:1])[0], hosts[1]
	var calls atomic.Int32
	slow.start()
	slow.cfg.Endpoint.Handle(transport.Lane_GREETING, func(c *transport.Conn) {
		if c.Peer.Store == member.store && c.Receive(new(Greeting), maxGreeting) == nil {
			calls.Add(1)
			<-t.Context().Done()
		}
	})
	began := time.Now()
	member.start(slow)
	time.Sleep(25 * tick)
	if got := calls.Load(); got > greetingsAtOnce+1 && time.Since(began) < greetingTimeout { // and one to locate its original
		t.Errorf("%d greetings wait for an answer", got)
	}
}

// A wiped seed waits only a second for its old peers before it lets init found another cluster.
func TestSeedIsSoughtAtEveryTickHoweverManyStoresAreMissing(t *testing.T) {
	t.Parallel()
	hosts := newHosts(t, 2)
	member, seed := form(hosts[:1])[0], hosts[1]
	for store := range uint64(300) {
		member.hear([]*Record{facts(1+store, fmt.Sprintf("127.0.%d.%d:1", 1+store/100, 1+store%100), 1)})
	}
	member.Refresh()
	member.mu.Lock()
	defer member.mu.Unlock()
	member.seeds[seed.addr] = 0
	if member.seekAmong(member.View()); member.searches[seed.addr] == nil {
		t.Error("it greeted only the others")
	}
}

// The failure detector hears a store through others, and news needs a link of its own.
func TestNeighborsThatCannotBeDialedMakeWayForOthers(t *testing.T) {
	t.Parallel()
	h := form(newHosts(t, 1))[0]
	const others = 2 * chosenNeighbors
	for store := range uint64(others) {
		h.setAlive(place{1 + store, "127.0.0.1:1"}, true)
	}
	eventually(t, "every store to be tried", func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		return len(h.news.neighbors) == others
	})
}
