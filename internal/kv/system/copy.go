package system

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// The records that every node polls for.
const (
	SettingsKey = "settings"
	PinsKey     = "pins"
	// CompactedKey has a revision as a varint.
	CompactedKey = "compacted"
	// RestoredKey exists once a restore has cleared every range.
	RestoredKey = "restored"
)

// UsedKey exists once some store has held data that no restore gave it. It outlasts that data.
const UsedKey = "used"

// pollsPerSecond bounds what all the nodes together ask of the first range's leader.
const pollsPerSecond = 200

// PollEvery is how often each of so many nodes renews its copy. A short history needs a recent one (Copy.Spares).
func PollEvery(nodes int, historyKeep time.Duration) time.Duration {
	return max(min(historyKeep/4, time.Second), time.Duration(nodes)*time.Second/pollsPerSecond)
}

// FreshFor is how long a copy counts as fresh. It allows for one poll that is lost.
func FreshFor(nodes int) time.Duration { return 2*PollEvery(nodes, time.Hour) + time.Second }

// A Copy is the settings, the policies and the pins as they were at one moment. It is never modified.
// The zero Copy knows nothing, and so lets nothing be collected.
type Copy struct {
	Records  Records
	Settings []string
	Policies Policies
	Pins     []*seampb.Pin
	Cursors  Cursors
	// CursorLog is nil until a cursor is changed at cluster version 5.
	CursorLog *seampb.CursorLog
	Horizon   int64
	Backups   []*seampb.BackupJob
	// Lacking keeps the history that backups have had to leave for later.
	Lacking Cursors
	// Ages is read through [Marks].
	Ages *seampb.Ages
	// Compacted is the revision before which the etcd API serves no history.
	Compacted int64
	// Restored says that a replica which knows of no restore has missed one.
	Restored bool
	// Replaced says that another cluster has replaced this one.
	Replaced bool
	// Standby is nil unless the cluster is one, or has been.
	Standby *seampb.Standby
	// AskedAt is when the node asked for it, by the cluster's clock. It is fresh until FreshUntil.
	AskedAt, FreshUntil int64
	// AskedAfter is a time of the store's monotonic clock. The copy has every change that was made before then.
	AskedAfter time.Duration
	// Replicas is the setting that goes with its policies.
	Replicas int
}

// Decode returns a copy that is not fresh.
func Decode(r Records) (*Copy, error) {
	var (
		settings seampb.ClusterSettings
		policies seampb.Policies
		pins     seampb.Pins
		backups  seampb.BackupJobs
		ages     seampb.Ages
	)
	if err := errors.Join(settings.UnmarshalVT(r.Get(SettingsKey)), policies.UnmarshalVT(r.Get(PoliciesKey)), pins.UnmarshalVT(r.Get(PinsKey)),
		backups.UnmarshalVT(r.Get(BackupsKey)), ages.UnmarshalVT(r.Get(AgesKey))); err != nil {
		return nil, err
	}
	compacted, _ := binary.Varint(r.Get(CompactedKey))
	c := &Copy{
		Records: r, Settings: settings.Assignments, Policies: policies.Policies, Pins: pins.Pins, Cursors: pins.Cursors, CursorLog: pins.CursorLog, Horizon: pins.Horizon, Backups: backups.Jobs,
		Ages: &ages, Compacted: compacted, Restored: r.Get(RestoredKey) != nil,
		Replaced: r.Get(ReplacedKey) != nil || slices.ContainsFunc(backups.Jobs, (*seampb.BackupJob).GetReplaced),
	}
	c.Lacking = c.lacking()
	if record := r.Get(StandbyKey); record != nil {
		c.Standby = new(seampb.Standby)
		if err := c.Standby.UnmarshalVT(record); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// Compact returns the update that raises Compacted to a revision, or nil if it is no lower.
func (c *Copy) Compact(revision int64) *seampb.SystemUpdate {
	if revision <= c.Compacted {
		return nil
	}
	return &seampb.SystemUpdate{Puts: []*seampb.SystemUpdate_Put{c.Records.Replace(CompactedKey, binary.AppendVarint(nil, revision))}}
}

// Fresh takes the cluster's clock, and whether the store is sure of it.
func (c *Copy) Fresh(now int64, sure bool) bool { return sure && now < c.FreshUntil }
