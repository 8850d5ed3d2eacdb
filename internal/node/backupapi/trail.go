package backupapi

// A manifest of an earlier release names no author, but it has its cluster's audit entries, each under a random key (R42).

import (
	"context"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/node/systemapi"
	"github.com/seamkv/seam/internal/storage/backup"
)

// wholeTrail is far fewer bytes than a trim leaves.
const wholeTrail = 32 << 10

// neverAskedFor reports whether a manifest without an author knows of a backup command that this cluster surely never had.
func (q *inquiry) neverAskedFor(m *backup.Manifest) bool {
	return m.Author == 0 && q.trail.Bytes() <= wholeTrail && slices.ContainsFunc(system.Records(m.System).Under(string(systemapi.Admin)), func(record *seampb.SystemRecord) bool {
		e := new(seampb.AuditEntry)
		return q.trail.Get(record.Key) == nil && e.UnmarshalVT(record.Value) == nil && e.Action == startAction
	})
}

// strangeBase returns the index of the newest full backup if the cluster never asked for it, or -1. Changes leave out the older entries.
func (q *inquiry) strangeBase(ctx context.Context, names []backup.Name) (int, error) {
	for i, n := range slices.Backward(names) {
		if !n.Full() || n == q.name {
			continue
		}
		if m, err := backup.ReadNamed(ctx, q.bucket, n); err == nil && q.neverAskedFor(m) {
			return i, nil
		} else if !backup.Lost(err) {
			return -1, err
		}
	}
	return -1, nil
}
