package etcdapi

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/base/memory"
)

func TestOnlyLargeResponsesAreRefusedAndOnlyBecauseOfOthers(t *testing.T) {
	const limit = 4 << 20
	pool := memory.NewPool(limit, 1)
	ctx := memory.WithAccount(t.Context(), pool.Open("client", false, func() { t.Error("it was dropped") }, time.Now()))
	huge, small, large := claimFor(ctx), claimFor(ctx), claimFor(ctx)
	if huge.resize(limit+1) != nil || huge.resize(limit+2) != nil || small.resize(smallResponse) != nil || large.resize(smallResponse+1) == nil {
		t.Error("the wrong calls were refused")
	}
	huge.release()
	if err := large.resize(limit); err != nil {
		t.Error(err)
	}
	small.release()
	if large.release(); pool.Used() != 0 {
		t.Errorf("%d bytes are still counted", pool.Used())
	}
}

// A handler is charged for its request's parts, and an inline call only for its bytes.
func TestTxnOfManyPartsIsLeftToAHandler(t *testing.T) {
	inner := &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: []byte("k")}}, 100)}
	request, _ := proto.Marshal(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}}})
	if (inline{s: new(kvServer)}).Start(nil, "Txn", request) {
		t.Error("it was started inline")
	}
}
