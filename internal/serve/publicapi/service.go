// Package publicapi serves the public API, over gRPC and over HTTP, on top of the node's own client.
// It builds each request with the Go client's own calls, so a request ID means the same through every interface.
package publicapi

import (
	"context"
	"unicode/utf8"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/rpc"
	"github.com/seamkv/seam/internal/serve/meter"
)

// maxBatch is how many keys or transactions one call may carry.
const maxBatch = 1000

// service takes calls whose contexts have a certs.Grant and a memory.Account.
type service struct {
	apipb.UnimplementedSeamServer
	c     *client.Client
	meter *meter.Transactions
}

// Register adds the API to a gRPC server.
func Register(s *rpc.Server, c *client.Client, m *meter.Transactions) {
	apipb.RegisterSeamServer(s.Through(answerInTime(refuseUnknownFields)), &service{c: c, meter: m})
}

var errUnknownField = invalid("the request has a field that this node does not know")

// refuseUnknownFields keeps a node from ignoring a guard that a newer client asks for.
func refuseUnknownFields(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if hasUnknownFields(req.(proto.Message).ProtoReflect()) {
		return nil, errUnknownField
	}
	return handler(ctx, req)
}

func hasUnknownFields(m protoreflect.Message) bool {
	for field, value := range m.Range {
		if field.Message() != nil && !field.IsList() && hasUnknownFields(value.Message()) {
			return true
		}
		for i := 0; field.Message() != nil && field.IsList() && i < value.List().Len(); i++ {
			if hasUnknownFields(value.List().Get(i).Message()) {
				return true
			}
		}
	}
	return len(m.GetUnknown()) > 0
}

func itemOf(item client.Item) *apipb.Item {
	out := &apipb.Item{Modified: item.Modified, Created: item.Created, Version: item.Version}
	out.Key, out.KeyBytes = textOrBytes(item.Key)
	out.Value, out.ValueBytes = textOrBytes(item.Value)
	return out
}

func textOrBytes(b []byte) (*string, []byte) {
	if utf8.Valid(b) {
		return new(string(b)), nil
	}
	return nil, b
}
