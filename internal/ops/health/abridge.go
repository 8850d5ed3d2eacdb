package health

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// namedAtMost is how many of the ranges that have one ailment a store names, besides one for each set of voters.
const namedAtMost = 32

// Abridge bounds the troubles that Look has made of some replicas, since every node hears them. Their size then
// depends on how many sets of voters the store is in, which placement keeps few, and not on its ranges.
func Abridge(troubles []*seampb.Trouble, replicas []*seampb.ReplicaInfo) []*seampb.Trouble {
	var all, named []symptom
	for _, t := range troubles {
		for _, id := range t.Ranges {
			all = append(all, symptom{kind: t.Kind, other: t.Other, term: t.Term, rangeID: id})
		}
	}
	if len(all) <= namedAtMost {
		return troubles
	}
	slices.SortFunc(all, func(a, b symptom) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.other, b.other), cmp.Compare(a.rangeID, b.rangeID))
	})
	descriptors := make(map[uint64]*seampb.Descriptor, len(replicas))
	for _, info := range replicas {
		descriptors[info.Route.GetRange().GetId()] = info.Route.GetRange()
	}
	var counted []*seampb.Trouble
	var byVoters map[voterSet]*seampb.Trouble
	room := 0
	for i, s := range all {
		if i == 0 || s.kind != all[i-1].kind || s.other != all[i-1].other {
			byVoters, room = map[voterSet]*seampb.Trouble{}, namedAtMost
		}
		switch voters := votersOf(descriptors[s.rangeID]); {
		case room > 0:
			named, room = append(named, s), room-1
		case voters == "": // an empty replica is like no other, and its leader tells of it
		case byVoters[voters] != nil:
			byVoters[voters].Alike++
		default:
			byVoters[voters] = &seampb.Trouble{Kind: s.kind, Other: s.other, Term: s.term, Ranges: []uint64{s.rangeID}}
			counted = append(counted, byVoters[voters])
		}
	}
	return append(gather(named), counted...)
}

// A voterSet is the stores that vote in a range.
type voterSet string

func votersOf(d *seampb.Descriptor) voterSet {
	stores := d.Voters()
	slices.Sort(stores)
	set := make([]byte, 0, 64)
	for _, store := range stores {
		set = binary.LittleEndian.AppendUint64(set, store)
	}
	return voterSet(set)
}
