package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/admin"
)

// model is three stores, a to c, that hold one key for each letter. Store a leads.
type model struct {
	mu     sync.Mutex
	ranges []*seampb.Descriptor
	down   string
	// report, read and orphans each tamper with what a store says.
	report  func(addr string, r *seampb.InspectResponse)
	read    func(addr string, read *seampb.Read, r *seampb.Response) error
	orphans func(addr string) []string
	// checked has the keys whose ranges were told to compare their replicas.
	checked   []string
	exchanges int
	// surveyed has the first keys of the pages, which end at pageEnds.
	pageEnds, surveyed []string
}

func (m *model) CheckRange(_ context.Context, addr string, key []byte, store uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.checked = append(m.checked, fmt.Sprintf("%s %s %d", addr, key, store))
	return nil
}

// tile gives the model ranges that start at the given keys.
func (m *model) tile(generation uint64, starts ...string) *model {
	m.ranges = nil
	starts = append([]string{""}, starts...)
	for i, start := range starts {
		d := &seampb.Descriptor{Id: generation*10000 + uint64(i), Start: []byte(start), Generation: generation,
			Members: []*seampb.Member{{Store: 1}, {Store: 2}, {Store: 3}}}
		if i+1 < len(starts) {
			d.End = []byte(starts[i+1])
		}
		m.ranges = append(m.ranges, d)
	}
	return m
}

func (m *model) PageFrom(_ context.Context, start []byte) (keys.Span, error) {
	page := keys.Span{Start: start}
	if i := slices.IndexFunc(m.pageEnds, func(end string) bool { return end > string(start) }); i >= 0 {
		page.End = []byte(m.pageEnds[i])
	}
	return page, nil
}

func (m *model) SurveyPage(_ context.Context, span keys.Span) (*admin.Survey, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.surveyed = append(m.surveyed, string(span.Start))
	var nodes []*admin.Node
	for i, addr := range []string{"a", "b", "c"} {
		n := &admin.Node{NodeStatus: &seampb.NodeStatus{Store: uint64(i + 1), Addr: addr}}
		nodes = append(nodes, n)
		if addr == m.down {
			n.Err = errors.New("silent")
			continue
		}
		n.Report = &seampb.InspectResponse{}
		for _, d := range m.ranges {
			n.Report.Replicas = append(n.Report.Replicas, &seampb.ReplicaInfo{Route: &seampb.Route{Range: d.CloneVT(), Leader: 1}})
		}
		if m.report != nil {
			m.report(addr, n.Report)
		}
	}
	return admin.Assemble(span, &seampb.StatusResponse{}, nodes, nil), nil
}

func (m *model) Inspect(_ context.Context, addr string, _ *seampb.InspectRequest) (*seampb.InspectResponse, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.orphans == nil {
		return &seampb.InspectResponse{}, nil
	}
	return &seampb.InspectResponse{Problems: m.orphans(addr)}, nil
}

func (m *model) ReadAll(_ context.Context, addr string, reads []*seampb.Read) (responses []*seampb.Response, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.exchanges++
	for _, read := range reads {
		resp, err := m.answer(addr, read)
		if err != nil {
			return nil, err
		}
		responses = append(responses, resp)
	}
	return responses, nil
}

func (m *model) answer(addr string, read *seampb.Read) (*seampb.Response, error) {
	i, exact := slices.BinarySearchFunc(m.ranges, read.Key, func(d *seampb.Descriptor, key []byte) int { return bytes.Compare(d.Start, key) })
	if !exact {
		i--
	}
	span, resp := keys.Span{Start: read.Key, End: read.End}, &seampb.Response{Timestamp: 42}
	if end := m.ranges[i].End; keys.CompareEnds(end, span.End) < 0 {
		span.End, resp.Resume = end, end
	}
	for key := byte('a'); key <= 'z'; key++ {
		if span.Contains([]byte{key}) {
			resp.Count, resp.Digest = resp.Count+1, resp.Digest*31+uint64(key)
		}
	}
	if m.read != nil {
		return resp, m.read(addr, read, resp)
	}
	return resp, nil
}

func run(t *testing.T, m *model) (r *Report) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		var err error
		r, err = Run(t.Context(), m, Options{StallTimeout: 500 * time.Millisecond})
		if err != nil {
			t.Fatal(err)
		}
	})
	return r
}

