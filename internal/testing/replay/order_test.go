package replay

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// Each floor holds in the order of the timestamps, but the debit was answered before the credit that it spends was sent.
func TestAddsOfOneKeyFollowRealTime(t *testing.T) {
	add := func(ts, delta int64, call, ret time.Duration) *op {
		step := &seampb.Step{Kind: seampb.Step_ADD, Key: []byte("a"), Delta: delta, Floor: new(int64(0))}
		return &op{kind: commit, ts: ts, call: call, ret: ret, got: "then: ; ", answered: true, txn: &seampb.Txn{Then: []*seampb.Step{step}}}
	}
	if found := judge([]*op{add(10, 5, 2, 4), add(20, -5, 1, 3)}); len(found) > 0 {
		t.Error(found)
	}
	if found := judge([]*op{add(10, 5, 3, 4), add(20, -5, 1, 2)}); len(found) != 1 || found[0].Check != checkOrder {
		t.Errorf("the verdict is %v", found)
	}
}
