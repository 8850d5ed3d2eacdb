package directory

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
)

// voterParts is how many parts the sets are compared in. While ranges move, two directories nearly always differ in a few sets.
const voterParts = 64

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
		stores := make([]uint64, 0, 8)
		for _, m := range route.Range.Members {
			if votes(m) {
				stores = append(stores, m.Store)
			}
		}
		if len(stores) == 0 {
			continue
		}
		slices.Sort(stores)
		set := make([]byte, 0, 8*binary.MaxVarintLen64)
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
		v.listed = &seampb.VoterSets{PartDigests: make([]uint64, voterParts)}
		for _, encoded := range slices.Sorted(maps.Keys(v.routes)) {
			hash := xxhash.Sum64String(encoded)
			set := &seampb.VoterSet{Part: uint32(hash % voterParts)}
			v.listed.PartDigests[set.Part] += hash
			for rest := []byte(encoded); len(rest) > 0; {
				store, size := binary.Uvarint(rest)
				set.Stores, rest = append(set.Stores, store), rest[size:]
			}
			v.listed.Sets, v.listed.Digest = append(v.listed.Sets, set), v.listed.Digest+hash
		}
	}
	return v.listed
}

// VoterSetsBeside leaves out the parts that have the given digests.
func (t *Table) VoterSetsBeside(known []uint64) *seampb.VoterSets {
	all := t.VoterSets()
	if len(known) != voterParts {
		return all
	}
	others := &seampb.VoterSets{Digest: all.Digest}
	for _, set := range all.Sets {
		if all.PartDigests[set.Part] != known[set.Part] {
			others.Sets = append(others.Sets, set)
		}
	}
	return others
}
