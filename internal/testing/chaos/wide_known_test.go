//go:build knownbugs

package chaos

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestCurrentCountsOfManyRangesGetThroughAStorm(t *testing.T) {
	if knownbug.Shows(t, "wide-counts") {
		return
	}
	play(t, 278504798, 2000, wideScript(true))
}
