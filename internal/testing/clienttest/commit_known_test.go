//go:build knownbugs

package clienttest

import (
	"errors"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestInvalidTransactionLeavesItsRequestIDUnused(t *testing.T) {
	if knownbug.Shows(t, "too-large-uses-up-its-id") {
		return
	}
	c, key := books(t)
	ctx, id := t.Context(), client.RequestID(string(key("id")))
	for _, name := range []string{"b", "c"} {
		must(c.Put(ctx, key(name), make([]byte, client.MaxValueSize)))
	}
	txn := client.NewTxn().Add(key("a"), 1).Scan(key("b"), key("d"))
	_, first := c.Commit(ctx, txn, id)
	must(c.Put(ctx, key("b"), nil))
	if _, err := c.Commit(ctx, txn, id); errors.Is(first, client.ErrInvalid) && err != nil {
		t.Errorf("it was called invalid, and now that it reads half as much it gets: %v", err)
	}
}
