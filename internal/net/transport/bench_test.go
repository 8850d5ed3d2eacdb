//go:build unix

package transport

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/net/frame"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkEcho measures round trips, with the CPU of both ends.
func BenchmarkEcho(b *testing.B) {
	b.Run("one-at-a-time-128B", func(b *testing.B) { echo(b, 1, 128) })
	b.Run("8-in-flight-4KiB", func(b *testing.B) { echo(b, 8, 4<<10) })
	b.Run("256-in-flight-128B", func(b *testing.B) { echo(b, 256, 128) })
}

func echo(b *testing.B, window, size int) {
	near, far := attach(b, 1, "127.0.0.1:0", nil), attach(b, 2, "127.0.0.1:0", nil)
	near.SetAddrOf(2, far.Addr())
	var back *Links
	back = far.NewLinks(Lane_STORE, time.Minute, func(from uint64, echo []byte) error {
		back.Send(from, frame.Bytes(echo))
		return nil
	})
	message := make(frame.Bytes, size)
	for i := range message {
		message[i] = byte(rand.Uint32())
	}
	body, epoch, trips := string(message[8:]), time.Now(), make(chan time.Duration, window)
	out := near.NewLinks(Lane_STORE, time.Minute, func(_ uint64, frame []byte) error {
		if string(frame[8:]) != body {
			b.Error("the echo differs")
		}
		trips <- time.Since(epoch) - time.Duration(binary.BigEndian.Uint64(frame))
		return nil
	})
	send := func() {
		binary.BigEndian.PutUint64(message, uint64(time.Since(epoch)))
		out.Send(2, message)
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
