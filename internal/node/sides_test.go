package node_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/ops/admin"
)

// recoverApart returns a cluster that a recovery has cut down to one machine, where k is "new". The lost
// machines have come back since, with k "old". They cannot reach the survivor, but clients reach all.
func recoverApart(t *testing.T, count int) (s *site, lost []*machine, survivor *machine) {
	s = newSite(t)
	s.gated, s.settings.NodeDeadAfter = true, 3*time.Second
	all := s.found(3)
	added := s.add(count-3, all...)
	s.start(added...)
	s.awaitWhole(slices.Concat(all, added)...)
	lost, survivor = slices.Concat(all[:2], added), all[2]
	stores := storesOf(lost...)
	s.kill(lost...)
	s.isolate(lost...)
	must(t, s.operator(survivor).Recover(t.Context(), stores, nil))
	s.put("new", survivor)
	s.start(lost...)
	return s, lost, survivor
}

func TestClientThatReachesTheSurvivorReadsNothingFromLostNodes(t *testing.T) {
	t.Parallel()
	s, lost, survivor := recoverApart(t, 3)
	operator := s.operator(lost...)
	eventually(t, "the lost nodes to serve", func() bool {
		return slices.ContainsFunc(lost, func(m *machine) bool {
			_, err := operator.Read(t.Context(), m.addr, &seampb.Read{Key: []byte("k")})
			return err == nil
		})
	})
	for range 4 { // since each client has its own order of endpoints
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		kv := s.client(lost[0], lost[1], survivor)
		got, err := kv.Get(ctx, []byte("k"))
		cancel()
		if kv.Close(); err == nil {
			t.Fatalf("a client chose a side, and read %q", got.Value)
		}
	}
	s.kill(lost...)
	s.expect("new", lost[0], lost[1], survivor)
}

// The nodes that were left behind confirm that they need nothing of the survivor.
func TestRemovalIsNotConfirmedByAnotherLineage(t *testing.T) {
	t.Parallel()
	s, lost, survivor := recoverApart(t, 4)
	s.awaitWhole(lost...)
	leaving, err := admin.Find(lost[0].status(), survivor.addr)
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	operator := s.operator(lost...)
	if operator.Leave(ctx, leaving) == nil || operator.DeclareGone(ctx, leaving) == nil {
		t.Error("a removal went ahead, though its node answers from the other side of a recovery")
	}

	mark := &seampb.RemoveRequest{Store: leaving.Store, Cluster: lost[0].status().GetCluster()}
	if _, err = seampb.NewAdminClient(s.dial(survivor)).Remove(t.Context(), mark); admin.Code(err) != codes.Aborted {
		t.Errorf("the survivor answered a mark from the other side with %v", err)
	}
}

func TestRecoveryRefusesToNameARunningSurvivorAsLost(t *testing.T) {
	t.Parallel()
	s, lost, survivor := recoverApart(t, 3)
	named := storesOf(lost[1], survivor)
	s.kill(lost[1])
	if s.operator(lost[0]).Recover(t.Context(), named, nil) == nil {
		t.Errorf("the recovery named %s as lost while it ran and answered", survivor.addr)
	}
}

// The cluster is down for a moment, and a recovered backup listens at one of its addresses meanwhile.
func TestClientFollowsNoRecoveryUntold(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	lost, backup := storesOf(all[1:]...), all[0].backUp()
	s.put("new", all...)
	get := s.runningReader(all...)

	s.kill(all...)
	dir, memory := all[0].dir, all[0].memory
	all[0].replaceDisk(backup)
	s.start(all[0])
	_, _ = get(time.Second) // so it meets the copy before the recovery too
	must(t, s.operator(all[0]).Recover(t.Context(), lost, nil))
	if got, err := get(3 * time.Second); err == nil {
		t.Fatalf("the copy answered with %q", got)
	}

	all[0].kill()
	all[0].dir, all[0].memory = dir, memory
	s.start(all...)
	if got, err := get(time.Minute); err != nil || got != "new" {
		t.Errorf("the copy is gone, and the client gets %q, %v", got, err)
	}
}

