//go:build unix

package transport

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkEcho measures round trips, with the CPU of both ends.
func BenchmarkEcho(b *testing.B) {
	for _, c := range [][2]int{{1, 128}, {8, 4 << 10}, {256, 128}} {
		b.Run(fmt.Sprintf("%dx%dB/frames", c[0], c[1]), func(b *testing.B) { echo(b, false, c[0], c[1]) })
		b.Run(fmt.Sprintf("%dx%dB/grpc", c[0], c[1]), func(b *testing.B) { echo(b, true, c[0], c[1]) })
	}
}

func echo(b *testing.B, overGRPC bool, window, size int) {
	near, far := attach(b, 1, "127.0.0.1:0", nil), attach(b, 2, "127.0.0.1:0", nil)
	near.SetAddrOf(2, far.Addr())
	var back *Links
	back = far.NewLinks(Lane_STORE, time.Minute, func(from uint64, frame []byte) error {
		back.Send(from, raw(frame))
		return nil
	})
	message := make(raw, size)
	for i := range message {
		message[i] = byte(rand.Uint32())
	}
	body, epoch, trips := string(message[8:]), time.Now(), make(chan time.Duration, window)
	returned := func(_ uint64, frame []byte) error {
		if string(frame[8:]) != body {
			b.Error("the echo differs")
		}
		trips <- time.Since(epoch) - time.Duration(binary.BigEndian.Uint64(frame))
		return nil
	}
	links := near.NewLinks(Lane_STORE, time.Minute, returned)
	out := func(m Message) { links.Send(2, m) }
	if overGRPC {
		back := grpcLink(b, far, near, returned)
		out = grpcLink(b, near, far, func(_ uint64, frame []byte) error { back(raw(frame)); return nil })
	}
	send := func() {
		binary.BigEndian.PutUint64(message, uint64(time.Since(epoch)))
		out(message)
	}
	for range window {
		send()
	}
	var times []time.Duration
	cpu := cpuTime()
	for b.Loop() {
		times = append(times, <-trips)
		send()
	}
	b.ReportMetric(float64(cpuTime()-cpu)/1e3/float64(b.N), "cpu-µs/op")
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)/2])/1e3, "p50-µs")
	b.ReportMetric(float64(times[len(times)*99/100])/1e3, "p99-µs")
}
