package node_test

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/transport"
)

// The copies lack one write. While they wait they log more that cannot commit, on machines that never reboot.
func TestNewestDisksGoOnThoughTheirCopiesMadeMoreSyncs(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	two, third := all[:2], all[2]
	third.lead()
	s.awaitWhole(all...)
	other := []string{t.TempDir(), t.TempDir()}
	for i, m := range two {
		must(t, os.CopyFS(other[i], os.DirFS(m.dir))) // they are idle
	}
	swap := func() {
		s.kill(two...)
		s.isolate()
		for i, m := range two {
			m.dir, other[i] = other[i], m.dir
		}
		s.start(two...)
	}
	s.put("new", third)
	s.awaitWhole(all...)

	kv := s.client(third)
	var writers sync.WaitGroup
	s.setCuts(func(_, _ *machine, _ transport.Lane) bool { return true })
	for i := range byte(48) {
		writers.Go(func() { _, _ = kv.Put(briefly(t), []byte{'w', i}, make([]byte, 512<<10)) })
	}
	writers.Wait()
	swap()
	third.awaitNode("the old disks to be reported", func(n *seampb.NodeStatus) bool { return len(n.OldDisks) == 2 })
	time.Sleep(2 * time.Second) // for both to log the writes
	swap()
	s.awaitWhole(all...)
	s.expect("new", all...)
}
