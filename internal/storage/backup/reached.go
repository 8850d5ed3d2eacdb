package backup

import (
	"cmp"
	"context"
	"errors"
	"time"
)

const (
	// leadSamples is how many of the newest manifests show the lead. One that took long to write shows too little.
	leadSamples = 16
	// leastLead is more than a place's rounding of its files' times.
	leastLead = 2 * time.Second
)

// Reach is what a place shows of how its cluster went on.
type Reach struct {
	// Latest is the time of its newest manifest, even if that cannot be restored.
	Latest int64
	// Lead is how far the cluster's time was then ahead of the place's clock.
	Lead time.Duration
	Fork Fork
}

// ReadReach is for a restore of a time, or of the latest if that is 0.
func ReadReach(ctx context.Context, b Bucket, at int64) (r Reach, _ error) {
	names, err := ListManifests(ctx, b)
	if err != nil || len(names) == 0 {
		return r, err
	}
	if r.Fork, err = forkAround(ctx, b, names, cmp.Or(at, names[len(names)-1].Timestamp)); err != nil {
		return r, err
	}
	err = r.survey(ctx, b, names)
	return r, err
}

// survey sets all but the fork. names end with the place's newest.
func (r *Reach) survey(ctx context.Context, b Bucket, names []Name) error {
	names = names[max(len(names)-leadSamples, 0):]
	files, err := b.Survey(ctx, manifestPrefix, manifestPrefix+justBefore(names[0].Timestamp))
	if err != nil {
		return err
	}
	for _, n := range names {
		r.Latest = n.Timestamp
		if file, found := files[n.File()]; found && n.Timestamp-file.Modified >= int64(leastLead) {
			r.Lead = max(r.Lead, time.Duration(n.Timestamp-file.Modified))
		}
	}
	return nil
}

// forkAround returns the place's recorded fork, or an earlier one that the manifests around a time show.
func forkAround(ctx context.Context, b Bucket, names []Name, at int64) (Fork, error) {
	recorded, err := ReadFork(ctx, b)
	if t := timelineOf(names); err == nil && t.covers(at) {
		chain, _ := t.chain(at)
		err = requireNoRival(ctx, b, names, chain[len(chain)-1])
	}
	if found, ok := errors.AsType[*Rivals](err); ok {
		return min(found.Fork, cmp.Or(recorded, found.Fork)), nil
	}
	return recorded, err
}
