// Package audit checks a running cluster: that its ranges tile the keyspace,
// that their replicas hold the same data, and that nothing on a disk lacks an
// owner.
//
// There is no moment at which the whole cluster can be seen, so the audit
// works on keys and not on ranges. It keeps the spans that are not verified
// yet, and surveys the cluster again for as long as that list shrinks. A split
// or a merge under way can only put a span off to the next round. Only two
// findings are final at first sight, because no change explains them: two
// digests of one span at one timestamp that differ, and two overlapping
// descriptors of one generation.
//
// A survey is of one page of the keyspace, so neither its time nor its memory
// grows with the cluster. A later round surveys only the pages that are unfinished.
package audit

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/admin"
)

// roundPause lets a change finish before the cluster is surveyed again.
const roundPause = 200 * time.Millisecond

// Cluster is the part of admin.Client that an audit uses.
type Cluster interface {
	PageFrom(ctx context.Context, start []byte) (keys.Span, error)
	SurveyPage(ctx context.Context, span keys.Span) (*admin.Survey, error)
	Inspect(ctx context.Context, addr string, req *seampb.InspectRequest) (*seampb.InspectResponse, error)
	ReadAll(ctx context.Context, addr string, reads []*seampb.Read) ([]*seampb.Response, error)
	CheckRange(ctx context.Context, addr string, key []byte, store uint64) error
}

// Options tune an audit.
type Options struct {
	// StallTimeout is how long to go on without verifying anything more.
	StallTimeout time.Duration
	// Progress, if set, hears how many spans have been compared and how many are
	// known to be left. Calls do not overlap.
	Progress func(done, left int)
}

// Report is the outcome of an audit.
type Report struct {
	// OK means that there are no problems in what could be seen.
	OK bool `json:"ok"`
	// Complete means that every voter of every range was compared. A node that is
	// down does not prevent that once its replicas have been rebuilt elsewhere.
	Complete bool `json:"complete"`
	Ranges   int  `json:"ranges"`
	// Replicas is how many were compared, and Keys how many the leaders held.
	Replicas int    `json:"replicas"`
	Keys     uint64 `json:"keys"`
	// Skipped counts the replicas left out because their nodes are Unreachable.
	// Those nodes' disks were not searched for data without an owner either.
	Skipped     int      `json:"skipped_replicas"`
	Unreachable []string `json:"unreachable"`
	StagedBytes int64    `json:"staged_bytes"`
	Problems    []string `json:"problems"`
}

// Run audits a cluster. An error means that it could not be examined at all.
func Run(ctx context.Context, c Cluster, opts Options) (*Report, error) {
	a := &audit{cluster: c, opts: opts, report: Report{Unreachable: []string{}, Problems: []string{}}}
	var pages []*page
	for start, more := []byte(nil), true; more; more = len(start) > 0 {
		span, err := c.PageFrom(ctx, start)
		if err != nil {
			return nil, err
		}
		pages, start = append(pages, &page{Span: span, pending: []task{{Span: span}}}), span.End
	}
	var last *admin.Survey
	for unfinished, progressed := slices.Clone(pages), time.Now(); ; time.Sleep(roundPause) {
		before := a.done
		for _, p := range unfinished {
			var err error
			if last, err = c.SurveyPage(ctx, p.Span); err != nil {
				return nil, err
			}
			a.examine(ctx, p, last)
		}
		if a.done > before {
			progressed = time.Now()
		}
		unfinished = slices.DeleteFunc(unfinished, (*page).finished)
		if len(unfinished) == 0 || time.Since(progressed) >= opts.StallTimeout {
			break
		}
	}
	a.report.Complete = a.report.Skipped == 0
	for _, p := range pages {
		a.conclude(p)
	}
	a.disks(ctx, last)
	slices.Sort(a.report.Unreachable)
	slices.Sort(a.report.Problems)
	a.report.Problems = slices.Compact(a.report.Problems)
	a.report.OK = len(a.report.Problems) == 0
	return &a.report, ctx.Err()
}

type audit struct {
	cluster Cluster
	opts    Options

	mu     sync.Mutex
	report Report
	// done counts spans, and left those of the present page.
	done, left int
}

