package main

import (
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
)

func TestRequestStatusSucceedsOnlyForWhatApplied(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	s.ok("add", "a", "5", "--request-id", "fee")
	s.ok("transfer", "a", "b", "5", "--request-id", "rent")
	s.ok("del-range", "x", "y", "--request-id", "purge")
	s.fails(3, "below the minimum", "transfer", "a", "b", "5", "--min", "0", "--request-id", "piano")
	for _, c := range []struct {
		args, prints string
		code         int
	}{
		{"fee --key a", "applied", 0}, {"rent --transaction", "applied", 0}, {"purge --key x", "applied", 0},
		{"piano --transaction", "declined", 3}, {"lunch --transaction", "absent", 3}, {"lunch --key a", "absent", 3},
		{"fee", "", 2}, {"fee --key=", "", 2}, {"fee --key a --transaction", "", 2}, {"rent --key a", "", 2},
	} {
		if out, complaint, code := s.run(strings.Fields("request-status " + c.args)...); strings.TrimSpace(out) != c.prints || code != c.code {
			t.Errorf("%s printed %q, and exited with %d: %s", c.args, out, code, complaint)
		}
	}
}
