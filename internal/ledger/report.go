package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const reportFormat = 3

// Report is the outcome of one shard of a run, or of several merged.
type Report struct {
	// OpsPerSecond counts the requests that succeeded before the run's end.
	OpsPerSecond float64 `json:"ops_per_s"`
	// Errors counts the failed requests of every class, and failed archivals.
	Errors       int64 `json:"errors"`
	WrongAnswers int64 `json:"wrong_answers"`
	// FollowerReadsAnswered is a fraction of all follower reads.
	FollowerReadsAnswered float64 `json:"follower_reads_answered"`
	// FollowerReadsByFollowers is a fraction of those whose source is known, and of
	// those that failed. It is nil if no source is, as through the etcd API.
	FollowerReadsByFollowers *float64 `json:"follower_reads_by_followers"`
	Answers                  Answers  `json:"follower_read_answers"`
	// Merges counts those among the ledger's ranges during the traffic. MergesAsked of them
	// did not come by themselves within Config.MergeAfter.
	Merges      int   `json:"merges"`
	MergesAsked int64 `json:"merges_asked"`
	// Reshapes counts the splits and merges of Shape.ReshapeRate.
	Reshapes int64 `json:"reshapes,omitempty"`

	Latencies
	// Minutes has the latencies from the start of the traffic to the end of each minute.
	Minutes []Latencies `json:"minutes,omitempty"`
	// Periods has those of each Config.Period by itself.
	Periods []Latencies `json:"periods,omitempty"`

	// Feeds is nil without Config.Feed.
	Feeds *Feeds `json:"feeds,omitempty"`

	// Driver is what the driver spent during the traffic: the client's work, and checking the answers.
	Driver Cost `json:"driver"`

	Ranges        int   `json:"ranges"`
	ArchivedSpans int64 `json:"archived_spans"`
	// VerifiedKeys is 0 unless the final verification got to its end.
	VerifiedKeys int64 `json:"verified_keys"`
	House        House `json:"house"`
	// Wrong and Failures describe the first few wrong answers and failures.
	Wrong    []string `json:"wrong,omitempty"`
	Failures []string `json:"failures,omitempty"`

	Format      int       `json:"format"`
	Seed        uint64    `json:"seed"`
	Prefix      string    `json:"prefix"`
	Shards      int       `json:"shards"`
	Covers      []int     `json:"covers"` // which shards
	Accounts    int64     `json:"accounts"`
	Rate        float64   `json:"rate"`
	Started     time.Time `json:"started"`
	Seconds     float64   `json:"duration_s"`
	LoadSeconds float64   `json:"load_s"`
}

// Latencies describes every class of requests over some time.
type Latencies struct {
	Write        Latency `json:"write"`
	Read         Latency `json:"read"`
	FollowerRead Latency `json:"follower_read"`
	// HotAdd is the adds of Config.HotRate, which Write leaves out.
	HotAdd Latency `json:"hot_add"`
	// PopularWrite and PopularRead are the part of Write and Read that went to the
	// thousand most popular accounts, which should never wait for a disk.
	PopularWrite Latency `json:"popular_write"`
	PopularRead  Latency `json:"popular_read"`
	// SendLag is the driver's own part in those latencies.
	SendLag Latency `json:"send_lag"`
}

// Latency describes one class of requests, failed ones included.
type Latency struct {
	Count  int64   `json:"count"`
	Errors int64   `json:"errors"`
	P50    float64 `json:"p50_ms"`
	P99    float64 `json:"p99_ms"`
	P999   float64 `json:"p999_ms"`
	Max    float64 `json:"max_ms"`
	// HDR is the histogram of microseconds, in HdrHistogram's V2 encoding.
	HDR string `json:"hdr"`
}

// Answers counts the follower reads of one key, by the role of whoever answered.
type Answers struct {
	Leader   int64 `json:"leader"`
	Follower int64 `json:"follower"`
}

// House is what a shard added to the house account, and by how much that had grown at the end.
type House struct {
	Added   int64 `json:"added"`
	InDoubt int64 `json:"in_doubt"`
	Total   int64 `json:"total"`
	// Before is what the shard found there, from earlier runs.
	Before int64 `json:"before,omitempty"`
}

// plus takes the later of each pair of readings. A shard may begin while another is still in the run
// before, but the last to begin finds all of that run's adds, and none of this one's.
func (h House) plus(o House) House {
	before := max(h.Before, o.Before)
	return House{h.Added + o.Added, h.InDoubt + o.InDoubt, max(h.Before+h.Total, o.Before+o.Total) - before, before}
}

func newReport(c Config, prefix string) *Report {
	return &Report{
		Format: reportFormat, Seed: c.Seed, Prefix: prefix, Shards: c.Shards, Covers: []int{c.Shard},
		Accounts: c.Accounts, Rate: c.Rate, Seconds: c.Duration.Seconds(),
	}
}

func (l *Latencies) byClass() [classes]*Latency {
	return [classes]*Latency{&l.Write, &l.Read, &l.FollowerRead, &l.HotAdd, &l.SendLag, &l.PopularWrite, &l.PopularRead}
}

func (t *tally) latencies() (all Latencies) {
	for c, l := range all.byClass() {
		*l = latencyOf(t.micros[c], t.failed[c])
	}
	return all
}