func TestSoundCluster(t *testing.T) {
	var starts []string
	for i := range 7999 {
		starts = append(starts, fmt.Sprintf("m%04d", i))
	}
	if r := run(t, new(model).tile(1, starts...)); !r.OK || !r.Complete || r.Ranges != 8000 || r.Replicas != 24000 || r.Keys != 26 {
		t.Errorf("%+v", r)
	}
}

// One page ends within a range, as it does if that has merged.
func TestOnlyUnfinishedPagesAreSurveyedAgain(t *testing.T) {
	m, failures := new(model).tile(1, "d", "h", "p", "t"), 2
	m.pageEnds = []string{"h", "r"}
	m.read = func(_ string, read *seampb.Read, _ *seampb.Response) error {
		if string(read.Key) == "h" && failures > 0 {
			failures--
			return errors.New("not yet")
		}
		return nil
	}
	if r := run(t, m); !r.OK || !r.Complete || r.Ranges != 5 || r.Keys != 26 || !slices.Equal(m.surveyed, []string{"", "h", "r", "h"}) {
		t.Errorf("it surveyed from %q, and found %+v", m.surveyed, r)
	}
}

func TestFindingsOfEveryPageAreReported(t *testing.T) {
	m := new(model).tile(1, "d", "h", "p", "t")
	m.pageEnds, m.ranges = []string{"h", "p"}, slices.Delete(m.ranges, 1, 2)
	m.report = func(addr string, r *seampb.InspectResponse) {
		r.Replicas[1].Disputed = true
	}
	m.read = func(string, *seampb.Read, *seampb.Response) error {
		if m.down = ""; len(m.surveyed) == 1 {
			m.down = "c" // for the second page alone
		}
		return nil
	}
	r := run(t, m)
	found := strings.Join(r.Problems, "\n")
	if r.Complete || r.Skipped != 1 || !slices.Equal(r.Unreachable, []string{"c"}) || len(r.Problems) != 3 ||
		!strings.Contains(found, "no range holds") || !strings.Contains(found, "is disputed") {
		t.Errorf("%+v", r)
	}
}

func TestSmallRangesAreComparedTogether(t *testing.T) {
	letters := strings.Split("bcdefghijklmnopqrstuvwxyz", "")
	m := new(model).tile(1, letters...)
	if r := run(t, m); !r.OK || r.Replicas != 78 || m.exchanges != 4 {
		t.Errorf("small ranges: %d exchanges, %+v", m.exchanges, r)
	}

	m = new(model).tile(1, letters...)
	m.report = func(_ string, r *seampb.InspectResponse) {
		for _, info := range r.Replicas {
			info.StoredBytes = batchBytes
		}
	}
	if r := run(t, m); !r.OK || r.Replicas != 78 || m.exchanges != 4*26 {
		t.Errorf("large ranges: %d exchanges, %+v", m.exchanges, r)
	}

	m = new(model).tile(1, letters...)
	m.read = func(addr string, read *seampb.Read, r *seampb.Response) error {
		if addr == "c" && string(read.Key) == "k" {
			return errors.New("damaged")
		} else if addr == "c" && string(read.Key) == "t" {
			r.Digest++
		}
		return nil
	}
	if r := run(t, m); len(r.Problems) != 2 || r.Replicas != 75 || !slices.Equal(m.checked, []string{"a t 3"}) {
		t.Errorf("one unreadable range and one wrong: told %q, %+v", m.checked, r)
	}
}

// A range that transactions keep busy may never be free of holds, as a current read of its data needs.
func TestRangeThatIsAlwaysHeld(t *testing.T) {
	m := new(model).tile(1, "m")
	m.read = func(_ string, read *seampb.Read, _ *seampb.Response) error {
		if read.Mode == seampb.Read_CURRENT && !read.Describe {
			return errors.New("a transaction holds the key")
		}
		return nil
	}
	if r := run(t, m); !r.OK || !r.Complete || r.Keys != 26 {
		t.Errorf("%+v", r)
	}
}

func TestNodeDown(t *testing.T) {
	r := run(t, (&model{down: "c"}).tile(1, "m"))
	if !r.OK || r.Complete || r.Replicas != 4 || r.Skipped != 2 || !slices.Equal(r.Unreachable, []string{"c"}) {
		t.Errorf("%+v", r)
	}
	m := (&model{down: "c"}).tile(1)
	m.ranges[0].Members = m.ranges[0].Members[:2]
	if r := run(t, m); !r.OK || !r.Complete || !slices.Equal(r.Unreachable, []string{"c"}) {
		t.Errorf("with nothing left on the node: %+v", r)
	}
}

