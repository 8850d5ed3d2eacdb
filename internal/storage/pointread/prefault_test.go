package pointread

import (
	"testing"

	"github.com/seamkv/seam/internal/base/hugepage"
)

func TestRingIsFaultedInAheadOfItsUseButNotFarAhead(t *testing.T) {
	const offset = 12345
	for _, pace := range []uint64{20 << 10, 1 << 20, 10 << 20} {
		shards, _ := makeShards(1, 256<<20)
		s, claimed := &shards[0], 0
		for used := pace; used < 128<<20; used += pace {
			s.end += pace
			if claimed > 0 && used > s.prepared {
				t.Fatalf("at a pace of %d, %d bytes are used and only %d are ready", pace, used, s.prepared)
			}
			claimed += len(s.claimAhead(offset))
			if uint64(claimed) > used+callsAhead*pace+2*hugepage.Size {
				t.Fatalf("at a pace of %d, %d bytes were faulted in for %d", pace, claimed, used)
			}
			if used > hugepage.Size && (offset+s.prepared)%hugepage.Size != 0 {
				t.Fatalf("at a pace of %d, a step ends at %d, within a huge page", pace, s.prepared)
			}
		}
	}
}
