//go:build knownbugs

package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestLocksAreListedBesideALostRange(t *testing.T) {
	if knownbug.Shows(t, "locks-beside-a-lost-range") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		f.split("m")
		c := f.warm(Config{Timeout: time.Second})
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			switch {
			case req.RangeOp.GetKind() != seampb.RangeOp_LOCKS:
				return nil
			case string(req.RangeOp.Key) < "m":
				return &seampb.Response{Locks: []*seampb.Lock{{Key: []byte("a")}}, Resume: []byte("m")}
			}
			return failure(seampb.Error_UNAVAILABLE)
		})
		if locks, err := c.Locks(t.Context(), nil, nil); len(locks) != 1 {
			t.Errorf("it lacks the lock of the range that answered, and says: %v", err)
		}
	})
}
