package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/seamkv/seam/internal/sleep"
)

// Founding a cluster takes three steps. The founder surveys every node that it
// can reach through seeds and visitors, and gives up if any is in a cluster. It
// then claims each, in order of store ID, so that of two founders who share any
// node one waits for the other, and they cannot both be waiting. Last it records
// the identity, which the others learn from their next greeting.
//
// A seed that does not answer is absent if the network says that nothing runs
// there, and otherwise silent: it may be a paused or cut-off member of the
// cluster that the founder was in before it was wiped. So while any is silent,
// most seeds must say that they are in no cluster.
const (
	// seedPatience is how long a founder waits for seeds that it can do without,
	// and silentPatience for those that it cannot.
	seedPatience   = 3 * time.Second
	silentPatience = 8 * time.Second
	// noticeTime is how long a node with no company must have been up, so that
	// the peers it had before it was wiped can find it.
	noticeTime = time.Second
	// claimTerm is how long a claim binds. A founder trusts half of it.
	claimTerm = 20 * time.Second
	// surveyWidth is how many nodes are greeted at once.
	surveyWidth = 64
)

var (
	// ErrInCluster means that the node is in a cluster, or has just found one.
	ErrInCluster = errors.New("the cluster is already initialized")
	// ErrContested means that another node began founding, and has not finished.
	ErrContested = errors.New("another init is under way")
	// ErrSilentSeeds means that the node's seeds may be in a cluster.
	ErrSilentSeeds = errors.New("most --join nodes do not answer, and may be in a cluster already")
)

// lobby is what a node knows before it is in a cluster.
type lobby struct {
	// visitors are the addresses of those who greeted, and when they last did.
	visitors  map[string]time.Time
	claimant  uint64
	claimedAt time.Time
}

func (l *lobby) claim(founder uint64) bool {
	if l.claimant != 0 && l.claimant != founder && time.Since(l.claimedAt) < claimTerm {
		return false
	}
	l.claimant, l.claimedAt = founder, time.Now()
	return true
}

// contacts returns the seeds and the recent visitors. The caller holds mu.
func (m *Membership) contacts() []string {
	maps.DeleteFunc(m.lobby.visitors, func(_ string, at time.Time) bool { return time.Since(at) > greetingTimeout })
	return slices.AppendSeq(slices.Clone(m.cfg.Seeds), maps.Keys(m.lobby.visitors))
}

// Founding describes a cluster that has just been founded.
type Founding struct {
	// Nodes is how many are about to be in it.
	Nodes int
	// Missing are the seeds that did not answer.
	Missing []string
}

// Found starts a new cluster. With force it takes silent seeds to be absent.
func (m *Membership) Found(ctx context.Context, force bool) (Founding, error) {
	m.founding.Lock()
	defer m.founding.Unlock()
	p, err := m.survey(ctx, force)
	if err != nil {
		return Founding{}, err
	}
	if err := m.claimAll(ctx, p.present); err != nil {
		return Founding{}, err
	}
	id := &Identity{Cluster: rand.Text()[:16], Key: make([]byte, keySize), Founding: true}
	rand.Read(id.Key)
	if first, err := m.adopt(id); err != nil {
		return Founding{}, err
	} else if !first {
		return Founding{}, ErrInCluster
	}
	return Founding{len(p.present), p.missing()}, nil
}

// poll is what a survey has found so far.
type poll struct {
	self     uint64
	seeds    []string          // sorted and distinct
	present  map[uint64]string // each store that was reached, this one included
	answered map[string]uint64 // the store at each address that answered
	silent   map[string]bool   // the others that have ever seemed to be occupied
}

func (p *poll) missing() []string {
	return slices.DeleteFunc(slices.Clone(p.seeds), func(addr string) bool { return p.answered[addr] != 0 })
}

// doubt returns an error if the seeds that did not answer may hide a cluster.
func (p *poll) doubt() error {
	stores := map[uint64]bool{p.self: true} // one may have several addresses
	for _, addr := range p.seeds {
		if store := p.answered[addr]; store != 0 {
			stores[store] = true
		}
	}
	missing := p.missing()
	if len(stores) > len(missing) || !slices.ContainsFunc(missing, func(addr string) bool { return p.silent[addr] }) {
		return nil
	}
	return fmt.Errorf("%w (%s)", ErrSilentSeeds, strings.Join(missing, ", "))
}

// isAbsent reports whether a greeting failed because no node runs at the address:
// there is no such host, its port is closed, or a proxy there has nothing behind it.
func isAbsent(err error) bool {
	if dns, ok := errors.AsType[*net.DNSError](err); ok {
		return dns.IsNotFound
	}
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || errors.Is(err, io.EOF)
}

func (m *Membership) survey(ctx context.Context, force bool) (*poll, error) {
	p := &poll{
		self: m.self.store, seeds: slices.Compact(slices.Sorted(slices.Values(m.cfg.Seeds))),
		present:  map[uint64]string{m.self.store: m.self.addr},
		answered: map[string]uint64{m.self.addr: m.self.store}, silent: map[string]bool{},
	}
	for began := time.Now(); m.identity.Load() == nil; {
		m.mu.Lock()
		addrs := m.contacts()
		m.mu.Unlock()
		m.canvass(ctx, addrs, p)
		var doubt error
		patience := seedPatience
		if !force {
			if doubt = p.doubt(); doubt != nil {
				patience = silentPatience
			}
		}
		waiting := len(p.missing()) > 0 && time.Since(began) < patience
		alone := len(p.present) == 1 && time.Since(m.started) < noticeTime
		if !waiting && !alone && m.identity.Load() == nil {
			return p, cmp.Or(ctx.Err(), doubt)
		}
		if !sleep.For(ctx, tick/4) {
			return nil, ctx.Err()
		}
	}
	return nil, ErrInCluster
}

// canvass greets those of addrs that have not answered yet, their contacts, and so on.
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
			if tried[addr] || p.answered[addr] != 0 {
				continue
			}
			tried[addr] = true
			wg.Go(func() {
				slots <- struct{}{}
				peer, w, err := m.greet(ctx, addr, new(Greeting))
				<-slots
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					p.answered[addr], p.present[peer.store] = peer.store, addr
					visit(w.Contacts)
				} else if !isAbsent(err) {
					p.silent[addr] = true
				}
			})
		}
	}
	mu.Lock()
	visit(addrs)
	mu.Unlock()
	wg.Wait()
}

func (m *Membership) claimAll(ctx context.Context, present map[uint64]string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, claimTerm/2, ErrContested)
	defer cancel()
	for _, store := range slices.Sorted(maps.Keys(present)) {
		for !m.claim(ctx, store, present[store]) {
			if m.identity.Load() != nil {
				return ErrInCluster
			}
			if !sleep.For(ctx, tick/4) {
				return context.Cause(ctx)
			}
		}
	}
	return context.Cause(ctx)
}

// claim reports whether the founder may go on. A node that has died since the
// survey does not hold it up.
func (m *Membership) claim(ctx context.Context, store uint64, addr string) bool {
	if store == m.self.store {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.lobby.claim(store)
	}
	_, w, err := m.greet(ctx, addr, &Greeting{Claim: true})
	return err != nil || w.ClaimGranted
}
