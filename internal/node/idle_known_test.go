//go:build knownbugs && system

package node_test

import (
	"testing"

	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestWideScanLogsNothingInIdleRanges(t *testing.T) {
	if knownbug.Shows(t, "wide-scan-logs") {
		return
	}
	_, kv := startIdle(t)
	closesWithoutEntries(t, kv, "a scan", func() int64 {
		page, err := kv.Scan(t.Context(), nil, nil, client.Snapshot())
		must(t, err)
		return page.Timestamp
	})
}
