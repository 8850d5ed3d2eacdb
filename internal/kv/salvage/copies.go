package salvage

import (
	"slices"

	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The proof that a disk is an old copy may be spread over survivors that never met, so it is pooled.

type process struct{ store, incarnation uint64 }

// reaches has the most syncs that each process was heard to make.
type reaches map[process]uint64

func pool(survivors []*Survivor) reaches {
	reached := reaches{}
	for _, s := range survivors {
		for _, r := range s.Heard {
			of := process{r.Store, r.Incarnation}
			reached[of] = max(reached[of], r.Syncs)
		}
	}
	return reached
}

// outdated reports whether old copies were taken for sound, as the nodes would find if they could all talk (R19).
func (reached reaches) outdated(survivors []*Survivor) bool {
	refuted := func(r *wire.Reach) bool { return r.Syncs < reached[process{r.Store, r.Incarnation}] }
	mistaken, sole := map[uint64]bool{}, false
	for _, s := range survivors {
		for _, r := range s.Trusted {
			if refuted(r) {
				mistaken[r.Store] = true
			}
		}
		sole = sole || slices.ContainsFunc(s.TrustedAlone, refuted)
	}
	return quorum.Misled(len(mistaken), sole) || slices.ContainsFunc(survivors, (*Survivor).GetOutdated)
}

// OldCopies returns the stores whose disks are known to have been put back at some time.
func OldCopies(survivors []*Survivor) map[uint64]bool {
	reached, old := pool(survivors), map[uint64]bool{}
	for _, s := range survivors {
		old[s.Store] = s.RewoundAt > 0 || slices.ContainsFunc(s.Past, func(r *wire.Reach) bool { return r.Syncs < reached[process{s.Store, r.Incarnation}] })
	}
	return old
}
