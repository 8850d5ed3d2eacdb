package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
)

// Founding a cluster takes three steps. The founder surveys every node that it
// can reach through seeds and visitors, and gives up if any is in a cluster or is
// sought by one. It then claims each, in order of store ID, so that of two founders
// who share any node one waits for the other, and they cannot both be waiting. Last
// it records the identity, and offers it to those that it claimed.
//
// A seed that does not answer may be a stopped, paused or cut-off member of the cluster
// that the founder was in before it was wiped. So every seed must say that it is in no
// cluster.
const (
	// seedTimeout is how long a founder waits for its seeds if it is forced,
	// and silentTimeout the least that it waits otherwise.
	seedTimeout   = 3 * time.Second
	silentTimeout = 8 * time.Second
	// claimTimeout is how long it waits for each node's promise. They come one by one, and each takes a sync.
	claimTimeout = 10 * time.Second
	// surveyWidth is how many nodes are greeted at once.
	surveyWidth = 64
	// aheadAtMost is how far a founder's clock may be ahead of every other node's.
	aheadAtMost = 10 * time.Second
)

var (
	// ErrInCluster means that the node is in a cluster, or has just found one.
	ErrInCluster = errors.New("the cluster is already initialized")
	// ErrContested means that another node began founding, and has not finished.
	ErrContested = errors.New("another init has begun, and has not finished")
	// ErrSilentSeeds means that the node's seeds may be in a cluster.
	ErrSilentSeeds = errors.New("some --join nodes do not answer, and may be in a cluster already")
	// ErrClockAhead means that the founder would start the cluster's time in the future.
	ErrClockAhead = errors.New("this node's clock is ahead of all the others")
	// ErrSought means that the node, or one beside it, may be a wiped member of a cluster.
	ErrSought = errors.New("these nodes may belong to a cluster already")
)

// Founding describes a cluster that has just been founded.
type Founding struct {
	// Nodes is how many are about to be in it.
	Nodes int
	// Missing are the seeds that did not answer.
	Missing []string
}

// Found starts a new cluster. With force it takes silent seeds to be absent, and
// minds neither that another cluster knows these addresses, nor the others' clocks.
func (m *Membership) Found(ctx context.Context, force bool) (Founding, error) {
	m.founding.Lock()
	defer m.founding.Unlock()
	p, err := m.survey(ctx, force)
	if err != nil {
		return Founding{}, err
	}
	if err := p.checkClock(); err != nil && !force {
		return Founding{}, err
	}
	giveUp := m.beginAttempt()
	if err := m.claimAll(ctx, p.present, force); err != nil {
		giveUp()
		return Founding{}, err
	}
	id := &Identity{Cluster: rand.Text()[:16], Key: make([]byte, keySize), Founding: true, Founder: m.self.store, History: m.cfg.Self.Incarnation, NeverLegacy: true}
	rand.Read(id.Key)
	if first, err := m.adopt(id, 0); err != nil {
		return Founding{}, err
	} else if !first {
		return Founding{}, ErrInCluster
	}
	m.offerAll(ctx, p.present)
	return Founding{len(p.present), p.missing()}, nil
}

// giveNotice measures the notice that old peers get by calls to the node's own port. Time in which the process
// was paused or starved could not have brought their calls in either, and so hardly counts.
func (m *Membership) giveNotice() {
	for range noticeRounds {
		if !sleep.For(m.ctx, noticeTime/noticeRounds) || m.identity.Load() != nil {
			return
		}
		_, _ = m.reach(m.ctx, 0, m.cfg.Endpoint.ListenAddr()) // one that fails has had its time too
		m.mu.Lock()
		m.protocol.lobby.roundsLeft--
		m.mu.Unlock()
	}
}

// poll is what a survey has found so far.
type poll struct {
	self     uint64
	seeds    []string          // sorted and distinct
	present  map[uint64]string // each store that was reached, this one included
	answered map[string]uint64 // the store at each address that answered
	tooNew   map[string]bool   // the seeds that promised nothing yet, when last asked
	leads    []time.Duration   // of this node's clock over each other's, or a little less
	taken    bool              // some node that answered is in a cluster
}

func (p *poll) missing() []string {
	return slices.DeleteFunc(slices.Clone(p.seeds), func(addr string) bool { return p.answered[addr] != 0 })
}

// doubt returns an error if the seeds that did not answer may hide a cluster.
func (p *poll) doubt() error {
	missing := p.missing()
	if len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("%w (%s)", ErrSilentSeeds, strings.Join(missing, ", "))
}

// checkClock stands in for the vote on the time, which the founder's store cannot hold
// before it has given out its first timestamps.
func (p *poll) checkClock() error {
	if len(p.leads) == 0 || slices.Min(p.leads) <= aheadAtMost {
		return nil
	}
	return fmt.Errorf("%w, by %v: set it right, or run init on another node", ErrClockAhead, slices.Min(p.leads).Round(time.Second))
}

