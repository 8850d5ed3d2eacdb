//go:build knownbugs

package baselines

import (
	"testing"

	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// No read of ef3e152a gives the record of a call that has no request ID.
func TestRecordOfACallThatWasSwappedBeforeTheUpgradeIsFound(t *testing.T) {
	if !knownbug.Shows(t, "table-of-a-copy") {
		upgradeWithAForeignRecord(t, mvcc.AttemptRecord)
	}
}
