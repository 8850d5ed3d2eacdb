package node_test

import (
	"net"
	"testing"

	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestNodeThatTurnsClientsAwayGivesUpItsLeaders(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{Nodes: 3, Settings: func(s *settings.Settings) { s.NodeMemory = memory.Smallest }})
	full, kv := c.Node(0), connect(t, c.Endpoints(), nil)
	leader := func() uint64 {
		r, err := kv.Describe(t.Context(), nil)
		must(t, err)
		return r.Leader.Store
	}
	eventually(t, "the first node to lead", func() bool { return kv.TransferLeader(t.Context(), nil, full.StoreID()) == nil })
	for range memory.PlanFor(memory.Smallest).Connections + 64 {
		conn, err := net.Dial("tcp", full.Addr())
		must(t, err)
		defer conn.Close()
		conn.Write(append([]byte(frame.ClientMagic), frame.ClientVersion))
	}
	eventually(t, "another node to lead", func() bool { return leader() != full.StoreID() })
	_, err := connect(t, c.Endpoints(), nil).Put(t.Context(), []byte("k"), nil)
	must(t, err)
}
