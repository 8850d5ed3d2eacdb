package yield

import (
	"hash/crc32"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkRequests serves requests of 300 µs at half of what the cores can do, beside
// background work for half of them. A node has -cpu set to two more than its cores. It stops the world now and then, as a collection does.
func BenchmarkRequests(b *testing.B) {
	cores, data := runtime.NumCPU(), make([]byte, 4<<10)
	spin := func(d time.Duration) {
		for end := time.Now().Add(d); time.Now().Before(end); {
			crc32.ChecksumIEEE(data)
		}
	}
	for _, how := range []string{"equal", "idle", "kernel", "task"} {
		b.Run(how, func(b *testing.B) {
			var over atomic.Bool
			var pieces atomic.Int64
			var background, servers sync.WaitGroup
			for range cores / 2 {
				background.Go(func() {
					if how == "idle" {
						runtime.LockOSThread() // the thread ends with the goroutine
						_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
					}
					for task := new(Task); !over.Load(); pieces.Add(1) {
						if spin(60 * time.Microsecond); how == "kernel" {
							core()
						} else if how == "task" {
							task.Step()
						}
					}
				})
			}
			var stop time.Duration
			late, began := make([][]time.Duration, cores), time.Now()
			for i := range late {
				servers.Go(func() {
					for n := range b.N {
						due := began.Add(time.Duration(n) * 600 * time.Microsecond)
						for time.Until(due) > 0 {
							_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(due)))), nil)
						}
						late[i] = append(late[i], time.Since(due))
						if spin(300 * time.Microsecond); i == 0 && n%1000 == 999 {
							before := time.Now()
							runtime.ReadMemStats(new(runtime.MemStats))
							stop = max(stop, time.Since(before))
						}
					}
				})
			}
			servers.Wait()
			b.ReportMetric(float64(pieces.Load())*60e-6/time.Since(began).Seconds(), "background-cores")
			over.Store(true)
			background.Wait()
			all := slices.Sorted(slices.Values(slices.Concat(late...)))
			b.ReportMetric(float64(all[len(all)*9/10].Microseconds()), "p90-us")
			b.ReportMetric(float64(all[len(all)*99/100].Microseconds()), "p99-us")
			b.ReportMetric(float64(stop.Microseconds()), "longest-stop-us")
		})
	}
}
