package place

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/internal/storage/backup"
)

type slowBucket struct{ backup.Bucket }

// Size takes as long as its file's name says.
func (slowBucket) Size(_ context.Context, name string) (int64, error) {
	d, err := time.ParseDuration(name)
	time.Sleep(d)
	return 0, err
}

func TestFolderHangsOnlyWhileNoReadEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := new(Watch)
		b := watched{slowBucket{}, w}
		time.Sleep(time.Hour)
		for _, name := range []string{"15s", "30s", "2m"} {
			go b.Size(t.Context(), name)
		}
		for _, hung := range []bool{false, true, true, false} {
			if time.Sleep(35 * time.Second); w.Hung() != hung {
				t.Errorf("at %v it is hung: %v", time.Now(), !hung)
			}
		}
	})
}
