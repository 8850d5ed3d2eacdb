package backupapi

// While nothing changes, a following job goes on reading from its latest manifest, and writes another ever more seldom.

import (
	"context"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/storage/backup"
)

// An empty manifest covers idleGrowth times as long as nothing had changed before it, up to longestIdle. It lets
// the times up to there be restored by name, and moves the pin.
const idleGrowth, longestIdle = 4, 10 * time.Minute

// A lastManifest ends at a time. Nothing has changed from changedAt to there.
type lastManifest struct {
	at, changedAt int64
	records       system.Records
}

func backedUp(c *system.Copy) system.Records {
	records := slices.Clone(c.Records)
	if i := slices.IndexFunc(records, func(record *seampb.SystemRecord) bool { return record.Key == system.PinsKey }); i >= 0 {
		records[i] = c.Readers()
	}
	return slices.DeleteFunc(records, func(record *seampb.SystemRecord) bool {
		return record == nil || slices.Contains(notBackedUp, record.Key)
	})
}

// followsQuietly returns the owner's last manifest, if the round begins there and has found no change of any key. The owner
// has then scheduled the round itself, and has not tried to write it before. So no manifest has its name.
func (r *round) followsQuietly() *lastManifest {
	last := r.chain.last.Load()
	if last == nil || last.at != r.name.Since || slices.ContainsFunc(r.spans, func(s *backup.Span) bool { return s.File != "" }) {
		return nil
	}
	return last
}

func (l *lastManifest) has(c *system.Copy) bool {
	return l != nil && slices.EqualFunc(l.records, backedUp(c), (*seampb.SystemRecord).EqualVT)
}

// pass ends a round that need write no manifest.
func (r *round) pass(ctx context.Context) (passed bool, _ error) {
	if !r.following || r.awaited || r.behind != 0 || r.chain.suspect.Load() {
		return false, nil
	}
	last := r.followsQuietly()
	if last == nil || r.name.Timestamp-last.at >= min(idleGrowth*(last.at-last.changedAt), int64(longestIdle)) {
		return false, nil
	}
	c, err := r.cfg.System.Read(ctx, "")
	if err != nil || !last.has(c) {
		return false, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state.passed = true
	return true, nil
}

// noteWriting comes before each try at a manifest.
func (r *round) noteWriting(c *system.Copy) {
	if r.name.Full() {
		return
	}
	next := &lastManifest{at: r.name.Timestamp, changedAt: r.name.Timestamp, records: backedUp(c)}
	if last := r.followsQuietly(); last.has(c) {
		next.changedAt = last.changedAt
	}
	r.chain.last.Store(next)
}
