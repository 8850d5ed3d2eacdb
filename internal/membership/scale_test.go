//go:build linux

package membership

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/cluster/directory"
)

// cpu returns the nanoseconds that the process has used.
func cpu() float64 {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano() + usage.Stime.Nano())
}

// cpuForEach returns the share of a core that each host uses while each runs every 100 ms.
func cpuForEach(hosts []*host, each func(*host)) float64 {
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

var manyRanges = flag.Int("ranges", 200_000, "for BenchmarkStartAmongManyRanges")

// BenchmarkStartAmongManyRanges restarts a node that has three neighbors. The CPU is that of all four.
func BenchmarkStartAmongManyRanges(b *testing.B) {
	hosts := form(newHosts(b, 4))
	routes := tiles(*manyRanges, hosts[0].store, hosts[1].store, hosts[2].store)
	rand.Shuffle(len(routes), func(i, j int) { routes[i], routes[j] = routes[j], routes[i] })
	for _, h := range hosts {
		h.kill()
	}
	for _, h := range hosts[:3] {
		h.routes = directory.New()
		for part := range slices.Chunk(slices.Clone(routes), len(routes)/4+1) {
			h.routes.LearnAll(part)
		}
	}
	settle := func(hosts []*host) {
		for last := -1; last != heard(hosts) || !hosts[len(hosts)-1].Informed(); time.Sleep(2 * time.Second) {
			last = heard(hosts)
		}
	}
	for _, h := range hosts[:3] {
		h.start()
	}
	settle(hosts[:3])
	for b.Loop() {
		before, spent := heard(hosts[:3]), cpu()
		hosts[3].start()
		settle(hosts)
		b.ReportMetric((cpu()-spent)/1e9, "cpu-s")
		b.ReportMetric(float64(heard(hosts)-before)/float64(*manyRanges), "sent/route")
	}
}
