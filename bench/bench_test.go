package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCountersSurviveARestart(t *testing.T) {
	n := new(node)
	c := newCounters([]*node{n})
	c.observe(n, "# HELP x\nseam_replicas_subsumed_total 5\n")
	c.observe(n, "seam_replicas_subsumed_total 7\nseam_snapshot_staged_bytes 1e+06\n")
	c.restarted(n)
	c.observe(n, "seam_replicas_subsumed_total 3\nseam_snapshot_staged_bytes 0\n")
	if c.grown[subsumedMetric] != 5 || c.peakStaged != 1e6 || c.staged() != 0 {
		t.Errorf("grown by %v, staged %v and at most %v", c.grown, c.staged(), c.peakStaged)
	}
}

func TestOutputs(t *testing.T) {
	var results []*result
	for i, p99 := range []float64{3, 90, 4, 1} {
		r := &result{system: "seam", rate: 1000}
		r.report.OpsPerSecond, r.report.Write.P99 = 1000, p99
		if i == 3 {
			r.void = errors.New("a crash")
		}
		results = append(results, r)
	}
	if all, medians := points(results, "seam"); len(all) != 3 || len(medians) != 1 || medians[0].Y != 4 {
		t.Errorf("plotted %v with the medians %v", all, medians)
	}
	dir := t.TempDir()
	for name, write := range map[string]func(string, []*result) error{"a.csv": writeCSV, "a.svg": writePlot} {
		for _, some := range [][]*result{nil, results} {
			if err := write(filepath.Join(dir, name), some); err != nil {
				t.Fatal(err)
			}
		}
	}
	if text, _ := os.ReadFile(filepath.Join(dir, "a.csv")); !strings.Contains(string(text), "\nseam,1000,true,1000,0,") {
		t.Errorf("the void run is missing from:\n%s", text)
	}
}