// A node is off, and its backup is recovered apart, as for a drill. A node that has just been added meets the copy.
func TestNewStoreFollowsNoRecoveryUninvited(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	lost, copied := storesOf(all[1:]...), s.add(1)[0]
	s.powerOff(all[0])
	must(t, os.CopyFS(copied.dir, os.DirFS(all[0].dir)))
	s.put("new", all[1:]...)
	s.kill(all[1:]...)
	s.isolate(copied)
	s.start(copied)
	must(t, s.operator(copied).Recover(t.Context(), lost, nil))
	s.kill(copied)
	s.start(all[1:]...)

	spare := s.add(1, all...)[0]
	s.start(spare)
	eventually(t, "the new node to join", func() bool { return len(spare.status().GetNodes()) == 4 })
	s.isolate(copied, spare)
	copied.join = addrsOf(spare)
	s.start(copied)
	for began := time.Now(); time.Since(began) < 8*time.Second; time.Sleep(100 * time.Millisecond) {
		if lineage := spare.status().GetLineage(); len(lineage) > 0 {
			t.Fatalf("the new node has followed recovery %x", lineage)
		} else if _, err := os.Stat(filepath.Join(spare.dir, "FENCED")); err == nil {
			return
		}
	}
}

func (s *site) dial(m *machine) *grpc.ClientConn {
	conn, err := grpc.NewClient(m.addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	return conn
}

// A new node joins a copy, and each speaks for the other before the copy is recovered. The client knew neither process.
func TestClientTakesNoStrangersWordForACopy(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	lost, backup := storesOf(all[1:]...), all[0].backUp()
	s.put("new", all...)
	get := s.runningReader(all...)

	s.powerOff(all...)
	all[0].replaceDisk(backup)
	all[1].replaceDisk("")
	s.start(all[:2]...)
	eventually(t, "the new node to join", func() bool { return len(all[1].status().GetNodes()) == 4 })
	if got, err := get(3 * time.Second); err == nil {
		t.Fatalf("before the recovery, the copy answered with %q", got)
	}
	must(t, s.operator(all[0]).Recover(t.Context(), lost, nil))
	if got, err := get(3 * time.Second); err == nil {
		t.Fatalf("the copy answered with %q", got)
	}
}

// runningReader returns a read of k by one client, which has already read it once.
func (s *site) runningReader(endpoints ...*machine) (get func(within time.Duration) (string, error)) {
	kv := s.client(endpoints...)
	get = func(within time.Duration) (string, error) {
		ctx, cancel := context.WithTimeout(s.t.Context(), within)
		defer cancel()
		got, err := kv.Get(ctx, []byte("k"))
		return string(got.Value), err
	}
	_, err := get(time.Minute)
	must(s.t, err)
	return get
}

// The later nodes take the backups for a stray copy, so they are not fenced.
func TestNodesThatTheWordLeftOutRefuseOnceTheyMeetIt(t *testing.T) {
	t.Parallel()
	s, voters, _, backups := stoppedWithWitnesses(t, 0)
	later := s.add(2, voters...)
	all := slices.Concat(voters, later)
	s.start(all...)
	s.awaitWhole(all...)
	s.put("before", all...)
	for _, m := range later {
		m.hearGoOn(voters...)
	}

	s.isolate(later...)
	s.kill(voters...) // with no reboot, so that the backups wait for the word
	for i, m := range voters {
		m.dir = backups[i]
	}
	s.start(voters...)
	eventually(t, "the backups to go on", func() bool {
		for _, m := range voters {
			_, _ = s.operator(m).Init(t.Context(), true) // which is refused unless a range waits for this disk
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := s.client(voters...).Put(ctx, []byte("k"), []byte("new"))
		return err == nil
	})
	s.isolate()
	for _, m := range later {
		eventually(t, "a later node to refuse", func() bool {
			_, err := s.operator(m).Read(t.Context(), m.addr, &seampb.Read{Key: []byte("k")})
			return err != nil && strings.Contains(err.Error(), "empty its folder")
		})
	}
	s.expect("new", voters...)
}
