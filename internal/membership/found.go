package membership

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"
)

// Founding a cluster takes three steps. The founder surveys every node that it
// can reach through seeds and visitors, and gives up if any is in a cluster. It
// then claims each, in order of store ID, so that of two founders who share any
// node one waits for the other, and they cannot both be waiting. Last it records
// the identity, which the others learn from their next greeting.
const (
	// seedPatience is how long a founder waits for seeds that do not answer.
	seedPatience = 3 * time.Second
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

// Found starts a new cluster, and returns how many nodes are about to be in it.
func (m *Membership) Found(ctx context.Context) (nodes int, err error) {
	m.founding.Lock()
	defer m.founding.Unlock()
	present, err := m.survey(ctx)
	if err != nil {
		return 0, err
	}
	if err := m.claimAll(ctx, present); err != nil {
		return 0, err
	}
	id := &Identity{Cluster: rand.Text()[:16], Key: make([]byte, keySize), Founding: true}
	rand.Read(id.Key)
	if first, err := m.adopt(id); err != nil {
		return 0, err
	} else if !first {
		return 0, ErrInCluster
	}
	return len(present), nil
}

// survey returns the address of each store that can be reached, this one included.
func (m *Membership) survey(ctx context.Context) (map[uint64]string, error) {
	present := map[uint64]string{m.self.store: m.self.addr}
	answered := map[string]bool{m.self.addr: true}
	for deadline := time.Now().Add(seedPatience); m.identity.Load() == nil; {
		m.mu.Lock()
		addrs := m.contacts()
		m.mu.Unlock()
		m.canvass(ctx, addrs, answered, present)
		waiting := slices.ContainsFunc(m.cfg.Seeds, func(addr string) bool { return !answered[addr] })
		alone := len(present) == 1 && time.Since(m.started) < noticeTime
		if (!waiting || time.Now().After(deadline)) && !alone && m.identity.Load() == nil {
			return present, ctx.Err()
		}
		if !sleep(ctx, tick/4) {
			return nil, ctx.Err()
		}
	}
	return nil, ErrInCluster
}

// canvass greets those of addrs that have not answered yet, their contacts, and so on.
func (m *Membership) canvass(ctx context.Context, addrs []string, answered map[string]bool, present map[uint64]string) {
	var (
		mu    sync.Mutex
		wg    sync.WaitGroup
		tried = maps.Clone(answered)
		slots = make(chan struct{}, surveyWidth)
		visit func(addrs []string) // the caller holds mu
	)
	visit = func(addrs []string) {
		for _, addr := range addrs {
			if tried[addr] {
				continue
			}
			tried[addr] = true
			wg.Go(func() {
				slots <- struct{}{}
				peer, w, err := m.greet(ctx, addr, new(Greeting))
				<-slots
				if err == nil {
					mu.Lock()
					defer mu.Unlock()
					answered[addr], present[peer.store] = true, addr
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

func (m *Membership) claimAll(ctx context.Context, present map[uint64]string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, claimTerm/2, ErrContested)
	defer cancel()
	for _, store := range slices.Sorted(maps.Keys(present)) {
		for !m.claim(ctx, store, present[store]) {
			if m.identity.Load() != nil {
				return ErrInCluster
			}
			if !sleep(ctx, tick/4) {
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