// A page is a part of the keyspace, with what is kept of its last survey.
type page struct {
	keys.Span
	pending []task
	// tiled is set once any survey has found no seams.
	tiled           bool
	seams, disputes []string
	// ranges counts those that begin in it.
	ranges int
}

func (p *page) finished() bool { return p.tiled && len(p.pending) == 0 }

// examine verifies what it can of a page, by a new survey of that.
func (a *audit) examine(ctx context.Context, p *page, s *admin.Survey) {
	a.problem(conflicts(s)...)
	p.seams, p.disputes, p.ranges = s.Seams(), nil, 0
	p.tiled = p.tiled || len(p.seams) == 0
	for _, r := range s.Ranges {
		if p.Contains(r.Start) {
			p.ranges++
		}
		if r.Info.GetDisputed() { // its members may all agree, and the replica that differs be one no longer
			p.disputes = append(p.disputes, fmt.Sprintf("range %d %v is disputed, and its leader's log names the stores that differ", r.Id, r.Span()))
		}
	}
	p.pending = a.compare(ctx, s, p.pending)
}

// conclude reports a page that will be examined no more.
func (a *audit) conclude(p *page) {
	if !p.tiled {
		a.problem(p.seams...)
	}
	for _, f := range p.pending {
		a.problem(fmt.Sprintf("%v could not be verified: %v", f.Span, f.why))
	}
	a.problem(p.disputes...)
	a.report.Ranges += p.ranges
	a.report.Complete = a.report.Complete && len(p.pending) == 0
}

// noteUnreachable names a node once, however many surveys have missed it.
func (a *audit) noteUnreachable(addr string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.Contains(a.report.Unreachable, addr) {
		a.report.Unreachable = append(a.report.Unreachable, addr)
	}
}

func (a *audit) problem(problems ...string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.report.Problems = append(a.report.Problems, problems...)
}

// conflicts finds replicas whose descriptors cannot both have been committed.
// Each change to the range of a key raises the generation (R6), so no key has two
// descriptors of one generation.
func conflicts(s *admin.Survey) (problems []string) {
	type claim struct {
		*seampb.Descriptor
		addr string
	}
	generations := map[uint64][]claim{}
	for _, n := range s.Nodes {
		for _, info := range n.Report.GetReplicas() {
			if d := info.GetRoute().GetRange(); len(d.GetMembers()) > 0 {
				generations[d.Generation] = append(generations[d.Generation], claim{d, n.Addr})
			}
		}
	}
	for _, claims := range generations {
		slices.SortStableFunc(claims, func(a, b claim) int { return bytes.Compare(a.Start, b.Start) })
		for i, b := range claims[1:] {
			if a := claims[i]; a.Span().Overlaps(b.Span()) && !a.EqualVT(b.Descriptor) {
				problems = append(problems, fmt.Sprintf("range %d %v on %s contradicts range %d %v on %s, at generation %d",
					a.Id, a.Span(), a.addr, b.Id, b.Span(), b.addr, a.Generation))
			}
		}
	}
	return problems
}

// disks has each node look for what no replica owns. A change under way can
// make something look so for a moment, so it must be found twice.
func (a *audit) disks(ctx context.Context, s *admin.Survey) {
	var wg sync.WaitGroup
	for _, n := range s.Nodes {
		if n.Report == nil {
			if n.State != seampb.NodeStatus_GONE || n.Replicas > 0 {
				a.noteUnreachable(s.Addr(n.Store))
			}
			continue
		}
		a.report.StagedBytes += n.Report.StagedBytes
		wg.Go(func() {
			first := a.orphans(ctx, n.Addr)
			if len(first) == 0 {
				return
			}
			time.Sleep(roundPause)
			for _, p := range a.orphans(ctx, n.Addr) {
				if slices.Contains(first, p) {
					a.problem(p)
				}
			}
		})
	}
	wg.Wait()
}

func (a *audit) orphans(ctx context.Context, addr string) (problems []string) {
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	resp, err := a.cluster.Inspect(ctx, addr, &seampb.InspectRequest{Audit: true, Brief: true})
	if err != nil {
		return []string{fmt.Sprintf("a disk could not be examined: %v", err)}
	}
	for _, p := range resp.Problems {
		problems = append(problems, addr+": "+p)
	}
	return problems
}
