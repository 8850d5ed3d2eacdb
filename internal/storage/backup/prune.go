package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// Prune deletes the files that only a restore of a time before keepFrom could need. The latest time always stays.
// It returns how many there were. It may be interrupted, and may run while a backup is written.
func Prune(ctx context.Context, b Bucket, keepFrom int64) (deleted int, _ error) {
	t, err := ReadTimeline(ctx, b)
	if err != nil {
		return 0, err
	}
	oldest := t.oldestNeeded(min(keepFrom, t.Latest().Timestamp))
	if err := Check(ctx, b, oldest); err != nil {
		return 0, fmt.Errorf("nothing was deleted, since the full backup that would be left is not whole: %w", err)
	}
	for _, prefix := range []string{manifestPrefix, dataPrefix} { // so that no manifest outlasts its data
		files, err := b.List(ctx, prefix)
		if err != nil {
			return deleted, err
		}
		files = slices.DeleteFunc(files, func(file string) bool {
			n, _, ok := nameIn(file, prefix)
			return !ok || n.compare(oldest) >= 0
		})
		err = inGroups(files, func(file string) (bool, error) {
			if err := b.Delete(ctx, file); !errors.Is(err, fs.ErrNotExist) {
				return true, err
			}
			return false, nil
		}, func(bool) error {
			deleted++
			return nil
		})
		if err != nil {
			return deleted, err
		}
	}
	return deleted, nil
}

// oldestNeeded returns the full backup on which the times from one on rest.
func (t Timeline) oldestNeeded(from int64) Name {
	oldest, bases := t.Latest(), map[int64]Name{}
	for _, n := range t {
		base := n
		if !n.Full() {
			base = bases[n.Since]
		}
		bases[n.Timestamp] = base
		if chosen, _ := t.Ending(from); (n.Timestamp > from || n == chosen) && base.compare(oldest) < 0 {
			oldest = base
		}
	}
	return oldest
}

// Check reads every byte of a manifest and of its data.
func Check(ctx context.Context, b Bucket, n Name) error {
	m, err := ReadNamed(ctx, b, n)
	if err != nil {
		return err
	}
	return inGroups(m.Spans, func(s *Span) (bool, error) { return true, Verify(ctx, b, s) }, func(bool) error { return nil })
}
