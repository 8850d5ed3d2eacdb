//go:build knownbugs

package etcdapi_test

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// A script that resumes a watch from there gets the last events again.
func TestOneCanBeAddedToARevisionInADouble(t *testing.T) {
	if knownbug.Shows(t, "revision-in-a-double") {
		return
	}
	put, err := dial(t, startCluster(t).Endpoints()[0]).Put(t.Context(), "k", "")
	if check(t, err); int64(float64(put.Header.Revision)+1) <= put.Header.Revision {
		t.Errorf("in a double, %d plus 1 is no later", put.Header.Revision)
	}
}