// Whichever read a change comes before, every key is counted exactly once.
func TestRangesChangeMeanwhile(t *testing.T) {
	for at := range 12 {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			t.Parallel()
			m, reads := new(model).tile(1, "f", "m", "t"), 0
			m.read = func(string, *seampb.Read, *seampb.Response) error {
				if reads++; reads == at {
					m.tile(2, "c", "p", "q", "w")
				}
				return nil
			}
			if r := run(t, m); !r.OK || r.Keys != 26 {
				t.Errorf("%+v", r)
			}
		})
	}
}

func TestPassingTroubleIsNoProblem(t *testing.T) {
	m, surveys, audits := new(model).tile(2, "m"), 0, 0
	stale := new(model).tile(1).ranges[0]
	m.report = func(addr string, r *seampb.InspectResponse) {
		if addr == "c" {
			r.Replicas = []*seampb.ReplicaInfo{{Route: &seampb.Route{Range: stale}}, {Route: &seampb.Route{Range: &seampb.Descriptor{Id: 9}}}}
			surveys++
		} else if surveys == 0 {
			r.Replicas = r.Replicas[:1]
		}
	}
	m.orphans = func(string) []string { audits++; return []string{fmt.Sprint("file ", audits)} }
	if r := run(t, m); !r.OK || r.Keys != 26 {
		t.Errorf("%+v", r)
	}
}

func TestRangeIsToldThatItsReplicasDiffer(t *testing.T) {
	m := &model{read: func(addr string, read *seampb.Read, r *seampb.Response) error {
		if addr == "c" && string(read.Key) == "f" {
			r.Digest++
		}
		return nil
	}}
	if _, err := Run(t.Context(), m.tile(1, "f", "m"), Options{StallTimeout: time.Minute}); err != nil || !slices.Equal(m.checked, []string{"a f 3"}) {
		t.Errorf("it told %q: %v", m.checked, err)
	}
}

func TestFindings(t *testing.T) {
	for want, m := range map[string]*model{
		`replicas disagree on ["f", "m") at 42`: {read: func(addr string, read *seampb.Read, r *seampb.Response) error {
			if addr == "c" && string(read.Key) == "f" {
				r.Digest++
			}
			return nil
		}},
		`["m", "") could not be verified: c is lagging`: {read: func(addr string, read *seampb.Read, _ *seampb.Response) error {
			if addr == "c" && string(read.Key) == "m" {
				return errors.New("c is lagging")
			}
			return nil
		}},
		`no range holds ["f", "m")`: {report: func(_ string, r *seampb.InspectResponse) {
			r.Replicas = slices.Delete(r.Replicas, 1, 2)
		}},
		`["", "f") overlaps range 10001`: {report: func(_ string, r *seampb.InspectResponse) {
			d := r.Replicas[1].Route.Range
			d.Start, d.Generation = []byte("c"), 2
		}},
		`["", "h") on b`: {report: func(addr string, r *seampb.InspectResponse) {
			if addr == "b" {
				r.Replicas[0].Route.Range.End = []byte("h")
			}
		}},
		"its range has no leader": {down: "a"},
		"b: a stray file":         {orphans: func(string) []string { return []string{"a stray file"} }},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			if r := run(t, m.tile(1, "f", "m")); r.OK || !strings.Contains(strings.Join(r.Problems, "\n"), want) {
				t.Errorf("%+v", r)
			}
		})
	}
}

func TestAReadThatWasKeptWaitingIsRepeated(t *testing.T) {
	tries := 0
	_, err := outwait(func() (*seampb.Response, error) {
		if tries++; tries == 1 {
			time.Sleep(keptWaiting)
		}
		return nil, errors.New("a transaction holds the key")
	})
	if err == nil || tries != 2 {
		t.Errorf("it was tried %d times, and gave %v", tries, err)
	}
}

// The replica that differs has been replaced, and the members are copies of each other.
func TestDisputedRangeIsAProblemThoughItsMembersAgree(t *testing.T) {
	m := new(model).tile(1, "m")
	m.report = func(_ string, r *seampb.InspectResponse) { r.Replicas[1].Disputed = true }
	if r := run(t, m); r.OK || len(r.Problems) != 1 || !strings.Contains(r.Problems[0], "range 10001") {
		t.Errorf("%+v", r)
	}
}
