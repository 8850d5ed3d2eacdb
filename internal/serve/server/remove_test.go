package server

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/membership"
)

func TestMarks(t *testing.T) {
	force, cancel, retire := &seampb.RemoveRequest{Force: true}, &seampb.RemoveRequest{Cancel: true}, &seampb.RemoveRequest{Retire: true}
	for name, c := range map[string]struct {
		membership.Member
		req     *seampb.RemoveRequest
		allowed bool
	}{
		"forced while running":     {membership.Member{}, force, false},
		"forced while silent":      {membership.Member{Status: placement.Silent}, force, true},
		"called off":               {membership.Member{Leaving: true}, cancel, true},
		"called off once it went":  {membership.Member{Status: placement.Gone}, cancel, false},
		"retired":                  {membership.Member{Leaving: true}, retire, true},
		"retired after a call-off": {membership.Member{}, retire, false},
	} {
		if _, refusal := markFor(c.Member, c.req); (refusal == "") != c.allowed {
			t.Errorf("%s: got %q", name, refusal)
		}
	}
}

func TestWriteOffsAreToldForAWhile(t *testing.T) {
	var w writeOffs
	now := time.Now()
	w.note(1, now)
	if got := w.note(2, now.Add(writeOffLasts/2)); len(got) != 2 {
		t.Errorf("the second operator hears of %v", got)
	}
	if got := w.note(0, now.Add(writeOffLasts+time.Second)); !slices.Equal(got, []uint64{2}) {
		t.Errorf("later there are %v", got)
	}
}

func TestForcedRemovalIsRecordedOnlyOnAnswersThatStillHold(t *testing.T) {
	told := time.Now()
	for name, c := range map[string]struct {
		noted, counted []uint64
		gone           uint64
		after          time.Duration
		recorded       bool
	}{
		"nothing has changed":            {noted: []uint64{1, 2}, gone: 3, counted: []uint64{1, 2, 3}, recorded: true},
		"another is about to be gone":    {noted: []uint64{1, 2}, counted: []uint64{1}},
		"another is gone":                {noted: []uint64{1}, gone: 3, counted: []uint64{1}},
		"the node has restarted":         {counted: []uint64{1}},
		"other nodes may have forgotten": {noted: []uint64{1}, counted: []uint64{1}, after: writeOffLasts / 2},
	} {
		var w writeOffs
		for _, store := range c.noted {
			w.note(store, told)
		}
		view := new(membership.View)
		if c.gone != 0 {
			view.Members = []membership.Member{{Store: c.gone, Status: placement.Gone}}
		}
		if got := w.bearOut(&seampb.RemoveRequest{Store: 1, WrittenOff: c.counted}, view, told.Add(c.after)); got != c.recorded {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
