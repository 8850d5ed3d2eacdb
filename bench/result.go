package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// result is what one run measured.
type result struct {
	system string
	rate   int
	void   error // why the run does not count

	report struct {
		OpsPerSecond float64 `json:"ops_per_s"`
		Errors       int
		Wrong        int `json:"wrong_answers"`
		Merges       int
		Answered     float64  `json:"follower_reads_answered"`
		ByFollowers  *float64 `json:"follower_reads_by_followers"`
		Write, Read  latency
		Feeds        *struct{ All, House latency }
		HotAdd       latency                   `json:"hot_add"`
		FollowerRead latency                   `json:"follower_read"`
		SendLag      latency                   `json:"send_lag"`
		Seconds      float64                   `json:"duration_s"`
		LoadSeconds  float64                   `json:"load_s"`
		Periods      []struct{ Write latency } // of a second each
		Driver       struct {
			Allocated float64 `json:"allocated_bytes"`
		}
	}
	allocated                        float64         // bytes, by the servers
	losses                           []time.Duration // when nodes were lost without warning
	serverCPU, driverCPU             time.Duration
	restart                          time.Duration // the longest, until the node was ready
	peakRSS, disk                    int64         // of any one node
	subsumed, snapshots, byFollowers float64
	backup                           backedUp
	moments                          []moment
	peakStaged, staged               float64
}

type latency struct {
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	Max  float64 `json:"max_ms"`
}

func (l latency) String() string {
	return short(l.P50) + "/" + short(l.P99) + "/" + short(l.P999) + "/" + short(l.Max)
}

// short keeps about three digits.
func short(v float64) string {
	switch {
	case v < 10:
		return strconv.FormatFloat(v, 'f', 2, 64)
	case v < 100:
		return strconv.FormatFloat(v, 'f', 1, 64)
	}
	return strconv.FormatFloat(v, 'f', 0, 64)
}

func (r *result) served() float64 { return max(1, r.report.OpsPerSecond*r.report.Seconds) }

// perOp returns microseconds for each request that was served.
func (r *result) perOp(cpu time.Duration) float64 { return cpu.Seconds() * 1e6 / r.served() }

// recovery is how long after the loss of a node the write p99 may be high.
const recovery = 2 * time.Second

// seconds returns the write p99 of the median second and of the worst, apart from those in a recovery.
func (r *result) seconds() (median, worst float64) {
	var all []float64
	for i, p := range r.report.Periods {
		from := time.Duration(i) * time.Second
		if !slices.ContainsFunc(r.losses, func(at time.Duration) bool { return at < from+time.Second && from < at+recovery }) {
			all = append(all, p.Write.P99)
		}
	}
	if slices.Sort(all); len(all) == 0 {
		return 0, 0
	}
	return all[len(all)/2], all[len(all)-1]
}

func (r *result) brief() string {
	p := r.report
	median, worst := r.seconds()
	return fmt.Sprintf("ops/s=%.0f cpu/op=%sus alloc/op=%.0fB write=%v seconds=%s/%s read99=%s follower99=%s errors=%d wrong=%d subsumed=%.0f rss=%dMiB disk=%dMiB driver=%sus/%.0fB%v%s",
		p.OpsPerSecond, short(r.perOp(r.serverCPU)), r.allocated/r.served(), p.Write, short(median), short(worst), short(p.Read.P99), short(p.FollowerRead.P99),
		p.Errors, p.Wrong, r.subsumed, r.peakRSS>>20, r.disk>>20, short(r.perOp(r.driverCPU)), p.Driver.Allocated/r.served(), r.backup, r.feeds()+r.verdict())
}

func (r *result) feeds() string {
	if f := r.report.Feeds; f != nil {
		return fmt.Sprintf(" feed=%v feed-of-one=%v", f.All, f.House)
	}
	return ""
}

func (r *result) verdict() string {
	if r.void == nil {
		return ""
	}
	return " VOID: " + strings.ReplaceAll(r.void.Error(), "\n", "; ")
}

func (r *result) String() string {
	p := r.report
	text := fmt.Sprintf("%s rate=%d ops/s=%.0f cpu/op=%sus driver=%sus write=%v read=%v follower=%v answered=%.3f%% errors=%d wrong=%d",
		r.system, r.rate, p.OpsPerSecond, short(r.perOp(r.serverCPU)), short(r.perOp(r.driverCPU)),
		p.Write, p.Read, p.FollowerRead, 100*p.Answered, p.Errors, p.Wrong)
	if p.ByFollowers != nil {
		text += fmt.Sprintf(" by-followers=%.3f%%", 100**p.ByFollowers)
	}
	if text += r.feeds(); p.HotAdd.Max > 0 {
		text += fmt.Sprintf(" hot=%v", p.HotAdd)
	}
	if r.system != "etcd" {
		text += fmt.Sprintf(" merges=%d subsumed=%.0f staged=%.0f/%.0f", p.Merges, r.subsumed, r.peakStaged, r.staged)
	}
	text += fmt.Sprintf(" rss=%dMiB disk=%dMiB load=%.0fs", r.peakRSS>>20, r.disk>>20, p.LoadSeconds)
	if r.restart > 0 {
		text += fmt.Sprintf(" restart=%.1fs", r.restart.Seconds())
	}
	return text + r.backup.String() + r.verdict()
}

func (r *result) columns() (names, values []string) {
	add := func(name string, value any) {
		if v, ok := value.(float64); ok {
			value = strings.TrimSuffix(strings.TrimRight(strconv.FormatFloat(v, 'f', 6, 64), "0"), ".")
		}
		names, values = append(names, name), append(values, fmt.Sprint(value))
	}
	addLatency := func(name string, l latency) {
		add(name+"_p50_ms", l.P50)
		add(name+"_p99_ms", l.P99)
		add(name+"_p999_ms", l.P999)
		add(name+"_max_ms", l.Max)
	}
	p := r.report
	add("system", r.system)
	add("rate", r.rate)
	add("void", r.void != nil)
	add("ops_per_s", p.OpsPerSecond)
	add("server_us_per_op", r.perOp(r.serverCPU))
	add("server_bytes_per_op", r.allocated/r.served())
	add("driver_us_per_op", r.perOp(r.driverCPU))
	addLatency("write", p.Write)
	addLatency("read", p.Read)
	addLatency("follower_read", p.FollowerRead)
	addLatency("send_lag", p.SendLag)
	add("follower_reads_answered", p.Answered)
	add("reads_by_followers", r.byFollowers)
	add("errors", p.Errors)
	add("wrong_answers", p.Wrong)
	add("merges", p.Merges)
	add("snapshots", r.snapshots)
	add("subsumed", r.subsumed)
	add("peak_staged_bytes", r.peakStaged)
	add("staged_bytes", r.staged)
	add("peak_rss_bytes", r.peakRSS)
	add("disk_bytes", r.disk)
	add("load_s", p.LoadSeconds)
	add("restart_s", r.restart.Seconds())
	addLatency("hot_add", p.HotAdd)
	if p.ByFollowers != nil {
		add("follower_reads_by_followers", *p.ByFollowers)
	} else {
		add("follower_reads_by_followers", "")
	}
	return names, values
}

func writeCSV(path string, results []*result) error {
	names, _ := new(result).columns()
	rows := [][]string{names}
	for _, r := range results {
		_, values := r.columns()
		rows = append(rows, values)
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(csv.NewWriter(f).WriteAll(rows), f.Close())
}
