package store

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/controller"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// The store saves some records, to start with them. It need not save the pins: until its
// first poll it collects nothing, and serves all the history that it has.
var savedRecords = []savedRecord{
	{system.SettingsKey, []byte("settings")}, {system.PoliciesKey, []byte("span policies")}, {system.RestoredKey, []byte("superseded by a restore")},
	{system.ReplacedKey, []byte("superseded by another cluster")},
}

type savedRecord struct {
	key string
	// under is its key in the engine, where many first letters are taken.
	under []byte
}

// longestHorizonStep bounds how far the horizon lags. Each step is an entry in the first range's log.
const longestHorizonStep = 5 * time.Second

func savedSystem(engine *mvcc.Engine) (records system.Records, _ error) {
	for _, r := range savedRecords {
		if err := engine.ScanMeta(r.under, func(_, value []byte) error {
			records = append(records, &seampb.SystemRecord{Key: r.key, Value: bytes.Clone(value)})
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// loadSystem puts the saved records in force.
func (s *opening) loadSystem() error {
	records, err := savedSystem(s.env.Engine)
	if err != nil {
		return err
	}
	saved, err := system.Decode(records)
	if err != nil {
		return fmt.Errorf("%w: its copy of the settings and policies is unreadable", ErrUndecodable)
	}
	s.env.System.Copy.Store(saved)
	s.env.SetSettings(new(s.ownSettings.Over(saved.Settings)))
	return nil
}

// SystemPoll returns what to ask the first range's leader next. The answer is for AdoptSystem.
// The horizon rises only when a leader needs that, so an idle cluster logs nothing.
// Its update comes to nothing if the pins have changed since the last answer, and the next poll then has it again.
func (s *Store) SystemPoll() *seampb.SystemOp {
	s.env.System.PollBegan.Store(int64(s.runtime.Mono()))
	c, keep := s.System(), controller.HistoryKept(s.Settings())
	if s.env.Versions.MayWrite(version.Five) {
		c = c.WithCursorLog()
	}
	horizon := s.env.Peers.Expired(keep)
	if c.GCLimit() < c.Horizon || horizon < c.Horizon+int64(min(keep/20, longestHorizonStep)) || !s.env.System.HorizonWanted.Load() {
		horizon = 0
	}
	return &seampb.SystemOp{Update: c.Upkeep(horizon, s.env.Peers.Expired), Prefixes: []string{system.SettingsKey, system.PoliciesKey, system.PinsKey, system.BackupsKey, system.AgesKey, system.CompactedKey, system.RestoredKey, system.StandbyKey}}
}

// AdoptSystem takes the answer to the last SystemPoll, which was sent at a time of the cluster's clock.
// It may wait for the disk. Calls must not overlap.
func (s *Store) AdoptSystem(records system.Records, askedAt int64) error {
	c, err := system.Decode(records)
	if err != nil {
		return err
	}
	records = c.ToSave()
	c.Records = records
	c.AskedAt, c.FreshUntil = askedAt, askedAt+int64(system.FreshFor(s.Nodes()))
	old, inForce := s.System(), s.ownSettings.Over(c.Settings)
	c.AskedAfter, c.Replicas = time.Duration(s.env.System.PollBegan.Load()), int(inForce.Replicas)
	if c.Horizon > old.Horizon {
		s.env.System.HorizonWanted.Store(false)
	}
	changed := slices.ContainsFunc(savedRecords, func(r savedRecord) bool { return !bytes.Equal(records.Get(r.key), old.Records.Get(r.key)) })
	if changed {
		defer s.control.Post(func() { s.visitAll((*replica.Replica).Unquiesce) })
	}
	defer s.env.System.Copy.Store(c) // after the settings, since a fresh copy vouches for them
	if !changed {
		return nil
	}
	s.env.SetSettings(&inForce)
	s.env.Peers.AvoidWhenSlower(inForce.NodeSlowFactor)
	s.env.Pacing.Adjust(&inForce, s.runtime.Mono())
	s.control.Post(func() { s.control.sender.SetOptions(s.senderOptions(0)) })
	s.env.Logger.Info("the cluster's settings have changed", "settings", c.Settings, "policies", len(c.Policies))

	b := s.env.Engine.NewBatch()
	for _, r := range savedRecords {
		if record := records.Get(r.key); record != nil {
			b.SetMeta(r.under, record)
		} else {
			b.DeleteMeta(r.under)
		}
	}
	if err = b.Commit(); err == nil {
		err = s.env.Engine.Sync()
	}
	if err != nil {
		s.fail(err)
	}
	return err
}

// KeptByCursors returns about how many bytes of the store's history each cursor keeps. A range's go to the one that is furthest behind,
// unless history.keep, a pin or a backup would keep them anyway.
func (s *Store) KeptByCursors() map[*seampb.Cursor]int64 {
	c, kept := s.System(), map[*seampb.Cursor]int64{}
	behind := c.CursorsBehind(s.env.Peers.Expired(controller.HistoryKept(s.Settings())))
	if len(behind) == 0 {
		return nil
	}
	for r := range replica.Prefetched(s.index.unordered()) {
		if v := r.View(); v.State.HasData() {
			if cursor := behind.Oldest(v.Span); cursor != nil && cursor.Timestamp < c.Lacking.Limit(v.Span) {
				kept[cursor] += v.Sizes().History
			}
		}
	}
	return kept
}

// System returns the store's copy of the system keyspace.
func (s *Store) System() *system.Copy { return s.env.System.Copy.Load() }

// Used reports whether the store has held data since it opened, other than a restore's.
func (s *Store) Used() bool { return s.env.Used.Load() }

// SystemStale reports whether polls have lately failed.
func (s *Store) SystemStale() bool { return s.env.SystemStale() }

// Settings returns those in force.
func (s *Store) Settings() *settings.Settings { return s.env.Settings() }

// Nodes is the size of the cluster, as far as the store knows.
func (s *Store) Nodes() int { return s.env.Cluster().Len() }

// Cluster is what the store has heard of the others.
func (s *Store) Cluster() *placement.Cluster { return s.env.Cluster() }
