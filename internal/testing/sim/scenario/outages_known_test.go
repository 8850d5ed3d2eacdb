//go:build knownbugs && !race

package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Its callers never wait for their answers, so no ration slows them.
func TestSlowSnapshotIsOfUseThoughWritesWouldFillTheLogsMeanwhile(t *testing.T) {
	if knownbug.Shows(t, "writes-outrun-a-snapshot") {
		return
	}
	expectToCatchUp(t, 4*time.Second)
}

// C has room for the range once, but not beside its old copy.
func TestVoterWithNoRoomForASnapshotCatchesUpWithNowhereToGo(t *testing.T) {
	if knownbug.Shows(t, "voter-without-room-stays-behind") {
		return
	}
	const disk = 2 << 20
	config := Config()
	config.Settings.LogMaxEntries = 4
	s := start(t, config)
	do(t, s, "transfer a A", "fill a e 4000", "settle", "crash C kill", "fill a e 4000", "run 5s", "start C")
	s.Nodes[2].Store().SetFree(storeenv.Reserve(disk), disk)
	if do(t, s, "run 1m", "put a 1"); levelRanges(s, s.Nodes[2]) != 1 {
		t.Errorf("C stays behind:\n%s", s.Status())
	}
}

// The left half has C and D, a majority. The right half has lost A and B.
func TestLeftHalfServesThoughAVoterMissedTheSplitOfALostRightHalf(t *testing.T) {
	if knownbug.Shows(t, "neighbor-waits-for-lost-range") {
		return
	}
	config := Config()
	config.Settings.LogMaxEntries = 8
	s := start(t, config)
	do(t, s, "transfer a A", "put x 7", "join", "settle", "partition away C A,B,D", "split g", "fill b e 10")
	do(t, s, "drop right >D (r2|snapshot.*r2)", "leave B", "run 20s", "crash A,B kill", "release away right", "run 20s")
	if got := do(t, s, "put a 1"); strings.Contains(got, "a: ") {
		t.Errorf("%s%s", got, s.Status())
	}
}

func TestSurvivorAnswersARecentReadAfterFiveSeconds(t *testing.T) {
	if knownbug.Shows(t, "survivor-refuses-recent-reads") {
		return
	}
	if got := do(t, startWithASurvivor(t), "run 5s", "on C get a recent"); got != "a=1\n" {
		t.Errorf("it answered %s", got)
	}
}
