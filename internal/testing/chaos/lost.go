package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/seamkv/seam/internal/ops/local"
)

// storeOn returns the ID of the store that a node is running.
func (r *run) storeOn(n *local.Node) (id string, err error) {
	err = await(r.ctx, settleLimit, func(ctx context.Context) error {
		var status struct {
			Nodes []struct {
				ID   json.Number
				Addr string
				Live bool
			}
		}
		if err := r.seam(ctx, &status, "status"); err != nil {
			return err
		}
		for _, node := range status.Nodes {
			if node.Addr == n.Addr && node.Live {
				id = node.ID.String()
				return nil
			}
		}
		return fmt.Errorf("seam status does not show %v as live", n)
	})
	return id, err
}

// noteLost comes before a node's disk is destroyed.
func (r *run) noteLost(n *local.Node) error {
	id, err := r.storeOn(n)
	r.lost = append(r.lost, id)
	return err
}

// noteMissing takes for lost the stores that status lists as wiped.
func (r *run) noteMissing() error {
	var status struct{ Missing []string }
	err := r.seam(r.ctx, &status, "status")
	r.lost = slices.Compact(slices.Sorted(slices.Values(append(r.lost, status.Missing...))))
	return err
}

// declareLost is the operator's part before a reboot. A rebooted node waits for its fellow voters,
// and only the operator knows that a wiped one will never answer. Its refill may still be under way afterwards.
func (r *run) declareLost() error {
	for _, id := range r.lost {
		r.note("declare store %s gone, unless it runs", id)
		if err := await(r.ctx, settleLimit, func(ctx context.Context) error { return r.drop(ctx, id) }); err != nil {
			return err
		}
	}
	r.lost = nil
	return nil
}

// drop is the condition that a store runs, or that it has been declared gone and no range names it.
func (r *run) drop(ctx context.Context, id string) error {
	if err := r.seam(ctx, nil, "node", "remove", "--force", "--no-wait", id); err != nil && strings.Contains(err.Error(), "is running") {
		return nil
	} else if err != nil {
		return err
	}
	var status struct{ Nodes []struct{ ID json.Number } }
	err := r.seam(ctx, &status, "status")
	for _, n := range status.Nodes {
		if n.ID.String() == id {
			return fmt.Errorf("ranges still name store %s", id)
		}
	}
	return err
}
