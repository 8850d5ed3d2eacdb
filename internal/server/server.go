// Package server is a node's gRPC services: KV for clients, Admin for operators,
// and the standard health and reflection services.
package server

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/certs"
	"github.com/seamkv/seam/internal/directory"
	"github.com/seamkv/seam/internal/membership"
)

const (
	maxMessage = 8 << 20
	// A fixed window also spares both ends gRPC's bandwidth probes.
	windowBytes = 8 << 20
)

// Store is what the services need of a store.
type Store interface {
	ID() uint64
	Now() int64
	Submit(reqs []*seampb.Request, to Responder)
	Leaders() int
	Lagging() bool
	Hung() bool
	Stalled() bool
	// Inspect fills in all but the address and the latencies.
	Inspect(audit bool) (*seampb.InspectResponse, error)
}

// Responder takes responses from any goroutine, and never blocks.
type Responder interface {
	Respond(*seampb.Response)
}

// Config is what a Server needs.
type Config struct {
	// Addr is the node's advertised address.
	Addr      string
	Directory *directory.Table
	// Budget bounds the memory of requests in flight, and again of unsent responses.
	Budget int64
	// Credentials must supply a credentials.TLSInfo unless Insecure is set, in
	// which case everyone is an admin.
	Credentials credentials.TransportCredentials
	Insecure    bool
}

// Server outlives the node's stores: while there is none, it refuses requests.
type Server struct {
	seampb.UnimplementedKVServer
	seampb.UnimplementedAdminServer

	cfg     Config
	grpc    *grpc.Server
	epoch   time.Time
	budget  budget
	backlog atomic.Int64 // the size of all unsent responses
	metrics Metrics
	readers chan func()

	// mu is held for reading during every call to the store.
	mu      sync.RWMutex
	store   Store
	members atomic.Pointer[membership.Membership]

	draining atomic.Bool
	closing  context.Context
	close    context.CancelFunc
}

// New returns a server with no store.
func New(cfg Config) *Server {
	s := &Server{cfg: cfg, epoch: time.Now(), budget: budget{limit: cfg.Budget}, readers: make(chan func())}
	s.closing, s.close = context.WithCancel(context.Background())
	s.grpc = grpc.NewServer(
		grpc.Creds(cfg.Credentials),
		grpc.ForceServerCodecV2(newCodec()),
		experimental.BufferPool(buffers),
		grpc.MaxRecvMsgSize(maxMessage),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		// Unary calls wait for Raft, so many are under way at once, and a new
		// goroutine would have to grow its stack for each.
		grpc.NumStreamWorkers(512),
		grpc.MaxConcurrentStreams(16<<10),
		grpc.InTapHandle(newIntake(s.epoch).pace),
		grpc.ConnectionTimeout(5*time.Second),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 15 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	seampb.RegisterKVServer(s.grpc, s)
	seampb.RegisterAdminServer(s.grpc, s)
	grpc_health_v1.RegisterHealthServer(s.grpc, health{s: s})
	reflection.Register(s.grpc)
	for range runtime.GOMAXPROCS(0) {
		go s.read()
	}
	return s
}

// GRPC returns the underlying server, to add services to and to serve.
func (s *Server) GRPC() *grpc.Server { return s.grpc }

// Attach starts serving from a store.
func (s *Server) Attach(st Store, members *membership.Membership) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.store = st
	s.members.Store(members)
}

// Detach returns once no call to the store is under way, and none can begin. The
// last view of the cluster stays, to send clients elsewhere.
func (s *Server) Detach() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.store = nil
}

// withStore calls fn with the store, and reports whether there was one.
func (s *Server) withStore(fn func(Store)) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.store != nil {
		fn(s.store)
	}
	return s.store != nil
}

// Stop takes no more requests, and lets those under way finish until ctx ends.
func (s *Server) Stop(ctx context.Context) {
	s.close()
	defer context.AfterFunc(ctx, s.grpc.Stop)()
	s.grpc.GracefulStop()
}

// Now returns the cluster's clock, or failing that the machine's.
func (s *Server) Now() (now int64) {
	if !s.withStore(func(st Store) { now = st.Now() }) {
		now = time.Now().UnixNano()
	}
	return now
}

func (s *Server) lagging() (lagging bool) {
	s.withStore(func(st Store) { lagging = st.Lagging() })
	return lagging
}

func (s *Server) hung() (hung bool) {
	s.withStore(func(st Store) { hung = st.Hung() })
	return hung
}

// Addr returns the node's advertised address.
func (s *Server) Addr() string { return s.cfg.Addr }

var (
	errNoStore   = status.Error(codes.Unavailable, "the node's store is not running")
	errHung      = status.Error(codes.Unavailable, "the node's disk does not answer")
	errNoCluster = status.Error(codes.FailedPrecondition, `the node is in no cluster yet: run "seam init", or check --join`)
	errNotAdmin  = status.Error(codes.PermissionDenied, "this needs an admin certificate")
)

// cluster returns the node's membership, once it is in a cluster.
func (s *Server) cluster() (*membership.Membership, error) {
	switch m := s.members.Load(); {
	case m == nil:
		return nil, errNoStore
	case m.ClusterID() == "":
		return nil, errNoCluster
	default:
		return m, nil
	}
}

func (s *Server) clusterID() string {
	if m := s.members.Load(); m != nil {
		return m.ClusterID()
	}
	return ""
}

// Ready says why the node should get no new clients, or returns nil.
func (s *Server) Ready() error {
	if _, err := s.cluster(); err != nil {
		return err
	}
	stalled := false
	switch {
	case !s.withStore(func(st Store) { stalled = st.Stalled() }):
		return errNoStore
	case stalled:
		return errHung
	case s.Draining() || s.closing.Err() != nil:
		return status.Error(codes.Unavailable, "the node is draining")
	case s.cfg.Directory.Lookup(nil) == nil:
		return status.Error(codes.Unavailable, "the node has not heard where the ranges are")
	}
	return nil
}

func (s *Server) isAdmin(ctx context.Context) bool {
	if s.cfg.Insecure {
		return true
	}
	caller, ok := peer.FromContext(ctx)
	if !ok {
		return false
	}
	info, _ := caller.AuthInfo.(credentials.TLSInfo)
	return certs.RoleOf(&info.State) == certs.Admin
}
