package etcdapi

import "testing"

func TestBudgetRefusesOnlyLargeCallsAndOnlyBecauseOfOthers(t *testing.T) {
	b := &budget{limit: 1 << 20}
	huge, small, large := claim{budget: b}, claim{budget: b}, claim{budget: b}
	if huge.resize(4<<20) != nil || small.resize(smallCall) != nil || large.resize(smallCall+1) == nil {
		t.Error("the wrong calls were refused")
	}
	huge.release()
	if err := large.resize(1 << 20); err != nil {
		t.Error(err)
	}
	small.release()
	if large.release(); b.used.Load() != 0 {
		t.Errorf("%d bytes are still counted", b.used.Load())
	}
}
