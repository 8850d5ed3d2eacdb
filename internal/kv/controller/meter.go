package controller

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/txn/steps"
)

const (
	// Load is counted in small requests. So many bytes, or so many items of a scan, cost about as much as one more.
	bytesPerRequest, itemsPerRequest = 4 << 10, 16
	// While a range is hot, one small request in sampleEvery has its key kept. A large one has it kept mostCopies times at most.
	sampleEvery, mostCopies = 31, 8
	sampleSize              = 256
	// A split must leave the left half one in leastShare of the newest samples.
	leastShare = 12
	// It may cut through one sample in mostCut. A current scan of two ranges costs about five of one, so more would undo the gain.
	mostCut = 8
	// hotFor is how long a range must be hot before it splits by load. One that is several
	// times too hot waits as many times less, if the split will divide the requests to come.
	hotFor = 5 * time.Second
	never  = time.Duration(math.MinInt64 / 2)
)

// Meter is a replica's traffic and its recent past. Followers keep one too, so that
// a new leader has something to decide by.
type Meter struct {
	// bulk is what large requests cost beyond one each.
	requests, bulk atomic.Uint64
	rate           atomic.Uint64
	hot            atomic.Bool

	mu sync.Mutex
	// samples are the keys that requests covered, oldest first.
	samples []keys.Span

	// The rest belongs to the worker.
	counted, countedBulk uint64
	bulkRate             float64
	// heat is how many times too hot the range is.
	heat                     float64
	countedAt, hotSince      time.Duration
	splitAt, largeAt, busyAt time.Duration
	large                    bool
	// usedAt is when a sample last found any request. The load does not show fewer than one a second.
	usedAt time.Duration
	// dividedAt is splitAt, but knows nothing of the time before the meter began.
	dividedAt time.Duration
	// markedAt is when the replica learned of the request marks, in witnessed time. checkAt is
	// when the replicas' consistency is next checked, if this one leads then.
	markedAt, checkAt time.Duration
}

// Begin starts a zero Meter.
func (m *Meter) Begin(now, witnessed time.Duration) {
	m.countedAt, m.splitAt, m.largeAt, m.markedAt, m.busyAt, m.usedAt = now, now, now, witnessed, never, never
	m.dividedAt = never
}

// Counter is what Count writes, only to be prefetched.
func (m *Meter) Counter() *atomic.Uint64 { return &m.requests }

// Count takes a request. It may be called from anywhere.
func (m *Meter) Count(key []byte) {
	if m.requests.Add(1)%sampleEvery == 0 && m.hot.Load() {
		m.keep(keys.Only(key), 1)
	}
}

// CountBytes takes the size of what a request read or wrote. It may be called from anywhere.
func (m *Meter) CountBytes(key []byte, size int) {
	if copies := m.addBulk(size); copies > 0 && m.hot.Load() {
		m.keep(keys.Only(key), copies)
	}
}

// addBulk returns how many samples are due for it.
func (m *Meter) addBulk(size int) (copies uint64) {
	cost := uint64(size / bytesPerRequest)
	if cost == 0 {
		return 0
	}
	total := m.bulk.Add(cost)
	return min(total/sampleEvery-(total-cost)/sampleEvery, mostCopies)
}

func (m *Meter) keep(span keys.Span, copies uint64) {
	span = keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
	m.mu.Lock()
	defer m.mu.Unlock()
	for range copies {
		m.samples = append(m.samples[max(len(m.samples)+1-sampleSize, 0):], span)
	}
}

// CountWrite takes a write. A step counts once for each key that it locks.
func (m *Meter) CountWrite(w *seampb.Write) {
	if w.Step == nil {
		m.Count(w.Key)
		m.CountBytes(w.Key, len(w.Mutation.GetValue()))
		return
	}
	for l := range steps.Locks(w.Step.Locks) {
		m.Count(l.Key)
	}
	if w.Step.Kind == seampb.SessionStep_EXCHANGE { // a Commit's cost goes with its home, whatever the bounds are
		m.CountBytes(w.Key, len(w.Step.Parts))
	}
}

// CountScan takes a read of a span, and its response. One that only passes through the range counts for no
// more than what it found there, since a split would add to the rest of its cost and a merge would save it.
// It may be called from anywhere.
func (m *Meter) CountScan(bounds, read keys.Span, reverse bool, resp *seampb.Response) {
	size := int(resp.Count) * (bytesPerRequest / itemsPerRequest)
	for _, item := range resp.Items {
		size += len(item.Value)
	}
	copies := m.addBulk(size)
	if (resp.More || !read.Covers(bounds)) && m.requests.Add(1)%sampleEvery == 0 {
		copies++
	}
	if copies == 0 || !m.hot.Load() {
		return
	}
	if resp.More && reverse {
		read.Start = resp.Resume
	} else if resp.More {
		read.End = resp.Resume
	}
	m.keep(read, copies)
}

