package main

import (
	"fmt"
	"math/rand"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var way atomic.Int32
var names = []string{"idle", "lag 200MB/s", "eager 200", "eager 80", "eager 45", "delete 1M", "delete 1M slowly", "delete 256K"}

func main() {
	var mu sync.Mutex
	lat := make([][]time.Duration, len(names))
	buf := make([]byte, 1<<20)
	rand.Read(buf)
	for i := range 3 {
		f, _ := os.Create(fmt.Sprint("log", i))
		for range 64 {
			f.Write(buf[:256<<10])
			f.Sync()
		}
		go func() {
			for n := 0; ; n++ {
				w := way.Load()
				t := time.Now()
				f.WriteAt(buf[:32<<10], int64(1<<20+n%400*32<<10))
				f.WriteAt(buf[:36<<10], int64(n%2*256<<10))
				syscall.Fdatasync(int(f.Fd()))
				d := time.Since(t)
				mu.Lock()
				lat[w] = append(lat[w], d)
				mu.Unlock()
				if d < 900*time.Microsecond {
					ts := syscall.NsecToTimespec(int64(900*time.Microsecond - d))
					syscall.Nanosleep(&ts, nil)
				}
			}
		}()
	}
	for range 4 {
		for _, w := range []int{0, 1, 5, 2, 6, 3, 7, 4} {
			way.Store(int32(w))
			end := time.Now().Add(1500 * time.Millisecond)
			var wg sync.WaitGroup
			for i := range 3 {
				wg.Go(func() {
					began := time.Now()
					for k := range 2 {
						name := fmt.Sprint("t", i, k)
						if w >= 5 {
							f, _ := os.OpenFile(name, os.O_WRONLY, 0)
							step := []int64{1 << 20, 1 << 20, 256 << 10}[w-5]
							for s := int64(32<<20) - step; s >= 0; s -= step {
								f.Truncate(s)
								f.Sync()
								time.Sleep([]time.Duration{2000, 18000, 500}[w-5] * time.Microsecond)
							}
							f.Close()
							os.Remove(name)
						} else if w > 0 {
							if w == 4 {
								name += "x"
							}
							f, _ := os.OpenFile(name, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
							st, _ := f.Stat()
							base := st.Size()
							rate := []float64{0, 200, 200, 80, 45}[w]
							for n := int64(1); n <= 256; n++ {
								f.Write(buf[:128<<10])
								to := base + n<<17
								if w == 1 {
									to -= 1 << 20
								}
								if to > base {
									syscall.SyncFileRange(int(f.Fd()), 0, to, 3)
								}
								time.Sleep(time.Until(began.Add(time.Duration(float64((n+int64(k)*256)<<17) / rate * 1e3))))
							}
							syscall.Fdatasync(int(f.Fd()))
							f.Close()
						}
					}
				})
			}
			wg.Wait()
			time.Sleep(time.Until(end))
		}
		mu.Lock()
		keep := len(lat[4])
		mu.Unlock()
		for i := range 6 {
			os.Remove(fmt.Sprint("t", i/2, i%2, "x"))
		}
		time.Sleep(300 * time.Millisecond)
		mu.Lock()
		lat[4] = lat[4][:keep]
		mu.Unlock()
	}
	mu.Lock()
	for w, v := range lat {
		slices.Sort(v)
		var over time.Duration
		for _, d := range v {
			if d > 2*time.Millisecond {
				over += d
			}
		}
		fmt.Println(names[w], len(v), v[len(v)/2], v[len(v)*9/10], v[len(v)*99/100], v[len(v)*999/1000], "over2ms", over/3)
	}
}
