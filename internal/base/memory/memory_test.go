package memory

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

func TestThePlanAddsUp(t *testing.T) {
	for total := int64(Smallest); total <= 1<<40; total += total / 3 {
		p := PlanFor(total)
		if p.Most() > total*5/4 {
			t.Errorf("with %d MiB, the parts come to %d", total>>20, p.Most()>>20)
		}
		if p.Most() < total*3/4 {
			t.Errorf("with %d MiB, only %d can be used", total>>20, p.Most()>>20)
		}
	}
}

const testLimit = 16 << 20

// A connection remembers that it was dropped.
type connection struct {
	*Account
	dropped bool
}

var epoch = time.Unix(1e9, 0)

func connect(p *Pool, client string) *connection {
	c := new(connection)
	if c.Account = p.Open(client, false, func() { c.dropped = true }, epoch); c.Account == nil {
		return nil
	}
	return c
}

func TestLargestHolderIsShedFirst(t *testing.T) {
	p := NewPool(testLimit, 1000)
	modest := connect(p, "modest")
	modest.Charge(2 << 20)
	for range 500 { // each is smaller than the modest client's
		connect(p, "greedy").Charge(256 << 10)
		if p.Used() > Overdraft*testLimit {
			t.Fatalf("%d bytes are held", p.Used())
		}
	}
	if other := connect(p, "other"); modest.dropped || !other.Take(4<<20) || p.Used() > Overdraft*testLimit {
		t.Errorf("the others suffer, with %d bytes held", p.Used())
	}
	if modest.Take(1) || connect(p, "greedy").Take(1<<20) {
		t.Error("a tight pool gave more to those that hold much")
	}
}

func TestOnlyATightPoolNeedsProgress(t *testing.T) {
	p := NewPool(testLimit, 10)
	stuck, slow, idle := connect(p, "a"), connect(p, "a"), connect(p, "a")
	stuck.Charge(testLimit / 2)
	slow.Charge(testLimit / 2)
	for i := range 10 {
		if stuck.dropped != (i > 5) {
			t.Fatalf("at review %d, dropped is %v", i, stuck.dropped)
		}
		if slow.Release(1); i == 5 {
			slow.Charge(testLimit)
		}
		p.Review(epoch.Add(time.Duration(i) * patience))
	}
	if slow.dropped || idle.dropped {
		t.Error("a connection that was not stuck was dropped")
	}
	stuck.Release(testLimit / 2)
	if slow.Close(); p.Used() != 0 {
		t.Errorf("%d bytes are still counted", p.Used())
	}
}

func TestOneClientCannotTakeEveryPlace(t *testing.T) {
	p := NewPool(testLimit, 10)
	for connect(p, "greedy") != nil {
	}
	for i := range 5 {
		if connect(p, "other") == nil {
			t.Fatalf("another client got %d connections", i)
		}
	}
	if connect(p, "other") != nil || connect(p, "greedy") != nil {
		t.Error("two clients take places from each other")
	}
	if p.Open("greedy", false, func() {}, epoch.Add(idleAfter)) == nil || p.Open("admin", true, nil, epoch) == nil {
		t.Error("idle connections keep others out")
	}
}

func TestMoreMachinesBuyACertificateNoMore(t *testing.T) {
	p := NewPool(testLimit, 100)
	modest := []*connection{connect(p, Client("modest", "a")), connect(p, Client("modest", "a")), connect(p, Client("modest", "a"))}
	modest[0].Charge(2 << 20)
	for machine := range 500 {
		if c := connect(p, Client("greedy", strconv.Itoa(machine))); c != nil && machine < 50 {
			c.Charge(1 << 20)
		}
	}
	if slices.ContainsFunc(modest, func(c *connection) bool { return c.dropped }) || connect(p, Client("modest", "a")) == nil {
		t.Error("the other certificate suffers")
	}
}

// A node with almost no data takes nearly 20 MiB. Under a limit so low the collector never rests.
func TestHeapLimitOfASmallNodeLeavesRoomForGarbage(t *testing.T) {
	for _, cgo := range []bool{false, true} {
		if limit := HeapLimit(64<<20, cgo); limit < 40<<20 {
			t.Errorf("with cgo %v it is %d MiB", cgo, limit>>20)
		}
	}
}
