package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"
)

// Timeline is the manifests of a place that can be restored, oldest first. Each is full, or begins just where another ends.
type Timeline []Name

// ErrNotCovered is wrapped by the error for a time that a place cannot restore.
var ErrNotCovered = errors.New("the backup does not cover that time")

// noManifest is the error for a place without one.
type noManifest struct{ files int }

func (noManifest) Unwrap() error { return fs.ErrNotExist }

func (e noManifest) Error() string {
	if e.files == 0 {
		return "it holds no files"
	}
	return "it has no manifest of a full backup: it is no backup, or the command that writes it has not finished"
}

// ReadTimeline goes by the files' names alone. If nothing can be restored, the error wraps fs.ErrNotExist.
func ReadTimeline(ctx context.Context, b Bucket) (Timeline, error) {
	names, err := ListManifests(ctx, b)
	if err != nil {
		return nil, err
	}
	if t := timelineOf(names); len(t) > 0 {
		return t, nil
	}
	files, err := b.List(ctx, "")
	if err != nil {
		return nil, err
	}
	return nil, noManifest{len(files)}
}

// ListManifests returns them all, oldest first, even those that a missing one has cut off.
func ListManifests(ctx context.Context, b Bucket) (names []Name, _ error) {
	files, err := b.List(ctx, manifestPrefix)
	for _, file := range files {
		if n, rest, ok := nameIn(file, manifestPrefix); ok && rest == "" {
			names = append(names, n)
		}
	}
	slices.SortFunc(names, Name.compare)
	return names, err
}

func timelineOf(names []Name) (t Timeline) {
	for _, n := range names {
		if _, linked := t.Ending(n.Since); linked || n.Full() {
			t = append(t, n)
		}
	}
	return t
}

// Ending returns the manifest that ends at a timestamp, and a full one if there is a choice.
func (t Timeline) Ending(at int64) (Name, bool) {
	after, _ := slices.BinarySearchFunc(t, at, func(n Name, at int64) int {
		if n.Timestamp <= at {
			return -1
		}
		return 1
	})
	if after == 0 || t[after-1].Timestamp != at {
		return Name{}, false
	}
	return t[after-1], true
}

// Latest returns the newest manifest.
func (t Timeline) Latest() Name { return t[len(t)-1] }

// Stretch is some times, of which each can be restored. Both ends are among them.
type Stretch struct{ From, To int64 }

// Stretches returns all the times that can be restored, oldest first.
func (t Timeline) Stretches() (all []Stretch) {
	for _, n := range t {
		s := Stretch{n.Since, n.Timestamp}
		if n.Full() {
			s.From = n.Timestamp
		}
		for last := len(all) - 1; last >= 0 && all[last].To >= s.From; last-- {
			s.From, all = min(s.From, all[last].From), all[:last]
		}
		all = append(all, s)
	}
	return all
}

// chain returns the manifests that hold the state at a time: a full one, and then changes.
func (t Timeline) chain(at int64) ([]Name, error) {
	last, found := t.Ending(at)
	for i := len(t) - 1; !found && i >= 0; i-- {
		last, found = t[i], !t[i].Full() && t[i].Since < at && at < t[i].Timestamp
	}
	if !found {
		return nil, t.notCovered(at)
	}
	chain := []Name{last}
	for !last.Full() {
		last, _ = t.Ending(last.Since)
		chain = append(chain, last)
	}
	slices.Reverse(chain)
	return chain, nil
}

func (t Timeline) notCovered(at int64) error {
	if t.Latest() == (Name{}) {
		return fmt.Errorf("%w: it is a salvage, which has no history", ErrNotCovered)
	}
	describe := func(ts int64) string { return fmt.Sprintf("%d (%s)", ts, time.Unix(0, ts).UTC().Format(time.RFC3339)) }
	stretches := t.Stretches()
	switch i := slices.IndexFunc(stretches, func(s Stretch) bool { return s.From > at }); i {
	case -1:
		return fmt.Errorf("%w: it ends at %s", ErrNotCovered, describe(t.Latest().Timestamp))
	case 0:
		return fmt.Errorf("%w: it begins at %s", ErrNotCovered, describe(stretches[0].From))
	default:
		return fmt.Errorf("%w: the nearest are %s and %s", ErrNotCovered, describe(stretches[i-1].To), describe(stretches[i].From))
	}
}
