package main

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	subsumedMetric  = "seam_replicas_subsumed_total"
	snapshotsMetric = "seam_snapshots_applied_total"
	followerMetric  = "seam_follower_reads_total"
	allocatedMetric = "go_memstats_alloc_bytes_total"
	stagedMetric    = "seam_snapshot_staged_bytes"
)

// counters follows Seam's metrics across the nodes' restarts. With no nodes, as
// for etcd, everything is 0.
type counters struct {
	nodes []*node

	mu         sync.Mutex
	last       map[*node]map[string]float64
	grown      map[string]float64 // over all nodes, since each was first scraped
	peakStaged float64            // on any one node
}

func newCounters(nodes []*node) *counters {
	return &counters{nodes: nodes, last: map[*node]map[string]float64{}, grown: map[string]float64{}}
}

// scrape passes over a node that does not answer promptly, and says so.
func (c *counters) scrape(ctx context.Context) (failed error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		limited, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		text, err := fetch(limited, n.tls, n.otherAddr, "/metrics", "")
		cancel()
		if err != nil {
			failed = err
			continue
		}
		c.observe(n, string(text))
	}
	return failed
}

func (c *counters) observe(n *node, text string) {
	now := map[string]float64{}
	for line := range strings.Lines(text) {
		if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); strings.HasPrefix(name, "seam_") || strings.HasPrefix(name, "process_") || name == allocatedMetric {
			now[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	if last, seen := c.last[n]; seen {
		for name, value := range now {
			c.grown[name] += value - last[name]
		}
	}
	c.last[n], c.peakStaged = now, max(c.peakStaged, now[stagedMetric])
}

// restarted says that a node will count from 0 again.
func (c *counters) restarted(n *node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last[n] = nil
}

func (c *counters) staged() (sum float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, metrics := range c.last {
		sum += metrics[stagedMetric]
	}
	return sum
}
