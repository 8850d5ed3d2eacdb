package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/storage/backup"
)

// Together, a following backup's manifests have all the routine entries that their cluster has dropped.
func TestRestoredTrailKeepsARareEntryBehindAFlood(t *testing.T) {
	t.Parallel()
	dir, since, at := t.TempDir(), int64(0), seampb.Round(time.Now().Add(-time.Hour).UnixNano())
	place, err := backup.Open(dir)
	must(t, err)
	for caller, count := range []int{1, 6000} {
		m := &backup.Manifest{Cluster: "c", Since: since, Timestamp: at, Spans: []*backup.Span{{Since: since, Timestamp: at}}}
		for i := range count {
			for _, trail := range []string{"range", "delete"} {
				entry := &seampb.AuditEntry{Time: at, Action: fmt.Sprintf("<%s %d %d>", trail, caller, i), Detail: strings.Repeat("x", 400)}
				m.System = append(m.System, &seampb.SystemRecord{Key: fmt.Sprintf("audit/%s/%d/%08d00000000", trail, caller, i), Value: wire.Encode(entry)})
			}
		}
		must(t, backup.WriteManifest(t.Context(), place, m))
		since, at = at, seampb.Round(at+int64(time.Minute))
	}
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.restore(dir)
	trail, stderr, _ := s.run("audit")
	for _, want := range []string{"<range 0 0>", "<delete 0 0>", "<range 1 5999>", "<delete 1 5999>"} {
		if !strings.Contains(trail, want) {
			t.Errorf("the trail lacks %s: %s", want, stderr)
		}
	}
}
