// Package probe is a trial: it records where a sample of requests, and every round and sync, spend their time.
package probe

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

type Kind uint8

const (
	_   Kind = iota
	Due      // A is the class
	Began
	Sent
	Received
	Done
	Submitted
	Enqueued
	Handled // A is the worker
	Acked
	Answered
	Fetched
	Round // ID is the start, A the worker and B the CPU time in µs
	RoundWake
	RoundPart // ID is the time that the inputs took, B what it took to send, and A the worker
	WriteBegun
	WriteEnded
	Sync
	Exclusive
	Usage
	Collect
	Task // ID is the start, and A the kind
	Mark
)

type Event struct {
	ID   uint64
	T    int64
	B    int32
	A    uint16
	Kind Kind
	GC   bool
}

const Most = 40 << 20

//go:linkname Now runtime.nanotime
func Now() int64

//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	pad     [3]byte
	alignme uint64
}

var (
	events   []Event
	next     atomic.Int64
	Switches = new([8]atomic.Int64)
)

func Map(name string, size int) unsafe.Pointer {
	f, err := os.OpenFile(name, os.O_CREATE|os.O_RDWR, 0o644)
	if err != nil {
		panic(err)
	}
	defer f.Close()
	_ = f.Truncate(int64(size))
	b, err := syscall.Mmap(int(f.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return unsafe.Pointer(&b[0])
}

func On(bit int) bool { return Switches[0].Load()>>bit&1 != 0 }

func init() {
	dir := os.Getenv("PROBE")
	if dir == "" || len(os.Args) < 2 || os.Args[1] != "start" && os.Args[1] != "bench" {
		return
	}
	name := "0"
	for _, a := range os.Args {
		if n := len(a); os.Args[1] == "start" && n > 5 && a[n-5:n-1] == "node" {
			name = a[n-1:]
		}
	}
	events = unsafe.Slice((*Event)(Map(fmt.Sprintf("%s/%s-%d.events", dir, name, Now()), Most*24)), Most)
	Switches = (*[8]atomic.Int64)(Map(dir+"/switches", 4096))
	go func() {
		asked, procs, more, touched := Switches[1].Load(), 0, false, 0
		for ; ; time.Sleep(50 * time.Millisecond) {
			for ; touched < min(int(next.Load())+1<<16, Most); touched += 170 {
				atomic.AddInt32(&events[touched].B, 0)
			}
			var u syscall.Rusage
			_ = syscall.Getrusage(0, &u)
			Add(Usage, uint64(u.Utime.Nano()/1000)<<32|uint64(u.Stime.Nano()/1000), Now(), 0, int32(u.Minflt))
			if a := Switches[1].Load(); a != asked {
				if asked = a; fmt.Sprint(a%4) == name {
					go func() { t := Now(); Collection(); Span(Collect, t, 0, 0) }()
				}
			}
			if On(5) != more && name != "0" {
				if more = !more; more {
					procs = runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) * 3 / 2)
				} else {
					runtime.GOMAXPROCS(procs)
				}
			}
		}
	}()
}

func Add(k Kind, id uint64, t int64, a int, b int32) {
	if events != nil && Switches[2].Load() != 0 {
		if i := next.Add(1) - 1; i < Most {
			events[i] = Event{id, t, b, uint16(a), k, writeBarrier.enabled}
		}
	}
}

func Span(k Kind, from int64, a int, b int32) { Add(k, uint64(from), Now(), a, b) }

func Sampled(tag uint64) bool { return tag != 0 && tag*0x9e3779b97f4a7c15>>59 == 0 }

func At(k Kind, tag uint64, a int) {
	if Sampled(tag) {
		Add(k, tag, Now(), a, 0)
	}
}

// Thread returns the thread and its CPU time.
func Thread() (int, int64) {
	if events == nil {
		return 0, 0
	}
	var ts syscall.Timespec
	syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, 3, uintptr(unsafe.Pointer(&ts)), 0)
	return syscall.Gettid(), ts.Nano()
}

var sink []byte
var gate atomic.Pointer[chan struct{}]

func GiveWay() {
	if g := gate.Load(); g != nil {
		<-*g
	}
}

func Collection() {
	if !On(3) {
		runtime.GC()
		return
	}
	old := debug.SetGCPercent(1)
	sink = make([]byte, 64<<10)
	if On(4) {
		g := make(chan struct{})
		gate.Store(&g)
		defer close(g)
		defer gate.Store(nil)
	}
	debug.SetGCPercent(-1)
	debug.SetGCPercent(old)
}
