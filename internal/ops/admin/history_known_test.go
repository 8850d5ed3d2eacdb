//go:build knownbugs

package admin

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The second node counted all the payments, and has restarted halfway.
func TestHistoryShowsNoLullWhereANodeHasForgotten(t *testing.T) {
	if knownbug.Shows(t, "console-forgets-payments") {
		return
	}
	idle, restarted := new(seampb.HistoryResponse), new(seampb.HistoryResponse)
	for i := range 20 {
		at := int64(time.Hour + time.Duration(i)*period)
		if idle.Samples = append(idle.Samples, &seampb.Sample{Time: at}); i >= 10 {
			restarted.Samples = append(restarted.Samples, &seampb.Sample{Time: at, Transactions: 16})
		}
	}
	for _, sum := range sumSamples([]*seampb.HistoryResponse{idle, restarted}) {
		if sum.EqualVT(&seampb.Sample{Time: sum.Time}) {
			t.Fatalf("at %v it shows no payments, and no mark", time.Duration(sum.Time))
		}
	}
}
