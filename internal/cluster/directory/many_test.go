//go:build linux

package directory

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

var ranges = flag.Int("ranges", 200_000, "for BenchmarkLearnMany")

// BenchmarkLearnMany decodes and learns the routes of 300 stores in no order, as a node does when it starts.
func BenchmarkLearnMany(b *testing.B) {
	cpu := func() float64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
	}
	key := func(i int) []byte { return fmt.Appendf(nil, "ledger/1/jrnl/%016d", i) }
	for b.Loop() {
		table, spent := New(), cpu()
		table.Sums()
		var routes []*seampb.Route
		var sent []byte
		members := []*seampb.Member{{Replica: 1}, {Replica: 2}, {Replica: 3}}
		for n := range *ranges {
			i := n * 7919 % *ranges
			for r, m := range members {
				m.Store = 1<<52 + uint64(i/12*3+r)%300
			}
			d := &seampb.Descriptor{Id: uint64(i + 1), Start: key(i), End: key(i + 1), Generation: 9, NextReplica: 4, Cluster: "WJ2TXF5AAI53GQF7", Members: members}
			told, heard := &seampb.Route{Range: d, Leader: members[i%3].Store, Term: 2}, new(seampb.Route)
			sent = slices.Grow(sent[:0], told.SizeVT())[:told.SizeVT()]
			if _, err := told.MarshalToSizedBufferVT(sent); err != nil || heard.UnmarshalVT(sent) != nil || table.Knows(heard) {
				b.Fatal(heard, err)
			}
			if routes = append(routes, table.Pack(heard)); table.WorthLearning(len(routes)) || n+1 == *ranges {
				table.LearnAll(routes)
				routes = nil
			}
		}
		b.ReportMetric(cpu()-spent, "cpu-s")
		var m runtime.MemStats
		spent = cpu()
		runtime.GC()
		b.ReportMetric(cpu()-spent, "cpu-s/collection")
		runtime.ReadMemStats(&m)
		b.ReportMetric(float64(m.HeapAlloc)/float64(table.Len()), "B/route")
	}
}
