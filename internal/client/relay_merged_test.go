package client

import (
	"testing"
	"testing/synctest"

	"github.com/seamkv/seam/api/seampb"
)

// The span has merged into one range, which the callers' looks, at a deposed leader, did not show.
func TestRelayOfASpanThatHasMergedMissesNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, q := newFake(t, 3).fill(fakeKeys), question{fix: true}
		c := f.client(Config{})
		var late *round
		var written int64
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			if req.Read.Fix != nil || late != nil {
				return nil
			}
			resp := f.read(f.ranges[0], req.Read)
			written = f.put(nthKey(0), value)
			late = c.relays.join(c, q, 0)
			return resp
		})
		<-c.relays.join(c, q, 0).done
		if late == nil {
			return // it sealed
		}
		if <-late.done; late.fixed && late.timestamp < written {
			t.Errorf("a caller that came after a write at %d was given %d", written, late.timestamp)
		}
	})
}
