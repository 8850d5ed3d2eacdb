package pagecache

import "testing"

func TestOneReadThatHangsIsNoticedAmongOthers(t *testing.T) {
	var w Watch
	poll := func(times int) (waited int) {
		for range times {
			busy := w.begin()
			waited = w.Poll()
			busy.Add(-1)
		}
		return waited
	}
	if waited := poll(10); waited != 0 {
		t.Errorf("every read ends, and one is said to have waited for %d polls", waited)
	}
	hung := w.begin()
	if waited := poll(10); waited != 9 {
		t.Errorf("a read has hung, and is said to have waited for %d polls", waited)
	}
	if hung.Add(-1); poll(2) != 0 {
		t.Error("a read that has ended is still said to wait")
	}
}
