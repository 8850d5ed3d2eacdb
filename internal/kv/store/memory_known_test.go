//go:build knownbugs

package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestFollowerOfTwoLeadersKeepsToItsShareOfLocks(t *testing.T) {
	if knownbug.Shows(t, "memory-outside-the-plan") {
		return
	}
	c, follower, ranges := followerOfTwoLeaders(t)
	for _, s := range c.stores {
		s.env.Recoverer = noRecovery{}
		for _, info := range s.Replicas() { // a split must find the first range
			ranges[0].leader.env.Directory.Learn(info.Route)
			ranges[1].leader.env.Directory.Learn(info.Route)
		}
	}
	const parts, each = 5, 256
	var held int64
	for _, r := range ranges {
		c.ask(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_TRANSFER, Key: []byte(r.start), Store: r.leader.ID()}})
		for part := range parts {
			key := fmt.Sprint(r.start, "/", part)
			begin(r.leader, split(key))
			c.run(3 * time.Second)
		}
		for i := range 8 * parts {
			var names []string
			for j := range each {
				names = append(names, fmt.Sprintf("%s/%d/%d/%04000d", r.start, i%parts, i, j))
			}
			begin(r.leader, step(ours.Lock(names...)))
		}
		c.run(30 * time.Second)
	}
	for _, r := range follower.index.all() {
		held += r.View().Locks.Bytes()
	}
	if share := memory.PlanFor(memory.Smallest).Holds; held > share+2<<20 {
		t.Errorf("they take %d MiB, and the store's share is %d", held>>20, share>>20)
	}
}
