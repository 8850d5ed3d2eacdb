// Package rpc is a gRPC server that needs no goroutine for a call.
//
// It serves the services that protoc-gen-go-grpc generates, to any gRPC client.
// What grpc-go cannot offer is Inline: a service may start unary calls on the
// connection's reader, take all that one read brought as a batch, and answer from
// wherever the results turn up. journal/etcd-api.md has the reasons and the numbers.
//
// Frames and HPACK's encoder are golang.org/x/net's. There is no compression, and handlers
// neither see nor set metadata.
package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
)

const (
	// MaxMessage is the largest request. Responses have no limit of their own.
	MaxMessage = 8 << 20
	// maxStreams is how many calls a connection may have open. Those that it has
	// canceled count, up to twice this, until their handlers end.
	maxStreams = 16 << 10
	// maxStreaming is how many of them may be streaming calls. Each has a goroutine, and
	// may go on working for ever at no cost to the client.
	maxStreaming = 256
	// window is what a client may send ahead, on a connection and on each stream. It
	// leaves room for a whole message beside credit that is yet to be returned.
	window = 2 * MaxMessage
	// When the server's budget is used up, a unary call's message is taken only if its
	// connection holds no more than ownBytes. A stream, which cannot be refused without
	// being ended, has room for what its window allows.
	ownBytes, ownStreamBytes = 1 << 20, 2 * window
	// At overdraft times the budget, no message of more than a frame is taken at all.
	overdraft = 3
)

// A Codec encodes messages. Decode does not keep data.
type Codec interface {
	Append(buf []byte, message any) ([]byte, error)
	Decode(data []byte, message any) error
}

// Inline starts the unary calls of one service on one connection. It is used by
// one goroutine at a time, and every other call waits for it.
type Inline interface {
	// Start takes over a call, which it must Reply to once, or returns false to
	// leave it to the service's handler. It must not block or keep request.
	Start(call *Call, method string, request []byte) bool
	// Flush says that no more calls have arrived.
	Flush()
}

// Server holds the services. All are registered before it serves.
type Server struct {
	codec Codec
	// budget bounds held: requests not yet taken, and responses that wait for a window.
	// One connection counts for the budget at most, so that alone it cannot shut out others.
	budget  int64
	held    atomic.Int64
	shedder shedder

	methods  map[string]*method // by path
	services map[string]grpc.ServiceInfo
	inline   map[string]func() Inline

	// A connection is pinged after one keepalive of silence, and dropped after two.
	keepalive time.Duration
}

type method struct {
	service, name string
	impl          any
	unary         grpc.MethodHandler // or else
	stream        grpc.StreamHandler
}

// NewServer returns a server with no services. Once its connections hold budget
// bytes of messages, the calls of those that hold much are refused.
func NewServer(codec Codec, budget int64) *Server {
	return &Server{
		codec: codec, budget: budget, keepalive: 20 * time.Second,
		methods: map[string]*method{}, services: map[string]grpc.ServiceInfo{}, inline: map[string]func() Inline{},
	}
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, impl any) {
	info := grpc.ServiceInfo{Metadata: desc.Metadata}
	add := func(m method, about grpc.MethodInfo) {
		m.service, m.name, m.impl = desc.ServiceName, about.Name, impl
		s.methods["/"+m.service+"/"+m.name] = &m
		info.Methods = append(info.Methods, about)
	}
	for _, m := range desc.Methods {
		add(method{unary: m.Handler}, grpc.MethodInfo{Name: m.MethodName})
	}
	for _, m := range desc.Streams {
		add(method{stream: m.Handler}, grpc.MethodInfo{Name: m.StreamName, IsClientStream: m.ClientStreams, IsServerStream: m.ServerStreams})
	}
	s.services[desc.ServiceName] = info
}

// RegisterInline offers a service's unary calls to an Inline before its handlers.
func (s *Server) RegisterInline(service string, open func() Inline) { s.inline[service] = open }

// GetServiceInfo lists the services, as reflection needs. It must not be changed.
func (s *Server) GetServiceInfo() map[string]grpc.ServiceInfo { return s.services }

// Serve speaks HTTP/2 on a connection, of which opening has already been read, until
// it ends, and closes it. Calls have the values of ctx, whose end drops the connection.
// The end of drain sends the client elsewhere, and lets its calls finish.
func (s *Server) Serve(ctx, drain context.Context, nc net.Conn, opening string) {
	c := newConn(ctx, s, nc)
	defer context.AfterFunc(drain, c.drain)()
	defer context.AfterFunc(c.ctx, c.close)()
	go c.read(opening)
	c.write()
	c.close()
}
