package server

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	pb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// watchEvery is how often a watch of the node's health looks for a change.
const watchEvery = 100 * time.Millisecond

// healthService is gRPC's standard service. All of a node's services are as well as the node.
type healthService struct {
	pb.UnimplementedHealthServer
	s *Server
}

func (h healthService) has(service string) bool {
	_, ok := h.s.rpc.GetServiceInfo()[service]
	return ok || service == ""
}

func (h healthService) now() pb.HealthCheckResponse_ServingStatus {
	if h.s.Ready() != nil {
		return pb.HealthCheckResponse_NOT_SERVING
	}
	return pb.HealthCheckResponse_SERVING
}

func (h healthService) Check(_ context.Context, req *pb.HealthCheckRequest) (*pb.HealthCheckResponse, error) {
	if !h.has(req.Service) {
		return nil, status.Errorf(codes.NotFound, "there is no service %q", req.Service)
	}
	return &pb.HealthCheckResponse{Status: h.now()}, nil
}

func (h healthService) List(context.Context, *pb.HealthListRequest) (*pb.HealthListResponse, error) {
	now := &pb.HealthCheckResponse{Status: h.now()}
	statuses := map[string]*pb.HealthCheckResponse{"": now}
	for service := range h.s.rpc.GetServiceInfo() {
		statuses[service] = now
	}
	return &pb.HealthListResponse{Statuses: statuses}, nil
}

// Watch ends when the server stops, which would otherwise wait for it.
func (h healthService) Watch(req *pb.HealthCheckRequest, stream pb.Health_WatchServer) error {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for known, last := h.has(req.Service), pb.HealthCheckResponse_UNKNOWN; ; {
		stopping, now := h.s.closing.Err() != nil, pb.HealthCheckResponse_SERVICE_UNKNOWN
		if known {
			now = h.now()
		}
		if now != last {
			if err := stream.Send(&pb.HealthCheckResponse{Status: now}); err != nil {
				return err
			}
			last = now
		}
		if stopping {
			return status.Error(codes.Unavailable, "the node is stopping")
		}
		select {
		case <-ticker.C:
		case <-h.s.closing.Done():
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}
