//go:build system

package node_test

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func backUp(t *testing.T, c *testcluster.Cluster, dir string) (job *seampb.BackupJob) {
	t.Helper()
	nodes := admin.New(c.Endpoints(), nil)
	defer nodes.Close()
	req := &seampb.StartBackupRequest{Nonce: rand.Uint64() | 1, To: dir, Pin: int64(time.Hour)}
	eventually(t, "the backup to be written", func() bool {
		jobs, err := admin.Backups(t.Context(), nodes, seampb.BackupsClient.StartBackup, req)
		job = jobs.To(dir)
		return err == nil && !job.Active()
	})
	return job
}

func TestBackupIsFullOnceAReplicaThatItMayHaveReadIsFoundWrong(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Settings: func(s *settings.Settings) { s.RangeCheckEvery = time.Second }})
	kv, key, dir := connect(t, c.Endpoints(), nil), []byte("k"), t.TempDir()
	_, err := kv.Put(t.Context(), key, []byte("right"))
	must(t, err)
	first := backUp(t, c, dir)
	must(t, kv.TransferLeader(t.Context(), key, c.Node(2).StoreID())) // so that it has applied the write
	_, err = kv.Get(t.Context(), key)
	must(t, err)
	c.Stop(2)
	misstore(t, c.Dir(2), key)
	c.Restart(2)
	eventually(t, "the replica to be found wrong", func() bool {
		copies, _ := filepath.Glob(filepath.Join(c.Dir(2), "store", "diverged", "*.jsonl"))
		return len(copies) > 0
	})
	if second, third := backUp(t, c, dir), backUp(t, c, dir); second.LatestFull <= first.Latest || third.LatestFull != second.LatestFull || third.Latest <= second.Latest {
		t.Errorf("the job was %v, then %v, and then %v", first, second, third)
	}
}

func TestBackupHasNothingOfAWrongReplicaThatWasReplacedUnchecked(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	kv, dir := connect(t, c.Endpoints(), nil), t.TempDir()
	written := bytes.Fields([]byte("a b c d e f g h i j k l")) // in so many ranges that every node copies some
	for _, key := range written {
		must(t, kv.Split(t.Context(), key))
		_, err := kv.Put(t.Context(), key, []byte("right"))
		must(t, err)
	}
	at := backUp(t, c, t.TempDir()).Latest
	for _, key := range written {
		eventually(t, "the node to apply the write", func() bool {
			_, err := kv.Get(t.Context(), key, client.At(at), client.OnNode(c.Endpoints()[2]))
			return err == nil
		})
	}
	c.Stop(2)
	for _, key := range written {
		misstore(t, c.Dir(2), key)
	}
	c.Restart(2)
	c.WaitHealthy()
	backUp(t, c, dir)
	c.Stop(2)
	c.Wipe(2)
	c.Restart(2)
	backUp(t, c, dir)

	bucket, err := place.Open(dir)
	must(t, err)
	image, err := backup.Find(t.Context(), bucket, 0)
	must(t, err)
	var values []string
	must(t, image.Scan(t.Context(), keys.Span{}, func(chunk *backup.Chunk) error {
		for _, v := range chunk.Versions {
			values = append(values, string(v.Value))
		}
		return nil
	}))
	if !slices.Equal(values, slices.Repeat([]string{"right"}, len(written))) {
		t.Errorf("the backup has %q", values)
	}
}
