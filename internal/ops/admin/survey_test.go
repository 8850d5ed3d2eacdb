package admin

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// describing is a node that gives every request the same answer.
type describing struct {
	seampb.UnimplementedAdminServer
	seampb.UnimplementedKVServer
	answer *seampb.Response
}

func (d *describing) Stream(stream seampb.KV_StreamServer) error {
	for {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		if err := stream.Send(&seampb.ResponseBatch{Responses: []*seampb.Response{d.answer}}); err != nil {
			return err
		}
	}
}

func TestMergeStatusFollowsALeaderThatHasMoved(t *testing.T) {
	route := &seampb.Route{Range: &seampb.Descriptor{Id: 7}, Leader: 2}
	former := serve(t, &describing{answer: &seampb.Response{Error: &seampb.Error{Code: seampb.Error_REDIRECT, Route: route}}})
	present := serve(t, &describing{answer: &seampb.Response{Replica: &seampb.ReplicaInfo{Route: route, MergeStatus: "the last range"}}})
	c := New([]string{former}, nil)
	defer c.Close()
	s := &Survey{byStore: map[uint64]*Node{1: {NodeStatus: &seampb.NodeStatus{Addr: former}}, 2: {NodeStatus: &seampb.NodeStatus{Addr: present}}}}
	if got := c.MergeStatus(t.Context(), s, []*Range{{Descriptor: route.Range, Leader: 1}}); got[0] != "the last range" {
		t.Errorf("got %q", got)
	}
}
