package cell

import (
	"math"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestAdd(t *testing.T) {
	zero, lowest := new(int64(0)), new(int64(math.MinInt64))
	for _, c := range []struct {
		value  string
		delta  int64
		floor  *int64
		reason seampb.Decline_Reason
		after  string
	}{
		{"7", -7, zero, seampb.Decline_UNSPECIFIED, "0"},
		{"+07", -8, nil, seampb.Decline_UNSPECIFIED, "-1"},
		{"7", -8, zero, seampb.Decline_BELOW_FLOOR, "7"},
		{"-7", 1, zero, seampb.Decline_BELOW_FLOOR, "-7"},
		{"1", math.MaxInt64, zero, seampb.Decline_OVERFLOW, "1"},
		{"-1", math.MinInt64, nil, seampb.Decline_OVERFLOW, "-1"},
		{"-1", math.MinInt64, lowest, seampb.Decline_BELOW_FLOOR, "-1"},
		{"", -1, zero, seampb.Decline_NOT_A_COUNTER, "0"},
		{"9223372036854775808", -1, nil, seampb.Decline_NOT_A_COUNTER, "0"},
	} {
		counter := (&Cell{Value: []byte(c.value), Version: 1}).Counter()
		if reason := counter.Add(c.delta, c.floor, nil); reason != c.reason || string(counter.Append(nil)) != c.after {
			t.Errorf("%q plus %d gave %v and %d", c.value, c.delta, reason, counter.Total)
		}
	}
}

func TestCeiling(t *testing.T) {
	for _, c := range []struct {
		total, delta, ceiling int64
		want                  seampb.Decline_Reason
	}{
		{7, 3, 10, seampb.Decline_UNSPECIFIED},
		{7, 4, 10, seampb.Decline_ABOVE_CEILING},
		{12, -1, 10, seampb.Decline_ABOVE_CEILING},
		{1, math.MaxInt64, math.MaxInt64, seampb.Decline_ABOVE_CEILING},
		{-1, math.MinInt64, 0, seampb.Decline_OVERFLOW},
	} {
		if got := (&Counter{Total: c.total}).Add(c.delta, nil, &c.ceiling); got != c.want {
			t.Errorf("%+v gave %v", c, got)
		}
	}
}

func TestAbsentKey(t *testing.T) {
	var absent Cell
	if counter := absent.Counter(); counter.Add(3, nil, nil) != seampb.Decline_UNSPECIFIED || counter.Total != 3 {
		t.Errorf("it counts as %+v after an add of 3", counter)
	}
	for relation := seampb.Condition_EQUAL; relation <= seampb.Condition_GREATER; relation++ {
		if absent.Meets(&seampb.Condition{Target: seampb.Condition_VALUE, Relation: relation, Value: []byte("x")}) {
			t.Errorf("its value is %v to another", relation)
		}
	}
}
