package admin

import (
	"context"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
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

// Range 2 was absorbed, and its successor then split. What holds its first key now is in the page before.
func TestPageLeavesOutARangeThatHasLeftIt(t *testing.T) {
	route := func(id, generation uint64, start, end string) *seampb.Route {
		return &seampb.Route{Range: &seampb.Descriptor{Id: id, Generation: generation, Start: []byte(start), End: []byte(end), Members: []*seampb.Member{{Store: 1}}}}
	}
	page := keys.Span{Start: []byte("m"), End: []byte("t")}
	s := Assemble(page, nil, nil, []*seampb.Route{route(2, 1, "f", "p"), route(3, 3, "k", "p"), route(4, 1, "p", "t"), route(5, 1, "t", "")})
	if len(s.Ranges) != 2 || s.Ranges[0].Id != 3 || s.Seams() != nil {
		t.Errorf("it has %v, with the seams %q", s.Ranges, s.Seams())
	}
	if s = Assemble(page, nil, nil, []*seampb.Route{route(6, 1, "n", "s")}); len(s.Seams()) != 2 {
		t.Errorf("the seams are %q", s.Seams())
	}
}

// inspected is a node that only says which store it runs.
type inspected struct {
	seampb.UnimplementedAdminServer
	seampb.UnimplementedKVServer
	store uint64
}

func (n *inspected) Inspect(context.Context, *seampb.InspectRequest) (*seampb.InspectResponse, error) {
	return &seampb.InspectResponse{Store: n.store}, nil
}

func TestCanvassAsksAStoreThatStatusTakesForDisplaced(t *testing.T) {
	addr := serve(t, &inspected{store: 7})
	c := New([]string{addr}, nil)
	defer c.Close()
	status := &seampb.StatusResponse{Departed: []*seampb.NodeStatus{{Store: 7, Addr: addr, Displaced: true}}}
	if canvass, err := c.canvass(t.Context(), status, brief); err != nil || canvass.Answers[7] == nil {
		t.Errorf("got %v, %v", canvass, err)
	}
}
