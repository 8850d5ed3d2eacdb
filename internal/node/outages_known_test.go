//go:build knownbugs

package node_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/cli"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// No peer ever sees the new store at the old one's address.
func TestDamagedStoreIsReplacedAtOnceThoughItsNodeHasMoved(t *testing.T) {
	if knownbug.Shows(t, "damaged-store-replaced-late") {
		return
	}
	s := newSite(t)
	all := s.found(3)
	damaged := all[0]
	damaged.fs = halfEmptyDisk()
	damaged.listen = s.address()
	damaged.addr = damaged.listen
	damaged.damageSpared()
	for deadline := time.Now().Add(15 * time.Second); s.ailment(all...) != ""; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("after 15 s, %d ranges lack a replica", all[1].status().GetUnderReplicated())
		}
	}
}

func TestRemovalOfOneOfFiveReplicasSaysThatTheyHaveNowhereToGo(t *testing.T) {
	if knownbug.Shows(t, "removal-of-one-of-five-waits") {
		return
	}
	s := newSite(t)
	all := s.found(5)
	last, operator := all[4], s.operator(all[0])
	if cli.Main([]string{"config", "set", "replicas=5", "--insecure", "--endpoints", all[0].addr}, io.Discard, io.Discard) != 0 {
		t.Fatal("five replicas were refused")
	}
	eventually(t, "a replica on each node", func() bool {
		nodes := all[0].status().GetNodes()
		for _, n := range nodes {
			if n.Replicas == 0 {
				return false
			}
		}
		return len(nodes) == len(all)
	})
	s.awaitWhole(all...)
	leaving, err := admin.Find(all[0].status(), last.addr)
	must(t, err)
	last.kill()
	eventually(t, "the removal to begin", func() bool { return operator.Leave(t.Context(), leaving) == nil })
	s.start(last)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if err := operator.Retire(ctx, leaving, func(uint32) {}); err != nil && !strings.Contains(err.Error(), "add a node") {
		t.Errorf("the removal ended with %v", err)
	}
}
