// Package rpc is a gRPC server that needs no goroutine for a call.
//
// It serves the services that protoc-gen-go-grpc generates, to any gRPC client.
// What grpc-go cannot offer is Inline: a service may start unary calls on the
// connection's reader, take all that one read brought as a batch, and answer from
// wherever the results turn up. journal/decisions/etcd-api.md has the reasons and the numbers.
//
// All that a connection makes the node hold is charged to its account in a memory.Pool (account.go).
//
// Frames and HPACK's encoder are golang.org/x/net's. There is no compression, and handlers
// neither see nor set metadata.
package rpc

import (
	"context"
	"net"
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
	// A client with no call open may be silent for so many keepalives more, as a serverless function is while it is frozen.
	idleSilences = 30
	// window is what a client may send ahead, on a connection and on each stream. It
	// leaves room for a whole message beside credit that is yet to be returned.
	window = 2 * MaxMessage
)

// A Codec encodes messages. Decode does not keep data.
type Codec interface {
	Append(buf []byte, message any) ([]byte, error)
	// Weigh returns about how much memory a message will take once it is decoded.
	Weigh(data []byte, message any) (int64, error)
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
	codec   Codec
	shedder Shedder

	methods  map[string]*method // by path
	services map[string]grpc.ServiceInfo
	inline   map[string]func(context.Context) Inline

	// A connection is pinged after one keepalive of silence, and dropped after two if it has a call open.
	keepalive time.Duration
}

type method struct {
	service, name string
	impl          any
	unary         grpc.MethodHandler // or else
	stream        grpc.StreamHandler
	interceptor   grpc.UnaryServerInterceptor
}

// NewServer returns a server with no services.
func NewServer(codec Codec) *Server {
	return &Server{
		codec: codec, keepalive: 20 * time.Second,
		methods: map[string]*method{}, services: map[string]grpc.ServiceInfo{}, inline: map[string]func(context.Context) Inline{},
	}
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, impl any) { s.register(desc, impl, nil) }

// Through returns a registrar whose services' unary handlers are behind an interceptor. An Inline is not.
func (s *Server) Through(interceptor grpc.UnaryServerInterceptor) grpc.ServiceRegistrar {
	return intercepted{s, interceptor}
}

type intercepted struct {
	s           *Server
	interceptor grpc.UnaryServerInterceptor
}

func (i intercepted) RegisterService(desc *grpc.ServiceDesc, impl any) {
	i.s.register(desc, impl, i.interceptor)
}

func (s *Server) register(desc *grpc.ServiceDesc, impl any, interceptor grpc.UnaryServerInterceptor) {
	info := grpc.ServiceInfo{Metadata: desc.Metadata}
	add := func(m method, about grpc.MethodInfo) {
		m.service, m.name, m.impl = desc.ServiceName, about.Name, impl
		s.methods["/"+m.service+"/"+m.name] = &m
		info.Methods = append(info.Methods, about)
	}
	for _, m := range desc.Methods {
		add(method{unary: m.Handler, interceptor: interceptor}, grpc.MethodInfo{Name: m.MethodName})
	}
	for _, m := range desc.Streams {
		add(method{stream: m.Handler}, grpc.MethodInfo{Name: m.StreamName, IsClientStream: m.ClientStreams, IsServerStream: m.ServerStreams})
	}
	s.services[desc.ServiceName] = info
}

// RegisterInline offers a service's unary calls to an Inline before its handlers. open is
// given the connection's context, and may return nil.
func (s *Server) RegisterInline(service string, open func(context.Context) Inline) {
	s.inline[service] = open
}

// GetServiceInfo lists the services, as reflection needs. It must not be changed.
func (s *Server) GetServiceInfo() map[string]grpc.ServiceInfo { return s.services }

// Serve speaks HTTP/2 on a connection, of which opening has already been read, until
// it ends, and closes it. Calls have the values of ctx, which must have a memory.Account, and whose end drops the connection.
// The end of drain sends the client elsewhere, and lets its calls finish.
func (s *Server) Serve(ctx, drain context.Context, nc net.Conn, opening string) {
	newConn(ctx, s, nc).serve(drain, opening)
}

func (c *conn) serve(drain context.Context, opening string) {
	defer context.AfterFunc(drain, c.drain)()
	defer context.AfterFunc(c.ctx, c.close)()
	go c.read(opening)
	c.write()
	c.close()
}
