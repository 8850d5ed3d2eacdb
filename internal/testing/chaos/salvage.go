package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
)

// salvageReport is what "seam salvage" shows. Its keys are escaped.
type salvageReport struct {
	SoundSpans int `json:"sound_spans"`
	Doubtful   []struct {
		Start, End, Support string
		Until               int64 `json:"until,string"`
	}
	Transactions []struct {
		RequestID string `json:"request_id"`
		Legs      []struct{ Key string }
	}
}

// doubts returns the support of a key's span, and the time up to which nothing is missing, if the span is doubtful.
func (s *salvageReport) doubts(key string) (support string, until int64) {
	for _, d := range s.Doubtful {
		start, _ := keys.Unescape(d.Start)
		if end, _ := keys.Unescape(d.End); (keys.Span{Start: start, End: end}).Contains([]byte(key)) {
			return d.Support, d.Until
		}
	}
	return "", 0
}

// lists reports whether a transaction with any of some keys, or request IDs, is named.
func (s *salvageReport) lists(keys []string) bool {
	for _, t := range s.Transactions {
		if slices.Contains(keys, t.RequestID) || slices.ContainsFunc(t.Legs, func(l struct{ Key string }) bool { return slices.Contains(keys, l.Key) }) {
			return true
		}
	}
	return false
}

func (r *run) salvageDir() string { return filepath.Join(r.cfg.Dir, "salvage") }

func (r *run) salvage() (*salvageReport, error) {
	report := new(salvageReport)
	if err := r.seamRoughly(report, func() error { return nil }, "salvage", "--yes", "--to", r.salvageDir()); err != nil {
		return nil, err
	}
	r.note("the salvage has %d sound spans, %d doubtful ones, and %d transactions in doubt", report.SoundSpans, len(report.Doubtful), len(report.Transactions))
	return report, r.cluster.Crashes()
}

// restoreInto gives the run a new cluster, restored from the salvage and opened. The old one's nodes stay as they are until the run ends.
func (r *run) restoreInto(next Script) error {
	args := []string{"restore", "--from", r.salvageDir()}
	if err := r.foundSuccessor(next); err != nil {
		return err
	}
	if r.secure != nil {
		args = append(args, "--old-nodes-are-gone")
	}
	err := r.seamRoughly(nil, func() error {
		victim := r.cluster.Node(rand.N(next.nodes))
		r.kill(victim)
		return errors.Join(sleep(r.ctx, rand.N(2*time.Second)), r.start(victim))
	}, args...)
	if err != nil {
		return err
	}
	return r.seam(r.ctx, nil, "open")
}

// seamRoughly runs a command twice at once, and kills both. The next run must succeed, whatever happens meanwhile.
func (r *run) seamRoughly(answer any, meanwhile func() error, args ...string) error {
	const longest = 600 * time.Millisecond
	inParallel(2, 2, func(int) error {
		ctx, cancel := context.WithTimeout(r.ctx, rand.N(longest))
		defer cancel()
		return r.seam(ctx, nil, args...)
	})
	r.note("run seam %s, after two runs that were killed", args[0])
	return inParallel(2, 2, func(i int) error {
		if i == 0 {
			return r.seam(r.ctx, answer, args...)
		}
		return errors.Join(sleep(r.ctx, rand.N(longest)), meanwhile())
	})
}

func (r *run) foundSuccessor(next Script) error {
	old := &run{cluster: r.cluster, network: r.network, goClients: r.goClients, etcd: r.etcd}
	r.cleanups = append(r.cleanups, old.close)
	r.cluster, r.goClients, r.etcd, r.meters, r.lost = nil, nil, nil, nil, nil
	r.cfg.Dir = filepath.Join(r.cfg.Dir, "successor")
	r.note("found a new cluster of %d nodes", next.nodes)
	if err := errors.Join(os.MkdirAll(r.cfg.Dir, 0o755), r.connect(next)); err != nil {
		return fmt.Errorf("the new cluster: %w", err)
	}
	return nil
}
