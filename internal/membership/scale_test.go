//go:build linux

package membership

import (
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// cpuForEach returns the share of a core that each host uses while each runs every 100 ms.
func cpuForEach(hosts []*host, each func(*host)) float64 {
	cpu := func() float64 {
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return float64(usage.Utime.Nano() + usage.Stime.Nano())
	}
	began, before := time.Now(), cpu()
	for range 100 {
		for _, h := range hosts {
			each(h)
		}
		time.Sleep(100 * time.Millisecond)
	}
	return (cpu() - before) / float64(time.Since(began)) / float64(len(hosts))
}

// BenchmarkScale runs whole clusters in one process, with one seed. Give it -benchtime 20x.
func BenchmarkScale(b *testing.B) {
	for _, n := range []int{10, 100, 300} {
		b.Run(strconv.Itoa(n), func(b *testing.B) {
			hosts, began := newHosts(b, n), time.Now()
			form(hosts)
			formed := time.Since(began)
			time.Sleep(packetIdle + time.Duration(n)*(usagePause+5*time.Millisecond)) // for the rumors of forming to die down
			idle := cpuForEach(hosts, func(*host) {})
			busy := cpuForEach(hosts, func(h *host) { h.replicas.Add(1) })
			var spreads []time.Duration
			for b.Loop() {
				began := time.Now()
				spread(hosts, len(spreads)%n, uint64(1+len(spreads)))
				spreads = append(spreads, time.Since(began))
			}
			b.ReportMetric(formed.Seconds(), "s-to-form")
			b.ReportMetric(100*idle, "%cpu/node-idle")
			b.ReportMetric(100*busy, "%cpu/node-changing")
			b.ReportMetric(slices.Max(spreads).Seconds()*1e3, "ms-slowest-route")
			b.ReportMetric(float64(runtime.NumGoroutine())/float64(n), "goroutines/node")
		})
	}
}
