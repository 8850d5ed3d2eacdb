package node_test

import (
	"fmt"
	"io/fs"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/transport"
)

// copyIdle copies a running machine's folder at a moment when nothing changes there. Even an idle node replaces some files.
func (m *machine) copyIdle() string {
	copied, folder := m.site.t.TempDir(), os.DirFS(m.dir)
	list := func() (files string) {
		_ = fs.WalkDir(folder, ".", func(path string, _ fs.DirEntry, _ error) error {
			if info, err := fs.Stat(folder, path); err == nil {
				files += fmt.Sprintln(path, info.Size(), info.ModTime())
			}
			return nil
		})
		return files
	}
	eventually(m.site.t, "a copy of the running folder", func() bool {
		before := list()
		return os.RemoveAll(copied) == nil && os.CopyFS(copied, folder) == nil && list() == before
	})
	return copied
}

// The copies lack one write. While they wait they log more that cannot commit, on machines that never reboot.
func TestNewestDisksGoOnThoughTheirCopiesMadeMoreSyncs(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	two, third := all[:2], all[2]
	third.lead()
	s.awaitWhole(all...)
	other := []string{two[0].copyIdle(), two[1].copyIdle()}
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
