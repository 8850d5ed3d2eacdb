package controller

import "github.com/seamkv/seam/internal/base/prefetch"

// Prefetch fetches what Transferring and Splitter.WantsSearch use, which every write asks.
func (ctl *Controller) Prefetch() {
	if ctl != nil {
		prefetch.Value(&ctl.env)
		prefetch.Value(&ctl.replica)
		prefetch.Value(&ctl.transfer.to)
		prefetch.Value(&ctl.Splitter.ctl)
	}
}
