package main

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// A reading is one figure of one machine, or of a server on it.
type reading struct {
	value   float64
	machine string
}

// An account gathers what the machines did in one span of time.
type account struct {
	rows    map[string][]reading
	buckets map[string]map[float64]float64 // for each kind of request, how many took at most each time
}

// printAccount sums up the samples between two Unix times. A machine is named by its file's folder.
func printAccount(from, to float64, files []string) error {
	a := account{rows: map[string][]reading{}, buckets: map[string]map[float64]float64{}}
	for _, file := range files {
		samples, err := readSamples(file, from, to)
		if err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		machine := filepath.Base(filepath.Dir(file))
		a.addMachine(machine, samples[0], samples[len(samples)-1])
		for i := range samples[0].Servers {
			a.addServer(machine, samples, i)
		}
	}

	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "\tleast\thalf\t90%\tgreatest\ttotal\tthe greatest is on")
	for _, name := range slices.Sorted(maps.Keys(a.rows)) {
		row, total := a.rows[name], 0.0
		slices.SortFunc(row, func(a, b reading) int { return cmp.Compare(a.value, b.value) })
		for _, r := range row {
			total += r.value
		}
		if last := row[len(row)-1]; last.value > 0 {
			fmt.Fprintf(w, "%s\t%.2f\t%.2f\t%.2f\t%.2f\t%.0f\t%s\n", name, row[0].value, row[len(row)/2].value, row[len(row)*9/10].value, last.value, total, last.machine)
		}
	}
	w.Flush()
	for _, kind := range slices.Sorted(maps.Keys(a.buckets)) {
		fmt.Printf("inside its server, a %s took at most %g ms in half the cases, and %g ms in 99%%\n", kind, 1000*bound(a.buckets[kind], 0.5), 1000*bound(a.buckets[kind], 0.99))
	}
	return nil
}

// readSamples returns at least two samples. The file may end anywhere, since its writer is killed.
func readSamples(file string, from, to float64) (samples []sample, err error) {
	f, err := os.Open(file)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := gzip.NewReader(f)
	if err != nil {
		return nil, err
	}
	for lines := json.NewDecoder(text); ; {
		var s sample
		if err := lines.Decode(&s); err != nil {
			return nil, fmt.Errorf("the samples end too early: %w", err)
		}
		if s.Time >= from {
			samples = append(samples, s)
		}
		if s.Time >= to && len(samples) >= 2 {
			return samples, nil
		}
	}
}

func (a account) add(name, machine string, value float64) {
	a.rows[name] = append(a.rows[name], reading{value, machine})
}

func (a account) addMachine(machine string, first, last sample) {
	for name, value := range last.Machine {
		rate := (value - first.Machine[name]) / (last.Time - first.Time)
		switch what, device, _ := strings.Cut(name, " "); what {
		case "user", "kernel", "iowait", "idle", "stolen":
			a.add("machine: % of its cores, "+what, machine, 100*rate/last.Machine["cores"])
		case "busy":
			a.add("machine: % of the time busy, "+device, machine, 100*rate)
		case "sent", "written":
			a.add("machine: MB/s "+name, machine, rate/1e6)
		case "packets":
			a.add("machine: thousands of packets/s sent, "+device, machine, rate/1e3)
		}
	}
}

// serverRates and serverMeans name the rows that come from counters, and from gauges.
var (
	serverRates = map[string]string{
		"process_cpu_seconds_total": "cores", "seam_reads_total": "reads/s", "seam_writes_total": "writes/s",
		"seam_elections_total": "elections/s", "seam_snapshots_applied_total": "snapshots/s",
	}
	serverMeans = map[string]string{
		"seam_avoided": "share of its leaders avoided", "seam_replicas": "replicas", "seam_leaders": "leaders",
	}
)

// addServer leaves out the times at which the server did not answer.
func (a account) addServer(machine string, samples []sample, i int) {
	samples = slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.Servers[i] == nil })
	if len(samples) < 2 {
		return
	}
	first, last := samples[0], samples[len(samples)-1]
	grown := func(name string) float64 { return last.Servers[i][name] - first.Servers[i][name] }
	mean := func(name string) (sum float64) {
		for _, s := range samples {
			sum += s.Servers[i][name]
		}
		return sum / float64(len(samples))
	}
	for metric, name := range serverRates {
		a.add("server: "+name, machine, grown(metric)/(last.Time-first.Time))
	}
	for metric, name := range serverMeans {
		a.add("server: "+name, machine, mean(metric))
	}
	for _, cause := range []string{"cpu", "disk", "network"} {
		a.add("server: ms that work waits for the "+cause, machine, 1000*mean(`seam_wait_seconds{cause="`+cause+`"}`))
	}
	for name := range last.Servers[i] {
		labels, ok := strings.CutPrefix(name, `seam_request_duration_seconds_bucket{kind="`)
		if !ok {
			continue
		}
		kind, text, _ := strings.Cut(strings.TrimSuffix(labels, `"}`), `",le="`)
		if a.buckets[kind] == nil {
			a.buckets[kind] = map[float64]float64{}
		}
		atMost, _ := strconv.ParseFloat(text, 64)
		a.buckets[kind][atMost] += grown(name)
	}
}

// bound returns the least time within which that share of the requests ended.
func bound(buckets map[float64]float64, share float64) float64 {
	times := slices.Sorted(maps.Keys(buckets))
	all := buckets[times[len(times)-1]]
	return times[slices.IndexFunc(times, func(t float64) bool { return buckets[t] >= share*all })]
}
