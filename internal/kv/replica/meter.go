package replica

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/placement"
)

const (
	// While a range is hot, one request in sampleEvery has its key kept.
	sampleEvery = 61
	sampleSize  = 256
	// hotFor is how long a range must be hot before it splits by load.
	hotFor = 5 * time.Second
	never  = time.Duration(math.MinInt64 / 2)
)

// meter measures a replica's traffic, for the policies that split and merge.
type meter struct {
	requests atomic.Uint64
	rate     atomic.Uint64
	hot      atomic.Bool

	mu      sync.Mutex
	samples [][]byte

	// The rest belongs to the worker.
	counted                  uint64
	countedAt, hotSince      time.Duration
	splitAt, largeAt, busyAt time.Duration
	large                    bool
}

func (m *meter) begin(now time.Duration) {
	m.countedAt, m.splitAt, m.largeAt, m.busyAt = now, now, now, never
}

// count may be called from anywhere.
func (m *meter) count(key []byte) {
	n := m.requests.Add(1)
	if n%sampleEvery != 0 || !m.hot.Load() {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.samples) < sampleSize {
		m.samples = append(m.samples, bytes.Clone(key))
	} else {
		m.samples[n/sampleEvery%sampleSize] = bytes.Clone(key)
	}
}

// load is in requests a second. It may be called from anywhere.
func (m *meter) load() float64 { return float64(m.rate.Load()) }

// sample works out the load, about once a second.
func (m *meter) sample(now time.Duration, env *Env) {
	elapsed := now - m.countedAt
	if elapsed < 900*time.Millisecond {
		return
	}
	total := m.requests.Load()
	rate := int64(float64(total-m.counted) / elapsed.Seconds())
	m.counted, m.countedAt = total, now
	m.rate.Store(uint64(rate))
	if rate > env.Settings.RangeColdLoad {
		m.busyAt = now
	}
	if hot := rate > env.Cluster().SplitLoad(env.Settings); m.hot.Swap(hot) != hot {
		m.restartSamples(now)
	}
}

func (m *meter) restartSamples(now time.Duration) [][]byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	samples := m.samples
	m.samples, m.hotSince = nil, now
	return samples
}

// weigh notes the range's size.
func (m *meter) weigh(now time.Duration, liveBytes int64, s *settings.Settings) {
	if m.large {
		m.largeAt = now
	}
	m.large = liveBytes >= s.RangeMinBytes
}

func (m *meter) usage(now time.Duration, liveBytes int64) placement.Usage {
	return placement.Usage{LiveBytes: liveBytes, SinceSplit: now - m.splitAt, SinceLarge: now - m.largeAt, SinceBusy: now - m.busyAt}
}

// busyMedian returns a key that divides the traffic of a range that has long
// been hot, or nil. A split cannot help if one key takes nearly all of it.
func (m *meter) busyMedian(span keys.Span) []byte {
	if !m.hot.Load() || m.countedAt < m.hotSince+hotFor {
		return nil
	}
	samples := slices.DeleteFunc(m.restartSamples(m.countedAt), func(key []byte) bool { return !span.Contains(key) })
	slices.SortFunc(samples, bytes.Compare)
	n := len(samples)
	for offset := range n / 4 {
		for _, i := range []int{n/2 + offset, n/2 - offset} {
			if !bytes.Equal(samples[i-1], samples[i]) {
				return samples[i]
			}
		}
	}
	return nil
}
