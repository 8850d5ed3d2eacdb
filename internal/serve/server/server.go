// Package server is a node's services: KV for clients, Admin for operators, and gRPC's
// standard health and reflection. KV is also served in plain frames, to the Go client.
package server

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/rpc"
	"github.com/seamkv/seam/internal/serve/history"
	"github.com/seamkv/seam/internal/serve/systemapi"
)

// Store is what the services need of a store.
type Store interface {
	ID() uint64
	Time() (now int64, sure bool)
	Submit(reqs []arena.Request, to Responder)
	// Witness fills in a word, if the store has one to give.
	Witness(*seampb.Question, *seampb.Word)
	HighWater() (mark int64, sure bool)
	Fellows() []*seampb.Process
	Leaders() int
	Lagging() bool
	Slow() bool
	Pressure() time.Duration
	Hung() bool
	Stalled() bool
	// Unrecorded counts the voters whose ranges have yet to record that the store restarted.
	Unrecorded() int
	// UnrecordedAsFarAsKnown does not count the ranges that the directory lacks.
	UnrecordedAsFarAsKnown() int
	// Inspect fills in all but the address and the latencies.
	Inspect(*seampb.InspectRequest) (*seampb.InspectResponse, error)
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
	// Memory has the shares for requests and for clients. A connection with the
	// certificate of a node or an admin is never turned away.
	Memory memory.Plan
	// LatestTime is the latest that the true time may be, for judging certificates.
	LatestTime func() (_ time.Time, known bool)
	// Certs is nil on an insecure node, where everyone is an admin.
	Certs  *certs.Source
	Logger *slog.Logger
	// History is the node's.
	History *history.History
	// Audit, if set, returns the keeper of the audit trail.
	Audit func() *systemapi.Service
	// System, if set, describes the node's copy of the settings and pins.
	System func() *seampb.SystemStatus
	// Disk returns the size and the free space of the data folder's disk.
	Disk func() (total, free int64)
	// Coordinate takes a transaction of the caller with that share, or a reminder, and responds once.
	Coordinate func(ctx context.Context, share uint16, _ *seampb.Request, respond func(*seampb.Response))
	// Closed, if set, reports whether a restore has closed any of the node's replicas.
	Closed func() bool
	// Behind, if set, says why the ranges could not yet do without another node, or returns nil.
	Behind func() error
	// Gather, if set, finds a high-water mark for the whole cluster, and reports whether it covers every range.
	Gather func(context.Context) (mark int64, covers bool)
	// Prove turns the status in a transaction's record into what a caller may be told. It responds once, and does not block.
	Prove func(recorded *seampb.RequestStatus, admin bool, respond func(*seampb.Response))
	// Relay, if set, extends the answer to a read that asks for it over the ranges beyond.
	Relay func(*seampb.Read, *seampb.Response)
}

// Server outlives the node's stores: while there is none, it refuses requests.
type Server struct {
	seampb.UnimplementedKVServer
	seampb.UnimplementedAdminServer

	cfg    Config
	rpc    *rpc.Server
	epoch  time.Time
	budget budget
	pool   *memory.Pool
	// self is the caller of what the node asks for itself.
	callers callers
	self    *caller
	// decoded bounds the heavy requests in hand. The pool alone does not: it counts a dropped connection's
	// bytes as free at once, and a client can reconnect faster than they are let go of.
	decoded *semaphore.Weighted
	metrics Metrics
	// These are times since epoch.
	overloadedUntil, shutUntil atomic.Int64

	hot     hotKeys
	feeds   feedReports
	readers chan lentReads
	large   largeReads
	// refusals limits the lines of the log about admin actions by those who are no admins.
	refusals *rate.Limiter
	// turningAway bounds the connections that are being told that there is no place, and turnedAway the lines about them.
	turningAway *semaphore.Weighted
	turnedAway  rate.Sometimes

	// mu is held for reading during every call to the store.
	mu      sync.RWMutex
	_       prefetch.Gap
	store   Store
	members atomic.Pointer[membership.Membership]

	draining  atomic.Bool
	ended     atomic.Bool
	readiness readiness
	judgment  judgment
	writeOffs writeOffs
	// removing makes one step of a removal's check and its record.
	removing sync.Mutex
	// closing ends when no more requests are taken, and lifetime when connections are dropped.
	closing, lifetime context.Context
	close, drop       context.CancelFunc
	// accepting orders the start of a connection against the end of closing.
	accepting sync.Mutex
	conns     sync.WaitGroup
}

