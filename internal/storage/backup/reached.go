package backup

import "context"

// Reached returns the latest time of any manifest in a place, even one that cannot be restored.
func Reached(ctx context.Context, b Bucket) (latest int64, _ error) {
	names, err := ListManifests(ctx, b)
	for _, n := range names {
		latest = max(latest, n.Timestamp)
	}
	return latest, err
}
