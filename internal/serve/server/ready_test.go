package server

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/net/transport"
)

// restartedStore has yet to be recorded by some ranges that the directory knows, and by some that it does not.
type restartedStore struct {
	fakeStore
	known, unheardOf int
}

func (*restartedStore) ID() uint64                        { return 1 }
func (s *restartedStore) Unrecorded() int                 { return s.known + s.unheardOf }
func (s *restartedStore) UnrecordedAsFarAsKnown() int     { return s.known }
func (*restartedStore) Affiliate(store.Affiliation) error { return nil }
func (*restartedStore) Fellows() []*seampb.Process        { return nil }
func (*restartedStore) Bootstrap() error                  { return nil }
func (*restartedStore) Replicas() []*seampb.ReplicaInfo   { return nil }

// startMember returns a store's membership and address. With no seed it is its own.
func startMember(t *testing.T, id uint64, routes *directory.Table, seeds ...string) (*membership.Membership, string) {
	logger, disk := slog.New(slog.DiscardHandler), vfs.NewMem()
	port, err := transport.Listen("127.0.0.1:0", nil, logger)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { port.Close() })
	addr := port.Addr().String()
	if len(seeds) == 0 {
		seeds = []string{addr}
	}
	saved, err := membership.Load(disk, "")
	if err != nil {
		t.Fatal(err)
	}
	m, err := membership.Start(membership.Config{
		FS: disk, Saved: saved, Endpoint: port.Attach(id, addr), Directory: routes, DeadAfter: time.Hour, Logger: logger,
		Facts: func() *membership.Facts { return &membership.Facts{Usage: new(membership.Usage)} },
		Store: new(restartedStore), Self: membership.Self{Incarnation: id, Boot: id, Seeds: seeds},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m, addr
}

// The keys before "m" have no range that anyone has heard of.
func TestUnheardOfRangeKeepsANodeUnreadyOnlyUntilItsNeighborsHaveSpoken(t *testing.T) {
	t.Parallel()
	f, st := newFixture(t, 0), new(restartedStore)
	members, addr := startMember(t, st.ID(), f.cfg.Directory)
	if _, err := members.Found(t.Context(), false); err != nil {
		t.Fatal(err)
	}
	f.cfg.Directory.Learn(&seampb.Route{Leader: st.ID(), Term: 1, Range: &seampb.Descriptor{
		Id: 2, Generation: 1, Start: []byte("m"), Members: []*seampb.Member{{Store: st.ID(), Replica: 1}},
	}})
	f.Attach(st, members)
	unready := func(known, unheardOf int, why string) {
		t.Helper()
		st.known, st.unheardOf = known, unheardOf
		if err := f.Ready(); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("with %d known ranges to go and %d others, the node says: %v", known, unheardOf, err)
		}
	}
	unready(0, 0, "has not heard")
	unready(0, 1, "yet to record")

	startMember(t, 2, directory.New(), addr)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		if err := f.Ready(); err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("it has a neighbor, and is not ready: %v", err)
		}
	}
	unready(1, 1, "yet to record")
}

func TestClusterIsUntroubledUntilAStoreFallsSilent(t *testing.T) {
	t.Parallel()
	f, st := newFixture(t, 0), new(restartedStore)
	members, addr := startMember(t, st.ID(), f.cfg.Directory)
	if _, err := members.Found(t.Context(), false); err != nil {
		t.Fatal(err)
	}
	f.Attach(st, members)
	await := func(untroubled bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); len(members.View().Members) < 2 || f.Untroubled() != untroubled; time.Sleep(5 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("it never became %v", untroubled)
			}
		}
	}
	other, _ := startMember(t, 2, directory.New(), addr)
	await(true)
	other.Close()
	await(false)
}
