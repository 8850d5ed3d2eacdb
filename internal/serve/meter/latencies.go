// Package meter counts requests as their callers see them, and logs the slowest.
package meter

import (
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

const ms = time.Millisecond

var latencyBounds = [...]time.Duration{
	ms / 10, ms / 4, ms / 2, ms, 2 * ms, 3 * ms, 5 * ms, 7 * ms, 10 * ms, 15 * ms,
	25 * ms, 50 * ms, 100 * ms, 250 * ms, 500 * ms, 1000 * ms, 2500 * ms, 5000 * ms,
}

// Latencies is a histogram that costs two atomic adds for any number of equal samples.
type Latencies struct {
	counts [len(latencyBounds) + 1]atomic.Uint64
	sum    atomic.Int64
}

func bucketOf(d time.Duration) (i int) {
	for i < len(latencyBounds) && d > latencyBounds[i] {
		i++
	}
	return i
}

// Observe adds some equal samples.
func (l *Latencies) Observe(d time.Duration, samples int64) {
	l.counts[bucketOf(d)].Add(uint64(samples))
	l.sum.Add(samples * int64(d))
}

// Samples are what one goroutine has gathered for a Latencies.
type Samples struct {
	counts [len(latencyBounds) + 1]uint32
	sum    int64
}

// Observe adds some equal samples.
func (s *Samples) Observe(d time.Duration, samples int64) {
	s.counts[bucketOf(d)] += uint32(samples)
	s.sum += samples * int64(d)
}

// Add adds them all.
func (l *Latencies) Add(s *Samples) {
	for i, n := range &s.counts {
		if n > 0 {
			l.counts[i].Add(uint64(n))
		}
	}
	if s.sum != 0 {
		l.sum.Add(s.sum)
	}
}

// Sum returns the total of the samples.
func (l *Latencies) Sum() time.Duration { return time.Duration(l.sum.Load()) }

// Histogram returns the counts so far, with bounds in seconds.
func (l *Latencies) Histogram() *seampb.Histogram {
	h := new(seampb.Histogram)
	for _, bound := range latencyBounds {
		h.Bounds = append(h.Bounds, bound.Seconds())
	}
	for i := range l.counts {
		h.Counts = append(h.Counts, l.counts[i].Load())
	}
	return h
}
