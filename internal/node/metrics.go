package node

import (
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/serve/meter"
	"github.com/seamkv/seam/internal/serve/server"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

func (n *Node) metricsHandler() http.Handler {
	c := &collector{n: n}
	c.engine.take = n.engineMetrics
	registry := prometheus.NewRegistry()
	registry.MustRegister(c, collectors.NewGoCollector(), newProcessCollector())
	// A scrape is some tens of kilobytes, and comes when the node is overloaded too.
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
}

func (n *Node) engineMetrics() (m mvcc.Metrics) {
	if in := n.instance.Load(); in != nil {
		in.whileRunning(func() { m = in.store.Engine().Metrics() })
	}
	return m
}

// collector reads the node's own counters at each scrape, so that no request
// passes through Prometheus's types. Every metric is there even when it is 0.
type collector struct {
	n      *Node
	engine reading[mvcc.Metrics]
}

func (*collector) Describe(chan<- *prometheus.Desc) {}

func (c *collector) Collect(out chan<- prometheus.Metric) {
	var (
		in      = c.n.instance.Load()
		stats   store.Stats
		running bool
	)
	// This lock is wanted for writing only by a shutdown, which the engine's reading can hold up.
	if in != nil && in.inUse.TryRLock() {
		if running = in.ctx.Err() == nil; running {
			stats = in.store.Stats()
		}
		in.inUse.RUnlock()
	}
	s, usage := scrape(out), c.n.disk.get()
	full := usage.AvailBytes < storeenv.Reserve(usage.TotalBytes)
	if running {
		full = in.store.Space() != storeenv.Ample
	}
	s.gauge("build_info", "The version of Seam.", 1, "version", c.n.cfg.Version)
	s.flag("store_up", "Whether the store is running.", running)
	s.flag("ready", "Whether /readyz succeeds.", c.n.server.Ready() == nil)
	s.flag("draining", "Whether the node is shedding its leaders.", c.n.server.Draining())
	s.flag("disk_full", "Whether the disk is nearly full.", full)
	s.flag("disk_hung", "Whether the disk has stopped answering. The engine's metrics may then be stale.", running && in.store.Stalled())
	s.gauge("etcd_watches", "Watches that are open through the etcd API.", float64(c.n.watches.Count()))
	coordinated := c.n.transactions.Stats()
	s.counter("txn_coordinated_total", "Transactions that this node's coordinator has decided, declines included.", coordinated.Transactions)
	s.counter("txn_batches_total", "Batches of transactions that this node's coordinator has committed.", coordinated.Batches)
	s.counter("txn_contended_total", "Transactions that this node sent back to go to the first coordinator, since one of their keys was contended.", coordinated.Contended)
	s.counter("txn_tickets_total", "Tickets that this node's coordinator was given, for batches with add locks.", coordinated.Tickets)
	s.counter("txn_tickets_missed_total", "Times that this node's coordinator asked for a ticket, and had no answer in time.", coordinated.MissedTickets)
	s.counter("txn_stood_back_total", "Times that a transaction gave up locks to wait for another.", coordinated.StoodBack)
	s.counter("txn_wrong_guesses_total", "Times that a transaction waited another round for the lock of a computed key.", coordinated.WrongGuesses)
	s.counter("txn_sessions_lost_total", "Sessions that this node's coordinator had to give up.", coordinated.LostSessions)
	s.counter("store_reopens_total", "Times that the store failed and was opened again.", c.n.reopened.Load())
	s.counter("store_rebuilds_total", "Times that the store was set aside for a new one.", c.n.rebuilds.Load())
	s.gauge("kept_bytes", "Stores that were set aside, and copies of diverged replicas.", float64(c.n.kept().bytes))
	s.flag("kept_blocking", "Whether the disk is nearly full, and what is kept may still be needed.", c.n.kept().blocking)
	if usage.TotalBytes > 0 {
		s.gauge("disk_free_bytes", "Free space on the data folder's disk.", float64(usage.AvailBytes))
	}
	s.gauge("clock_offset_seconds", "How far the machine's clock is ahead of the cluster's.", c.n.server.ClockOffset().Seconds())
	s.store(stats)
	s.system(c.n, stats, c.n.systemStatus())
	s.engine(c.engine.get())
	s.server(c.n.server)
	s.strangers(c.n)
	s.network(in.traffic())
	s.gauge("peers_relayed", "Stores that this one reaches only through a third.", float64(stats.Relayed))
	status, _ := c.n.server.RecentStatus(c.n.ctx)
	s.cluster(status)
	s.gauge("cluster_version", "The version that says which formats the nodes may use.", float64(status.GetVersion()))
}

type scrape chan<- prometheus.Metric

func (s scrape) store(st store.Stats) {
	s.counter("splits_total", "Splits, counted by the leader.", st.Splits)
	s.counter("merges_total", "Merges, counted by the leader.", st.Merges)
	s.counter("merge_aborts_total", "Merges that were called off.", st.MergeAborts)
	s.counter("snapshots_sent_total", "Snapshots sent.", st.SnapshotsSent)
	s.counter("snapshots_applied_total", "Snapshots installed.", st.SnapshotsApplied)
	s.counter("snapshots_refused_total", "Snapshots refused.", st.SnapshotsRefused)
	s.counter("replicas_subsumed_total", "Replicas retired because a snapshot covered them.", st.ReplicasSubsumed)
	s.counter("replicas_collected_total", "Replicas deleted because their range had moved on.", st.ReplicasCollected)
	s.counter("stuck_followers_total", "Followers that could not take a merge from the log.", st.StuckFollowers)
	s.counter("elections_total", "Elections won here, leadership transfers included.", st.Elections)
	s.counter("failovers_total", "Times that a follower gave up on its leader.", st.Failovers)
	s.counter("comparisons_total", "Consistency checks of a range's replicas, counted by the leader.", st.ConsistencyChecks)
	s.counter("voters_dropped_early_total", "Dead voters that the leaders here have dropped before they had successors.", st.DroppedEarly)
	s.counter("disagreements_total", "Consistency checks, and merges, that found a difference between replicas.", st.Disagreements)
	s.counter("replicas_outvoted_total", "Replicas on this store whose data was found to be wrong.", st.Diverged)
	s.gauge("replicas_wrong", "Diverged replicas on this store that are not yet replaced.", float64(st.Wrong))
	s.gauge("replicas_disputed", "Replicas of ranges whose copies differ, with nothing to show which is right.", float64(st.Disputed))
	s.counter("reads_total", "Reads answered.", st.Reads)
	s.counter("follower_reads_total", "Reads answered by a replica that was not the leader.", st.FollowerReads)
	s.counter("writes_total", "Writes answered.", st.Writes)
	s.counter("fetches_total", "Reads that were left to the background, since they might wait for the disk.", st.Fetches)
	s.counter("txn_commits_total", "Transactions decided, counted by the leader of their home range.", st.Transactions)
	s.counter("txn_conflicts_total", "Requests that had to wait for a transaction's lock.", st.Conflicts)
	s.counter("txn_recoveries_total", "Times that a leader set about finishing a session in place of its coordinator.", st.Recoveries)
	s.gauge("txn_holds", "Keys and spans that transactions have locked, in all this store's replicas.", float64(st.Locks))
	s.gauge("txn_open_decisions", "Batches that are kept until all their parts are known to have applied.", float64(st.Batches))
	s.gauge("txn_oldest_hold_seconds", "How long this store has had its oldest lock.", st.OldestLock.Seconds())
	s.counter("requests_refused_total", "Requests that the store answered with an error.", st.Refused)
	s <- prometheus.MustNewConstMetric(describe("background_rest_seconds_total", "Time for which snapshots and garbage collection yielded to requests."),
		prometheus.CounterValue, st.Rested.Seconds())
	s.gauge("avoided", "The part of its ranges, from 0 to 1, that this node does not lead because it is slower than its peers.", st.Pace.Shed)
	for cause, wait := range st.Pace.Waits {
		s.gauge("wait_seconds", "The waits by which this node is compared with its peers.", wait.Seconds(), "cause", strings.ToLower(peers.Cause(cause).String()))
	}
	s.gauge("pressure_seconds", "How long work lately waited for a worker, at worst.", st.Pressure.Seconds())
	s.gauge("snapshot_staged_bytes", "Snapshot data received and not yet installed.", float64(st.StagedBytes))
	s.gauge("log_bytes", "The size of the Raft logs.", float64(st.LogBytes))
	s.gauge("replicas", "Replicas on this store.", float64(st.Replicas))
	s.gauge("leaders", "Ranges that this store leads.", float64(st.Leaders))
	s.gauge("replicas_halted", "Replicas that have stopped at a log entry that they cannot apply.", float64(st.Halted))
	s.gauge("replicas_waiting", "Restarted replicas that take no part until their peers answer.", float64(st.Waiting))
}

func (s scrape) engine(m mvcc.Metrics) {
	s.gauge("engine_disk_bytes", "The size of the state engine's files.", float64(m.DiskBytes))
	s.gauge("engine_value_bytes", "The size of the files that keep values apart from their keys, with the dead values that are not yet freed.", float64(m.ValueBytes))
	s.gauge("engine_l0_sublevels", "Overlapping tables in the engine's top level.", float64(m.L0Sublevels))
	s.gauge("engine_compaction_debt_bytes", "Data waiting to be compacted.", float64(m.CompactionDebt))
	s.counter("engine_flushes_total", "Memtables flushed.", uint64(m.Flushes))
	s.counter("engine_compactions_total", "Compactions.", uint64(m.Compactions))
	s.counter("engine_cache_hits_total", "Table blocks found in the cache.", uint64(m.BlockHits))
	s.counter("engine_cache_misses_total", "Table blocks read from files.", uint64(m.BlockMisses))
	s.counter("engine_shortcuts_total", "Reads of one key that missed the cache and went straight to the tables.", uint64(m.DirectReads))
	s.counter("engine_shortcut_blocks_total", "Table blocks that direct reads of one key took from the kernel's cache or the disk.", uint64(m.BlockReads))
	s.gauge("engine_filter_and_index_bytes", "The memory that the tables' filters and indexes take.", float64(m.SummaryBytes))
	s.counter("engine_lookups_total", "Reads of one key that took the slow way through Pebble.", uint64(m.Lookups))
}

func (s scrape) server(srv *server.Server) {
	m := srv.Metrics()
	s.gauge("client_connections", "Open connections from clients of either API.", float64(m.Connections.Load()))
	s.counter("client_connections_dropped_total", "Connections closed because they held the most, made no progress, or were idle, while node.memory was short.", srv.Pool().Dropped())
	s.gauge("client_held_bytes", "What clients' connections hold: messages that are arriving, gRPC calls, and unsent responses.", float64(srv.Pool().Used()))
	s.counter("client_connections_refused_total", "Connections closed at once, because node.memory has room for no more.", m.TurnedAway.Load())
	s.counter("client_rests_total", "Times that a client's connection was left unread for some milliseconds, to serve its requests together. It rises only while the node is short of processors.", m.Rests.Load())
	s.gauge("client_streams", "Open streams from Go clients.", float64(m.Streams.Load()))
	s.counter("requests_shed_total", "Requests refused for overload before they reached the store.", m.Overloaded.Load()+srv.Pool().Shed())
	for kind, latencies := range map[string]*meter.Latencies{"read": &m.Reads, "write": &m.Writes, "step": &m.Steps} {
		s.histogram("request_duration_seconds", "Time from a request's arrival to the store's answer. A step carries a part of many transactions.", latencies, "kind", kind)
	}
	for o := range meter.Outcomes {
		s.histogram("transaction_duration_seconds", "Time from a transaction's first attempt to its answer, by what its caller was told. Each is counted at one node.",
			m.Transactions.Of(o), "outcome", o.String())
	}
}

func (s scrape) histogram(name, help string, latencies *meter.Latencies, label ...string) {
	h, buckets, total := latencies.Histogram(), map[float64]uint64{}, uint64(0)
	for i, count := range h.Counts {
		if total += count; i < len(h.Bounds) {
			buckets[h.Bounds[i]] = total
		}
	}
	s <- prometheus.MustNewConstHistogram(describe(name, help, label...), total, latencies.Sum().Seconds(), buckets)
}

// cluster takes a nil status from a node that has no view of its cluster.
func (s scrape) cluster(status *seampb.StatusResponse) {
	const help = ", as this node knows the whole cluster."
	s.gauge("cluster_ranges", "Ranges"+help, float64(status.GetRanges()))
	s.gauge("cluster_ranges_under_replicated", "Ranges with too few working voters"+help, float64(status.GetUnderReplicated()))
	s.gauge("cluster_ranges_unavailable", "Ranges that cannot serve, and spans that no known range holds"+help, float64(status.GetUnavailable()))
	s.gauge("cluster_ranges_full", "Ranges that refuse to add data"+help, float64(status.GetFull()))
	s.gauge("cluster_ranges_badly_spread", "Ranges on fewer zones or machines than there are"+help, float64(status.GetBadlySpread()))
	s.flag("cluster_join_incomplete", "Whether the founding node's --join leaves out the later nodes"+help, slices.ContainsFunc(status.GetNodes(), (*seampb.NodeStatus).GetJoinIncomplete))
	counts := map[seampb.NodeStatus_State]float64{}
	avoided := map[peers.Cause]float64{}
	for _, node := range status.GetNodes() {
		if counts[node.State]++; node.Slowness != nil {
			avoided[node.Slowness.Cause]++
		}
	}
	for cause, name := range seampb.Slowness_Cause_name {
		s.gauge("cluster_nodes_avoided", "Nodes that are avoided for each cause"+help, avoided[peers.Cause(cause)], "cause", strings.ToLower(name))
	}
	for state, name := range seampb.NodeStatus_State_name {
		s.gauge("cluster_nodes", "Nodes in each state"+help, counts[seampb.NodeStatus_State(state)], "state", strings.ToLower(name))
	}
}

// traffic may be asked of no instance.
func (in *instance) traffic() (store, bulk transport.Stats) {
	if in == nil {
		return store, bulk
	}
	network := in.links.Load().network
	return network.Store.Stats(), network.Bulk.Stats()
}

func (s scrape) network(store, bulk transport.Stats) {
	s.counter("peer_bad_frames_total", "Frames from other stores that were damaged or malformed.", uint64(store.BadFrames+bulk.BadFrames))
	for lane, st := range map[string]transport.Stats{"store": store, "bulk": bulk} {
		s.counter("peer_sent_bytes_total", "Bytes sent to other stores.", uint64(st.SentBytes), "lane", lane)
		s.counter("peer_dropped_bytes_total", "Bytes dropped because a store was slow or out of reach.", uint64(st.DroppedBytes), "lane", lane)
		s.counter("peer_dials_total", "Attempts to connect to other stores.", uint64(st.Dials), "lane", lane)
		s.gauge("peer_connections", "Open connections to other stores.", float64(st.Connections), "lane", lane)
	}
}

// describe takes no label, or one label's name and value.
func describe(name, help string, label ...string) *prometheus.Desc {
	labels := prometheus.Labels{}
	if len(label) > 0 {
		labels[label[0]] = label[1]
	}
	return prometheus.NewDesc("seam_"+name, help, nil, labels)
}

func (s scrape) counter(name, help string, value uint64, label ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, label...), prometheus.CounterValue, float64(value))
}

func (s scrape) gauge(name, help string, value float64, label ...string) {
	s <- prometheus.MustNewConstMetric(describe(name, help, label...), prometheus.GaugeValue, value)
}

func (s scrape) flag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	s.gauge(name, help, value)
}
