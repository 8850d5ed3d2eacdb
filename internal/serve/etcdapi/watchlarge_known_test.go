//go:build knownbugs

package etcdapi

import (
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestQuickReaderDoesNotWaitForASlowOneOfItsRevision(t *testing.T) {
	if knownbug.Shows(t, "slow-watchers-hold-the-turns") {
		return
	}
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		for f.watches.sendingLarge.TryAcquire(1) {
		}
		f.watches.sendingLarge.Release(1)
		f.watches.node.MaxResponse = 8 << 20
		slow, quick, r := f.dial(), f.dial(), watchOf("a", "z", f.Now()+1)
		r.Fragment = true
		slow.create(r)
		slow.expect(0, f.write(1<<20, strings.Split(largeKeys, "")...), 1)
		quick.create(r)
		began := time.Now()
		for range len(largeKeys) - 5 {
			slow.within(time.Second)
			if resp := quick.within(leaveAfter / 2); len(resp.GetEvents()) > 0 {
				return
			}
		}
		t.Errorf("the quick reader has had nothing for %v", time.Since(began))
	})
}

func TestSlowReaderGivesWayToALaterLargeRevision(t *testing.T) {
	if knownbug.Shows(t, "slow-watchers-hold-the-turns") {
		return
	}
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		for f.watches.sendingLarge.TryAcquire(1) {
		}
		f.watches.sendingLarge.Release(1)
		slow, quick, r := f.beginLarge(), f.dial(), watchOf("A", "Z", 0)
		r.Fragment = true
		quick.create(r)
		f.write(1<<20, strings.Split("ABCDEFG", "")...)
		for range 8 {
			slow.within(time.Second)
			if quick.within(leaveAfter/2) != nil {
				return
			}
		}
		t.Error("the later revision still waits")
	})
}
