package backup

import (
	"context"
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

// ReadReach goes by the files' names and times alone.
func ReadReach(ctx context.Context, b Bucket) (r Reach, _ error) {
	names, err := ListManifests(ctx, b)
	if err != nil || len(names) == 0 {
		return r, err
	}
	names = names[max(len(names)-leadSamples, 0):]
	files, err := b.Survey(ctx, manifestPrefix, manifestPrefix+justBefore(names[0].Timestamp))
	if err != nil {
		return r, err
	}
	for _, n := range names {
		r.Latest = n.Timestamp
		if file, found := files[n.File()]; found && n.Timestamp-file.Modified >= int64(leastLead) {
			r.Lead = max(r.Lead, time.Duration(n.Timestamp-file.Modified))
		}
	}
	r.Fork, err = ReadFork(ctx, b)
	return r, err
}
