package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
)

// Trouble in one range's data stays there.
//
// Data that makes no sense may be found halfway through an entry, beside other ranges' changes.
// So the store stops, which drops all that, and is opened again with that one replica halted.
//
// A bad page of a table fails only the reads that need it. The store must be replaced, but
// it goes on voting while any range would lose its majority without it (R21). If an entry needs
// the page, the store is opened again likewise, but that replica is only paused, and still votes.
// A sector of a table that cannot be read stops the store, as the whole disk may only be away.
// Once that has proved to be lost, the store is opened again, and takes it for a bad page.

// damageNotice is how long a damaged store waits before it stops, so that two that are damaged at
// once hear of each other. It is only a help: stopping deletes nothing.
const damageNotice = 3 * time.Second

// ReplicaError is a failure that only one replica's data is to blame for. The store
// may be opened again with it among Config.Halted.
type ReplicaError struct {
	Range, Replica uint64
	Err            error
}

func (e *ReplicaError) Error() string { return fmt.Sprintf("range %d: %v", e.Range, e.Err) }
func (e *ReplicaError) Unwrap() error { return e.Err }

func senseless(err error) bool { return errors.Is(classify(err), ErrUndecodable) }

// blame returns a ReplicaError if the store's other replicas should outlive an error of this one.
func blame(r *replica.Replica, err error) error {
	if err != nil && (senseless(err) || pebble.IsCorruptionError(err)) {
		return &ReplicaError{r.RangeID(), r.ID(), err}
	}
	return err
}

// haltAgain halts or pauses the replicas that earlier runs failed on, before they start.
func (s *opening) haltAgain(failures []*ReplicaError) {
	for _, f := range failures {
		damaged := pebble.IsCorruptionError(f.Err)
		if damaged {
			s.noteDamage(f.Err)
		}
		switch r := s.index.get(f.Range); {
		case r == nil || r.ID() != f.Replica:
		case damaged:
			r.Raft().Config().Pause()
		default:
			r.Raft().Halt(r.Raft().Applied().Index+1, f.Err)
		}
	}
}

// readFailed takes the error of work that has changed nothing, and is given up.
func (s *Store) readFailed(err error) {
	switch {
	case pebble.IsCorruptionError(err):
		s.noteDamage(err)
	case senseless(err):
		s.env.Logger.Error("background work has met data that makes no sense", "err", err)
	default:
		s.fail(err)
	}
}

func (s *Store) failCall(c admission.Call, err error) {
	if r := s.index.holder(c.Request.Key()); r != nil && senseless(err) {
		s.fail(blame(r, err))
	} else {
		s.readFailed(err)
	}
	c.Refuse(seampb.Error_UNAVAILABLE, nil, seampb.WhyUnreadable)
}

func (s *Store) noteDamage(err error) {
	if s.damage.CompareAndSwap(nil, &err) {
		s.env.Logger.Error("the store is damaged, and will be replaced as soon as its ranges can do without it", "err", err)
	}
}

// logMended puts off judging the page at the log's end, which a power cut may garble on a sound disk.
func (s *opening) logMended(damage error, atEnd bool) {
	if atEnd {
		s.mendedEnd = damage
	} else {
		s.noteDamage(damage)
	}
}

// GiveUpHalted has the store replaced as a damaged one is, for the sake of a replica that has halted.
func (s *Store) GiveUpHalted() {
	s.noteDamage(fmt.Errorf("%w: a replica has halted, and its range has gone on", ErrUndecodable))
}

// Damaged reports whether the store only waits to be replaced. Its node must then say that
// it is draining, so that it leads nothing and gets no new replicas.
func (s *Store) Damaged() bool { return s.damage.Load() != nil }

// spared is the damage of a store that has stopped because no range needs it.
type spared struct{ error }

func (e spared) Unwrap() error { return e.error }

// StoppedEarly reports whether a bad page of a table has stopped a store that its ranges may still need.
// It may be opened again with that as Config.BadPage.
func StoppedEarly(err error) bool {
	return pebble.IsCorruptionError(err) && !errors.As(err, new(spared))
}

// stopIfSpared ends a damaged store that no range needs.
func (c *control) stopIfSpared() {
	s := c.store
	damage := s.damage.Load()
	if damage == nil {
		return
	}
	if c.damagedAt == 0 {
		c.damagedAt = c.now
	}
	if !c.needed() && c.now >= c.damagedAt+damageNotice && (s.spared == nil || s.spared()) {
		s.fail(spared{*damage})
	}
}

// needed reports whether a range might have no majority without this store, as far as heartbeats and gossip show.
// A range that has no other member has no way to do without it, and does not count.
func (c *control) needed() bool {
	s := c.store
	return slices.ContainsFunc(s.index.all(), func(r *replica.Replica) bool {
		v := r.View()
		if !v.State.HasData() || v.Halted != "" {
			return false
		}
		desc := v.Latest
		return len(desc.Members) > 1 && !desc.HasMajority(func(m *seampb.Member) bool { return m.Store != s.env.Store && c.canRelyOn(m.Store) })
	})
}

// canRelyOn lets the lower of two damaged stores go first, unless their nodes settle that.
func (c *control) canRelyOn(id uint64) bool {
	s := c.store
	store, known := s.env.Cluster().Store(id)
	return s.env.Peers.Health(id) > peers.Sick && known && store.Status == placement.Live && !(store.Draining && id < s.env.Store && s.spared == nil)
}
