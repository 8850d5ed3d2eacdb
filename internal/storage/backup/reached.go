package backup

import (
	"cmp"
	"context"
	"fmt"
	"math"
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
	// Doubts are warnings about what the restore has not seen.
	Doubts []string
	// ahead is the time of its newest partial manifest, if that is later.
	ahead int64
}

// LeftOut returns a warning if the latest time that a restore can take is not the latest of every range.
func (r Reach) LeftOut(at int64) []string {
	if at >= r.ahead {
		return nil
	}
	return []string{fmt.Sprintf("some ranges had no majority, and the place has the others' writes through %s: restore their prefixes to get those", describeTime(r.ahead))}
}

// ReadReach is for a restore of a time, or of the latest if that is 0.
func ReadReach(ctx context.Context, b Bucket, at int64) (r Reach, _ error) {
	h, err := ReadHistory(ctx, b, 0)
	if err != nil || len(h.Manifests()) == 0 {
		return r, err
	}
	r, err = h.reach(ctx, b)
	r.Fork = r.Fork.Before(cmp.Or(at, math.MaxInt64))
	if err != nil || at != 0 && at < h.latestWhole() {
		return r, err
	}
	err = r.lookPast(ctx, b, h)
	return r, err
}

// lookPast notes what a place has after its newest whole manifest.
func (r *Reach) lookPast(ctx context.Context, b Bucket, h History) error {
	if last := h[len(h)-1]; last.inPart() {
		r.ahead = last.Timestamp
	}
	strays, err := h.strayData(ctx, b)
	r.Doubts = append(r.Doubts, strays...)
	return err
}

// reach takes a history that ends with the place's newest entry, and has a whole manifest.
func (h History) reach(ctx context.Context, b Bucket) (r Reach, _ error) {
	recorded, err := ReadFork(ctx, b)
	if err != nil {
		return r, err
	}
	v, err := h.judge(ctx, b)
	if err != nil {
		return r, err
	}
	r.Fork = recorded
	if v.rivals != nil {
		r.Fork = min(v.rivals.Fork, cmp.Or(recorded, v.rivals.Fork))
	}
	if v.doubt != "" {
		r.Doubts = []string{v.doubt}
	}
	err = r.survey(ctx, b, h.Manifests())
	return r, err
}

// strayData returns a warning if the place has data that is later than every entry. If its cluster writes receipts, that
// is a round's which is under way or was cut off, unless it begins at a time which is missing too.
func (h History) strayData(ctx context.Context, b Bucket) ([]string, error) {
	files, err := listLater(ctx, b, dataPrefix, h.Latest())
	if err != nil {
		return nil, err
	}
	var latest Name
	for _, file := range files {
		if n, _, ok := nameIn(file, dataPrefix); ok && n.compare(latest) > 0 {
			latest = n
		}
	}
	if latest.Timestamp == 0 || h[len(h)-1].receipt != nil && latest.Since <= h.Latest() {
		return nil, nil
	}
	if later, err := ReadHistory(ctx, b, h.Latest()); err != nil || len(later) > 0 { // the place has gone on since it was listed
		return nil, err
	}
	return []string{fmt.Sprintf("the place has data of a later backup, through %s, with no manifest: either that is lost, or the backup has not finished", describeTime(latest.Timestamp))}, nil
}

// LeadOf returns how far a time is ahead of a clock, or 0 if that is too little to tell.
func LeadOf(at, clock int64) time.Duration {
	if lead := time.Duration(at - clock); lead >= leastLead {
		return lead
	}
	return 0
}

// survey sets Latest and Lead. names end with the place's newest.
func (r *Reach) survey(ctx context.Context, b Bucket, names []Name) error {
	names = names[max(len(names)-leadSamples, 0):]
	files, err := b.Survey(ctx, manifestPrefix, manifestPrefix+justBefore(names[0].Timestamp))
	if err != nil {
		return err
	}
	for _, n := range names {
		r.Latest = n.Timestamp
		if file, found := files[n.File()]; found {
			r.Lead = max(r.Lead, LeadOf(n.Timestamp, file.Modified))
		}
	}
	return nil
}
