//go:build knownbugs

package client

import (
	"testing"
	"testing/synctest"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// It waits for the marks, and its next request then has the whole of Config.Timeout again.
func TestCoveringScanHasOneTimeoutForAllItsSteps(t *testing.T) {
	if knownbug.Shows(t, "timeout-of-each-request") { // every time
		return
	}
	synctest.Test(t, func(t *testing.T) {
		if by := overrun(t, func(c *Client) error { _, err := c.Scan(t.Context(), nil, nil, Covering()); return err }); by > 2*maxBackoff {
			t.Errorf("it ended %v after its timeout", by)
		}
	})
}
