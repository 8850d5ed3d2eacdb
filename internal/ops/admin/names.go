package admin

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/seamkv/seam/api/seampb"
)

// Addr returns a store's address, or its ID if the address is unknown. Store 0
// is nobody, and has the empty address.
func Addr(status *seampb.StatusResponse, store uint64) string {
	for _, nodes := range [][]*seampb.NodeStatus{status.GetNodes(), status.GetDeparted()} {
		for _, n := range nodes {
			if n.Store == store && n.Addr != "" {
				return n.Addr
			}
		}
	}
	if store == 0 {
		return ""
	}
	return strconv.FormatUint(store, 10)
}

// Name is Addr for a message. It tells a wiped store from the one that has its address.
func Name(status *seampb.StatusResponse, store uint64) string {
	for _, n := range slices.Concat(status.GetNodes(), status.GetDeparted()) {
		if n.Store == store {
			return n.Name()
		}
	}
	return strconv.FormatUint(store, 10)
}

// State is the one word that an operator most needs to hear about a node.
func State(n *seampb.NodeStatus) string {
	switch {
	case n.Unusable:
		return "unusable"
	case n.State != seampb.NodeStatus_LIVE:
		return strings.ToLower(n.State.String())
	case n.Leaving:
		return "leaving"
	case n.Full:
		return "full"
	case n.Waiting > 0:
		return "waiting"
	case n.Draining:
		return "draining"
	}
	return "live"
}

// Find returns the node with an ID, or else the liveliest at an address, or else the
// only one on a machine.
func Find(status *seampb.StatusResponse, name string) (found *seampb.NodeStatus, _ error) {
	onMachine := map[string]*seampb.NodeStatus{}
	for _, n := range slices.Concat(status.Nodes, status.Departed) {
		switch {
		case name == "":
		case name == strconv.FormatUint(n.Store, 10):
			return n, nil
		case name == n.Addr && (found == nil || n.State < found.State):
			found = n
		case name == n.Machine && (onMachine[n.Addr] == nil || n.State < onMachine[n.Addr].State):
			onMachine[n.Addr] = n
		}
	}
	gone := func(_ string, n *seampb.NodeStatus) bool { return n.State == seampb.NodeStatus_GONE }
	if present := maps.Clone(onMachine); len(present) > 1 {
		if maps.DeleteFunc(present, gone); len(present) > 0 {
			onMachine = present
		}
	}
	switch {
	case found != nil:
		return found, nil
	case len(onMachine) == 1:
		return slices.Collect(maps.Values(onMachine))[0], nil
	case len(onMachine) > 1:
		return nil, fmt.Errorf("machine %s has several nodes: name one of %s", name, strings.Join(slices.Sorted(maps.Keys(onMachine)), ", "))
	}
	return nil, fmt.Errorf(`no node has the ID, address or machine %q: see "seam node list"`, name)
}

// FindDown is Find for a node that is meant to be down. A name that has passed to a new
// store then stands for the old one, until that is gone and no range names it. If the new one is down too, the name is refused.
func FindDown(status *seampb.StatusResponse, name string) (*seampb.NodeStatus, error) {
	node, err := Find(status, name)
	if err != nil || name == strconv.FormatUint(node.Store, 10) {
		return node, err
	} else if node.State != seampb.NodeStatus_LIVE {
		var fits []string
		for _, n := range slices.Concat(status.Nodes, status.Departed) {
			if n.Addr == node.Addr && (n.State != seampb.NodeStatus_GONE || n.Replicas > 0) {
				fits = append(fits, strconv.FormatUint(n.Store, 10)+map[bool]string{true: " (replaced)"}[n.Displaced])
			}
		}
		if len(fits) > 1 {
			return nil, fmt.Errorf(`several stores that are down have run at %s: name one of %s`, node.Addr, strings.Join(fits, ", "))
		}
		return node, nil
	}
	for _, old := range slices.Concat(status.Nodes, status.Departed) {
		if old.Addr == node.Addr && (old.Displaced || old.State == seampb.NodeStatus_GONE && old.Replicas > 0) {
			return old, nil
		}
	}
	return node, nil
}

// Effect words what a finding means for its ranges.
func Effect(f *seampb.Finding) string {
	return [...]string{"unavailable", "full", "under-replicated", "badly spread", "in doubt"}[f.Effect]
}
