package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestLogsStayWithinTheirSettingUnderFastWrites(t *testing.T) { checkLogsUnderFastWrites(t, 1) }

// Followers fall behind, and entries wait to be committed.
func TestLogsStayWithinTheirSettingDuringASnapshot(t *testing.T) { checkLogsUnderFastWrites(t, 3) }

func checkLogsUnderFastWrites(t *testing.T, nodes int) {
	const limit, writes = 2 << 20, 512
	for _, c := range []struct{ nodes, writers int }{{nodes, 1}, {nodes, 64}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Config{Nodes: c.nodes, Settings: func(s *settings.Settings) { s.LogMaxBytes = limit }})
			kv, value := connect(t, cluster.Endpoints(), nil), make([]byte, 64<<10)
			_, _ = rand.Read(value)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // one write may wait for all the others
			defer cancel()
			if !testing.Short() { // the race detector runs only the short form
				ctx = t.Context() // so each write has only the client's timeout
			}
			var writers sync.WaitGroup
			for writer := range c.writers {
				writers.Go(func() {
					for i := 0; i < writes/c.writers && !t.Failed(); i++ {
						if _, err := kv.Put(ctx, fmt.Append(nil, "k", writer), value); err != nil {
							t.Error(err)
						}
						for node := range c.nodes {
							if size := logBytes(cluster.Dir(node)); size > 2*limit { // one append may be a quarter of so small a limit
								t.Errorf("node %d's logs have %d bytes, and log.max-bytes is %d", node, size, limit)
							}
						}
					}
				})
			}
			writers.Wait()
		})
	}
}

// logBytes looks at the newest files first. Those grow once the oldest are gone, so it never counts the same room twice.
func logBytes(dir string) (size int64) {
	files, _ := os.ReadDir(filepath.Join(dir, "store", "log"))
	for i := range files {
		if info, err := files[len(files)-1-i].Info(); err == nil {
			size += info.Size()
		}
	}
	return size
}
