// Package transactions runs a node's coordinator on real time, and joins it and the store's recoverer to the node's client.
package transactions

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/serve/meter"
	"github.com/seamkv/seam/internal/txn/coordinator"
	"github.com/seamkv/seam/internal/txn/plan"
)

// longestTurn bounds the time that a caller may ask for.
const longestTurn = 15 * time.Minute

// Only small steps are sent together, since a node charges for all of those until it has answered the last.
const smallStep = 4 << 10

// Config is what a Service needs.
type Config struct {
	Client *client.Client
	// Now, Home and Outranked are those of a coordinator.Cluster.
	Now       func() int64
	Outranked func() bool
	Home      func(last []byte, moveOn bool) (store uint64, key []byte)
	// Meter and NoteKeys are told of each transaction that it coordinates, unless they are nil.
	Meter    *meter.Transactions
	NoteKeys func(*seampb.Txn)
	// Route is the directory's. A step would teach the client of only one range in each round.
	Route func(key []byte) *seampb.Route
	// Addresses lists the stores, and AddressOf gives that of one, or "".
	Addresses func() []*seampb.Address
	AddressOf func(store uint64) string
	// SpreadFrom is the setting txn.spread-from.
	SpreadFrom func() int64
	// LatestTime is that of a coordinator.Coordinator.
	LatestTime func() (latest int64, sure bool)
}

// Service is safe for concurrent use. One goroutine runs the coordinator. Its callers' goroutines plan
// the transactions, and others make the answers, so that it does only what must be done in turn.
type Service struct {
	cfg      Config
	epoch    time.Time
	wake     chan struct{}
	spreader spreader
	// clock is the cluster's, less the time since epoch.
	clock atomic.Int64
	// apart runs the largest transactions, except until together. Its beside is this one.
	apart, beside *Service
	together      atomic.Int64

	issuing   sync.Mutex
	sequencer coordinator.Sequencer

	mu      sync.Mutex
	inbox   inbox
	stopped bool
	stats   coordinator.Stats
	nonces  []uint64

	// These belong to the goroutine.
	logic *coordinator.Coordinator
	done  []*call
	// now is when it last woke.
	now    time.Duration
	advice advice
	// round has the small steps of one, so that each store gets its share at once, and logs it with one sync.
	round *client.Batch
}

type inbox struct {
	calls  []*call
	events []func()
}

// A call is a transaction and its caller.
type call struct {
	coordinator.Transaction
	s       *Service
	ctx     context.Context
	respond func(*seampb.Response)
	// asked is when its client was, as a time of the service's.
	asked  time.Duration
	advice advice
}

func (k *call) answer() {
	resp := k.Response()
	if k.rejoins(resp) {
		return
	}
	resp.Spread, resp.Coordinators = k.advice.everyone, k.advice.width
	k.s.count(k.Request(), k, resp)
	k.respond(resp)
}

func (k *call) Gone() bool { return k.ctx.Err() != nil }

func (k *call) Done(*coordinator.Transaction) {
	s := k.s
	s.done, k.advice = append(s.done, k), s.advice
	s.spreader.count(s.now-k.asked, k.Failure(), s.now >= k.Deadline, k.WasHeldBack())
}

// New returns a service, which needs Run.
func New(cfg Config) *Service {
	s := newService(cfg, time.Now())
	s.apart = newService(cfg, s.epoch)
	s.apart.beside = s
	return s
}

func newService(cfg Config, epoch time.Time) *Service {
	s := &Service{cfg: cfg, epoch: epoch, wake: make(chan struct{}, 1), round: cfg.Client.NewBatch()}
	s.logic = coordinator.New(cluster{s})
	s.logic.LatestTime = cfg.LatestTime
	return s
}

var errStopped = &seampb.Error{Message: "the node is stopping", Unfit: true}

