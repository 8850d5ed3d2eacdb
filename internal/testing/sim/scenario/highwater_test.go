package scenario

import "testing"

// The range moves from A to D, on the word of C's log, while C is behind in applying that. A and C then still take
// themselves for a majority, though B and D can acknowledge writes without them.
func TestStoreThatHasNotAppliedAMoveDoesNotVouchForItsMark(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Cold = true
	s := start(t, config)
	sure := func() bool {
		_, sure := s.Nodes[2].Store().HighWater()
		return sure
	}
	if do(t, s, "transfer a B", "put a 1", "settle"); !sure() {
		t.Fatal("C is not sure of its mark to begin with")
	}
	do(t, s, "evict cold C a d", "stall disk C fetch", "put a 2", "put c 2", "until-held disk", "hush quiet C 1")
	do(t, s, "crash A kill", "join", "retire A", `until D r1 .* live`, "run 1s")
	if logged := s.Nodes[2].Replica(1).LoggedMemberChanges; logged < 3 {
		t.Fatalf("C has %d changes to apply\n%s", logged, do(t, s, "status"))
	}
	if sure() {
		t.Error("C vouches for its mark, though it does not know who the range's voters are")
	}
	if do(t, s, "release cold disk quiet", "run 5s"); !sure() {
		t.Error("C has caught up, and is not sure of its mark")
	}
}