func (m *Membership) survey(ctx context.Context, force bool) (*poll, error) {
	p := &poll{
		self: m.self.store, seeds: m.protocol.self.Seeds,
		present:  map[uint64]string{m.self.store: m.self.addr},
		answered: map[string]uint64{m.self.addr: m.self.store}, tooNew: map[string]bool{},
	}
	patience := silentTimeout
	if deadline, set := ctx.Deadline(); set { // they may be starting; a last round must end in time to name them
		patience = max(patience, time.Until(deadline)-greetingTimeout)
	}
	for began := time.Now(); m.identity.Load() == nil; {
		m.mu.Lock()
		addrs, tooNew := m.protocol.contacts(time.Now()), m.protocol.lobby.tooNew(time.Now())
		m.mu.Unlock()
		if m.canvass(ctx, addrs, p); p.taken {
			break
		}
		var doubt error
		timeout := seedTimeout
		if !force {
			if doubt = p.doubt(); doubt != nil {
				timeout = patience
			}
		}
		waiting := tooNew || len(p.tooNew) > 0 || len(p.missing()) > 0 && time.Since(began) < timeout
		if !waiting && time.Since(m.started) >= noticeTime && m.identity.Load() == nil {
			return p, cmp.Or(ctx.Err(), doubt)
		}
		if !sleep.For(ctx, tick/4) {
			return nil, ctx.Err()
		}
	}
	return nil, ErrInCluster
}

// canvass greets those of addrs that have not answered yet or were too new, their contacts, and so on.
func (m *Membership) canvass(ctx context.Context, addrs []string, p *poll) {
	var (
		mu    sync.Mutex
		wg    sync.WaitGroup
		tried = map[string]bool{}
		slots = make(chan struct{}, surveyWidth)
		visit func(addrs []string) // the caller holds mu
	)
	visit = func(addrs []string) {
		for _, addr := range addrs {
			if tried[addr] || p.answered[addr] != 0 && !p.tooNew[addr] {
				continue
			}
			tried[addr] = true
			wg.Go(func() {
				slots <- struct{}{}
				asked := time.Now()
				peer, w, err := m.greet(ctx, addr, new(Greeting))
				<-slots
				mu.Lock()
				defer mu.Unlock()
				if delete(p.tooNew, addr); w.GetTooNew() && slices.Contains(p.seeds, addr) {
					p.tooNew[addr] = true
				}
				if err == nil {
					p.answered[addr], p.present[peer.Store] = peer.Store, addr
					p.taken = p.taken || w.Identity != nil
					if peer.Store != p.self {
						p.leads = append(p.leads, asked.Sub(time.Unix(0, w.Wall)))
					}
					visit(w.Contacts)
				}
			})
		}
	}
	mu.Lock()
	visit(addrs)
	mu.Unlock()
	wg.Wait()
}

func (m *Membership) claimAll(ctx context.Context, present map[uint64]string, force bool) error {
	for _, store := range slices.Sorted(maps.Keys(present)) {
		if err := m.awaitPromise(ctx, store, present[store], force); err != nil {
			return err
		}
	}
	return nil
}

// awaitPromise claims a node until it agrees, or there is a reason to give up.
func (m *Membership) awaitPromise(ctx context.Context, store uint64, addr string, force bool) error {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	refusal := fmt.Errorf("%w (%s has stopped answering)", ErrSilentSeeds, addr)
	for ok := true; ok; ok = sleep.For(ctx, tick/4) {
		w, err := m.claim(ctx, store, addr, force)
		if err != nil && force && ctx.Err() == nil {
			return nil
		} else if err != nil { // it may only be slow
			continue
		}
		if granted, err := w.Grants(force); granted || err != nil {
			return err
		}
		if refusal = fmt.Errorf("%s has made no promise: it has only just started, or cannot write to its disk", addr); w.PromisedTo != "" {
			refusal = fmt.Errorf("%w, at %s: start or restart that node, or use --force if it is lost", ErrContested, w.PromisedTo)
		}
	}
	return refusal
}

// claim returns a node's answer to the founder.
func (m *Membership) claim(ctx context.Context, store uint64, addr string, force bool) (*Welcome, error) {
	m.mu.Lock()
	self, g := m.protocol.Peer(), &Greeting{Claim: true, Attempt: m.protocol.lobby.attempt, Force: force}
	m.mu.Unlock()
	if store == m.self.store || m.identity.Load() != nil {
		return m.answerClaim(self, g), nil
	}
	_, w, err := m.greet(ctx, addr, g)
	return w, err
}

// offerAll tells the claimed nodes of the cluster, as their own seeds might not.
func (m *Membership) offerAll(ctx context.Context, present map[uint64]string) {
	ctx, cancel := context.WithTimeout(ctx, seedTimeout)
	defer cancel()
	var wg sync.WaitGroup
	slots := make(chan struct{}, surveyWidth)
	for _, addr := range present {
		slots <- struct{}{}
		wg.Go(func() {
			m.meet(ctx, addr)
			<-slots
		})
	}
	wg.Wait()
}
