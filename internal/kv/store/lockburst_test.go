package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/bystep"
)

// burstOfLocks sends 4,000 sessions' Locks within a few commits, and returns how many were granted.
func (c *stepped) burstOfLocks(s *steppedStore) (granted int) {
	const sessions = 4000
	answered := 0
	for i := range sessions {
		lock := bystep.New("home", uint64(10+i)).Lock(fmt.Sprint("burst/", i))
		s.Submit([]*seampb.Request{step(lock)}, responder(func(r *seampb.Response) {
			if answered++; r.Error == nil {
				granted++
			} else if r.Error.Code != seampb.Error_OVERLOADED {
				c.t.Errorf("a Lock got %v", r.Error)
			}
		}))
		if i%400 == 399 {
			c.run(time.Millisecond)
		}
	}
	c.runUntil(time.Second, func() bool { return answered == sessions })
	return granted
}

func TestBurstOfLocksLeavesARangeFewRecords(t *testing.T) {
	c, s := leaderForLocks(t)
	busy := &busyKey{c: c, s: ours, key: "hot"}
	busy.turn()
	if granted := c.burstOfLocks(s); granted < 500 || granted > 512 {
		t.Errorf("%d were granted", granted)
	}
	if busy.turn(); busy.grant.Timestamp == 0 {
		t.Error("a step that also unlocks was refused")
	}
}

func TestRecordsOfLostHomesLeaveRoomForOthers(t *testing.T) {
	c, s := leaderForLocks(t)
	c.burstOfLocks(s)
	c.run(4 * time.Second)
	c.lock(ours, "key")
}
