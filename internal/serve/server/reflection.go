package server

import (
	"path"
	"sync"

	"google.golang.org/grpc/reflection"
	v1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/seamkv/seam/internal/net/rpc"
)

func registerReflection(s *rpc.Server) {
	opts := reflection.ServerOptions{Services: s, DescriptorResolver: linked{}}
	v1.RegisterServerReflectionServer(s, reflection.NewServerV1(opts))
	grpc_reflection_v1alpha.RegisterServerReflectionServer(s, reflection.NewServer(opts))
}

// linked describes the program's messages and services with their imports mended.
// etcd's files import "etcd/api/mvccpb/kv.proto", which calls itself "kv.proto", so a
// client such as grpcurl could not make sense of them as they are.
type linked struct{}

func (linked) FindFileByPath(path string) (protoreflect.FileDescriptor, error) {
	return linkedFiles().FindFileByPath(path)
}

func (linked) FindDescriptorByName(name protoreflect.FullName) (protoreflect.Descriptor, error) {
	return linkedFiles().FindDescriptorByName(name)
}

var linkedFiles = sync.OnceValue(func() *protoregistry.Files {
	files := new(protoregistry.Files)
	var all []protoreflect.FileDescriptor
	for file := range protoregistry.GlobalFiles.RangeFiles {
		all = append(all, file)
	}
	for _, file := range all {
		link(files, file)
	}
	return files
})

// link adds a file after its imports. One that cannot be linked is left out.
func link(files *protoregistry.Files, file protoreflect.FileDescriptor) {
	if _, err := files.FindFileByPath(file.Path()); err == nil {
		return
	}
	description := protodesc.ToFileDescriptorProto(file)
	for i, name := range description.Dependency {
		imported, err := protoregistry.GlobalFiles.FindFileByPath(name)
		if err != nil {
			imported, err = protoregistry.GlobalFiles.FindFileByPath(path.Base(name))
		}
		if err == nil {
			description.Dependency[i] = imported.Path()
			link(files, imported)
		}
	}
	if mended, err := protodesc.NewFile(description, files); err == nil {
		_ = files.RegisterFile(mended) // its names were unique before
	}
}
