package node

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/serve/server"
	"github.com/seamkv/seam/internal/serve/systemapi"
)

// makeSystem comes before the store opens, since the node's own client may then ask for the system's status.
func (n *Node) makeSystem() error {
	others := admin.New(nil, n.clientTLS())
	context.AfterFunc(n.ctx, others.Close)
	n.system = systemapi.New(systemapi.Config{
		Addr: n.addr, Cluster: n.client, Store: n.systemStore, Version: n.clusterVersion, ClusterID: n.clusterID, Nodes: n.addresses, Connect: others.Conn,
		Actor: server.ActorIn, Logger: n.cfg.Logger, FS: n.cfg.FS, Dir: n.cfg.Dir,
	})
	return nil
}

// serveSystem joins the node to the system keyspace.
func (n *Node) serveSystem() {
	n.server.RegisterSystem(n.system)
	systemapi.RegisterKeeperServer(n.server.ForNodes(), n.system)
	n.wg.Go(func() { n.system.Run(n.ctx) })
}

func (n *Node) audit() *systemapi.Service { return n.system }

// founder is a store as package membership sees it. No other node can keep the entry for "seam init" beforehand, so the first range begins with it.
type founder struct {
	*store.Running
	n *Node
}

func (f founder) Bootstrap() error {
	saved, _ := systemapi.ReadSpool(f.n.cfg.FS, f.n.cfg.Dir) // the service warns if it is damaged
	return f.BootstrapWith(saved.Under(string(systemapi.Admin)))
}

// flushAudit gives the entries that the node holds a moment to be written.
func (n *Node) flushAudit(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	if err := n.system.Flush(ctx); err != nil {
		n.cfg.Logger.Warn("some entries of the audit trail must wait until this node is started again", "err", err)
	}
}

func (n *Node) systemStore() (systemapi.Store, error) {
	switch in := n.instance.Load(); {
	case in == nil || in.ctx.Err() != nil:
		return nil, errStoreStopped
	case in.members().ClusterID() == "":
		return nil, status.Error(codes.FailedPrecondition, `the node is in no cluster yet: run "seam init", or check --join`)
	default:
		return polled{in.store, in}, nil
	}
}

var errStoreStopped = status.Error(codes.Unavailable, "the node's store is not running")

// polled is a store as package systemapi sees it.
type polled struct {
	*store.Running
	in *instance
}

func (p polled) AdoptSystem(records system.Records, askedAt int64) error {
	err := errStoreStopped
	p.in.whileRunning(func() {
		err = p.Running.AdoptSystem(records, askedAt)
		p.in.members().SetDeadAfter(p.Settings().NodeDeadAfter)
	})
	return err
}

func (n *Node) systemStatus() *seampb.SystemStatus {
	in := n.instance.Load()
	if in == nil {
		return nil
	}
	c := in.store.System()
	status := &seampb.SystemStatus{Settings: c.Settings, Policies: c.Policies, Pins: c.Pins, Cursors: c.Cursors, Backups: seampb.WithoutKeys(c.Backups), Stale: n.system.PollFailed() && in.store.SystemStale()}
	if c.Standby.Closed() {
		status.Standby = c.Standby
	}
	return status
}

// sureTime is the cluster's clock, or 0 while the node is unsure of it.
func (n *Node) sureTime() int64 {
	if in := n.instance.Load(); in != nil {
		if now, sure := in.store.Time(); sure {
			return now
		}
	}
	return 0
}

// timeAtLatest is sure only if the store was before it looked, or the bound could be from before an outage.
func (n *Node) timeAtLatest() (latest int64, sure bool) {
	if in := n.instance.Load(); in != nil {
		_, sure = in.store.Time()
		_, latest = in.store.TimeBounds()
	}
	return latest, sure
}

// timeForAges goes on by the machine's clock while the node is unsure, or a backup would seem to stop ageing.
func (n *Node) timeForAges() int64 {
	if now := n.sureTime(); now != 0 {
		return now
	}
	return max(n.server.Now(), time.Now().UnixNano())
}

func (s scrape) system(n *Node, stats store.Stats, st *seampb.SystemStatus) {
	var oldest time.Duration
	if len(st.GetPins()) > 0 {
		oldest = time.Duration(n.timeForAges() - st.Pins[0].Timestamp)
	}
	s.gauge("policies", "Spans that have a policy.", float64(len(st.GetPolicies())))
	s.counter("keys_expired_total", "Keys that this node has deleted because they outlived their policy.", n.expiry.Expired.Load())
	s.gauge("replicas_of_five", "Replicas of ranges that should have five.", float64(stats.ReplicasOfFive))
	s.gauge("pins", "Pins on history.", float64(len(st.GetPins())))
	s.gauge("oldest_pin_age_seconds", "How far back the oldest pin keeps history.", oldest.Seconds())
	s.gauge("history_bytes", "About how much of what the replicas store is old versions, which pins keep from being collected.", float64(stats.HistoryBytes))
	s.flag("system_stale", "Whether the node cannot read the cluster's settings and pins, and so collects no newer history.", st.GetStale())
	s.gauge("feed_lag_seconds", "How far behind the slowest open feed is, of those that this node serves or has lately been told of.", time.Duration(n.slowestFeed().GetLag()).Seconds())
	s.cursors(n.timeForAges(), st.GetCursors(), n.cursors.BytesUsed())
	s.backups(n, st.GetBackups())
	s.standby(n, st.GetStandby())
	s.counter("audit_entries_dropped_total", "Entries of the audit trail that came faster than they could be written.", n.system.Dropped())
}
