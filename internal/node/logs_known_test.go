//go:build knownbugs

package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/knownbug"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestLogsStayWithinTheirSettingUnderFastWrites(t *testing.T) {
	if knownbug.Shows(t, "logs-outrun-their-limit") { // unless the machine is very slow
		return
	}
	const limit = 2 << 20
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 1, Settings: func(s *settings.Settings) { s.LogMaxBytes = limit }})
	c, value := connect(t, cluster.Endpoints(), nil), make([]byte, 64<<10)
	for range 500 {
		_, err := c.Put(t.Context(), []byte("k"), value)
		must(t, err)
		files, err := os.ReadDir(filepath.Join(cluster.Dir(0), "store", "log"))
		must(t, err)
		var size int64
		for _, file := range files {
			if info, err := file.Info(); err == nil {
				size += info.Size()
			}
		}
		if size > 2*limit {
			t.Fatalf("the log's files have %d bytes, and log.max-bytes is %d", size, limit)
		}
	}
}
