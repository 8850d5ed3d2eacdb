package transfers

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Report is the outcome of a run. Rates and latencies leave out the warm-up, and counts do not.
type Report struct {
	// PerSecond counts the transfers that were paid. Declined ones are right answers, but do less work.
	PerSecond float64 `json:"ops_per_s"`
	Paid      int64   `json:"paid"`
	Declined  int64   `json:"declined"`
	// Errors counts the transfers, reads and audits that got no answer.
	Errors       int64 `json:"errors"`
	WrongAnswers int64 `json:"wrong_answers"`
	// Latency counts from when a request was due, and includes those that failed.
	Transfer Latency `json:"transfer"`
	Read     Latency `json:"read"`
	// Decline is that of the transfers that were declined. They count in Transfer too.
	Decline Latency `json:"decline"`
	// Audits is how many times all the balances were read and checked, the last time included.
	Audits int `json:"audits"`
	// Wrong and Failures describe the first few wrong answers and errors.
	Wrong    []string `json:"wrong,omitempty"`
	Failures []string `json:"failures,omitempty"`

	Accounts   int     `json:"accounts"`
	Skew       float64 `json:"skew"`
	House      bool    `json:"house"`
	Fee        bool    `json:"fee"`
	Statements bool    `json:"statements"`
	Rate       float64 `json:"rate"`
	Seconds    float64 `json:"duration_s"`
}

// Latency describes one class of requests.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// Phase is a part of a run.
type Phase string

// The phases, in order. The traffic is Warming until it is measured.
const (
	Loading   Phase = "loading"
	Warming   Phase = "warming"
	Running   Phase = "running"
	Verifying Phase = "verifying"
)

// Progress is the state of a run.
type Progress struct {
	Phase Phase
	// Elapsed counts from the start of the traffic.
	Elapsed time.Duration
	// PerSecond and P99 are those of the transfers since the last call.
	PerSecond, P99 float64
	Errors         int64
	// Audits counts the readings of all the balances so far. The last was At a timestamp,
	// and came to Money.
	Audits    int
	At, Money int64
}

type histogram struct{ *hdrhistogram.Histogram }

func newHistogram() histogram { return histogram{hdrhistogram.New(1, time.Hour.Microseconds(), 3)} }

func (h histogram) add(d time.Duration) { _ = h.RecordValue(min(d, time.Hour).Microseconds()) }

func (h histogram) latency() Latency {
	ms := func(percentile float64) float64 { return float64(h.ValueAtPercentile(percentile)) / 1000 }
	return Latency{h.TotalCount(), ms(50), ms(99), ms(99.9), ms(100)}
}

const keptComplaints = 10

func (r *Report) failed(err error) {
	if r.Errors++; len(r.Failures) < keptComplaints {
		r.Failures = append(r.Failures, err.Error())
	}
}

func (r *Report) wrong(format string, args ...any) {
	if r.WrongAnswers++; len(r.Wrong) < keptComplaints {
		r.Wrong = append(r.Wrong, fmt.Sprintf(format, args...))
	}
}
