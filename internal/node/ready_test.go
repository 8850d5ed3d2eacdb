package node_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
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
