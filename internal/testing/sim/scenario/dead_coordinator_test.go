package scenario

import (
	"strings"
	"testing"
)

// R33. For a while after one long sync, a leader allows three such for an entry. A reminder needs no disk, so it does not wait for that.
func TestDeadCoordinatorIsFoundAsSoonAfterALongSync(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "split h", "transfer a A", "transfer h B", "settle", "txn put a 1 put h 1", "run 5s")
	do(t, s, "stall a A log", "stall b B log", "stall c C log", "begin write put z 1", "run 260ms", "release a", "release b", "release c")
	if got := do(t, s, "delay commit X commit", "begin X txn put a 2 put h 2", "until-held commit", "kill X", "locks h p"); !strings.Contains(got, " h") {
		t.Fatalf("h is not held: %s", got)
	}
	waited := 0
	for ; do(t, s, "locks h p") != "locks:\n"; waited += 10 {
		do(t, s, "run 10ms")
	}
	if waited > 200 {
		t.Errorf("the lock stayed for %d ms", waited)
	}
}
