package consistency

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/wire"
)

type idleGroup struct{ Group }

func (idleGroup) Applied() rangestate.Position { return rangestate.Position{} }

type idleOwner struct{ Owner }

func (idleOwner) CollectIfObsolete() {}

// testifying returns the handover of a live replica that has begun to compare all keys.
func testifying() (*Handover, *testimony) {
	var gate lifecycle.Gate
	gate.Become(lifecycle.Installing)
	gate.Become(lifecycle.Live)
	_, h := New(Config{Group: idleGroup{}, Owner: idleOwner{}, Gate: &gate})
	h.comparer.testimony = &testimony{custodians: map[string][]*wire.Custody{}}
	return h, h.testimony()
}

func nameSources(h *Handover, span keys.Span, stores ...uint64) {
	for _, store := range stores {
		h.takeSources(&wire.Custody{Start: span.Start, End: span.End, Sources: []uint64{store}})
	}
}

// This takes a tenth of a second, and minutes if the answers are searched.
func TestWorkForMissedSplitsGrowsOnlyWithTheirNumber(t *testing.T) {
	h, testimony := testifying()
	began := time.Now()
	for i := range 100_000 {
		span := keys.Span{Start: fmt.Appendf(nil, "%06d", i), End: fmt.Appendf(nil, "%06d", i+1)}
		if nameSources(h, span, 2, 3); !testimony.hasTwoOpinions(span) {
			t.Fatalf("two answers for %s were not enough", span)
		}
		if time.Since(began) > time.Minute {
			t.Fatalf("%d ranges took a minute", i)
		}
	}
}

func TestSecondOpinionEndsAComparisonThatHasBegun(t *testing.T) {
	h, testimony := testifying()
	span := keys.Span{Start: []byte("a"), End: []byte("z")}
	nameSources(h, span, 2, 2)
	if testimony.passTo([]byte("m")); testimony.hasTwoOpinions(span) {
		t.Error("one voter counted twice")
	}
	if nameSources(h, span, 3); !testimony.hasTwoOpinions(span) {
		t.Error("the rest of the range is still to be compared")
	}
}
