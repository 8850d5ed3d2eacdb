package etcdapi_test

import (
	"testing"

	pb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"
)

// A tool such as grpcurl needs each service's file and all that it imports.
func TestReflectionDescribesEveryServiceWhole(t *testing.T) {
	t.Parallel()
	stream, err := pb.NewServerReflectionClient(dial(t, startCluster(t).Endpoints()...).ActiveConnection()).ServerReflectionInfo(t.Context())
	check(t, err)
	ask := func(req *pb.ServerReflectionRequest) *pb.ServerReflectionResponse {
		check(t, stream.Send(req))
		resp, err := stream.Recv()
		check(t, err)
		if refusal := resp.GetErrorResponse(); refusal != nil {
			t.Fatalf("%v: %v", req, refusal)
		}
		return resp
	}
	files := map[string]*descriptorpb.FileDescriptorProto{}
	set := new(descriptorpb.FileDescriptorSet)
	for _, service := range ask(&pb.ServerReflectionRequest{MessageRequest: &pb.ServerReflectionRequest_ListServices{}}).GetListServicesResponse().Service {
		resp := ask(&pb.ServerReflectionRequest{MessageRequest: &pb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: service.Name}})
		for _, encoded := range resp.GetFileDescriptorResponse().FileDescriptorProto {
			file := new(descriptorpb.FileDescriptorProto)
			if check(t, proto.Unmarshal(encoded, file)); files[file.GetName()] == nil {
				files[file.GetName()], set.File = file, append(set.File, file)
			}
		}
	}
	described, err := protodesc.NewFiles(set)
	check(t, err)
	_, err = described.FindDescriptorByName("etcdserverpb.KV")
	check(t, err)
}