// Serve takes a transaction, a reminder, a tally or a request for a ticket, which it keeps, and responds once.
func (s *Service) Serve(ctx context.Context, share uint16, req *seampb.Request, respond func(*seampb.Response)) {
	if r := req.Reminder; r != nil {
		s.remind(r, respond)
		return
	} else if req.Ticket != nil {
		respond(s.issue(req.Ticket))
		return
	} else if req.Tally != nil {
		s.hear(req.Tally.CloneVT(), respond)
		return
	} else if s.cfg.Client.Forward(ctx, req, respond) {
		return
	}
	k := &call{s: s, ctx: ctx, respond: respond}
	if err := k.Plan(req.Txn.Txn); err != nil {
		why := strings.TrimPrefix(err.Error(), plan.ErrInvalid.Error()+": ")
		resp := &seampb.Response{Error: &seampb.Error{Code: seampb.Error_INVALID_ARGUMENT, Message: why}}
		s.count(req.Txn.Txn, nil, resp)
		respond(resp)
		return
	} else if s.cfg.NoteKeys != nil {
		s.cfg.NoteKeys(req.Txn.Txn)
	}
	k.Caller, k.Share, k.Admin, k.Arrived = k, share, req.Admin, time.Since(s.epoch)
	k.asked = k.Arrived - time.Duration(max(req.Txn.Txn.Age, 0))
	k.Deadline = k.Arrived + min(time.Duration(req.Txn.Timeout), longestTurn)
	k.SurveyDeadline = k.Arrived + min(time.Duration(req.Txn.SurveyTimeout), longestTurn)
	if k.s = s.coordinatorFor(k); k.s == s {
		s.share(k, req.Txn.Spread)
	}
	if !k.s.post(k, nil) {
		respond(&seampb.Response{Error: errStopped})
	}
}

func (s *Service) issue(asked *seampb.Ticket) *seampb.Response {
	now := s.cfg.Now()
	s.issuing.Lock()
	defer s.issuing.Unlock()
	return s.sequencer.Issue(asked, now, rand.Uint64)
}

// share has a call take add locks, if other nodes are likely to be coordinating.
func (s *Service) share(k *call, spread bool) {
	if spread {
		s.spreader.share(k.Arrived)
	}
	if s.shares(k.Arrived) {
		k.ShareKeys(spread && s.cfg.Outranked())
	}
}

// Prove is that of the coordinator. It keeps the status, and does not block.
func (s *Service) Prove(recorded *seampb.RequestStatus, admin bool, respond func(*seampb.Response)) {
	later := func(resp *seampb.Response) { go respond(resp) }
	if !s.post(nil, func() { s.logic.Prove(recorded, admin, later) }) {
		later(&seampb.Response{Error: errStopped})
	}
}

// remind answers at once, since a leader soon gives up, and the goroutine may be in the middle of a large batch.
// If it then finds that it must give the session up, the next reminder is told so.
// Only the goroutine itself may keep locks that are overdue, or whose home is at another node, which it may not reach.
func (s *Service) remind(r *seampb.Reminder, respond func(*seampb.Response)) {
	s.mu.Lock()
	known := slices.Contains(s.nonces, r.Session.GetNonce())
	if s.mu.Unlock(); !known && s.apart != nil {
		s.apart.remind(r, respond)
		return
	}
	answer := func(keep bool) {
		reply := new(seampb.StepReply)
		if !keep {
			reply.Status = seampb.StepReply_ENDED
		}
		respond(&seampb.Response{Step: reply})
	}
	judges := r.Overdue || known && !(cluster{s}).Leads(r.Session.Home)
	posted := known && s.post(nil, func() {
		if keep := s.logic.Remind(r); judges {
			go answer(keep)
		}
	})
	if !posted || !judges {
		answer(posted)
	}
}

