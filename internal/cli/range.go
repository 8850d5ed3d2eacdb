package cli

import (
	"context"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/admin"
	"github.com/seamkv/seam/internal/keys"
)

func newRange() *cobra.Command {
	return group("range", "List, split or merge ranges", []*cobra.Command{newRangeList()})
}

type rangeJSON struct {
	ID         uint64 `json:"id"`
	Start      string `json:"start"`
	End        string `json:"end"`
	Generation uint64 `json:"generation"`
	Leader     string `json:"leader"`
	// Replicas vote, and Learners are still being filled.
	Replicas    []string `json:"replicas"`
	Learners    []string `json:"learners,omitempty"`
	LiveBytes   int64    `json:"live_bytes"`
	Load        float64  `json:"load"`
	MergeStatus string   `json:"merge_status"`
}

func describeRange(s *admin.Survey, r *admin.Range) rangeJSON {
	d := rangeJSON{ID: r.Id, Start: keys.Escape(r.Start), End: keys.Escape(r.End), Generation: r.Generation, Leader: s.Addr(r.Leader),
		Replicas: []string{}, LiveBytes: r.Info.GetLiveBytes(), Load: math.Round(r.Info.GetLoad()), MergeStatus: r.MergeStatus()}
	for _, m := range r.Members {
		if m.Learner {
			d.Learners = append(d.Learners, s.Addr(m.Store))
		} else {
			d.Replicas = append(d.Replicas, s.Addr(m.Store))
		}
	}
	slices.Sort(d.Replicas)
	return d
}

func newRangeList() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "list",
		Short: "List the ranges, where they are, and why each is not merging",
		Long: `List the ranges in key order, as their replicas describe them. The last column
says why a range is not absorbing its right neighbor.`,
	}, requestTimeout, func(ctx context.Context, s *session, _ []string) error {
		survey, err := s.admin.Survey(ctx)
		if err != nil {
			return err
		}
		ranges := []rangeJSON{}
		for _, r := range survey.Ranges {
			ranges = append(ranges, describeRange(survey, r))
		}
		if s.json {
			return printJSON(s.out, ranges)
		}
		return writeRanges(s.out, ranges)
	})
}

func writeRanges(w io.Writer, ranges []rangeJSON) error {
	t := newTable(w, "ID", "START", "END", "GEN", "SIZE", "REQ/S", "LEADER", "FOLLOWERS", "MERGE")
	for _, r := range ranges {
		followers := slices.DeleteFunc(r.Replicas, func(addr string) bool { return addr == r.Leader })
		for _, addr := range r.Learners {
			followers = append(followers, addr+"(learner)")
		}
		t.row(r.ID, shorten(r.Start), shorten(r.End), r.Generation, humanize.IBytes(uint64(max(0, r.LiveBytes))), r.Load,
			r.Leader, strings.Join(followers, ","), r.MergeStatus)
	}
	return t.Flush()
}

// shorten keeps one long key from widening a whole table.
func shorten(key string) string {
	const half = 20
	if r := []rune(key); len(r) > 2*half+1 {
		return string(r[:half]) + "…" + string(r[len(r)-half:])
	}
	return key
}
