//go:build system

package node_test

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestBackupIsFullOnceAReplicaThatItMayHaveReadIsFoundWrong(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Settings: func(s *settings.Settings) { s.RangeCheckEvery = time.Second }})
	kv, key, dir := connect(t, c.Endpoints(), nil), []byte("k"), t.TempDir()
	nodes := admin.New(c.Endpoints(), nil)
	defer nodes.Close()
	backUp := func() (job *seampb.BackupJob) {
		req := &seampb.StartBackupRequest{Nonce: rand.Uint64() | 1, To: dir, Pin: int64(time.Hour)}
		eventually(t, "the backup to be written", func() bool {
			jobs, err := admin.Backups(t.Context(), nodes, seampb.BackupsClient.StartBackup, req)
			job = jobs.To(dir)
			return err == nil && !job.Active()
		})
		return job
	}
	_, err := kv.Put(t.Context(), key, []byte("right"))
	must(t, err)
	first := backUp()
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
	if second, third := backUp(), backUp(); second.LatestFull <= first.Latest || third.LatestFull != second.LatestFull || third.Latest <= second.Latest {
		t.Errorf("the job was %v, then %v, and then %v", first, second, third)
	}
}
