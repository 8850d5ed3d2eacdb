package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

func TestSpaceLeftDoesNotFlap(t *testing.T) {
	const ample, full, exhausted = storeenv.Ample, storeenv.Full, storeenv.Exhausted
	const soon, later = roomLasts / 2, roomLasts
	type step struct {
		after   time.Duration
		free    uint64 // the reserve is 100
		lagging bool
		want    storeenv.Space
	}
	for name, steps := range map[string][]step{
		"a state ends only with a quarter to spare": {
			{later, 110, false, ample}, {later, 99, false, full}, {later, 110, false, full}, {later, 55, false, full},
			{later, 49, false, exhausted}, {later, 55, false, exhausted}, {later, 70, false, full}, {later, 130, false, ample},
		},
		"room is lost at once": {{0, 99, false, full}, {0, 49, false, exhausted}, {0, 11, false, storeenv.Spent}},
		"room that does not last does not count": {
			{0, 49, false, exhausted}, {soon, 70, false, exhausted}, {0, 49, false, exhausted}, {soon, 70, false, exhausted}, {soon, 70, false, full},
		},
		"a little room ends one state at a time": {
			{0, 49, false, exhausted}, {later, 399, false, full}, {soon, 399, false, full}, {soon, 399, false, ample},
		},
		"a store that lags stays full": {
			{0, 49, false, exhausted}, {later, 399, true, full}, {later, 399, true, full}, {soon, 399, false, full}, {soon, 399, false, ample},
		},
		"plenty of room counts at once": {{0, 49, false, exhausted}, {0, 400, true, ample}},
	} {
		var verdict spaceVerdict
		var now time.Time
		for i, s := range steps {
			now = now.Add(s.after)
			if verdict = spaceLeft(vfs.DiskUsage{AvailBytes: s.free, TotalBytes: 800}, verdict, s.lagging, now); verdict.Space != s.want {
				t.Errorf("%s: step %d gave %v, want %v", name, i, verdict.Space, s.want)
			}
		}
	}
}

func TestDamagedStoreIsNoReasonToDeleteWhatWasKept(t *testing.T) {
	sound := soundIn(placement.NewCluster([]placement.Store{{ID: 1}, {ID: 2, Draining: true}}))
	if !sound(1) || sound(2) || sound(3) {
		t.Errorf("a well, a damaged and an unknown store count as %v, %v and %v", sound(1), sound(2), sound(3))
	}
}

func TestTriesThatLeaveAWedgedEngineBehindAreFew(t *testing.T) {
	tries := 0
	for pause, spent := firstReopenPause, time.Duration(0); spent < 7*24*time.Hour; pause = nextPause(pause, mvcc.ErrWedged) {
		tries, spent = tries+1, spent+pause
	}
	if tries > 25 || nextPause(time.Hour, nil) != maxReopenPause {
		t.Errorf("%d tries in a week, and then a pause of %v", tries, nextPause(time.Hour, nil))
	}
}
