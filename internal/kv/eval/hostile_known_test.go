//go:build knownbugs

package eval

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// A caller holds a key in each of two ranges, and then tells one that it has committed and the other that it has not.
func TestCallerCannotHalveItsOwnTransaction(t *testing.T) {
	if knownbug.Shows(t, "forged-resolve") {
		return
	}
	left, right := steps{newReplica(t), 1}, steps{newReplica(t), 1}
	left.bounds, right.bounds = keys.Span{End: []byte("m")}, keys.Span{Start: []byte("m")}
	decided := 1 + max(left.prepare(writing("debit", seampb.Step_PUT)), right.prepare(writing("savings", seampb.Step_PUT)))
	left.resolve(decided)
	right.send(seampb.TxnCommand_RESOLVE, nil)
	if debit, credit := left.get("debit"), right.get("savings"); (debit == nil) != (credit == nil) {
		t.Errorf("one leg wrote {%v}, and the other {%v}", debit, credit)
	}
}
