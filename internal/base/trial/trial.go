// Package trial has switches that take turns, and histograms for each turn. It is not for merging.
package trial

import (
	"fmt"
	"math"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const (
	Write = iota
	Read
	Sync
	Pwrite
	Bytes
	Freed
	X1
	X2
	kinds
	buckets = 400
	period  = int64(500 * time.Millisecond)
)

var names = []string{"w", "r", "sync", "pwrite", "KB", "cut", "x1", "x2"}

type shared struct {
	began, last atomic.Int64
	slow [16][3][10]atomic.Int64
	h           [16][kinds][buckets]atomic.Int64
}

var (
	sh    *shared
	Modes = strings.Split(os.Getenv("TRIAL"), ",")
)

func init() {
	f, _ := os.OpenFile(os.Getenv("TRIAL_FILE"), os.O_RDWR|os.O_CREATE, 0o600)
	if f == nil {
		sh = new(shared)
		return
	}
	f.Truncate(int64(unsafe.Sizeof(*sh)))
	m, _ := syscall.Mmap(int(f.Fd()), 0, int(unsafe.Sizeof(*sh)), 3, syscall.MAP_SHARED)
	sh = (*shared)(unsafe.Pointer(&m[0]))
}

func mode(t int64) int {
	n, p := int64(len(Modes)), t/period
	if p/n%2 == 1 {
		return int((n - 1 - p%n + p/n/2) % n)
	}
	return int((p%n + p/n/2) % n)
}

func On(letter string) bool {
	t := time.Now().UnixNano()
	if t-sh.last.Load() > 3e9 {
		return strings.Contains(Modes[0], letter)
	}
	return strings.Contains(Modes[mode(t)], letter)
}

func Note(kind int, d time.Duration) {
	t := time.Now().UnixNano()
	if kind == Write && t-sh.last.Load() > 1e7 {
		sh.last.Store(t)
		sh.began.CompareAndSwap(0, t)
	}
	if b := sh.began.Load(); b == 0 || t < b+5e9 || t-sh.last.Load() > 1e9 {
		return
	}
	if kind <= Pwrite {
		t -= int64(d)
	}
	if t%period > 4e7 {
		sh.h[mode(t)][kind][min(int(math.Log(float64(max(d.Microseconds(), 1)))*24), buckets-1)].Add(1)
	}
}

func Report() {
	for m, name := range Modes {
		fmt.Print(name, ":")
		for k := range kinds {
			var total, sum int64
			for b := range buckets {
				total += sh.h[m][k][b].Load()
			}
			if total == 0 {
				continue
			}
			fmt.Print(" ", names[k])
			if k == Sync || k >= Freed {
				fmt.Print(" n", total)
			}
			q := []float64{.5, .9, .99, .999}
			for b := range buckets {
				for sum += sh.h[m][k][b].Load(); len(q) > 0 && float64(sum) >= q[0]*float64(total); q = q[1:] {
					fmt.Printf(" %.3g", math.Round(math.Exp((float64(b)+.5)/24)/10)/100)
				}
			}
		}
		for c := 1; c < 3; c++ {
			a := &sh.slow[m][c]
			if n := a[0].Load(); n > 0 {
				fmt.Printf(" |%d %.1fms q%.0f w%d %dK d%dK r%d m%d", n, float64(a[1].Load()/n)/1000, float64(a[2].Load())/float64(n), a[3].Load()/n, a[4].Load()/n/2, a[5].Load()/n/2, a[6].Load()/n, a[7].Load())
			}
		}
		fmt.Println()
	}
}

var statFd, _ = syscall.Open("/sys/block/vda/stat", 0, 0)

func Stat() (v [17]int64) {
	var b [256]byte
	n, _, _ := syscall.RawSyscall6(syscall.SYS_PREAD64, uintptr(statFd), uintptr(unsafe.Pointer(&b[0])), 256, 0, 0, 0)
	i := -1
	for j := 0; j < int(n); j++ {
		if b[j] >= '0' {
			if j == 0 || b[j-1] < '0' {
				i++
			}
			v[i] = v[i]*10 + int64(b[j]-'0')
		}
	}
	return v
}

func NoteSync(d time.Duration, before [17]int64, copied, grown bool) {
	Note(Sync, d)
	t := time.Now().UnixNano()
	if b := sh.began.Load(); b == 0 || t < b+5e9 || t-sh.last.Load() > 1e9 || d < 3*time.Millisecond {
		return
	}
	after, c := Stat(), 1
	if d > 10*time.Millisecond {
		c = 2
	}
	var marked int64
	if !copied {
		marked = 1
	}
	for i, v := range []int64{1, d.Microseconds(), before[8], after[4] - before[4], after[6] - before[6], after[13] - before[13], after[0] - before[0], marked} {
		sh.slow[mode(t-int64(d))][c][i].Add(v)
	}
}
