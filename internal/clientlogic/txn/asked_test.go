package txn

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// The clock of a node that has just started reads 1, as this one does.
func TestCoordinatorWithASlowClockKeepsTheTimeOfTheCall(t *testing.T) {
	late := func() (*seampb.Response, error) {
		return &seampb.Response{Timestamp: 900, Txn: &seampb.TxnReply{Status: seampb.TxnReply_LATE}}, nil
	}
	w := &world{last: map[string]*seampb.Write{}, answers: map[string]func() (*seampb.Response, error){"commit a": late}}
	w.run(New(w), parse(t, `then {kind: ADD key: "a" delta: 1} request_id: "a" asked: 100`))
	if got := w.last["commit a"]; got.Born != 900 || got.Txn.Asked != 100 {
		t.Errorf("a call from 100 that was too late is sent again as %v", got)
	}
}
