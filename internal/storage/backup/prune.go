package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Prune deletes the files that only a restore of a time before keepFrom could need. The latest time always stays, as does any that is held.
// It returns how many there were. It may be interrupted, and may run while a backup is written, since a backup
// is confirmed only if it rests on the place's newest full one (R42).
func Prune(ctx context.Context, b Bucket, keepFrom int64) (deleted int, _ error) {
	plan, err := checkedPlan(ctx, b, keepFrom)
	if err != nil {
		return 0, fmt.Errorf("nothing was deleted, since %w", err)
	}
	remove := func(file string) error {
		if err := b.Delete(ctx, file); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	// The newest goes first and the data last, so that whatever is left at any moment is whole.
	for _, n := range slices.Backward(plan.unneeded) {
		for _, file := range []string{plan.receipts[n], n.File()} {
			if file == "" {
				continue
			} else if err := remove(file); err != nil {
				return deleted, err
			}
			deleted++
		}
	}
	// The files of later times are most of a place, and none of them can go.
	var files []string
	last := slices.MaxFunc(append(slices.Clone(plan.unneeded), plan.oldest), Name.compare)
	for _, prefix := range []string{receiptPrefix, partialPrefix, dataPrefix, manifestPrefix} {
		some, err := b.First(ctx, prefix, prefix+justBefore(last.Timestamp+1), math.MaxInt)
		if files = append(files, some...); err != nil {
			return deleted, err
		}
	}
	left := manifestsAmong(files)
	files = slices.DeleteFunc(files, func(file string) bool {
		if n, _, ok := nameIn(file, partialPrefix); ok {
			return n.compare(plan.oldest) >= 0
		}
		kind, _, _ := strings.Cut(file, "-")
		n, rest, ok := nameIn(file, kind+"-") // a manifest has a rest if its writer was killed
		_, named := slices.BinarySearchFunc(left, n, Name.compare)
		_, unneeded := slices.BinarySearchFunc(plan.unneeded, n, Name.compare)
		return !ok || rest == "" || named || !unneeded && n.compare(plan.oldest) >= 0
	})
	var removed atomic.Int64
	g, going := errgroup.WithContext(ctx)
	g.SetLimit(deletesAtOnce)
	for i := 0; i < len(files) && going.Err() == nil; i++ {
		g.Go(func() (err error) {
			if err = remove(files[i]); err == nil {
				removed.Add(1)
			}
			return err
		})
	}
	err = cmp.Or(g.Wait(), ctx.Err())
	return deleted + int(removed.Load()), err
}

// deletesAtOnce keeps up with a large cluster, which writes a hundred files in each round.
const deletesAtOnce = 64

// A prunePlan has the full backup on which the oldest kept time rests, and the manifests that no kept time needs, in order.
type prunePlan struct {
	oldest   Name
	unneeded []Name
	receipts map[Name]string
}

// checkedPlan comes from a listing that was made after the checks, which may take hours.
func checkedPlan(ctx context.Context, b Bucket, keepFrom int64) (prunePlan, error) {
	var kept *Manifest
	for compared := map[Name]bool{}; ; {
		plan, err := planPrune(ctx, b, keepFrom)
		if err != nil {
			return plan, err
		}
		others := slices.DeleteFunc(slices.Clone(plan.unneeded), func(n Name) bool { return !n.Full() || compared[n] })
		if kept != nil && kept.Name() == plan.oldest && len(others) == 0 {
			return plan, nil
		} else if kept == nil || kept.Name() != plan.oldest {
			if kept, err = check(ctx, b, plan.oldest, ReadHead); err != nil {
				return plan, fmt.Errorf("the full backup that would be left is not whole: %w", err)
			}
			clear(compared)
		}
		for _, n := range others {
			other, err := ReadHead(ctx, b, n)
			if err == nil {
				err = sameCluster(other, kept)
			}
			if compared[n] = true; err != nil && !mayPassOver(ctx, b, err, kept.Cluster) {
				return plan, err
			}
		}
	}
}

func planPrune(ctx context.Context, b Bucket, keepFrom int64) (plan prunePlan, _ error) {
	h, err := ReadHistory(ctx, b, 0)
	if err != nil {
		return plan, err
	}
	names := h.Manifests()
	t := timelineOf(names)
	if len(t) == 0 {
		return plan, noManifest{len(names)}
	} else if broken, err := t.lastBreak(ctx, b, names); err != nil {
		return plan, err
	} else if broken != nil {
		return plan, broken
	}
	held, err := EarliestHeld(ctx, b)
	if err := errors.Join(err, requireNoFork(ctx, b)); err != nil {
		return plan, err
	}
	keepFrom = min(keepFrom, held, t.Latest().Timestamp)
	chosen, _ := t.Ending(keepFrom)
	bases := map[Name]Name{}
	plan.oldest = t.Latest()
	for _, n := range t {
		if bases[n] = n; !n.Full() {
			parent, _ := t.Ending(n.Since)
			bases[n] = bases[parent]
		}
		if (n.Timestamp > keepFrom || n == chosen) && bases[n].compare(plan.oldest) < 0 {
			plan.oldest = bases[n]
		}
	}
	v, err := h.judge(ctx, b)
	if err := cmp.Or(err, v.before(plan.oldest.Timestamp)); err != nil {
		return plan, err
	}
	plan.receipts = map[Name]string{}
	for _, e := range h {
		if e.receipt != nil {
			plan.receipts[e.Name] = e.receipt.file()
		}
	}
	plan.unneeded = slices.DeleteFunc(names, func(n Name) bool {
		if base, linked := bases[n]; linked {
			n = base
		}
		return n.compare(plan.oldest) >= 0
	})
	return plan, nil
}
