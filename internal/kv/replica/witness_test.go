package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/wire"
)

func testifying(t *testing.T) (*Replica, *testimony) {
	r, _ := liveReplica(t)
	r.HasTestified(nil)
	return r, r.testimony()
}

func nameSources(r *Replica, span keys.Span, stores ...uint64) {
	for _, store := range stores {
		r.takeSources(&wire.Custody{Start: span.Start, End: span.End, Sources: []uint64{store}})
	}
}

// This takes a tenth of a second, and minutes if the answers are searched.
func TestWorkForMissedSplitsGrowsOnlyWithTheirNumber(t *testing.T) {
	r, testimony := testifying(t)
	began := time.Now()
	for i := range 100_000 {
		span := keys.Span{Start: fmt.Appendf(nil, "%06d", i), End: fmt.Appendf(nil, "%06d", i+1)}
		if nameSources(r, span, 2, 3); !testimony.hasTwoOpinions(span) {
			t.Fatalf("two answers for %s were not enough", span)
		}
		if time.Since(began) > time.Minute {
			t.Fatalf("%d ranges took a minute", i)
		}
	}
}

func TestSecondOpinionEndsAComparisonThatHasBegun(t *testing.T) {
	r, testimony := testifying(t)
	span := keys.Span{Start: []byte("a"), End: []byte("z")}
	nameSources(r, span, 2, 2)
	if testimony.passTo([]byte("m")); testimony.hasTwoOpinions(span) {
		t.Error("one voter counted twice")
	}
	if nameSources(r, span, 3); !testimony.hasTwoOpinions(span) {
		t.Error("the rest of the range is still to be compared")
	}
}
