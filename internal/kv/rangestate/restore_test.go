package rangestate

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

func TestAClosedRangeTakesOnlyItsLoads(t *testing.T) {
	s := Founded(&seampb.Descriptor{Id: 2, Members: []*seampb.Member{{Store: 1, Replica: 1}}}, 1)
	enter := func(phase seampb.Restoration_Phase) State {
		return s.Apply(&wire.Change{Restore: &wire.Restore{Next: &seampb.Restoration{Phase: phase, Backup: 7}}}, Origin)
	}
	for phase := seampb.Restoration_CLOSED; phase <= seampb.Restoration_OPEN; phase++ {
		if enter(phase+1) != s {
			t.Errorf("%v was skipped", phase)
		}
		s = enter(phase)
		for what, wrong := range map[string]bool{
			"going back": (enter(seampb.Restoration_NONE) != s) != (phase == seampb.Restoration_CLOSED),
			"a write":    s.Takes(&seampb.Write{}) != (phase >= seampb.Restoration_REVIEW),
			"a load":     s.Takes(&seampb.Write{Load: &seampb.Load{Backup: 7}}) != (phase == seampb.Restoration_LOADING),
			"a merge":    s.MayFreeze(&wire.Attempt{Right: 2}) != (phase == seampb.Restoration_OPEN),
		} {
			if wrong {
				t.Errorf("%v is wrong about %s", phase, what)
			}
		}
	}
}
