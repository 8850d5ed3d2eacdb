package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestFind(t *testing.T) {
	status := &seampb.StatusResponse{
		Nodes: []*seampb.NodeStatus{
			{Store: 1, Addr: "a:1", Machine: "a"},
			{Store: 2, Addr: "b:1", Machine: "b"},
			{Store: 3, Addr: "b:2", Machine: "b", State: seampb.NodeStatus_DEAD},
			{Store: 4, Addr: "c:1", Machine: "c"},
		},
		Departed: []*seampb.NodeStatus{
			{Store: 5, Addr: "a:1", Machine: "a", State: seampb.NodeStatus_DEAD, Displaced: true},
			{Store: 6, Addr: "c:2", Machine: "c", State: seampb.NodeStatus_GONE},
		},
	}
	show := func(n *seampb.NodeStatus, err error) string {
		if err != nil {
			return err.Error()
		}
		return fmt.Sprint(n.Store)
	}
	for name, want := range map[string][2]string{
		"a:1": {"1", "5"}, "a": {"1", "5"}, "5": {"5", "5"}, "c": {"4", "4"}, "c:2": {"6", "6"},
		"b": {"machine b has several", "machine b has several"}, "z": {"no node", "no node"}, "": {"no node", "no node"},
	} {
		if got, down := show(Find(status, name)), show(FindDown(status, name)); !strings.HasPrefix(got, want[0]) || !strings.HasPrefix(down, want[1]) {
			t.Errorf("%q is %s, or if down %s", name, got, down)
		}
	}
}

// The machine has a new disk, and is down for a moment when its lost store is to be removed by force.
func TestAddressOfTwoStoresThatAreDownNamesNeither(t *testing.T) {
	for _, old := range []*seampb.NodeStatus{{State: seampb.NodeStatus_DEAD, Displaced: true}, {State: seampb.NodeStatus_GONE, Replicas: 1}} {
		old.Store, old.Addr = 1, "a:1"
		status := &seampb.StatusResponse{Nodes: []*seampb.NodeStatus{old, {Store: 2, Addr: "a:1", Machine: "a", State: seampb.NodeStatus_SILENT}}}
		for _, name := range []string{"a:1", "a"} {
			if n, err := FindDown(status, name); err == nil {
				t.Errorf("beside %v, %q names store %d", old, name, n.Store)
			}
		}
		if n, _ := FindDown(status, "1"); n != old {
			t.Errorf("its ID names %v", n)
		}
	}
}

func TestNameTellsAWipedStoreFromItsSuccessor(t *testing.T) {
	status := &seampb.StatusResponse{
		Nodes:    []*seampb.NodeStatus{{Store: 2, Addr: "a:1"}},
		Departed: []*seampb.NodeStatus{{Store: 1, Addr: "a:1", Displaced: true}},
	}
	for store, want := range map[uint64]string{1: "1 (the store that was at a:1)", 2: "a:1", 3: "3"} {
		if got := Name(status, store); got != want {
			t.Errorf("store %d is named %q, want %q", store, got, want)
		}
	}
}
