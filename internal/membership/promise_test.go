package membership

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"
)

// strandPromise has a founder claim a node, record its cluster, and crash before it has told anybody.
// The node then restarts, and a rival that names it starts.
func strandPromise(t *testing.T) (founder, shared, rival *host) {
	hosts := newHosts(t, 3)
	founder, shared, rival = hosts[0], hosts[1], hosts[2]
	founder.broken = true
	founder.start(shared)
	shared.start()
	eventually(t, "the cluster to be recorded", func() bool {
		founder.Found(t.Context(), false)
		return founder.bootstraps.Load() > 0
	})
	founder.kill()
	founder.broken = false
	shared.start()
	rival.start(shared)
	return founder, shared, rival
}

func TestPromiseBindsWhileItsFounderIsSilent(t *testing.T) {
	t.Parallel()
	founder, shared, rival := strandPromise(t)
	if _, err := rival.Found(t.Context(), false); !errors.Is(err, ErrContested) || !strings.Contains(err.Error(), founder.addr) {
		t.Fatalf("the rival's init ended with %v", err)
	}
	founder.start() // with no seeds, so that the node must ask
	if _, err := rival.Found(t.Context(), false); !errors.Is(err, ErrInCluster) {
		t.Fatalf("its next ended with %v", err)
	}
	allLive([]*host{founder, shared, rival})
}

// The founder may have moved with its cluster.
func TestEmptyNodeAtTheFoundersAddressFreesNoPromise(t *testing.T) {
	t.Parallel()
	founder, shared, rival := strandPromise(t)
	old := founder.store
	founder.wipe()
	founder.start()
	if _, err := rival.Found(t.Context(), false); !errors.Is(err, ErrContested) {
		t.Fatalf("the rival's init ended with %v", err)
	}
	if err := founder.folder().SaveDamaged([]*Record{{Store: old}}); err != nil { // as when its store is discarded unused
		t.Fatal(err)
	}
	if _, err := rival.Found(t.Context(), false); err != nil {
		t.Fatal(err)
	}
	allLive([]*host{shared, rival})
}

func TestOperatorMayBreakAPromiseToASilentFounder(t *testing.T) {
	t.Parallel()
	_, shared, rival := strandPromise(t)
	if _, err := rival.Found(t.Context(), true); err != nil {
		t.Fatal(err)
	}
	allLive([]*host{shared, rival})
}

// Each node takes seedTimeout to ask the founder, as it might to sync a slow disk, and together they take over claimTimeout.
func TestEachNodeHasItsOwnTimeToPromise(t *testing.T) {
	t.Parallel()
	paused := notANode(t, func(c net.Conn) { io.Copy(io.Discard, c); c.Close() })
	hosts := newHosts(t, int(claimTimeout/seedTimeout)+1)
	for _, h := range hosts {
		if err := (Folder{FS: h.disk}).savePromise(&Promise{Founder: 1, Addr: paused.addr, Attempt: 1}); err != nil {
			t.Fatal(err)
		}
		h.start(hosts...)
	}
	if _, err := hosts[0].Found(t.Context(), true); err != nil {
		t.Fatal(err)
	}
	allLive(hosts)
}

func TestPromiseEndsOnlyOnceItsFounderHasGivenUp(t *testing.T) {
	t.Parallel()
	hosts := newHosts(t, 3)
	founder, shared, rival := hosts[0], hosts[1], hosts[2]
	for _, h := range hosts {
		h.start()
	}
	grants := func(h *host) bool {
		w, _ := h.claim(t.Context(), shared.store, shared.addr, false)
		return w.GetClaimGranted()
	}
	giveUp := founder.beginAttempt()
	rival.beginAttempt()
	eventually(t, "the first promise", func() bool { return grants(founder) })
	if grants(rival) {
		t.Fatal("the node is promised to both")
	}
	giveUp()
	eventually(t, "the second promise", func() bool { return grants(rival) })
}
