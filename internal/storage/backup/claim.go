package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
)

// OwnerFile holds the ID of the one cluster that may back up to a place. The manifests say the same, so it can be made again.
const OwnerFile = "cluster"

// ErrTaken is wrapped by the error for a place that is not a cluster's to use.
var ErrTaken = errors.New("so choose another place")

// Inspect reports whether a place is a cluster's. It fails if it is another's, or holds a salvage.
func Inspect(ctx context.Context, b Bucket, cluster string) (ours bool, _ error) {
	owner, err := readAll(ctx, b, OwnerFile)
	if ours = err == nil; ours && string(bytes.TrimSpace(owner)) != cluster {
		return false, taken(string(bytes.TrimSpace(owner)), cluster)
	} else if err != nil && !Lost(err) {
		return false, err
	}
	claimed := !errors.Is(err, fs.ErrNotExist)
	var unreadable error
	if errors.Is(err, ErrWithheld) {
		unreadable = err
	}
	names, err := oldestManifests(ctx, b, ours)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	} else if slices.Contains(names, Name{}) {
		return false, fmt.Errorf("it holds a salvage, %w", ErrTaken)
	}
	// Whichever cluster came first has the oldest manifest that can be read.
	for i, n := range names {
		if errors.Is(unreadable, ErrWithheld) && !n.Full() && i < len(names)-1 { // a rule archives them by the thousand
			continue
		}
		switch m, err := ReadHead(ctx, b, n); {
		case errors.Is(err, ErrWithheld) && !claimed:
			return false, mayBeTaken(err)
		case Lost(err):
			unreadable = err
		case err != nil:
			return false, err
		case m.Cluster != cluster:
			return false, taken(m.Cluster, cluster)
		default:
			return true, nil
		}
	}
	if !ours && unreadable != nil {
		return false, mayBeTaken(unreadable)
	}
	return ours, nil
}

// firstPage is what S3 lists in one request.
const firstPage = 1000

// oldestManifests includes any salvage's. A week of following leaves 240,000, so a place that has the cluster's claim is judged by its first few.
func oldestManifests(ctx context.Context, b Bucket, claimed bool) ([]Name, error) {
	if !claimed {
		return ListManifests(ctx, b)
	}
	files, err := b.First(ctx, manifestPrefix, manifestPrefix+"~", firstPage)
	if err != nil || len(files) < firstPage {
		return manifestsAmong(files), err
	}
	salvage, err := b.List(ctx, Name{}.File())
	return slices.Compact(manifestsAmong(append(files, salvage...))), err
}

func mayBeTaken(unreadable error) error {
	return fmt.Errorf("it holds backups that may be another cluster's, %w: %v", ErrTaken, unreadable)
}

// mayPassOver reports whether a manifest that could not be read is of no use, or is taken for a cluster's own.
// A withheld one is still somebody's backup. Only a claim speaks for it, since that was made with the oldest manifest in sight.
func mayPassOver(ctx context.Context, b Bucket, unreadable error, cluster string) bool {
	if !errors.Is(unreadable, ErrWithheld) {
		return Lost(unreadable)
	}
	owner, err := readAll(ctx, b, OwnerFile)
	return errors.Is(err, ErrWithheld) || err == nil && string(bytes.TrimSpace(owner)) == cluster
}

func taken(owner, cluster string) error {
	return fmt.Errorf("it holds the backups of cluster %.64q, and this is %s, %w", owner, cluster, ErrTaken)
}

// Claim makes a place a cluster's, unless it is another's, or holds a salvage.
// It reads before and after it writes, since some S3 servers replace a file when they are asked not to.
func Claim(ctx context.Context, b Bucket, cluster string) error {
	if _, err := Inspect(ctx, b, cluster); err != nil {
		return err
	}
	if _, err := b.Size(ctx, OwnerFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := b.Create(ctx, OwnerFile, func(w io.Writer) error {
		_, err := fmt.Fprintln(w, cluster)
		return err
	})
	if err == nil || errors.Is(err, fs.ErrExist) {
		_, err = Inspect(ctx, b, cluster)
	}
	return err
}

// sameCluster requires two manifests of a place to be one cluster's.
func sameCluster(a, b *Manifest) error {
	if a.Cluster == b.Cluster {
		return nil
	}
	return fmt.Errorf("the place holds the backups of two clusters: %s is of %s, and %s is of %s", a.Name().File(), a.Cluster, b.Name().File(), b.Cluster)
}
