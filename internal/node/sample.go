package node

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/serve/history"
)

// healthEvery is how often a node judges its cluster, so that the log says when ranges could not serve.
const healthEvery = 5 * time.Second

// keepHistory adds a sample now and then, with the worst of the cluster's health since the last.
func (n *Node) keepHistory() {
	var before seampb.Activity
	var unavailable, worst uint32
	var judged bool
	for sampledAt := time.Now(); sleep.About(n.ctx, healthEvery); {
		// If every node always judged every range, the work would grow with the square of the cluster.
		if !judged || unavailable > 0 || !n.server.Untroubled() {
			if status, err := n.server.RecentStatus(n.ctx); err == nil {
				n.logAvailability(status, unavailable)
				judged, unavailable = true, status.Unavailable
			}
		}
		if worst = max(worst, unavailable); time.Since(sampledAt) < history.SampleEvery-healthEvery/2 {
			continue
		}
		now, seconds := n.server.Activity(), time.Since(sampledAt).Seconds()
		reads, writes := now.ReadSeconds.Since(before.ReadSeconds), now.WriteSeconds.Since(before.WriteSeconds)
		transactions := now.TransactionSeconds.Since(before.TransactionSeconds)
		n.history.AddSample(&seampb.Sample{
			Time: time.Now().UnixNano(), Unavailable: worst, Errors: float32(float64(now.Errors-before.Errors) / seconds),
			Reads: float32(float64(reads.Total()) / seconds), Writes: float32(float64(writes.Total()) / seconds),
			ReadP99: float32(reads.Quantile(0.99)), WriteP99: float32(writes.Quantile(0.99)),
			Transactions: float32(float64(transactions.Total()) / seconds), TransactionP99: float32(transactions.Quantile(0.99)),
		})
		before.Errors, before.ReadSeconds, before.WriteSeconds, before.TransactionSeconds = now.Errors, now.ReadSeconds, now.WriteSeconds, now.TransactionSeconds
		sampledAt, worst = time.Now(), 0
	}
}

func (n *Node) logAvailability(status *seampb.StatusResponse, before uint32) {
	if status.Unavailable > 0 && before == 0 {
		first := status.Findings[0] // the gravest
		n.cfg.Logger.Warn("some ranges are "+admin.Effect(first), "ranges", status.Unavailable, "why", first.Reason)
	} else if status.Unavailable == 0 && before > 0 {
		n.cfg.Logger.Info("all ranges are available again")
	}
}
