//go:build knownbugs

package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestUndoAdvisesNoAddOfAValueThatIsBack(t *testing.T) {
	if knownbug.Shows(t, "undo-advises-a-second-add") {
		return
	}
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.ok("add", "acct/alice", "100")
	plain := s.ok("export", "--prefix", "acct/")
	at := fmt.Sprint(decode[item](s, "timestamp", "del-range", "--prefix", "acct/").Timestamp)
	lost := s.ok("export", "--prefix", "acct/", "--deleted-from", at)
	s.stdin = plain
	s.ok("import", "-")
	s.stdin = lost
	if _, said, _ := s.run("import", "-"); strings.Contains(said, "seam add --request-id") {
		t.Error("the undo advises to add what is there:", said)
	}
}
