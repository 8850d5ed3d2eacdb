//go:build system

package baselines

import (
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/storage/backup"
)

// The saved folders are copies, whose jobs wait for a command. These are not.
func TestFollowingBackupGoesOnThroughAnUpgradeInPlace(t *testing.T) {
	old, this, place := program(t, "0.4"), localtest.Binary(t), t.TempDir()
	c := foundWith(t, old)
	_, err := c.Run(c.ctx, "backup", "--to", place, "--follow", "--detach")
	must(t, err)
	c.replace(this, c.Nodes()...)
	c.add()
	db, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true, Timeout: time.Minute})
	must(t, err)
	defer db.Close()
	put, err := db.Put(c.ctx, []byte("later"), nil)
	must(t, err)
	bucket, err := backup.Open(place)
	must(t, err)
	for sleep.For(c.ctx, 100*time.Millisecond) {
		if image, err := backup.Find(c.ctx, bucket, 0); err == nil && image.Outline().Timestamp >= put.Timestamp {
			return
		}
	}
	t.Error("the job did not go on")
}
