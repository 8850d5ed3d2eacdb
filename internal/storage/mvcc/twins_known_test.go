//go:build knownbugs

package mvcc

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestTableThatWasSwappedBeforeTheUpgradeIsFound(t *testing.T) {
	if knownbug.Shows(t, "table-of-a-copy") {
		return
	}
	own, other := copiesThatBeginAlike(t, Options{earlierNames: true})
	swapLargestTable(t, own, other, Options{Vouched: 1})
}
