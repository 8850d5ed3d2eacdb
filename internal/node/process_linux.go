package node

import (
	"sync"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

// processCollector has the usual metrics of a process. Prometheus's own parses the whole
// machine's statistics at each scrape, which costs more than all of Seam's metrics.
type processCollector struct {
	once    sync.Once
	started float64
}

func newProcessCollector() prometheus.Collector { return new(processCollector) }

func (*processCollector) Describe(chan<- *prometheus.Desc) {}

func (c *processCollector) Collect(out chan<- prometheus.Metric) {
	send := func(name, help string, kind prometheus.ValueType, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("process_"+name, help, nil, nil), kind, value)
	}
	self, err := procfs.Self()
	if err != nil {
		return
	}
	if stat, err := self.Stat(); err == nil {
		c.once.Do(func() { c.started, _ = stat.StartTime() })
		send("cpu_seconds_total", "User and system CPU time.", prometheus.CounterValue, stat.CPUTime())
		send("resident_memory_bytes", "Resident memory.", prometheus.GaugeValue, float64(stat.ResidentMemory()))
		send("virtual_memory_bytes", "Virtual memory.", prometheus.GaugeValue, float64(stat.VirtualMemory()))
		send("start_time_seconds", "When the process started, in Unix time.", prometheus.GaugeValue, c.started)
	}
	if open, err := self.FileDescriptorsLen(); err == nil {
		send("open_fds", "Open file descriptors.", prometheus.GaugeValue, float64(open))
	}
	if limit := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, limit) == nil {
		send("max_fds", "The limit on open file descriptors.", prometheus.GaugeValue, float64(limit.Cur))
	}
}
