package server

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/node/membership"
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