// Load is in small requests a second. It may be called from anywhere.
func (m *Meter) Load() float64 { return float64(m.rate.Load()) }

// Unused reports whether the replica has had no request for a while, and no split.
func (m *Meter) Unused(now time.Duration) bool {
	return m.requests.Load() == m.counted && now >= max(m.usedAt, m.dividedAt)+idleAfter
}

// Sample works out the load, about once a second.
func (m *Meter) Sample(now time.Duration, env *storeenv.Env) {
	elapsed := now - m.countedAt
	if elapsed < 900*time.Millisecond {
		return
	}
	total, bulk := m.requests.Load(), m.bulk.Load()
	if total != m.counted {
		m.usedAt = now
	}
	// Bulk counts only as far as it lasts, so that a single pass over the data moves nothing and holds up no merge.
	bulkRate := float64(bulk-m.countedBulk) / elapsed.Seconds()
	rate := int64(float64(total-m.counted)/elapsed.Seconds() + min(bulkRate, m.bulkRate))
	m.counted, m.countedBulk, m.bulkRate, m.countedAt = total, bulk, bulkRate, now
	m.rate.Store(uint64(rate))
	if rate > env.Settings().RangeColdLoad {
		m.busyAt = now
	}
	m.heat = float64(rate) / float64(env.Cluster().SplitLoad(env.Settings()))
	if hot := m.heat > 1; m.hot.Swap(hot) != hot {
		m.restartSamples(now)
	}
}

func (m *Meter) restartSamples(now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.samples, m.hotSince = nil, now
}

// samplesIn returns a copy.
func (m *Meter) samplesIn(span keys.Span) []keys.Span {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(m.samples), func(s keys.Span) bool { return !span.Contains(s.Start) })
}

// Weigh notes the range's size.
func (m *Meter) Weigh(now time.Duration, liveBytes int64, s *settings.Settings) {
	if m.large {
		m.largeAt = now
	}
	m.large = liveBytes >= s.RangeMinBytes
}

func (m *Meter) usage(now time.Duration, liveBytes int64) placement.Usage {
	return placement.Usage{LiveBytes: liveBytes, SinceSplit: now - m.splitAt, SinceLarge: now - m.largeAt, SinceBusy: now - m.busyAt}
}

// busyMedian returns a key that divides the traffic of a range that has been hot for long enough, or nil.
func (m *Meter) busyMedian(span keys.Span) []byte {
	hot := m.countedAt - m.hotSince
	if !m.hot.Load() || hot.Seconds()*m.heat < hotFor.Seconds() {
		return nil
	}
	samples := m.samplesIn(span)
	key := median(samples)
	// Keys that only rise, as a journal's do, would all go to the right half, and have it split again.
	newest, left := samples[len(samples)*3/4:], 0
	for _, s := range newest {
		if bytes.Compare(s.Start, key) < 0 {
			left++
		}
	}
	if hot < hotFor && left == 0 || left < len(newest)/leastShare {
		return nil
	}
	m.restartSamples(m.countedAt)
	return key
}

// median returns nil if one key takes nearly all the samples, or many reach across each key near the middle. A split cannot help then.
func median(samples []keys.Span) []byte {
	samples = slices.SortedFunc(slices.Values(samples), func(a, b keys.Span) int { return bytes.Compare(a.Start, b.Start) })
	n := len(samples)
	for offset := range n / 4 {
		for _, i := range []int{n/2 + offset, n/2 - offset} {
			if key := samples[i].Start; !bytes.Equal(samples[i-1].Start, key) && holding(samples[:i], key) <= n/mostCut {
				return key
			}
		}
	}
	return nil
}

// holding counts the spans that hold a key.
func holding(spans []keys.Span, key []byte) (count int) {
	for _, s := range spans {
		if s.Contains(key) {
			count++
		}
	}
	return count
}

// NoteSplit records that the range has just split. right is the other half's meter, or nil.
// Each half of a hot range is taken to have half its load, so that neither has to find that out first.
func (m *Meter) NoteSplit(now time.Duration, right *Meter) {
	m.splitAt, m.dividedAt = now, now
	if right == nil {
		return
	}
	right.dividedAt = now
	if m.checkAt != 0 && m.checkAt <= now {
		right.checkAt = now
	}
	if right.splitAt, right.busyAt, right.usedAt = now, m.busyAt, m.usedAt; m.hot.Load() {
		m.rate.Store(m.rate.Load() / 2)
		right.rate.Store(m.rate.Load())
		right.hot.Store(true)
		right.hotSince = now
	}
}

// NoteMerge takes in the past of a neighbor that the range has absorbed.
func (m *Meter) NoteMerge(right *Meter) { m.busyAt = max(m.busyAt, right.busyAt) }

// NoteMarks records that the replica has just learned of the range's request marks.
func (m *Meter) NoteMarks(witnessed time.Duration) { m.markedAt = witnessed }
