package client

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client/retry"
)

// The last code is one that only a later release knows.
func TestEveryErrorCodeIsTreatedAsItsClassSays(t *testing.T) {
	for _, code := range append(slices.Collect(maps.Keys(seampb.Error_Code_name)), 9999) {
		e, write := &seampb.Error{Code: seampb.Error_Code(code)}, &seampb.Request{Write: new(seampb.Write)}
		var fresh, doubting retry.State
		doubting.Unanswered(write)
		verdict, later, err := fresh.Failed(write, e), doubting.Failed(write, e), errorOf(e)
		class := e.Class()
		for claim, holds := range map[string]bool{
			"only a doubtful error leaves doubt":          fresh.InDoubt() == (class == seampb.Doubtful),
			"only a final error refuses the write":        (verdict == retry.Refused) == e.Final(),
			"a transient error is retried":                class != seampb.Transient || verdict == retry.Again && IsRetryable(err),
			"only a rejection refuses a write in doubt":   (later == retry.Refused) == (class == seampb.Rejected),
			"a rejection is not retryable":                class != seampb.Rejected || !IsRetryable(err),
			"a node that passes it on keeps its code":     class == seampb.Doubtful || class == seampb.Misdirected || wireError(err).Code == e.Code,
			"an attempt that changed nothing is no doubt": !errors.Is(err, ErrUnknownOutcome),
		} {
			if !holds {
				t.Errorf("%v breaks the rule that %s", e.Code, claim)
			}
		}
	}
}
