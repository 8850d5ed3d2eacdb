// Package trial turns changes on and off at random, by the wall clock, so alike in every process.
package trial

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
)

var Period, _ = time.ParseDuration(os.Getenv("PERIOD"))

const (
	Reply = iota
	Link
	Confirm
	NoSpin
	Procs
	NoLend
	Gather
	Sync
	factors
)

var levels = [factors]uint64{2, 2, 1, 2, 2, 2, 2, 3}
var now [factors]atomic.Int32

func Level(f int) int { return int(now[f].Load()) }

var epoch = time.Now()

func Mono() time.Duration { return time.Since(epoch) }

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

const step = 50 * time.Microsecond

var hist [8][5][2000]atomic.Int32

func Note(lane, class int, d time.Duration) { hist[lane%8][class][max(min(d/step, 1999), 0)].Add(1) }

func Run(node bool, cores int) {
	dir := os.Getenv("TRIAL")
	if dir == "" {
		return
	}
	f, _ := os.Create(fmt.Sprintf("%s/%t-%d", dir, node, os.Getpid()))
	var last int64
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	for {
		next := time.Now().Truncate(Period).Add(Period)
		time.Sleep(time.Until(next))
		p := uint64(next.UnixNano() / int64(Period))
		var u syscall.Rusage
		syscall.Getrusage(0, &u)
		cpu := u.Utime.Nano() + u.Stime.Nano()
		metrics.Read(samples)
		line := fmt.Sprint(p-1, cpu-last, samples[0].Value.Uint64())
		last = cpu
		for i := range factors {
			line += fmt.Sprint(" ", now[i].Swap(int32(mix(mix(p)+uint64(i))%levels[i])))
		}
		if node {
			runtime.GOMAXPROCS(cores + []int{2, 0, 6}[Level(Procs)])
		} else {
			for _, class := range []int{0, 1, 4} {
				var all [2000]int
				n, sum := 0, 0
				for l := range hist {
					for i := range all {
						if hist[l][class][i].Load() != 0 {
							c := int(hist[l][class][i].Swap(0))
							all[i], n, sum = all[i]+c, n+c, sum+c*i
						}
					}
				}
				at, seen := 0, 0
				for ; at < 1999 && (seen+all[at])*100 < n*99; at++ {
					seen += all[at]
				}
				line += fmt.Sprint(" ", n, (float64(sum)/float64(max(n, 1))+.5)/20, float64(at+1)/20)
			}
		}
		fmt.Fprintln(f, line)
	}
}
