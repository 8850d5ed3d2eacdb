//go:build knownbugs

package keepers

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestBuiltRuleKeepsEveryPromiseOnFourMachinesOrMore(t *testing.T) {
	if knownbug.Shows(t, "clean-stop-takes-poor-keepers") {
		return
	}
	for _, k := range kinds {
		if _, more := rule(built).failures(t, k); more > 0 {
			t.Errorf("it fails %s", k.name)
		}
	}
}
