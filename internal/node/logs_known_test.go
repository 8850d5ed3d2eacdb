//go:build knownbugs

package node_test

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// A follower falls behind, and the leader keeps the log while it sends a snapshot.
func TestLogsStayWithinTheirSettingDuringASnapshot(t *testing.T) {
	if knownbug.Shows(t, "logs-outrun-their-limit") {
		return
	}
	checkLogsUnderFastWrites(t, 3)
}
