package membership

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/net/transport"
)

// notANode returns a host whose port treats each connection in a given way, or is closed.
func notANode(t *testing.T, treat func(net.Conn)) *host {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	if treat == nil {
		return &host{addr: "127.0.0.1:1"}
	}
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			treat(c)
		}
	}()
	return &host{addr: l.Addr().String()}
}

func TestFoundingWithMissingSeeds(t *testing.T) {
	t.Parallel()
	var held []net.Conn
	paused := notANode(t, func(c net.Conn) { held = append(held, c) })
	closed, emptyProxy := notANode(t, nil), notANode(t, func(c net.Conn) { c.Close() })
	cases := []struct {
		name    string
		running int
		missing []*host
		force   bool
		want    error
	}{
		{"the others are stopped", 1, []*host{closed, emptyProxy}, false, ErrSilentSeeds},
		{"one is paused and one dead", 1, []*host{paused, closed}, false, ErrSilentSeeds},
		{"half are silent", 1, []*host{paused}, false, ErrSilentSeeds},
		{"the operator insists", 1, []*host{paused, closed}, true, nil},
		{"two of three are in no cluster", 2, []*host{closed}, false, ErrSilentSeeds},
		{"three of five are in no cluster", 3, []*host{paused, closed}, false, ErrSilentSeeds},
		{"the operator insists on three of five", 3, []*host{paused, closed}, true, nil},
	}
	done := make(chan struct{})
	for _, c := range cases {
		hosts := newHosts(t, c.running)
		for _, h := range hosts {
			h.start(append(append(c.missing, hosts...), hosts...)...) // naming a node twice adds no weight
		}
		go func() { // each case spends seconds waiting, so they all run at once
			defer func() { done <- struct{}{} }()
			got, err := hosts[0].Found(t.Context(), c.force)
			if founded := hosts[0].ClusterID() != ""; !errors.Is(err, c.want) || founded != (c.want == nil) {
				t.Errorf("%s: got %v, and founded is %v", c.name, err, founded)
			} else if founded && (got.Nodes != c.running || len(got.Missing) != len(c.missing)) {
				t.Errorf("%s: got %+v", c.name, got)
			}
		}()
	}
	for range cases {
		<-done
	}
}

func TestFounderWaitsForASeedForAsLongAsItsCallerWill(t *testing.T) {
	t.Parallel()
	hosts := newHosts(t, 2)
	hosts[0].start(hosts...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	founded := make(chan error, 1)
	go func() {
		_, err := hosts[0].Found(ctx, false)
		founded <- err
	}()
	time.Sleep(silentTimeout + 2*time.Second)
	hosts[1].start(hosts...)
	if err := <-founded; err != nil {
		t.Error(err)
	}
}

func TestFounderClaimsAgainANodeThatMissedOneCall(t *testing.T) {
	t.Parallel()
	hosts := newHosts(t, 2)
	founder, other := hosts[0], hosts[1]
	founder.start()
	other.start()
	var once sync.Once
	other.cfg.Endpoint.Handle(transport.Lane_GREETING, func(c *transport.Conn) {
		once.Do(func() { c.Close() })
		other.welcome(c)
	})
	if err := founder.claimAll(t.Context(), map[uint64]string{other.store: other.addr}, false); err != nil {
		t.Error(err)
	}
}

func TestFounderMustNotBeAheadOfEveryOtherClock(t *testing.T) {
	for _, c := range []struct {
		leads []time.Duration
		want  error
	}{
		{nil, nil},
		{[]time.Duration{time.Hour, 0}, nil},
		{[]time.Duration{-time.Hour, -time.Hour}, nil},
		{[]time.Duration{time.Hour, time.Minute}, ErrClockAhead},
	} {
		if err := (&poll{leads: c.leads}).checkClock(); !errors.Is(err, c.want) {
			t.Errorf("ahead by %v: got %v", c.leads, err)
		}
	}
}
