//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
)

// The first add has committed, and shows on another key, before the second is sent. The second still goes beneath it (R60).
func TestNoCurrentReadSeesAnAddWithoutOneThatCommittedBeforeIt(t *testing.T) {
	t.Parallel()
	for scanAt := range 4 {
		c, all := startSharing(t, "X", "Y")
		c.history.AddsCommute = true
		get := func(key string) *Call {
			return c.Do(&seampb.Request{Read: &seampb.Read{Key: []byte(key)}}, time.Minute, nil)
		}
		var scanning *Call
		reach := func(stage int) {
			if stage == scanAt {
				scanning = c.Scan(&scan.Scan{Shape: seampb.Read_SCAN, Span: keys.Span{End: []byte("m")}}, time.Minute, nil) // with m, its seal would take the lead away
			}
		}
		ahead := &seampb.Read{Key: []byte("m"), End: []byte("n"), Shape: seampb.Read_BOUNDS, Confirmed: true,
			Timestamp: c.Clock() + int64(100*time.Millisecond), Fix: &seampb.Fix{Step: seampb.Fix_SEAL}}
		c.Do(&seampb.Request{Read: ahead}, time.Minute, nil).Wait()

		unlock := holding(c, "X unlock fee")
		reach(0)
		first := all[0].Transact(adding("fee", "m"), time.Minute, nil)
		c.RunUntil(time.Second, func() bool { return unlock.Held() > 0 })
		reach(1)
		seen := get("m").Wait()
		reach(2)
		second := all[1].Transact(adding("fee"), time.Minute, nil).Wait()
		reach(3)
		fee := get("fee")
		if c.RunFor(20 * time.Millisecond); string(seen.Item.GetValue()) != "101" || first.Response != nil || fee.Response != nil {
			t.Errorf("before the Unlock, m is %v, the first add has %v, and the get has %v", seen, first.Response, fee.Response)
		}
		if unlock.Release(); second.Error != nil || second.Timestamp >= first.Wait().Timestamp {
			t.Errorf("the adds got %v and then %v, which tests nothing", first.Response, second)
		}
		if got := fee.Wait(); string(got.Item.GetValue()) != "102" || scanning.Wait().Error != nil {
			t.Errorf("the get has %v, and the scan %v", got, scanning.Response)
		}
		if err := c.history.Check(); err != nil {
			t.Error(err)
		}
	}
}
