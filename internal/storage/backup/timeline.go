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
	t, _, err := ReadTimelineAndBreak(ctx, b)
	return t, err
}

// ReadTimelineAndBreak also returns the break that keeps the place's newest manifest out of the timeline, if there is one.
func ReadTimelineAndBreak(ctx context.Context, b Bucket) (Timeline, *Break, error) {
	names, err := ListManifests(ctx, b)
	if err != nil {
		return nil, nil, err
	}
	if t := timelineOf(names); len(t) > 0 {
		broken, err := t.lastBreak(ctx, b, names)
		return t, broken, err
	}
	files, err := b.List(ctx, "")
	if err != nil {
		return nil, nil, err
	}
	return nil, nil, noManifest{len(files)}
}

// A Break is a missing manifest, as an error. It wraps fs.ErrNotExist.
type Break struct {
	// Missing is where that manifest ends, and Through is the latest time that needs it.
	Missing, Through int64
}

func (*Break) Unwrap() error { return fs.ErrNotExist }

func (b *Break) Error() string {
	if b.Missing == b.Through {
		return fmt.Sprintf("the manifest that ends at %s is missing, so that time cannot be restored", describeTime(b.Missing))
	}
	return fmt.Sprintf("the manifest that ends at %d is missing, so the times from there through %s cannot be restored", b.Missing, describeTime(b.Through))
}

// lastBreak returns nil if the timeline reaches the newest time that a place has had.
func (t Timeline) lastBreak(ctx context.Context, b Bucket, names []Name) (*Break, error) {
	newest := names[len(names)-1].Timestamp
	if broken := t.breakBefore(names, newest); broken != nil {
		return broken, nil
	}
	return LostAfter(ctx, b, newest)
}

// breakBefore returns nil if a time at which some manifest ends is in the timeline. names has those that are cut off too.
func (t Timeline) breakBefore(names []Name, at int64) *Break {
	if _, linked := t.Ending(at); linked {
		return nil
	}
	missing := at
	for n, found := Timeline(names).Ending(at); found; n, found = Timeline(names).Ending(missing) {
		missing = n.Since
	}
	return &Break{missing, at}
}

// ListManifests returns them all, oldest first, even those that a missing one has cut off.
func ListManifests(ctx context.Context, b Bucket) ([]Name, error) {
	files, err := b.List(ctx, manifestPrefix)
	return manifestsAmong(files), err
}

func manifestsAmong(files []string) []Name { return namesAmong(files, manifestPrefix) }

func namesAmong(files []string, prefix string) (names []Name) {
	for _, file := range files {
		if n, rest, ok := nameIn(file, prefix); ok && rest == "" {
			names = append(names, n)
		}
	}
	slices.SortFunc(names, Name.compare)
	return names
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
	stretches := t.Stretches()
	switch i := slices.IndexFunc(stretches, func(s Stretch) bool { return s.From > at }); i {
	case -1:
		return fmt.Errorf("%w: it ends at %s", ErrNotCovered, describeTime(t.Latest().Timestamp))
	case 0:
		return fmt.Errorf("%w: it begins at %s", ErrNotCovered, describeTime(stretches[0].From))
	default:
		return fmt.Errorf("%w: the nearest are %s and %s", ErrNotCovered, describeTime(stretches[i-1].To), describeTime(stretches[i].From))
	}
}

func describeTime(ts int64) string {
	return fmt.Sprintf("%d (%s)", ts, time.Unix(0, ts).UTC().Format(time.RFC3339Nano))
}
