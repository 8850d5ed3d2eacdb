package lifecycle

import (
	"testing"

	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/base/keys"
)

func TestThoroughBuildPermitsNoViewThatAllowsLess(t *testing.T) {
	view := func(state State, end string, threshold, closed int64) *View {
		v := &View{State: state, Span: keys.Span{End: []byte(end)}, GCThreshold: threshold}
		v.Advance(Progress{Closed: closed})
		return v
	}
	for name, c := range map[string]struct {
		next *View
		less bool
	}{
		"more of everything": {view(Frozen, "z", 5, 30), false},
		"no data":            {view(Destroyed, "m", 10, 20), true},
		"fewer keys":         {view(Live, "g", 10, 20), true},
		"less history":       {view(Live, "m", 11, 20), true},
		"an earlier time":    {view(Live, "m", 10, 19), true},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if broken := recover(); (broken != nil) != (c.less && invariant.Thorough) {
					t.Errorf("it panicked with %v", broken)
				}
			}()
			var g Gate
			g.Restrict(view(Live, "m", 10, 20))
			g.Permit(c.next)
		})
	}
}