func latencyOf(h *hdrhistogram.Histogram, failed int64) Latency {
	ms := func(percentile float64) float64 { return float64(h.ValueAtPercentile(percentile)) / 1000 }
	text, _ := h.Encode(hdrhistogram.V2CompressedEncodingCookieBase) // fails only for another version
	return Latency{h.TotalCount(), failed, ms(50), ms(99), ms(99.9), ms(100), string(text)}
}

// pool combines one set of latencies from each report.
func pool(reports []*Report, of func(*Report) *Latencies) (Latencies, error) {
	all := newTally()
	for _, r := range reports {
		for c, l := range of(r).byClass() {
			h, err := hdrhistogram.Decode([]byte(l.HDR))
			if err != nil {
				return Latencies{}, fmt.Errorf("a histogram of shard %v: %w", r.Covers, err)
			}
			all.micros[c].Merge(h)
			all.failed[c] += l.Errors
		}
	}
	return all.latencies(), nil
}

// poolEach is pool for a series, as far as every report has it.
func poolEach(reports []*Report, of func(*Report) []Latencies) (series []Latencies, err error) {
	for i := 0; err == nil && !slices.ContainsFunc(reports, func(r *Report) bool { return len(of(r)) <= i }); i++ {
		series = append(series, Latencies{})
		series[i], err = pool(reports, func(r *Report) *Latencies { return &of(r)[i] })
	}
	return series, err
}

func (r *Report) measure(t *tally, failedArchivals int64) {
	r.Answers = Answers{t.answers[Leader], t.answers[Follower]}
	r.setLatencies(t.latencies())
	r.OpsPerSecond = float64(t.served) / r.Seconds
	r.Errors = t.errors() + failedArchivals
}

func (r *Report) setLatencies(l Latencies) {
	r.Latencies = l
	r.FollowerReadsAnswered = 1 - float64(r.FollowerRead.Errors)/float64(max(1, r.FollowerRead.Count))
	if told := r.Answers.Leader + r.Answers.Follower; told > 0 {
		r.FollowerReadsByFollowers = new(float64(r.Answers.Follower) / float64(told+r.FollowerRead.Errors))
	}
}

// Merge combines the reports of all the shards of a run, and checks the house
// account, which no shard can do alone.
func Merge(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no reports")
	}
	first := reports[0]
	sum := &Report{
		Format: reportFormat, Seed: first.Seed, Prefix: first.Prefix, Shards: first.Shards,
		Accounts: first.Accounts, Rate: first.Rate, Started: first.Started, Seconds: first.Seconds,
	}
	for _, r := range reports {
		switch {
		case r.Format != reportFormat:
			return nil, fmt.Errorf("a report is in format %d, not %d", r.Format, reportFormat)
		case r.Seed != sum.Seed || r.Shards != sum.Shards || r.Accounts != sum.Accounts:
			return nil, errors.New("the reports are of different runs")
		case r.VerifiedKeys == 0:
			return nil, fmt.Errorf("shard %v did not finish its verification", r.Covers)
		}
		sum.add(r)
	}
	slices.Sort(sum.Covers)
	if len(sum.Covers) != sum.Shards || len(slices.Compact(slices.Clone(sum.Covers))) != sum.Shards {
		return nil, fmt.Errorf("each of %d shards must be reported once, but these are %v", sum.Shards, sum.Covers)
	}
	all, err := pool(reports, func(r *Report) *Latencies { return &r.Latencies })
	if err != nil {
		return nil, err
	}
	sum.setLatencies(all)
	if sum.Minutes, err = poolEach(reports, func(r *Report) []Latencies { return r.Minutes }); err != nil {
		return nil, err
	}
	if sum.Periods, err = poolEach(reports, func(r *Report) []Latencies { return r.Periods }); err != nil {
		return nil, err
	}
	// The shard that ended last read the total after every acknowledged add.
	if h := sum.House; h.Total < h.Added || h.Total > h.Added+h.InDoubt {
		sum.WrongAnswers++
		sum.Wrong = append(sum.Wrong, fmt.Sprintf("the house account holds %d, with %d added and %d in doubt", h.Total, h.Added, h.InDoubt))
	}
	return sum, nil
}

func (r *Report) add(o *Report) {
	r.OpsPerSecond += o.OpsPerSecond
	r.Driver = Cost{r.Driver.CPUSeconds + o.Driver.CPUSeconds, r.Driver.AllocatedBytes + o.Driver.AllocatedBytes}
	r.Errors += o.Errors
	r.Answers = Answers{r.Answers.Leader + o.Answers.Leader, r.Answers.Follower + o.Answers.Follower}
	r.WrongAnswers += o.WrongAnswers
	r.Merges += o.Merges // only the first shard counts merges and ranges
	r.Ranges += o.Ranges
	r.MergesAsked += o.MergesAsked
	r.Reshapes += o.Reshapes
	r.ArchivedSpans += o.ArchivedSpans
	r.VerifiedKeys += o.VerifiedKeys
	r.House = r.House.plus(o.House)
	r.Wrong = append(r.Wrong, o.Wrong[:min(len(o.Wrong), keptComplaints-len(r.Wrong))]...)
	r.Failures = append(r.Failures, o.Failures[:min(len(o.Failures), keptComplaints-len(r.Failures))]...)
	r.Covers = append(r.Covers, o.Covers...)
	r.LoadSeconds = max(r.LoadSeconds, o.LoadSeconds)
}
