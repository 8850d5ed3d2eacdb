package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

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

// declareLost is the operator's part after a reboot. A rebooted node waits for the word
// of its fellow voters, and only the operator knows that a wiped one will never give it.
func (r *run) declareLost() {
	for _, id := range r.lost {
		r.note("declare store %s gone", id)
		r.background.Go(func() {
			await(r.ctx, settleLimit, func(ctx context.Context) error { return r.seam(ctx, nil, "node", "remove", "--force", id) })
		})
	}
	r.lost = nil
}
