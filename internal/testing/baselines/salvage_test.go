package baselines

import (
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/keys"
	impl "github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// One folder is lost and the others have rebooted, so no range ever has a leader to convert it.
func TestOldFoldersWithNoQuorumAreSalvagedWhole(t *testing.T) {
	for _, left := range [][]string{{"node0", "node1"}, {"node0", "node2"}, {"node1", "node2"}} {
		t.Run(left[0]+"+"+left[1], func(t *testing.T) {
			t.Parallel()
			ctx, dir, files := t.Context(), t.TempDir(), t.TempDir()
			want := unpack(t, archives[0].name, vfs.Default, dir)
			old := testcluster.Start(t, testcluster.Config{Nodes: len(left), NoInit: true, Prepare: func(i int, cfg *node.Config) {
				cfg.FS, cfg.Dir = nil, path.Join(dir, left[i])
			}})
			operator := admin.New(old.Endpoints(), nil)
			defer operator.Close()
			run, err := operator.FindSurvivors(ctx, files)
			must(t, err)
			must(t, run.End(ctx))
			result, err := run.Export(ctx, func(string, int, int) {})
			must(t, err)
			must(t, run.Finish(ctx, result, []byte("{}")))
			for _, s := range result.Sources {
				if s.Support != salvage.Support_UNRECORDED || len(result.Unreadable) > 0 {
					t.Fatalf("a source is %v, and these are unreadable: %v", s, result.Unreadable)
				}
			}
			want.Versions = nil // the files hold no history
			for i, q := range want.Requests {
				if q.Timestamp == 0 && !q.Declined { // if it has not applied, its date would refuse it
					want.Requests[i].Date = 0
				}
			}
			want.verify(t, restored(t, files))
		})
	}
}

// restored returns the endpoints of an open cluster that has the files in a folder, and no doubt.
func restored(t *testing.T, dir string) []string {
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, cfg *node.Config) { cfg.Settings.RequestKeep = forever }})
	db, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true, Timeout: time.Minute})
	must(t, err)
	defer db.Close()
	ctx, send := client.AsAdmin(t.Context()), restore.Send((*impl.Client)(db).AskLeader)
	bucket, err := backup.Open(dir)
	must(t, err)
	image, err := backup.Find(ctx, bucket, 0)
	must(t, err)
	m := image.Outline()
	_, err = restore.Run(ctx, restore.Config{Manifest: m, Send: send, Files: restore.Loader{Image: image, Backup: m.ID(), Send: send}})
	must(t, err)
	must(t, send.Open(ctx, 1))
	_, err = send.ClearDoubt(ctx, keys.Span{})
	must(t, err)
	return c.Endpoints()
}
