package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// apiVersion is the version of etcd whose KV API is served.
const apiVersion = "3.7.0"

type maintenanceServer struct {
	pb.UnimplementedMaintenanceServer
	c    interface{ Now() int64 }
	node Node
}

// Status describes this node. The cluster has no one leader, and tools take a
// missing one for an outage, so each node names itself.
func (s *maintenanceServer) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	err := s.node.awaitTime(ctx)
	header, size := s.node.header(s.c.Now()), s.node.DiskBytes()
	resp := &pb.StatusResponse{
		Header: header, Version: apiVersion, Leader: header.MemberId, RaftTerm: raftTerm,
		DbSize: size, DbSizeInUse: size,
	}
	if err != nil { // as an etcd without a leader does
		resp.Errors = []string{status.Convert(err).Message()}
	}
	return resp, nil
}

// Alarm lists none, which is what "etcdctl endpoint health" looks for. A full disk shows in "seam status".
func (s *maintenanceServer) Alarm(ctx context.Context, r *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if r.Action == pb.AlarmRequest_ACTIVATE {
		return nil, status.Error(codes.Unimplemented, "seam: there are no alarms to raise")
	}
	if err := s.node.awaitTime(ctx); err != nil {
		return nil, err
	}
	return &pb.AlarmResponse{Header: s.node.header(s.c.Now())}, nil
}

type authServer struct{ pb.UnimplementedAuthServer }

// Authenticate answers as an etcd without users does. Its clients then go on without a token.
func (authServer) Authenticate(context.Context, *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	return nil, rpctypes.ErrGRPCAuthNotEnabled
}

type clusterServer struct {
	pb.UnimplementedClusterServer
	node Node
}

// MemberList lists the nodes. etcd's client may replace its endpoints by them, so an empty list is no answer.
func (s *clusterServer) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	members := s.node.Members()
	if len(members) == 0 {
		return nil, status.Error(codes.Unavailable, "seam: the node knows of no cluster yet")
	}
	scheme := "http://"
	if s.node.TLS {
		scheme = "https://"
	}
	resp := &pb.MemberListResponse{Header: s.node.header(0)}
	for _, m := range members {
		urls := []string{scheme + m.Addr}
		resp.Members = append(resp.Members, &pb.Member{ID: m.Store, Name: m.Addr, PeerURLs: urls, ClientURLs: urls})
	}
	return resp, nil
}
