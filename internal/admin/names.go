package admin

import (
	"strconv"
	"strings"

	"github.com/seamkv/seam/api/seampb"
)

// Addr returns a store's address, or its ID if the address is unknown. Store 0
// is nobody, and has the empty address.
func Addr(status *seampb.StatusResponse, store uint64) string {
	for _, n := range status.GetNodes() {
		if n.Store == store && n.Addr != "" {
			return n.Addr
		}
	}
	if store == 0 {
		return ""
	}
	return strconv.FormatUint(store, 10)
}

// State is the one word that an operator most needs to hear about a node.
func State(n *seampb.NodeStatus) string {
	switch {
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
