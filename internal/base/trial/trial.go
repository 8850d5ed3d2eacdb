// Package trial has switches that a script turns while the nodes run.
package trial

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"
)

const (
	Procs = iota
	Spin
	Late
	Direct
	NoLend
	Yield
	LinkGap
	Fetch
	SendGap
	K9
	K10
	K11
)

var K = func() *[64]byte {
	f, err := os.OpenFile(os.Getenv("KNOBS"), os.O_RDWR, 0)
	if err != nil {
		return new([64]byte)
	}
	b, _ := syscall.Mmap(int(f.Fd()), 0, 4096, syscall.PROT_READ, syscall.MAP_SHARED)
	return (*[64]byte)(unsafe.Pointer(&b[0]))
}()

func On(k int) bool { return K[k] != 0 }

func Follow() {
	base := runtime.GOMAXPROCS(0)
	for was := byte(0); ; time.Sleep(10 * time.Millisecond) {
		if K[Procs] != was {
			was = K[Procs]
			runtime.GOMAXPROCS(base + 4*int(was))
		}
	}
}
