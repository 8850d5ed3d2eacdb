package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// A moment is the nodes' metrics at some time after the traffic began. A node that is starting has none.
type moment struct {
	at      time.Duration
	nodes   []map[string]float64
	written float64 // bytes, to all of the machine's disks
}

func (c *counters) moment(at time.Duration) moment {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := moment{at: at}
	for _, n := range c.nodes {
		m.nodes = append(m.nodes, c.last[n])
	}
	stat, _ := os.ReadFile("/proc/vmstat")
	_, after, _ := strings.Cut(string(stat), "pgpgout")
	_, _ = fmt.Sscan(after, &m.written) // or it stays 0
	m.written *= 1 << 10
	return m
}

// nodeColumns are shown for each node. A counter is shown by its growth in a second.
var nodeColumns = []struct {
	title, metric string
	unit          float64
}{
	{"leaders/100", "seam_leaders", 100},
	{"cores*10", "process_cpu_seconds_total", 0.1},
	{"level0", "seam_engine_l0_sublevels", 1},
	{"snapshots", snapshotsMetric, 1},
	{"fetches", "seam_fetches_total", 1},
	{"sync-ms*10", `seam_wait_seconds{cause="disk"}`, 0.0001},
	{"round-ms", `seam_wait_seconds{cause="cpu"}`, 0.001},
	{"engine-GiB*10", "seam_engine_disk_bytes", 1 << 30 / 10},
	{"values-GiB*10", "seam_engine_value_bytes", 1 << 30 / 10},
	{"free-GiB*10", "seam_disk_free_bytes", 1 << 30 / 10},
}

// timeline has a line for each stretch of the traffic. Its write p99s are those of the median second and of the worst.
func (r *result) timeline(stretch time.Duration) string {
	text := "second p99 MB/s"
	for _, c := range nodeColumns {
		text += " " + c.title
	}
	step := max(int(stretch/scrapeEvery), 1)
	for i := step; i < len(r.moments); i += step {
		from, to := r.moments[i-step], r.moments[i]
		seconds, p99s := (to.at - from.at).Seconds(), []float64{}
		for s := int(from.at.Seconds()); s < min(int(to.at.Seconds()), len(r.report.Periods)); s++ {
			p99s = append(p99s, r.report.Periods[s].Write.P99)
		}
		if slices.Sort(p99s); len(p99s) == 0 {
			break
		}
		text += fmt.Sprintf("\n%.0f %.0f/%.0f %.0f", to.at.Seconds(), p99s[len(p99s)/2], slices.Max(p99s), (to.written-from.written)/seconds/1e6)
		for _, c := range nodeColumns {
			var cells []string
			for n, metrics := range to.nodes {
				value := metrics[c.metric]
				if strings.HasSuffix(c.metric, "_total") {
					if before := from.nodes[n][c.metric]; before <= value { // or it has restarted
						value -= before
					}
					value /= seconds
				}
				cells = append(cells, fmt.Sprintf("%.0f", value/c.unit))
			}
			text += " " + strings.Join(cells, "/")
		}
	}
	return text
}
