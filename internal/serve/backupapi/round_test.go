package backupapi

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/backup"
)

func TestRoundOutlastsAPruneAndNotALoss(t *testing.T) {
	first, parent, second := backup.Name{Timestamp: 1}, backup.Name{Since: 1, Timestamp: 2}, backup.Name{Timestamp: 2}
	for left, want := range map[backup.Name]codes.Code{second: codes.OK, first: codes.DataLoss, parent: codes.DataLoss} {
		r := &round{
			Service: New(Config{ClusterID: func() string { return "c" }, Nodes: func() []*seampb.Address { return nil }}), bucket: backup.InMemory(), chain: new(chainWatch), from: 1, latest: 2,
			name: backup.Name{Since: 2, Timestamp: 3}, restsOn: []string{first.File(), parent.File()},
		}
		spans := []*backup.Span{{Since: left.Since, Timestamp: left.Timestamp}}
		if err := backup.WriteManifest(t.Context(), r.bucket, &backup.Manifest{Cluster: "c", Since: left.Since, Timestamp: left.Timestamp, Spans: spans}); err != nil {
			t.Fatal(err)
		}
		if err := r.checkPlace(t.Context()); status.Code(err) != want {
			t.Errorf("with only %v left: %v", left, err)
		}
	}
}

func TestACommandIsNotAnsweredBeneathANewerFullBackup(t *testing.T) {
	r := roundWith(t, new(slowCopier))
	r.name, r.from, r.awaited, r.chain = backup.Name{Since: 1, Timestamp: 3}, 1, true, new(chainWatch)
	for _, n := range []backup.Name{{Timestamp: 1}, {Timestamp: 2}, r.name} {
		if err := backup.WriteManifest(t.Context(), r.bucket, &backup.Manifest{Cluster: "c", Since: n.Since, Timestamp: n.Timestamp, Spans: []*backup.Span{{Since: n.Since, Timestamp: n.Timestamp}}}); err != nil {
			t.Fatal(err)
		}
	}
	if err := r.confirm(t.Context(), false); status.Code(err) != codes.OutOfRange {
		t.Error(err)
	}
}

// slowCopier takes ten minutes for a file, and says that it has been idle for some time.
type slowCopier struct {
	UnimplementedCopierServer
	idle  time.Duration
	file  string
	asked atomic.Int32
}

func (c *slowCopier) Copy(ctx context.Context, _ *CopyRequest) (*CopyResponse, error) {
	c.asked.Add(1)
	sleep.For(ctx, 10*time.Minute)
	return &CopyResponse{Spans: []*backup.Span{{File: c.file}}}, ctx.Err()
}

func (c *slowCopier) Progress(context.Context, *ProgressRequest) (*ProgressResponse, error) {
	return &ProgressResponse{Idle: int64(c.idle)}, nil
}

// roundWith returns a full backup, for which one copier is every node.
func roundWith(t *testing.T, copier CopierServer) *round {
	server, pipe := grpc.NewServer(), bufconn.Listen(1<<16)
	RegisterCopierServer(server, copier)
	go server.Serve(pipe)
	t.Cleanup(server.Stop)
	conn, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return pipe.DialContext(ctx) }))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return &round{name: backup.Name{Timestamp: 1}, bucket: backup.InMemory(), movedAt: time.Now(), busy: map[string]int{}, Service: New(Config{
		ClusterID: func() string { return "c" }, Nodes: func() []*seampb.Address { return nil }, Directory: directory.New(),
		Connect: func(string) (*grpc.ClientConn, error) { return conn, nil },
	})}
}

func TestAFileThatTheOwnerCannotSeeIsNotTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		copier := &slowCopier{file: "elsewhere"}
		if _, err := roundWith(t, copier).copySome(t.Context(), keys.Span{}); status.Code(err) != codes.FailedPrecondition || copier.asked.Load() != nodesPerTask {
			t.Error(copier.asked.Load(), err)
		}
	})
}

func TestACopyThatGetsOnIsNeitherDoubledNorEnded(t *testing.T) {
	for idle, want := range map[time.Duration]int32{0: 1, time.Minute: nodesPerTask} {
		synctest.Test(t, func(t *testing.T) {
			copier := &slowCopier{idle: idle}
			r := roundWith(t, copier)
			go r.copySome(t.Context(), keys.Span{})
			if time.Sleep(5 * time.Second); r.report(time.Now()).reading {
				t.Error("a try that has only begun counts as progress")
			}
			time.Sleep(9 * time.Minute)
			if rep := r.report(time.Now()); copier.asked.Load() != want || rep.ended != (idle > 0) || rep.reading != (idle == 0) {
				t.Errorf("idle for %v: %d nodes were asked, and the report is %+v", idle, copier.asked.Load(), rep)
			}
		})
	}
}

func TestOnlyTheChangesOfAJobThatFollowsEscapeTheRate(t *testing.T) {
	const hour = int64(time.Hour)
	for _, c := range []struct {
		req   *CopyRequest
		paced bool
	}{
		{&CopyRequest{Since: 1, Timestamp: hour}, true}, {&CopyRequest{Timestamp: hour, Following: true}, true},
		{&CopyRequest{Since: 1, Timestamp: hour, Following: true}, false}, {&CopyRequest{Since: 1, Timestamp: 2}, false},
	} {
		if c.req.paced() != c.paced {
			t.Errorf("%v is paced: %t", c.req, !c.paced)
		}
	}
}

// After an outage, manifests are written long after their times. A standby takes from each only the entries up to its time.
func TestAuditEntryIsRepeatedUntilAManifestHasReachedIt(t *testing.T) {
	records := system.Records{
		{Key: "audit/admin/pin", Value: wire.Encode(&seampb.AuditEntry{Time: 20})},
		{Key: "audit/admin/set", Value: wire.Encode(&seampb.AuditEntry{Time: 20})},
		{Key: seampb.UndoPrefix + "set", Value: wire.Encode(&seampb.SystemUndo{Timestamp: 30})},
		{Key: system.SettingsKey, Value: wire.Encode(&seampb.ClusterSettings{})},
	}
	var trail auditTrail
	for through, want := range map[int64]int{10: 0, 20: 1, 30: 3} {
		trail.note(records, through)
		for i, r := range records {
			if trail.has(r.Key) != (i < want) {
				t.Errorf("after a manifest of %d, %s is left out: %t", through, r.Key, trail.has(r.Key))
			}
		}
	}
}
