package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// A bad write spoils a balance, and a payment then fails. The cluster is restored to before both.
func TestRestoreHasNoRefusalFromAfterItsTime(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 3})
	dir, payment := t.TempDir(), []string{"add", "acct/1", "5", "--request-id", "pay-1"}
	s.backup(dir)
	good := decode[item](s, "timestamp", "put", "acct/1", "100").Timestamp
	eventually(t, "two seconds have passed", func() bool {
		return decode[item](s, "timestamp", "put", "acct/1", "spoiled").Timestamp > good+int64(2*time.Second)
	})
	s.fails(2, "not a decimal number", payment...)
	s.backup(dir)

	_, s = startCluster(t, local.Config{Nodes: 3})
	s.restore(dir, "--at", fmt.Sprint(good))
	s.prints("100\n", "get", "acct/1")
	s.prints("105\n", payment...)
}
