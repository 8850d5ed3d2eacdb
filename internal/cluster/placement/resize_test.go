package placement

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/settings"
)

func TestWhoWantsToMerge(t *testing.T) {
	s := settings.Default()
	wait, long := s.RangeMergeAfter, 24*time.Hour
	for name, c := range map[string]struct {
		Usage
		willing, eager bool
	}{
		"small and cold":           {Usage{1, long, long, long}, true, true},
		"large and cold":           {Usage{s.RangeMinBytes, long, 0, long}, true, false},
		"only just small":          {Usage{1, long, wait - 1, long}, true, false},
		"only just split":          {Usage{0, wait - 1, long, long}, false, false},
		"in a dip of its traffic":  {Usage{1, long, long, busyMemory*wait - 1}, false, false},
		"empty, and lately busy":   {Usage{0, long, long, wait - 1}, false, false},
		"empty, and just cold":     {Usage{0, wait, wait, wait}, true, true},
		"with data, and just cold": {Usage{1, wait, wait, busyMemory * wait}, true, true},
	} {
		if why := c.Unwilling(&s); (why == "") != c.willing || c.Eager(&s) != c.eager {
			t.Errorf("%s: unwilling because %q, and eager: %t", name, why, c.Eager(&s))
		}
	}
}

func TestMergedRangeHasRoomToGrow(t *testing.T) {
	s := settings.Settings{RangeMaxBytes: 1000, SnapshotBudget: 1 << 20}
	for _, c := range []struct {
		left, right int64
		fits        bool
	}{{400, 350, true}, {400, 351, false}, {1000, 0, true}, {0, 1000, true}, {0, 1001, false}, {999, 1, false}} {
		if why := TooLarge(&s, Size{Live: c.left, Stored: c.left}, Size{Live: c.right, Stored: c.right}); (why == "") != c.fits {
			t.Errorf("%d and %d: %q", c.left, c.right, why)
		}
	}
}

func TestHistoryCapsAMerge(t *testing.T) {
	for _, c := range []struct {
		budget      int64
		left, right Size
		fits        bool
	}{
		{4000, Size{Stored: 1000}, Size{Stored: 1000}, true},
		{4000, Size{Stored: 1000}, Size{Stored: 1001}, false},
		{4000, Size{Live: 1, Stored: 1000}, Size{Stored: 500}, true},
		{4000, Size{Live: 1, Stored: 1000}, Size{Stored: 501}, false},
		{4000, Size{Live: 1, Stored: 2000}, Size{}, true},
		{1 << 30, Size{Stored: 32 << 20}, Size{Stored: 32 << 20}, true},
		{1 << 30, Size{Stored: 32 << 20}, Size{Stored: 32<<20 + 1}, false},
		{1 << 30, Size{Live: 500, Stored: 1 << 20}, Size{Records: 1000, Stored: 1000}, true},
		{1 << 30, Size{Live: 500, Stored: 1 << 20}, Size{Records: 1001, Stored: 1001}, false},
		{1000, Size{Stored: 250}, Size{Stored: 251}, false},
	} {
		s := settings.Settings{RangeMaxBytes: 1000, SnapshotBudget: c.budget}
		if why := TooLarge(&s, c.left, c.right); (why == "") != c.fits {
			t.Errorf("%+v: %q", c, why)
		}
	}
}

func TestLargeRangesStoreTwiceTheirLimit(t *testing.T) {
	if s := settings.Default(); MaxStored(&s) != 2*s.RangeMaxBytes {
		t.Errorf("a range may store %d bytes", MaxStored(&s))
	}
}

func TestSmallerRangeMovesIfItCan(t *testing.T) {
	const silent, draining, leaving, full, unknown = 5, 6, 7, 8, 9
	c := NewCluster([]Store{
		{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4},
		{ID: silent, Status: Silent}, {ID: draining, Draining: true}, {ID: leaving, Leaving: true}, {ID: full, Full: true},
	})
	side := func(bytes int64, stores ...uint64) Side { return Side{Stores: stores, Stored: bytes} }
	expect := func(want Mover, left, right Side) {
		t.Helper()
		if got := ChooseMover(c, left, right); got != want {
			t.Errorf("%v and %v: got mover %d, want %d", left, right, got, want)
		}
	}
	expect(Neither, side(1, 1, 2, silent), side(2, silent, 2, 1))
	expect(LeftMoves, side(1, 1, 2, 3), side(2, 1, 2, 4))
	expect(RightMoves, side(2, 1, 2, 3), side(1, 1, 2, 4))
	expect(RightMoves, side(1, 1, 2, 3), side(2, 1, 2)) // no range gives up a replica to merge
	for bad := uint64(silent); bad <= unknown; bad++ {
		expect(RightMoves, side(1, 1, 2, 3), side(2, 1, 2, bad))
		expect(LeftMoves, side(2, 1, 2, bad), side(1, 1, 2, 3))
	}
	expect(Blocked, side(1, 1, 2, silent), side(2, 1, 2, full))
}

func TestLargeClustersSplitRangesThatDwarfAStore(t *testing.T) {
	s := settings.Default()
	for _, c := range [][3]int64{{3, 1500, 20_000}, {300, 1500, 1000}, {48, 18_000, 6000}, {12, 90_000, 20_000}} {
		stores := make([]Store, c[0])
		for i := range stores {
			stores[i] = Store{ID: uint64(i + 1), Load: float64(c[1])}
		}
		if got := NewCluster(stores).SplitLoad(&s); got != c[2] {
			t.Errorf("%d stores with a load of %d split at %d, want %d", c[0], c[1], got, c[2])
		}
	}
}

func TestRecordsCountAloneAndWithLiveData(t *testing.T) {
	usual := new(settings.Default())
	grown := usual.Among(1 << 20)
	for _, s := range []*settings.Settings{usual, grown} {
		live, records := s.RangeLiveBytes(), MaxRecords(s)
		for z, want := range map[Size]bool{
			{Records: records}:                              false,
			{Records: records + 1}:                          true,
			{Live: live, Records: MaxLasting(s) - live}:     false,
			{Live: live, Records: MaxLasting(s) - live + 1}: true,
			{Live: MaxLasting(s) + 1}:                       false, // it splits for its live data
		} {
			if z.Overfull(s) != want {
				t.Errorf("with ranges of %d bytes, %+v is overfull: %t", live, z, !want)
			}
		}
	}
}
