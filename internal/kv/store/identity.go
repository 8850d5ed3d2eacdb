package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/seamkv/seam/internal/kv/legacy"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// format is the version of the store's records and log entries.
const format = 15

var identityKey = []byte("identity")

// readIdentity returns an empty identity for a new store.
func readIdentity(engine *mvcc.Engine) (*wire.Identity, error) {
	identity := &wire.Identity{}
	return identity, engine.ScanMeta(identityKey, func(_, value []byte) error {
		switch err := identity.UnmarshalVT(value); {
		case err != nil, identity.Store == 0:
			return fmt.Errorf("%w: its identity is unreadable", ErrUndecodable)
		case identity.Format != format && identity.Format != legacy.Format:
			return fmt.Errorf("%w: it has format %d, and this version reads only %d and %d", ErrOtherFormat, identity.Format, legacy.Format, format)
		}
		return nil
	})
}

// establishIdentity names a new store, and decides whether an old one goes on in
// the same incarnation. It also syncs the engine, so all that is loaded is durable.
func (s *opening) establishIdentity(identity *wire.Identity, cfg Config, random *rand.Rand) (err error) {
	isNew, unproven, syncCounterOf := identity.Store == 0, cfg.Unproven, cfg.SyncCounter
	if isNew {
		if len(s.env.Log.Ranges()) > 0 {
			return fmt.Errorf("%w: it has a log but no state", ErrCorrupt)
		}
		identity.Format, identity.Store = format, 1+random.Uint64N(1<<53-1) // exact in JSON
		identity.Incarnation = identity.Store
	}
	var incarnation, sequence uint64
	if syncCounterOf != nil {
		if s.syncCounter, err = syncCounterOf(identity.Store); err != nil {
			return err
		}
	}
	if s.syncCounter != nil {
		incarnation, sequence = s.syncCounter.Load()
		s.env.Marks, _ = s.syncCounter.(storeenv.Marks)
	}
	held := s.env.Log.Sequence()
	if f := cfg.Farewell; f != nil && f.Incarnation == identity.Incarnation && f.Syncs >= sequence { // unless a later run has counted further
		incarnation, sequence = f.Incarnation, f.Syncs
	}
	resumes := !unproven && incarnation == identity.Incarnation && held >= sequence
	if s.mendedEnd != nil && incarnation != 0 && held <= sequence { // the sync counter shows that no power was lost, and that the last sync ended
		s.noteDamage(s.mendedEnd)
	} else if s.mendedEnd != nil {
		s.env.Logger.Warn("the end of the log was torn, and nothing is lost", "err", s.mendedEnd)
	}
	if s.rewound = s.judgeDisk(identity, held, incarnation, sequence, resumes); s.rewound {
		identity.RewoundAt = max(held, 1)
	}
	if !isNew && (unproven || incarnation != identity.Incarnation || sequence > held) {
		identity.Past = slices.Insert(identity.Past, 0, &wire.Reach{Incarnation: identity.Incarnation, Syncs: max(held, 1)})
		identity.Incarnation = random.Uint64() | 1<<63
		s.env.Logger.Info("nothing shows that this disk is current, so it counts in full only once its ranges have recorded the restart")
	}
	s.env.Store, s.env.Incarnation, s.syncsAtOpen = identity.Store, identity.Incarnation, held
	s.past, s.rewoundAt, s.founded, s.env.Rebuilt = identity.Past, identity.RewoundAt, identity.Founded, identity.Rebuilt

	if err := s.saveIdentity(identity); err != nil {
		return err
	}
	s.testify(held)
	return nil
}

// testify must come after a sync of the log, and before any message that depends on it.
func (s *Store) testify(sequence uint64) {
	if s.syncCounter != nil {
		s.syncCounter.Store(s.env.Incarnation, sequence)
	}
}

// raiseFormat takes one step of the engine's, so a crash leaves either format.
func (s *opening) raiseFormat(identity *wire.Identity, lineage []uint64) error {
	if identity.Format != legacy.Format {
		return nil
	}
	s.env.Logger.Info("upgrading the store's format", "from", identity.Format, "to", format)
	b := s.env.Engine.NewBatch()
	rebuilt, err := legacy.Adopt(s.env.Engine, b, lineage)
	identity.Format, identity.Rebuilt = format, rebuilt
	if err := errors.Join(err, putIdentity(b, identity)); err != nil {
		return err
	}
	return b.Commit()
}

// saveIdentity syncs the engine.
func (s *Store) saveIdentity(identity *wire.Identity) error {
	b := s.env.Engine.NewBatch()
	if err := putIdentity(b, identity); err != nil {
		return err
	}
	if err := b.Commit(); err != nil {
		return err
	}
	return s.env.Engine.Sync()
}

func putIdentity(b *mvcc.Batch, identity *wire.Identity) error {
	record, err := identity.MarshalVT()
	if err == nil {
		b.SetMeta(identityKey, record)
	}
	return err
}
