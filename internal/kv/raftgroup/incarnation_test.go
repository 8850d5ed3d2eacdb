package raftgroup

import (
	"testing"

	"github.com/seamkv/seam/internal/kv/wire"
)

// Two copies of one disk may both be running. The record of the second can be committed
// without this replica hearing so, and the first must not elect it behind the second's back (R19).
func TestIncarnationCountsOnlyWhileNoOtherIsLogged(t *testing.T) {
	g, _ := runningGroup(t)
	const first, second = 1, 2
	record := &wire.Incarnations{}
	record.Set(g.id, second)
	logAtTwo := func(data []byte) {
		g.noteAppended(2, 2, [][]byte{data})
	}
	expect := func(when string, firstCounts, secondCounts bool) {
		if c := g.Members(); c.Full(g.id, first) != firstCounts || c.Full(g.id, second) != secondCounts {
			t.Errorf("%s, the members are %+v", when, c.Members)
		}
	}
	expect("at first", true, false)
	logAtTwo(wire.EncodeAfter(changeTag, &wire.Change{Record: record}))
	expect("with the record logged", false, false)
	logAtTwo(nil)
	expect("with the record overwritten", true, false)
	g.SetState(g.state.Apply(&wire.Change{Record: record}, g.applied))
	expect("with the record applied", false, true)
}
