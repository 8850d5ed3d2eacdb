//go:build knownbugs

package etcdapi_test

import (
	"testing"

	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Both of its keys are in a range that has its majority. With no range lost, the conflict would have it begin again.
func TestSTMGetsOverAConflictWhileAnotherRangeIsCutOff(t *testing.T) {
	if knownbug.Shows(t, "stm-beside-a-lost-range") {
		return
	}
	c, ctx, overtaken := startCutOff(t, ""), t.Context(), false
	_, err := concurrency.NewSTM(c, func(s concurrency.STM) (err error) {
		if s.Get("from"); !overtaken {
			overtaken = true
			_, err = c.Put(ctx, "to", "1")
		}
		s.Put("to", s.Get("to")+"1")
		return err
	}, concurrency.WithAbortContext(ctx))
	check(t, err)
}
