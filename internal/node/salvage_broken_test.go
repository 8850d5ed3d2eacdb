package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/node"
)

// restartWithout starts the machines again with some of their files lost.
func (s *site) restartWithout(names []string, machines ...*machine) {
	s.kill(machines...)
	for _, m := range machines {
		for _, name := range names {
			must(s.t, os.RemoveAll(filepath.Join(m.dir, name)))
		}
	}
	s.start(machines...)
}

// The three voters are put back and serve. Only the fourth node has heard them get further. Then one side's stores break.
func TestSalvageDoubtsOldCopiesThoughTheProofIsOnBrokenStores(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		witness bool
		lost    []string
	}{
		"the copies":                 {lost: []string{"store/log"}},
		"the copies and their lists": {lost: []string{"store/log", "PEERS"}},
		"the witness":                {lost: []string{"store/log"}, witness: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, voters, witness := servingOnOldCopies(t)
			if c.witness {
				must(t, witness.node.SavePeers())
				s.kill(voters[1:]...) // or they would spare its store
				voters = voters[:1]
				s.restartWithout(c.lost, witness)
			} else {
				s.restartWithout(c.lost, voters...)
			}
			s.expectNoSpanVouchedFor(append(voters, witness)...)
		})
	}
}

// Nothing shows whether the endpoints are that store's peers, or copies of them.
func TestSalvageEndsABrokenStoreOnlyIfItIsNamed(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	stray := s.add(1)[0]
	must(t, all[0].node.SavePeers())
	s.kill(all...)
	stray.dir = all[0].copyFolder()
	s.start(stray)
	s.restartWithout([]string{"store/log"}, all[2])

	if _, err := s.operator(stray).FindSurvivors(t.Context(), t.TempDir()); err == nil || !strings.Contains(err.Error(), all[2].addr) {
		t.Fatalf("got %v, and not a refusal that names the broken original", err)
	}
	run, err := s.operator(stray, all[2]).FindSurvivors(t.Context(), t.TempDir())
	must(t, err)
	if !slices.ContainsFunc(run.Survivors, func(v *salvage.Survivor) bool { return v.Broken != "" }) {
		t.Errorf("it is left out: %v", run.Missing())
	}
}

func TestCopyThatCannotOpenDoesNotJoinItsOriginal(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	stray := s.add(1, all...)[0]
	must(t, all[0].node.SavePeers())
	stray.dir = all[0].backUp()
	s.awaitWhole(all...)
	s.restartWithout([]string{"store/log"}, stray)
	expectRefusedAsACopy(t, stray.node)
}

func expectRefusedAsACopy(t *testing.T, n *node.Node) {
	t.Helper()
	eventually(t, "the copy to give up or run", func() bool { return len(n.Failed()) > 0 || n.StoreID() != 0 })
	if n.StoreID() != 0 {
		t.Fatal("the copy runs a new store")
	} else if err := <-n.Failed(); !errors.Is(err, membership.ErrCopy) {
		t.Fatal(err)
	}
}

// setAsideUnasked closes a node with a broken store, and leaves its folder as if its original had not been found.
func setAsideUnasked(t *testing.T, n *node.Node) {
	t.Helper()
	must(t, errors.Join(n.Close(), n.SetAsideUnasked()))
}
