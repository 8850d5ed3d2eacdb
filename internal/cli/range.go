package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"math"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/admin"
)

func newRange() *cobra.Command {
	return group("range", "List, split or merge ranges, or end a dispute", []*cobra.Command{newRangeList(), newRangeSplit(), newRangeMerge(), newRangeKeep()})
}

type rangeJSON struct {
	ID         uint64 `json:"id"`
	Start      string `json:"start"`
	End        string `json:"end"`
	Generation uint64 `json:"generation"`
	Leader     string `json:"leader"`
	// Replicas vote, and Learners are still being filled.
	Replicas []string `json:"replicas"`
	Learners []string `json:"learners,omitempty"`
	// These are the policy that the range has taken.
	WantedReplicas int    `json:"wanted_replicas"`
	LeaderZone     string `json:"leader_zone,omitempty"`
	LiveBytes      int64  `json:"live_bytes"`
	// StoredBytes also counts history, span deletes and request records.
	StoredBytes int64   `json:"stored_bytes"`
	Load        float64 `json:"load"`
	MergeStatus string  `json:"merge_status"`
}

func describeRange(s *admin.Survey, r *admin.Range, mergeStatus string) rangeJSON {
	d := rangeJSON{ID: r.Id, Start: keys.Escape(r.Start), End: keys.Escape(r.End), Generation: r.Generation, Leader: s.Addr(r.Leader),
		Replicas: []string{}, WantedReplicas: r.Wanted(), LeaderZone: r.LeaderZone, LiveBytes: r.Info.GetLiveBytes(), StoredBytes: r.Info.GetStoredBytes(),
		Load: math.Round(r.Info.GetLoad()), MergeStatus: mergeStatus}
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
		Long: `List the ranges in key order, as their replicas describe them. SIZE is live data,
and STORED adds history and request records. The last column says
why a range is not absorbing its right neighbor. Thousands of ranges are listed a page
at a time, and each page is as of its own moment.`,
	}, 0, func(ctx context.Context, s *session, _ []string) error {
		write := writeRanges
		if s.json {
			write = writeRangesJSON
		}
		return write(s.out, rangePages(ctx, s.admin))
	})
}

// rangePages yields every range, in pages. An error is the last thing yielded.
func rangePages(ctx context.Context, c *admin.Client) iter.Seq2[[]rangeJSON, error] {
	return func(yield func([]rangeJSON, error) bool) {
		for start, more := []byte(nil), true; more; more = len(start) > 0 {
			var survey *admin.Survey
			span, err := c.PageFrom(ctx, start)
			if err == nil {
				survey, err = c.SurveyPage(ctx, span)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			var ranges []rangeJSON
			start = span.End
			for i, mergeStatus := range c.MergeStatus(ctx, survey, survey.Ranges) {
				r := survey.Ranges[i]
				ranges = append(ranges, describeRange(survey, r, mergeStatus))
				if keys.CompareEnds(r.End, start) > 0 { // it has merged with the next page's first
					start = r.End
				}
			}
			if !yield(ranges, ctx.Err()) || ctx.Err() != nil {
				return
			}
		}
	}
}

// writeRanges aligns each page by itself.
func writeRanges(w io.Writer, pages iter.Seq2[[]rangeJSON, error]) error {
	t := newTable(w, "ID", "START", "END", "GEN", "SIZE", "STORED", "LOAD", "LEADER", "FOLLOWERS", "MERGE")
	for ranges, err := range pages {
		if err != nil {
			return err
		}
		for _, r := range ranges {
			followers := slices.DeleteFunc(r.Replicas, func(addr string) bool { return addr == r.Leader })
			for _, addr := range r.Learners {
				followers = append(followers, addr+"(learner)")
			}
			t.row(r.ID, shorten(r.Start), shorten(r.End), r.Generation, humanize.IBytes(uint64(max(0, r.LiveBytes))),
				humanize.IBytes(uint64(max(0, r.StoredBytes))), r.Load, r.Leader, strings.Join(followers, ","), r.MergeStatus)
		}
		if err := t.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// writeRangesJSON prints nothing unless it has them all.
func writeRangesJSON(w io.Writer, pages iter.Seq2[[]rangeJSON, error]) error {
	all := []rangeJSON{}
	for ranges, err := range pages {
		if err != nil {
			return err
		}
		all = append(all, ranges...)
	}
	return printJSON(w, all)
}

// shorten keeps one long key from widening a whole table.
func shorten(key string) string {
	const half = 20
	if r := []rune(key); len(r) > 2*half+1 {
		return string(r[:half]) + "…" + string(r[len(r)-half:])
	}
	return key
}

func newRangeSplit() *cobra.Command {
	return dataCommand(&cobra.Command{
		Use:   "split KEY...",
		Short: "Make each KEY the first key of a range",
		Long: `Make each KEY the first key of a range, if it is not already. Ranges that stay
small and cold merge again after range.merge-after.`,
	}, 0, func(ctx context.Context, s *session, c *client.Client, at [][]byte) error {
		slices.SortFunc(at, bytes.Compare)
		at = slices.CompactFunc(at, bytes.Equal)
		for _, key := range at {
			if len(key) == 0 || len(key) > keys.MaxKeySize {
				return invalid(fmt.Errorf("a key must have from 1 to %d bytes", keys.MaxKeySize))
			}
		}
		bar := s.progress("Splitting")
		err := splitAll(ctx, c, at, bar)
		bar.clear()
		if err != nil {
			return err
		}
		return s.printApplied(map[string]any{"splits": len(at)}, "Split at %s.", plural(len(at), "key"))
	})
}

// splitAll splits at sorted keys by halving, so that the splits of one round are
// all in different ranges and can run at once.
func splitAll(ctx context.Context, c *client.Client, at [][]byte, bar *progress) error {
	const width = 64
	var mu sync.Mutex
	done := 0
	for step := 1 << bits.Len(uint(len(at))); step > 1; step /= 2 {
		round, ctx := errgroup.WithContext(ctx)
		round.SetLimit(width)
		for i := step/2 - 1; i < len(at); i += step {
			round.Go(func() error {
				if err := c.Split(ctx, at[i]); err != nil {
					return fmt.Errorf("splitting at %q: %w", at[i], err)
				}
				mu.Lock()
				defer mu.Unlock()
				done++
				bar.update(done, len(at)-done)
				return nil
			})
		}
		if err := round.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func newRangeMerge() *cobra.Command {
	return dataCommand(&cobra.Command{
		Use:   "merge KEY",
		Short: "Make the range that holds KEY absorb its right neighbor",
		Long: `Make the range that holds KEY absorb its right neighbor, after moving the two
onto the same nodes if need be. An empty KEY names the first range.`,
	}, time.Minute, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		r, err := c.Merge(ctx, args[0])
		if err != nil {
			return err
		}
		return s.printApplied(map[string]any{"id": r.ID, "start": keys.Escape(r.Start), "end": keys.Escape(r.End), "generation": r.Generation},
			"Range %d now holds %v.", r.ID, keys.Span{Start: r.Start, End: r.End})
	})
}
