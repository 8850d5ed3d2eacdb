package directory

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
)

// voterSets is the different sets of stores that vote in some range. They are few, however many the ranges.
type voterSets struct {
	// routes counts those that have each set, which is its stores in order, as varints.
	routes map[string]int
	// listed is nil if a set has come or gone since it was made.
	listed *seampb.VoterSets
}

// count notes that a route has come or gone. One whose voters are changing has two sets.
func (v *voterSets) count(route *seampb.Route, delta int) {
	for _, votes := range [...]func(*seampb.Member) bool{(*seampb.Member).VotedBefore, (*seampb.Member).VotesAfter} {
		var stores []uint64
		for _, m := range route.Range.Members {
			if votes(m) {
				stores = append(stores, m.Store)
			}
		}
		if len(stores) == 0 {
			continue
		}
		slices.Sort(stores)
		var set []byte
		for _, store := range stores {
			set = binary.AppendUvarint(set, store)
		}
		switch n := v.routes[string(set)] + delta; n {
		case 0:
			delete(v.routes, string(set))
			v.listed = nil
		case delta:
			v.listed = nil
			fallthrough
		default:
			v.routes[string(set)] = n
		}
	}
}

// VoterSets returns each set of stores that votes in some range, once. It must not be changed.
func (t *Table) VoterSets() *seampb.VoterSets {
	t.mu.Lock()
	defer t.mu.Unlock()
	v := &t.voters
	if v.listed == nil {
		v.listed = new(seampb.VoterSets)
		for _, encoded := range slices.Sorted(maps.Keys(v.routes)) {
			set := new(seampb.VoterSet)
			for rest := []byte(encoded); len(rest) > 0; {
				store, size := binary.Uvarint(rest)
				set.Stores, rest = append(set.Stores, store), rest[size:]
			}
			v.listed.Sets, v.listed.Digest = append(v.listed.Sets, set), v.listed.Digest+xxhash.Sum64String(encoded)
		}
	}
	return v.listed
}
