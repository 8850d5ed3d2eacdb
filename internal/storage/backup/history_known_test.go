//go:build knownbugs

package backup

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestRaceWithoutReceiptsIsRefused(t *testing.T) {
	if knownbug.Shows(t, "race-before-receipts") {
		return
	}
	real := newScribe(t, false)
	real.write(full, 10)
	drill := real.copyAs(3)
	real.write(inPart, 15)
	drill.write(inPart, 17)
	drill.write(full, 20)
	if reach, err := ReadReach(t.Context(), real.bucket, 0); err != nil || reach.Fork != 10 {
		t.Error("the drill's backup passes:", reach, err)
	}
}
