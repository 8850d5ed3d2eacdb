package admin

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/salvage"
)

// hidden is one of two nodes, which advertise addresses that cannot be dialed.
type hidden struct {
	seampb.UnimplementedAdminServer
	seampb.UnimplementedKVServer
	cluster string
	store   uint64
}

func (h hidden) Status(context.Context, *seampb.StatusRequest) (*seampb.StatusResponse, error) {
	return &seampb.StatusResponse{Cluster: h.cluster, Store: h.store, Nodes: []*seampb.NodeStatus{
		{Store: 1, Addr: "inside-1", State: seampb.NodeStatus_LIVE}, {Store: 2, Addr: "inside-2", State: seampb.NodeStatus_LIVE},
	}}, nil
}

func (h hidden) Inspect(context.Context, *seampb.InspectRequest) (*seampb.InspectResponse, error) {
	route := &seampb.Route{Leader: 2, Range: &seampb.Descriptor{Id: 1, Members: []*seampb.Member{{Store: 1}, {Store: 2}}}}
	return &seampb.InspectResponse{Store: h.store, Replicas: []*seampb.ReplicaInfo{{Route: route}}}, nil
}

func (h hidden) Routes(context.Context, *seampb.RoutesRequest) (*seampb.RoutesResponse, error) {
	return &seampb.RoutesResponse{Cluster: h.cluster}, nil
}

func (h hidden) History(context.Context, *seampb.HistoryRequest) (*seampb.HistoryResponse, error) {
	return new(seampb.HistoryResponse), nil
}

func TestNodesAreReachedThroughForwardedPorts(t *testing.T) {
	c := New([]string{serve(t, hidden{cluster: "ours", store: 1}), serve(t, hidden{cluster: "ours", store: 2})}, nil)
	defer c.Close()
	s, err := c.Survey(t.Context())
	if err != nil || len(s.Ranges) != 1 || s.Ranges[0].Leader != 2 || len(s.Ranges[0].Replicas) != 2 {
		t.Fatalf("the survey is %+v, with the error %v", s, err)
	}
}

func TestNodeThatNoEndpointLeadsToIsCalledSilent(t *testing.T) {
	c := New([]string{serve(t, hidden{cluster: "ours", store: 1}), serve(t, hidden{cluster: "theirs", store: 2})}, nil).Within("ours")
	defer c.Close()
	s, err := c.Survey(t.Context())
	if err != nil || len(s.Ranges) != 1 {
		t.Fatalf("the survey is %+v, with the error %v", s, err)
	}
	if why := c.MergeStatus(t.Context(), s, s.Ranges)[0]; !strings.Contains(why, "inside-2 did not answer") {
		t.Errorf("the range %s", why)
	}
	if h, err := c.History(t.Context()); err != nil || !slices.Equal(h.Silent, []string{"inside-2"}) {
		t.Errorf("the history is %+v, with the error %v", h, err)
	}
}

func TestSalvageDoesNotCallAForwardedSurvivorLeftOut(t *testing.T) {
	s := &Salvage{
		client: New([]string{"outside-1"}, nil), Survivors: []*salvage.Survivor{{Store: 1}}, answers: map[uint64]*salvage.Description{1: {}},
		Addrs:  map[uint64]string{1: "inside-1", 2: "inside-2"},
		silent: map[string]error{"inside-1": errors.New("one"), "inside-2": errors.New("two")},
	}
	if got := s.Missing(); !slices.Equal(got, []string{"two"}) {
		t.Errorf("left out: %q", got)
	}
}
