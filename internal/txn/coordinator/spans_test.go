package coordinator

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestClaimThatGivesWayToKeysIsNotOvertakenByAnother(t *testing.T) {
	waiting := func(key string, end []byte, behind bool) *Transaction {
		own := new(Transaction)
		if err := own.Plan(&seampb.Txn{Then: []*seampb.Step{{Key: []byte(key), End: end}}}); err != nil {
			t.Fatal(err)
		}
		own.behind = behind
		return own
	}
	first, wide := waiting("a", []byte("c"), false), waiting("a", []byte("m"), true)
	younger, apart, key := waiting("d", []byte("f"), false), waiting("x", []byte("z"), false), waiting("b", nil, true)
	s := &session{active: []*Transaction{first, wide, younger, apart, key}}
	if s.alternate(); !slices.Equal(s.active, []*Transaction{first, apart, key, wide, younger}) {
		t.Errorf("the wide one is in place %d, and the younger in %d", slices.Index(s.active, wide), slices.Index(s.active, younger))
	}
}

func TestPassOverAQueueOfSpansIsNotQuadratic(t *testing.T) {
	s := new(session)
	wait := func(steps ...*seampb.Step) {
		own := new(Transaction)
		if err := own.Plan(&seampb.Txn{Then: steps}); err != nil {
			t.Fatal(err)
		}
		own.behind, s.active = true, append(s.active, own)
	}
	for i := range 500 {
		var spans []*seampb.Step
		for j := range 100 {
			spans = append(spans, &seampb.Step{Key: fmt.Appendf(nil, "%d/%d/a", j, i), End: fmt.Appendf(nil, "%d/%d/z", j, i)})
		}
		wait(spans...)
	}
	wait(&seampb.Step{Key: []byte("key")})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.alternate()
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 256<<20 {
		t.Errorf("one pass copied %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}