// New returns a server with no store.
func New(cfg Config) *Server {
	s := &Server{cfg: cfg, epoch: time.Now(), budget: budget{limit: cfg.Memory.Requests}, readers: make(chan lentReads)}
	s.pool = memory.NewPool(cfg.Memory.Clients, cfg.Memory.Connections)
	s.callers.bySerial, s.self = map[string]*caller{}, newCaller(true)
	s.decoded = semaphore.NewWeighted(memory.Overdraft * cfg.Memory.Clients)
	s.large.places = placesFor(cfg.Memory.Reads)
	s.refusals = rate.NewLimiter(refusalsLoggedPerSecond, refusalsLoggedAtOnce)
	s.turningAway, s.turnedAway.Interval = semaphore.NewWeighted(turnedAwayAtOnce), 10*time.Second
	s.closing, s.close = context.WithCancel(context.Background())
	s.lifetime, s.drop = context.WithCancel(context.Background())
	s.rpc = rpc.NewServer(codec{})
	go func() {
		for sleep.About(s.closing, memory.ReviewEvery) {
			s.pool.Review(time.Now())
			if s.pool.Refused() {
				s.noteOverload()
			}
			s.callers.forget(time.Now())
		}
	}()
	seampb.RegisterKVServer(s.rpc, s)
	seampb.RegisterAdminServer(s.rpc.Through(s.guardAdmin), s)
	grpc_health_v1.RegisterHealthServer(s.rpc, healthService{s: s})
	registerReflection(s.rpc)
	for range runtime.GOMAXPROCS(0) {
		go s.read()
	}
	return s
}

// RPC returns the gRPC server, to add services to.
func (s *Server) RPC() *rpc.Server { return s.rpc }

// Pool returns what the clients' connections hold.
func (s *Server) Pool() *memory.Pool { return s.pool }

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
	s.accepting.Lock()
	s.close()
	s.accepting.Unlock()
	defer context.AfterFunc(ctx, s.drop)()
	s.conns.Wait()
}

// Now returns the cluster's clock. While the node is unsure of the time, it may be behind by any amount.
// It is never 0, which is no valid birth. A range that finds a birth too early says when to be born again.
func (s *Server) Now() (now int64) {
	s.withStore(func(st Store) { now, _ = st.Time() })
	return max(now, 1)
}

// sureTime is the cluster's clock as clients are told it: 0 if the node is unsure.
func (s *Server) sureTime() (told int64) {
	s.withStore(func(st Store) { told = sureTimeOf(st) })
	return told
}

func sureTimeOf(st Store) int64 {
	if now, sure := st.Time(); sure {
		return now
	}
	return 0
}

// ClockOffset is how far the machine's clock is ahead of the cluster's, or 0 if the node is unsure.
func (s *Server) ClockOffset() time.Duration {
	if now := s.sureTime(); now != 0 {
		return time.Since(time.Unix(0, now))
	}
	return 0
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

// introduce returns the node's cluster, and who it is there.
func (s *Server) introduce() (cluster string, _ *seampb.Process) {
	if m := s.members.Load(); m != nil {
		return m.ClusterID(), m.Process()
	}
	return "", nil
}

// Stopping is closed when the node takes no more requests.
func (s *Server) Stopping() <-chan struct{} { return s.closing.Done() }

// CutOff says why the node's clients would do better at another, or returns nil.
func (s *Server) CutOff() error {
	members, err := s.cluster()
	if err != nil {
		return err
	}
	var self uint64
	var fellows []*seampb.Process
	s.withStore(func(st Store) { self, fellows = st.ID(), st.Fellows() })
	return s.serving(members, self, fellows)
}

// Ready says why the node should get no new clients, or returns nil.
func (s *Server) Ready() error {
	members, err := s.cluster()
	if err != nil {
		return err
	}
	// A range of which not even the neighbors have heard has no replica running, so no reboot could stop it.
	stalled, unrecorded := false, 0
	running := s.withStore(func(st Store) {
		if stalled, unrecorded = st.Stalled(), st.Unrecorded(); !stalled && unrecorded > 0 && members.Informed() {
			unrecorded = st.UnrecordedAsFarAsKnown()
		}
	})
	switch {
	case !running:
		return errNoStore
	case s.ended.Load():
		return errEnded
	case stalled:
		return errHung
	case unrecorded > 0: // until then, the reboot of another node would stop those ranges
		return status.Errorf(codes.Unavailable, "%d ranges have yet to record that the node restarted", unrecorded)
	case s.Draining() || s.closing.Err() != nil:
		return status.Error(codes.Unavailable, "the node is draining")
	case s.cfg.Directory.Lookup(nil) == nil && !members.Informed():
		return status.Error(codes.Unavailable, "the node has not heard where the ranges are")
	}
	if err := s.CutOff(); err != nil || s.cfg.Behind == nil {
		return err
	} else if err := s.cfg.Behind(); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}
