package node_test

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cli"
)

// telltale is a value that does not compress.
const telltale = "q7Zp0xW3vLk9RfB2"

// expectUnreadyWithoutData starts a machine twice while the telltale cannot reach it. It must get ready only once that can.
func (s *site) expectUnreadyWithoutData(m *machine, peer *machine) {
	s.t.Helper()
	s.withheld.Store(new([]byte(telltale)))
	for range 2 {
		m.kill()
		s.start(m)
		store := m.awaitStore()
		peer.awaitNode("the node to join", func(n *seampb.NodeStatus) bool { return n.Store == store && n.State == seampb.NodeStatus_LIVE })
		eventually(s.t, "the node to know the ranges", func() bool { return m.status().GetRanges() > 0 })
		for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			if m.node.Ready() == nil {
				s.t.Fatal("the node is ready, though the range cannot do without either of the others")
			}
		}
	}
	s.withheld.Store(nil)
	m.awaitReady()
}

func (m *machine) awaitReady() {
	m.site.t.Helper()
	eventually(m.site.t, "the node to be ready", func() bool { return m.node.Ready() == nil })
}

func TestNodeWithANewStoreIsReadyOnlyOnceTheNextMayReboot(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*machine) *machine{
		"empty":     func(m *machine) *machine { m.replaceDisk(""); return m },
		"damaged":   func(m *machine) *machine { scribble(m.site.t, filepath.Join(m.dir, "store")); return m },
		"elsewhere": func(m *machine) *machine { return m.site.add(1, m.site.machines...)[0] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			s.gated, s.settings.NodeDeadAfter = true, 5*time.Second
			all := s.found(3)
			s.put(telltale, all...)
			for _, m := range all {
				m.awaitReady()
				m.lead() // which shows that it has the value
			}
			all[0].kill()
			all[0] = spoil(all[0])
			s.expectUnreadyWithoutData(all[0], all[1])
			s.powerOff(all[1])
			s.start(all[1])
			s.expect(telltale, all...)
		})
	}
}

func TestNodeThatIsFarBehindIsReadyOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	all[0].awaitReady()
	all[0].kill()
	s.put(telltale, all[1:]...)
	kv := s.client(all[1:]...)
	for i := range 300 {
		_, err := kv.Put(t.Context(), fmt.Append(nil, i), nil)
		must(t, err)
	}
	s.expectUnreadyWithoutData(all[0], all[1])
}

func TestNodesStayReadyWhenAnotherDies(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	for _, m := range all {
		m.awaitReady()
	}
	all[0].kill()
	s.put("new", all[1:]...)
	all[1].kill()
	s.start(all[1])
	all[1].awaitReady()
	all[2].awaitReady()
}

// As behind a NAT, nothing that the node sends to its advertised address comes back to it.
func TestNodeThatCannotDialItsOwnAddressGetsReady(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	m := s.add(1)[0]
	s.start(m)
	_, err := s.operator(m).Init(t.Context(), false)
	must(t, err)
	m.kill()
	m.addr, m.join = s.address(), nil
	s.start(m)
	m.awaitReady()
}

// The two on the small side are most of one range, so they are of some use. For all they know, the others go on in the range of five.
// Those are stopped here, since a gate would let the node's questions through.
func TestNodeThatRestartsOnTheSmallSideOfAPartitionIsNotReady(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(5)
	if cli.Main([]string{"policy", "set", "", "k", "--replicas", "5", "--insecure", "--endpoints", all[0].addr}, io.Discard, t.Output()) != 0 {
		t.Fatal("the policy was refused")
	}
	var side []*machine
	eventually(t, "a range of five and one of three", func() bool {
		tiling, err := s.operator(all...).Confirm(t.Context(), keys.Span{})
		if err != nil {
			return false
		}
		three := tiling.Voters(keys.Span{Start: []byte("k")})
		side = slices.DeleteFunc(slices.Clone(all), func(m *machine) bool { return !slices.Contains(three, m.node.StoreID()) })
		return len(side) == 3 && len(tiling.Voters(keys.Span{End: []byte("k")})) == 5 && s.ailment(all...) == ""
	})
	m, others := side[0], slices.DeleteFunc(slices.Clone(all), func(m *machine) bool { return slices.Contains(side[:2], m) })
	m.awaitReady()
	s.kill(others...)
	m.kill()
	s.start(m)
	eventually(t, "the node to say that it is outnumbered", func() bool {
		why := m.node.Ready()
		if why == nil {
			t.Fatal("the node is ready, though it has not caught up in a range that goes on without it")
		}
		return strings.Contains(why.Error(), "most nodes")
	})
	s.start(others...)
	m.awaitReady()
}
