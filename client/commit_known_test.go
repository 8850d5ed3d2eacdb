//go:build knownbugs

package client_test

import (
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestUnnamedTransactionIsNotDeclinedForTheTotalsOfItsOtherBranch(t *testing.T) {
	if knownbug.Shows(t, "totals-of-the-other-branch") {
		return
	}
	c, key := books(t)
	for _, name := range []string{"b", "u"} {
		must(c.Put(t.Context(), key(name), make([]byte, client.MaxValueSize)))
	}
	txn := client.NewTxn().PutIfAbsent(key("a"), nil).Else().Transfer(key("b"), key("u"), 1, client.WithTotal())
	if _, err := c.Commit(t.Context(), txn); err != nil {
		t.Error(err)
	}
}