// post gives the goroutine a call or an event, unless it has stopped.
func (s *Service) post(k *call, event func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	in := &s.inbox
	if s.stopped {
		return false
	} else if len(in.calls)+len(in.events) == 0 {
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
	if k != nil {
		in.calls = append(in.calls, k)
	} else {
		in.events = append(in.events, event)
	}
	return true
}

// Run coordinates until ctx ends, and then fails what is left.
func (s *Service) Run(ctx context.Context) {
	var both sync.WaitGroup
	both.Go(func() { s.apart.run(ctx) })
	s.run(ctx)
	both.Wait()
}

func (s *Service) run(ctx context.Context) {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	var taken inbox
	for stopped := false; !stopped; {
		select {
		case <-s.wake:
		case <-timer.C:
		case <-ctx.Done():
			stopped = true
		}
		s.mu.Lock()
		taken, s.inbox, s.stopped = s.inbox, taken, stopped
		s.mu.Unlock()
		s.now = time.Since(s.epoch)
		for _, k := range taken.calls {
			s.logic.Submit(&k.Transaction)
		}
		for _, event := range taken.events {
			event()
		}
		clear(taken.calls)
		clear(taken.events)
		taken = inbox{taken.calls[:0], taken.events[:0]}
		s.logic.Shares, s.advice = s.shares(s.now), s.advise()
		if s.answer(); stopped {
			s.logic.Stop()
		} else {
			timer.Reset(s.logic.Advance() - time.Since(s.epoch))
		}
		s.round.Flush()
		s.answer()
		s.review()
		s.mu.Lock()
		s.stats, s.nonces = s.logic.Stats, s.logic.Nonces(s.nonces[:0])
		s.mu.Unlock()
	}
}

// answer hands over the calls that are done.
func (s *Service) answer() {
	if done := s.done; len(done) > 0 {
		s.done = nil
		go func() {
			s.clock.Store(s.cfg.Now() - int64(time.Since(s.epoch)))
			for _, k := range done {
				if k.Pause() > 0 {
					time.AfterFunc(k.Pause(), k.answer)
				} else {
					k.answer()
				}
			}
		}()
	}
}

// Stats are those of the coordinator, as of a moment ago.
func (s *Service) Stats() coordinator.Stats { return s.ownStats().Plus(s.apart.ownStats()) }

func (s *Service) ownStats() coordinator.Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stats
}

// cluster is the service as a coordinator.Cluster.
type cluster struct{ *Service }

func (c cluster) Send(req *seampb.Request, heard coordinator.Heard, then func(*seampb.Response)) {
	send := c.cfg.Client.GoStep
	if step := req.Write.GetStep(); step != nil && step.Kind == seampb.SessionStep_EXCHANGE && len(step.Parts)+len(step.Locks) <= smallStep {
		send = c.round.GoStep
	}
	send(req, heard, func(resp *seampb.Response) { c.post(nil, func() { then(resp) }) })
}

func (c cluster) Ticket(asked *seampb.Ticket, moveOn bool, then func(*seampb.Ticket)) {
	c.cfg.Client.GoTicket(asked, moveOn, func(t *seampb.Ticket) { c.post(nil, func() { then(t) }) })
}

func (c cluster) Heard() coordinator.Heard { return c.cfg.Client.Heard(c.cfg.Addresses()) }
func (c cluster) Range(key []byte) *seampb.Descriptor {
	return c.cfg.Client.CachedRange(key, c.cfg.Route(key))
}

func (c cluster) Leads(key []byte) bool {
	store, led := c.cfg.Home(key, false)
	return store != 0 && bytes.Equal(led, key)
}

func (c cluster) Outranked() bool                                { return c.cfg.Outranked() }
func (c cluster) Home(last []byte, moveOn bool) (uint64, []byte) { return c.cfg.Home(last, moveOn) }
func (c cluster) Now() int64                                     { return c.cfg.Now() }
func (c cluster) Mono() time.Duration                            { return time.Since(c.epoch) }
func (c cluster) Random() uint64                                 { return rand.Uint64() }
