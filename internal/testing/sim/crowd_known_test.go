//go:build knownbugs

package sim

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Those whose spans or keys meet go one at a time, and each takes four commits.
func TestCrowdedTransactionsWithSpansAllGetThrough(t *testing.T) {
	if knownbug.Shows(t, "crowded-span-transactions") { // every time
		return
	}
	expectCrowdServed(t, func(keys ...string) *seampb.Txn {
		return &seampb.Txn{Then: []*seampb.Step{{Key: []byte("a"), End: []byte("c")}, {Key: []byte(keys[1])}, {Key: []byte(keys[2])}}}
	})
}
