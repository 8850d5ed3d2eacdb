package quorum

import (
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// parse reads one field for each member. The first letter is its role: v for a voter,
// l for a learner, + for one joining and - for one leaving. The second is its word:
// F counts in full, u is from an unrecorded incarnation, a dot is silence, and x is a
// store that is gone.
func parse(text string) (c *Config, words []Word, gone Set) {
	desc := &seampb.Descriptor{}
	for i, field := range strings.Fields(text) {
		id := uint64(i + 1)
		desc.Members = append(desc.Members, &seampb.Member{Store: id, Replica: id, Learner: field[0] == 'l', Joining: field[0] == '+', Leaving: field[0] == '-'})
		switch field[1] {
		case 'F':
			words = append(words, Word{Replica: id, Incarnation: 1})
		case 'u':
			words = append(words, Word{Replica: id, Incarnation: 2})
		case 'x':
			gone |= At(i)
		}
	}
	return New(desc, func(uint64) uint64 { return 1 }), words, gone
}

func TestCount(t *testing.T) {
	for members, want := range map[string]Verdict{
		"":            Short,
		"vF vF v.":    Enough,
		"vF vu v.":    Short,
		"vu vu vu":    Enough,
		"vF v. v. lF": Short,
		"vF vu vx":    Short,
		"vF vF vx":    Enough,
		"vu vx vx":    Short,
		"vF":          Enough,
		"vu":          IfSurveyed,
		"vu vu":       Enough,
		"vF vx":       Short,
		"vF vF -. +.": Enough,
		"vF v. -F +.": Short,
		"vF v. -. +F": Short,
		"vF v. -F +F": Enough,
		"vu vF +.":    Short,
		"vF vu -x +F": Short,
		"vF vF -x":    Enough,
		"vF vu -x":    Short,
		"vF vu lx":    Enough,

		"vF vF vF v. v.": Enough,
		"vF vF vu vu v.": Short,
		"vF vF vu vu vx": IfSurveyed,
		"vF vF vu vx vx": Short,
		"vu vu vu vu vu": Enough,
	} {
		c, words, gone := parse(members)
		if got := c.Count(words, 0, gone); got != want {
			t.Errorf("%q: got %v, want %v", members, got, want)
		}
	}
}

// This is why a wide quorum may count a store that has forgotten everything.
func TestWideQuorumSharesTwoStoresWithEveryMajority(t *testing.T) {
	for voters := 1; voters <= 5; voters++ {
		half := At(voters) - 1
		for a := range half + 1 {
			for b := range half + 1 {
				if a.Len() >= wide(half) && b.Len() >= majority(half) && (a&b).Len() < 2 {
					t.Fatalf("of %d voters, %b and %b", voters, a, b)
				}
			}
		}
	}
}

// A write was committed by some majority. Some unrecorded voters have since forgotten it, and some voters are gone.
func TestNoQuorumMissesAWriteWhileAMajorityOfDisksSurvives(t *testing.T) {
	for voters := 2; voters <= 5; voters++ {
		half := At(voters) - 1
		for sets := range At(4 * voters) {
			holders, forgetful, gone, heard := sets&half, sets>>voters&half, sets>>(2*voters)&half, sets>>(3*voters)
			if holders.Len() < majority(half) || heard&gone != 0 || heard&holders&^forgetful != 0 {
				continue
			}
			promised := forgetful.Len() <= 1 || (half&^forgetful&^gone).Len() >= majority(half)
			if promised && countHalf(half, heard, heard&^forgetful, gone) != Short {
				t.Fatalf("of %d voters, %b miss a write of %b, with %b forgetful and %b gone", voters, heard, holders, forgetful, gone)
			}
		}
	}
}
