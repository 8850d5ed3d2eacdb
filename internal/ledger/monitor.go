package ledger

import (
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Phase is a part of a run.
type Phase string

// The phases, in order.
const (
	Loading   Phase = "loading"
	Waiting   Phase = "waiting"
	Running   Phase = "running"
	Verifying Phase = "verifying"
)

// Progress is a glimpse of a run.
type Progress struct {
	Phase Phase
	// Elapsed and Fraction say how far the phase has got.
	Elapsed  time.Duration
	Fraction float64
	// PerSecond is the keys or requests done since the last glimpse, and the
	// latencies are of those requests.
	PerSecond                          float64
	WriteP99, ReadP99, FollowerReadP99 time.Duration
	// LagP99 is the part of those that the driver itself took to send a request.
	LagP99        time.Duration
	Errors, Wrong int64
	Ranges        int
}

// class is a kind of delay that is measured.
type class uint8

const (
	write class = iota
	currentRead
	followerRead
	hotAdd
	sendLag // from a request's scheduled time until the driver sent it
	// These count some of the writes and current reads a second time.
	popularWrite
	popularRead
	classes
)

// tally is the measurements of some requests.
type tally struct {
	micros [classes]*hdrhistogram.Histogram
	failed [classes]int64
	served int64 // requests that succeeded before the run's end
	// answers counts the follower reads of one key that were answered, by their source.
	answers [sources]int64
}

const longest = int64(time.Hour / time.Microsecond)

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, longest, 3) }

func newTally() *tally {
	t := new(tally)
	for c := range classes {
		t.micros[c] = newHistogram()
	}
	return t
}

func (t *tally) reset() {
	for _, h := range t.micros {
		h.Reset()
	}
	*t = tally{micros: t.micros}
}

func (t *tally) record(c class, d time.Duration) {
	_ = t.micros[c].RecordValue(min(d.Microseconds(), longest)) // fails only out of range
}

func (t *tally) add(other *tally) {
	for c := range classes {
		t.micros[c].Merge(other.micros[c])
		t.failed[c] += other.failed[c]
	}
	t.served += other.served
	for s, n := range other.answers {
		t.answers[s] += n
	}
}

func (t *tally) errors() (sum int64) {
	for _, n := range t.failed {
		sum += n
	}
	return sum
}

func (t *tally) p99(c class) time.Duration {
	return time.Duration(t.micros[c].ValueAtPercentile(99)) * time.Microsecond
}

// monitor gathers the lanes' measurements, and reports progress.
type monitor struct {
	r           *run
	done        atomic.Int64 // how much of the phase's work
	stopShowing func()

	// These belong to the goroutine that shows progress, while there is one.
	phase         Phase
	work, shown   int64
	began, last   time.Duration
	lanes         []*lane
	total         *tally
	minutes       []Latencies // the total as it stood at the end of each minute of traffic
	period        *tally      // since the last of the periods ended
	periods       []Latencies
	recent, empty *tally // collect's
}

// begin starts a phase. The work of Running is its duration.
func (m *monitor) begin(phase Phase, work int64, lanes []*lane) {
	m.stop()
	m.phase, m.work, m.shown, m.lanes, m.began = phase, work, 0, lanes, m.r.now()
	m.done.Store(0)
	m.show()
	m.stopShowing = every(time.Second, m.show)
}

func (m *monitor) stop() {
	if m.stopShowing != nil {
		m.stopShowing()
		m.stopShowing = nil
	}
}

func (m *monitor) show() {
	r := m.r
	recent, now, done := m.collect(), r.now(), m.done.Load()
	if m.phase == Running && now-m.began >= time.Duration(len(m.minutes)+1)*time.Minute {
		m.minutes = append(m.minutes, m.total.latencies())
	}
	if m.phase == Running && r.Period > 0 {
		if m.period.add(recent); (now - m.began).Round(time.Second) >= time.Duration(len(m.periods)+1)*r.Period {
			m.periods = append(m.periods, m.period.latencies())
			m.period.reset()
		}
	}
	if r.Progress == nil {
		return
	}
	p := Progress{
		Phase: m.phase, Elapsed: now - m.began,
		WriteP99: recent.p99(write), ReadP99: recent.p99(currentRead), FollowerReadP99: recent.p99(followerRead), LagP99: recent.p99(sendLag),
		Errors: m.total.errors() + r.archive.failed.Load(),
	}
	count := done - m.shown
	if m.phase == Running {
		done, count = int64(p.Elapsed), recent.served
	}
	p.Fraction = min(1, float64(done)/float64(m.work))
	p.PerSecond = float64(count) / max(now-m.last, 1).Seconds()
	p.Wrong, _ = r.wrongs.list()
	p.Ranges, _ = r.mergeCounter.result()
	m.shown, m.last = done, now
	r.Progress(p)
}

// collect moves the lanes' measurements into the total, and returns them until it is called again.
func (m *monitor) collect() *tally {
	m.recent.reset()
	for _, l := range m.lanes {
		m.empty = l.swapTally(m.empty)
		m.recent.add(m.empty)
		m.empty.reset()
	}
	m.total.add(m.recent)
	return m.recent
}

// result ends the phase of traffic, and returns all its measurements.
func (m *monitor) result() *tally {
	m.stop()
	m.collect()
	return m.total
}
