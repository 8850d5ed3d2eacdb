// Package rpc serves gRPC with grpc-go, and adds what a server that many clients share needs.
// All that a connection makes the node hold is charged to its account in a memory.Pool, and
// calls that would miss their deadlines are refused at their headers.
package rpc

import (
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
)

const (
	// MaxMessage is the largest request. Responses have no limit of their own.
	MaxMessage = 8 << 20
	// streamWindow is what a client may send on a call before the call's turn to be read.
	streamWindow = 64 << 10
	readBuffer   = 32 << 10
	maxHeaders   = 64 << 10
	// workers keep the stacks that their calls have grown. Most calls wait for Raft, so many are under way.
	workers = 512
)

// A Codec encodes messages. Decode does not keep data.
type Codec interface {
	Append(buf []byte, message any) ([]byte, error)
	// Weigh returns about how much memory a message will take once it is decoded.
	Weigh(data []byte, message any) (int64, error)
	Decode(data []byte, message any) error
}

// Server holds the services. All are registered before it serves.
type Server struct {
	grpc    *grpc.Server
	codec   Codec
	shedder shedder
	// streaming has every method's path, and says whether its calls may last for ever.
	streaming map[string]bool

	listening sync.Once
	accepted  listener
}

// NewServer returns a server with no services.
func NewServer(codec Codec) *Server {
	s := &Server{codec: codec, streaming: map[string]bool{}}
	s.accepted = listener{conns: make(chan net.Conn), closed: make(chan struct{})}
	s.grpc = grpc.NewServer(
		grpc.InTapHandle(s.admit), grpc.ForceServerCodecV2(passThrough{}), grpc.NumStreamWorkers(workers),
		grpc.MaxRecvMsgSize(MaxMessage), grpc.MaxHeaderListSize(maxHeaders), grpc.ReadBufferSize(readBuffer),
		grpc.StaticStreamWindowSize(streamWindow), grpc.StaticConnWindowSize(2*MaxMessage),
		grpc.ConnectionTimeout(5*time.Second),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 20 * time.Second, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Nanosecond, PermitWithoutStream: true}),
	)
	return s
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, impl any) { s.register(desc, impl, nil) }

// Through returns a registrar whose services' unary calls pass through an interceptor.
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

// register tells grpc-go that every method is a stream, since it would read a unary
// call's message before anything could give it a turn.
func (s *Server) register(desc *grpc.ServiceDesc, impl any, interceptor grpc.UnaryServerInterceptor) {
	served := *desc
	served.Methods, served.Streams = nil, nil
	for _, m := range desc.Methods {
		s.streaming["/"+desc.ServiceName+"/"+m.MethodName] = false
		served.Streams = append(served.Streams, grpc.StreamDesc{StreamName: m.MethodName, Handler: serveUnary(m.Handler, interceptor)})
	}
	for _, m := range desc.Streams {
		s.streaming["/"+desc.ServiceName+"/"+m.StreamName] = true
		m.Handler = serveStreaming(m.Handler, m.ClientStreams)
		served.Streams = append(served.Streams, m)
	}
	s.grpc.RegisterService(&served, impl)
}

// GetServiceInfo lists the services, as reflection needs.
func (s *Server) GetServiceInfo() map[string]grpc.ServiceInfo { return s.grpc.GetServiceInfo() }

// Serve speaks HTTP/2 on a connection, of which opening has already been read, until it ends, and closes
// it. Calls have the values of ctx, which must have a memory.Account. Its end drops the connection.
func (s *Server) Serve(ctx context.Context, nc net.Conn, opening string) {
	s.listening.Do(func() { go s.grpc.Serve(&s.accepted) })
	c := newConn(ctx, s, nc, opening)
	select {
	case s.accepted.conns <- c:
		<-c.ctx.Done()
	case <-s.accepted.closed:
	}
	nc.SetDeadline(time.Now()) // TLS's farewell must not wait for a write
	nc.Close()
}

// Drain sends clients elsewhere, and returns once their calls have finished or their connections ended.
func (s *Server) Drain() {
	s.grpc.GracefulStop()
	s.accepted.Close()
}

// listener hands grpc-go the connections that a node's port has accepted.
type listener struct {
	conns   chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}

func (l *listener) Addr() net.Addr { return new(net.TCPAddr) }
