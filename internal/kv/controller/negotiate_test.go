package controller

import (
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The merged range would have the earlier time, and refuse repeats that one of the two could answer.
func TestRangesThatAreDoubtfulFromDifferentTimesStayApart(t *testing.T) {
	ctl := &Controller{env: new(storeenv.Env)}
	ctl.env.SetSettings(new(settings.Default()))
	for _, c := range []struct {
		doubt       bool
		left, right int64
		merge       bool
	}{{true, 5, 5, true}, {true, 5, 9, false}, {false, 5, 9, true}} {
		why := ctl.unfitToMerge(&wire.MergeTerms{InDoubt: c.doubt, Intact: c.left}, &wire.MergeTerms{InDoubt: c.doubt, Intact: c.right}, 0)
		if strings.Contains(why, "doubtful") == c.merge {
			t.Errorf("%+v: %q", c, why)
		}
	}
}
