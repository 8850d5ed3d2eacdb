package retry

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// An attempt that is still on its way may find smaller values than the one that was refused as too large.
func TestTransactionInDoubtIsNotCalledInvalid(t *testing.T) {
	for _, c := range []struct {
		doubt, reused bool
		want          Verdict
	}{{false, false, Refused}, {true, false, Unknown}, {true, true, Refused}} {
		var s State
		request := &seampb.Request{Txn: &seampb.TxnRequest{Txn: &seampb.Txn{RequestId: []byte("rent")}}}
		if c.doubt {
			s.Unanswered(request)
		}
		if got := s.Failed(request, &seampb.Error{Code: seampb.Error_INVALID_ARGUMENT, Reused: c.reused}); got != c.want {
			t.Errorf("%+v: the verdict is %v", c, got)
		}
	}
}
