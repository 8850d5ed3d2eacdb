package scenario

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestDoubtfulSpanStaysApartUntilRequestKeepHasPassed(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.RequestKeep, config.Settings.RangeMergeAfter = 5*time.Minute, 10*time.Second
	s := open(config)
	defer finish(t, s)
	do(t, s, "split z~")
	for phase := seampb.Restoration_CLOSED; phase <= seampb.Restoration_OPEN; phase++ {
		for _, key := range []string{"", "z~"} {
			step := &seampb.RestoreStep{Phase: phase, Backup: 1, Doubtful: key != ""}
			unjudgedRequest(s, &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Key: []byte(key), Restore: step}})
		}
	}
	expect := func(ranges int, doubtful bool) {
		t.Helper()
		if got := len(s.Nodes[3].Store().Replicas()); got != ranges {
			t.Errorf("there are %d ranges, want %d", got, ranges)
		}
		for key, want := range map[string]bool{"z}": false, "z~a": doubtful, "z~z": doubtful} {
			if got := namedAdd(s, key, "new"); (got.Error != nil) != want || want && got.Error.Code != seampb.Error_FORGOTTEN {
				t.Errorf("%s got %v", key, got)
			}
		}
	}
	do(t, s, "split z~m", "crash A,B,C kill", "start A,B,C", "join", "run 2s", "leave C", "run 3m", "transfer z~ D")
	expect(2, true)
	do(t, s, "run 8m")
	expect(1, false)
}

// The merged range would have the wider doubt, and refuse repeats that one of the two could answer.
func TestMergeByHandSpreadsNoDoubt(t *testing.T) {
	t.Parallel()
	s := open(Config())
	defer finish(t, s)
	rangeOp := func(kind seampb.RangeOp_Kind, key, boundary string, step *seampb.RestoreStep) *seampb.Error {
		return unjudgedRequest(s, &seampb.Request{RangeOp: &seampb.RangeOp{Kind: kind, Key: []byte(key), Boundary: []byte(boundary), Restore: step}}).Error
	}
	do(t, s, "split z~a", "split z~b", "split z~c")
	starts, intact := []string{"", "z~a", "z~b", "z~c"}, []int64{0, 5, 9, 9}
	for phase := seampb.Restoration_CLOSED; phase <= seampb.Restoration_OPEN; phase++ {
		for i, key := range starts {
			rangeOp(seampb.RangeOp_RESTORE, key, "", &seampb.RestoreStep{Phase: phase, Backup: 1, Doubtful: intact[i] != 0, Intact: intact[i]})
		}
	}
	merge := func(left int, refused bool) {
		t.Helper()
		if e := rangeOp(seampb.RangeOp_MERGE, starts[left], starts[left+1], nil); (e != nil) != refused || refused && e.Code != seampb.Error_REFUSED {
			t.Fatalf("merging at %s got %v", starts[left+1], e)
		}
	}
	merge(2, false)
	merge(1, true)
	merge(0, true)
	rangeOp(seampb.RangeOp_CLEAR_DOUBT, "z~a", "", nil)
	rangeOp(seampb.RangeOp_CLEAR_DOUBT, "z~b", "", nil)
	merge(1, false)
	merge(0, false)
}
