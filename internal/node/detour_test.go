package node_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/connectivity"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/transport"
)

// cutLink cuts the link between two machines of a gated site, and heals the rest.
func (s *site) cutLink(one, other *machine) {
	s.setCuts(func(a, b *machine, _ transport.Lane) bool { return a == one && b == other })
}

func TestNodeThatRestartsBesideACutLinkGetsReady(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	leader, restarted := all[0], all[1]
	s.awaitAcquainted(all)
	leader.lead()
	s.cutLink(leader, restarted)
	restarted.kill()
	s.start(restarted)
	s.awaitAcquainted(all)
	restarted.awaitReady()

	eventually(t, "a way through the third node", func() bool { return restarted.node.HasDetour(leader.addr) })
	operator := restarted.node.Operator(leader.addr)
	defer operator.Close()
	conn, err := operator.Conn(leader.addr)
	must(t, err)
	eventually(t, "a connection that lasts", func() bool {
		_, err := seampb.NewAdminClient(conn).History(briefly(t), new(seampb.HistoryRequest))
		vigil, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return err == nil && !conn.WaitForStateChange(vigil, connectivity.Ready)
	})
}
