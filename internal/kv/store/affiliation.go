package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/seamkv/seam/internal/kv/wire"
)

var (
	// ErrForeign means that the store belongs to another cluster than its folder.
	ErrForeign = errors.New("the store is from another cluster")
	// ErrOrphaned means that nothing shows the store's data to belong where its node is going.
	ErrOrphaned = errors.New("the store cannot be matched to its cluster")
)

// UnboundError is the ErrOrphaned of a store whose folder names no cluster.
type UnboundError struct {
	// Cluster is the store's own.
	Cluster string
}

func (e *UnboundError) Error() string {
	return fmt.Sprintf("%v, %s: the file that names the cluster is damaged or missing", ErrOrphaned, e.Cluster)
}

func (e *UnboundError) Unwrap() error { return ErrOrphaned }

// Affiliation is whose data a store holds.
type Affiliation struct {
	// Cluster is empty for a store that has joined none.
	Cluster string
	// History tells apart what grew from different copies of the founder's disk.
	// In Config, 0 accepts any.
	History uint64
	// Lineage lists the recoveries in place that an older version of Seam put the cluster through. It never grows.
	Lineage []uint64
}

// checkAffiliation comes before anything is loaded: a store's descriptors are proof
// (R7), but only among those that share its cluster and its history.
func (s *opening) checkAffiliation(identity *wire.Identity, want Affiliation) error {
	err := affiliated(identity, want)
	if err == nil {
		s.env.Directory.Confine(identity.Cluster)
	}
	return err
}

func affiliated(identity *wire.Identity, want Affiliation) error {
	switch {
	case identity.Cluster == "":
	case want.Cluster == "":
		return &UnboundError{identity.Cluster}
	case identity.Cluster != want.Cluster:
		return fmt.Errorf("%w: it belongs to %s, and the folder around it to %s", ErrForeign, identity.Cluster, want.Cluster)
	case want.History != 0 && identity.History != want.History:
		return fmt.Errorf("%w: it grew from an old copy of the founder's disk", ErrOrphaned)
	case !slices.Equal(identity.Lineage, want.Lineage[:min(len(identity.Lineage), len(want.Lineage))]):
		return fmt.Errorf("%w: it has been through a recovery that the folder around it has not", ErrOrphaned)
	}
	return nil
}

// Affiliate durably makes the store part of a cluster. It must come before Bootstrap,
// and before any batch is received.
func (s *Store) Affiliate(a Affiliation) error {
	s.world.Lock()
	defer s.world.Unlock()
	identity, err := readIdentity(s.env.Engine)
	switch {
	case err != nil, a.Cluster == identity.Cluster && a.History == identity.History && slices.Equal(a.Lineage, identity.Lineage):
		return err
	case identity.Cluster == "":
		s.env.Directory.Confine(a.Cluster)
	case identity.Cluster != a.Cluster:
		return fmt.Errorf("%w: it belongs to %s, not %s", ErrForeign, identity.Cluster, a.Cluster)
	}
	identity.Cluster, identity.History, identity.Lineage = a.Cluster, a.History, a.Lineage
	return s.saveIdentity(identity)
}

// Boot is a random ID for this opening of the store.
func (s *Store) Boot() uint64 { return s.env.Boot }

// Syncs is how often the store's log has been synced, in all its incarnations.
func (s *Store) Syncs() uint64 { return s.env.Log.Sequence() }

// SyncsAtOpen is what Syncs was before the store began to run.
func (s *Store) SyncsAtOpen() uint64 { return s.syncsAtOpen }

// Restarted reports whether the store is past its first incarnation, as every copy is.
func (s *Store) Restarted() bool { return s.env.Incarnation != s.env.Store }

// Rewound reports whether the sync counter showed the disk to be an old copy.
func (s *Store) Rewound() bool { return s.rewound }

// RewoundAt is the syncs that the disk held when it was last Rewound, or 0.
func (s *Store) RewoundAt() uint64 { return s.rewoundAt }

// Past lists the incarnations that the disk has left, latest first, with the syncs that it held of each.
func (s *Store) Past() []*wire.Reach { return s.past }
