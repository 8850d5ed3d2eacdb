package backup

// A mark is an empty file whose name has a time.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"
	"time"
)

const forkPrefix, adoptPrefix, holdPrefix = "fork-", "adopt-", "restoring-"

// holdLasts is how long a restore that never ends keeps files from a prune.
const holdLasts = 24 * time.Hour

// WriteMark creates an empty file, unless it exists.
func WriteMark(ctx context.Context, b Bucket, file string) error {
	if err := b.Create(ctx, file, func(io.Writer) error { return nil }); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func timeOfMark(file, prefix string) (at int64, ok bool) {
	_, err := fmt.Sscanf(file, prefix+"%d", &at)
	return at, err == nil && at > 0
}

// A Fork is the time from which two copies of a cluster went on apart, or 0. The place has the later backups of the one
// that wrote first. Nothing shows whether that is the real one, so only the operator can choose them (R42).
type Fork int64

func (f Fork) file() string { return fmt.Sprintf("%s%019d", forkPrefix, int64(f)) }

// Record is for the copy that finds the place taken.
func (f Fork) Record(ctx context.Context, b Bucket) error { return WriteMark(ctx, b, f.file()) }

// ReadFork returns a place's earliest, of those that no later time's adoption has lifted.
func ReadFork(ctx context.Context, b Bucket) (f Fork, _ error) {
	files, err := b.List(ctx, forkPrefix)
	if err != nil || len(files) == 0 {
		return 0, err
	}
	adopted, err := Adopted(ctx, b)
	for _, file := range files {
		if at, ok := timeOfMark(file, forkPrefix); ok && at >= adopted && file == Fork(at).file() && (f == 0 || Fork(at) < f) {
			f = Fork(at)
		}
	}
	return f, err
}

// Before returns the fork if it puts a time in doubt, and otherwise 0.
func (f Fork) Before(at int64) Fork {
	if int64(f) < at {
		return f
	}
	return 0
}

// Err describes a fork, and is nil for none.
func (f Fork) Err() error {
	if f == 0 {
		return nil
	}
	return fmt.Errorf("two copies of the cluster went on from %s, and the later backups here may be of the wrong one, as \"seam backup verify\" reports; if they are the real cluster's, delete the file %s", describeTime(int64(f)), f.file())
}

func requireNoFork(ctx context.Context, b Bucket) error {
	f, err := ReadFork(ctx, b)
	return errors.Join(err, f.Err())
}

// AdoptionOf names the mark by which the operator says that an earlier release's manifest is the real cluster's.
func AdoptionOf(n Name) string { return fmt.Sprintf("%s%019d", adoptPrefix, n.Timestamp) }

// Adopted returns the latest time that such a mark names, or 0. A mark speaks only for an earlier release,
// so that time goes back to before any signed manifests that it ends with.
func Adopted(ctx context.Context, b Bucket) (latest int64, _ error) {
	files, err := b.List(ctx, adoptPrefix)
	for _, file := range files {
		if at, ok := timeOfMark(file, adoptPrefix); ok {
			latest = max(latest, at)
		}
	}
	if latest == 0 || err != nil {
		return 0, err
	}
	h, err := ReadHistory(ctx, b, 0)
	h = slices.DeleteFunc(h.Signed(), func(e Entry) bool { return e.Timestamp > latest })
	for i, e := range slices.Backward(h) {
		switch m, err := e.Head(ctx, b); {
		case err != nil && (errors.Is(err, ErrAway) || ctx.Err() != nil):
			return 0, err
		case Lost(err) && !errors.Is(err, ErrWithheld):
		case err != nil, m.Author == 0: // an old one may have been archived
			return latest, nil
		default:
			latest = min(latest, int64(ForkBefore(h[:i], h[i:i+1])))
		}
	}
	return latest, err
}

// A Hold keeps a prune from the files of a time that is being restored.
type Hold struct {
	// At is its image's Base. A later time could come to rest on another full backup, while the restore reads on from this one.
	At int64
	// By tells restores apart. It is the same in each run of one.
	By string
}

func (h Hold) holder() string { return fmt.Sprintf("-%016x-", hashOf([]byte(h.By))) }

// Take begins the hold, or renews it. A salvage needs none.
func (h Hold) Take(ctx context.Context, b Bucket, now time.Time) error {
	if h.At == 0 {
		return nil
	}
	file := fmt.Sprintf("%s%019d%s%d", holdPrefix, h.At, h.holder(), now.UnixNano())
	if err := WriteMark(context.WithoutCancel(ctx), b, file); ctx.Err() == nil { // only its answer shows that it cannot land later
		return err
	}
	// The restore has gone on without this write, and may have released its hold already.
	_ = b.Delete(context.WithoutCancel(ctx), file) // or it lapses
	return ctx.Err()
}

// Move is Take for a standby, whose earlier marks then go.
func (h Hold) Move(ctx context.Context, b Bucket, now time.Time) error {
	earlier, err := b.List(ctx, holdPrefix)
	if err == nil {
		err = h.Take(ctx, b, now)
	}
	if err != nil {
		return err
	}
	return h.delete(ctx, b, earlier)
}

// Release ends it.
func (h Hold) Release(ctx context.Context, b Bucket) error {
	files, err := b.List(ctx, holdPrefix)
	return errors.Join(err, h.delete(ctx, b, files))
}

func (h Hold) delete(ctx context.Context, b Bucket, files []string) (err error) {
	for _, file := range files {
		if strings.Contains(file, h.holder()) {
			err = errors.Join(err, b.Delete(ctx, file))
		}
	}
	return err
}

// DropLapsedHolds ends those of restores that were given up.
func DropLapsedHolds(ctx context.Context, b Bucket, now time.Time) error {
	files, err := b.Survey(ctx, holdPrefix, "")
	for file, state := range files {
		if _, ok := timeOfMark(file, holdPrefix); ok && now.UnixNano()-state.Modified >= int64(holdLasts) {
			_ = b.Delete(ctx, file) // one that stays only keeps files
		}
	}
	return err
}

// EarliestHeld returns the earliest time that a restore needs, or math.MaxInt64.
func EarliestHeld(ctx context.Context, b Bucket) (earliest int64, _ error) {
	files, err := b.List(ctx, holdPrefix)
	earliest = math.MaxInt64
	for _, file := range files {
		if at, ok := timeOfMark(file, holdPrefix); ok {
			earliest = min(earliest, at)
		}
	}
	return earliest, err
}
