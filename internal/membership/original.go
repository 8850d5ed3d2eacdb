package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/net/transport"
)

// The tenure leaves one of two processes, and that is the later, which may have the older data.
// So a copy is kept from using it against an original that is well. Until it has been connected
// to a peer, it looks for its original, and stops if that answers. And a peer that hears the
// original does not admit the copy. Both only withhold a step, so a hint is enough for them.

// ErrCopy is why a node will not run a folder whose store is running elsewhere.
var ErrCopy = errors.New("it is a copy")

// locators is how many known peers are asked where a store is, besides the seeds.
const locators = 8

// checkOriginal fails if the folder's store is running elsewhere.
//
// The original may have moved since the copy was made, so the peers are asked where it is.
// That is not needed within one incarnation, as no copy shares that with a running original.
func (m *Membership) checkOriginal() error {
	own := m.cfg.Saved.record(m.self.store)
	addrs := []string{own.GetFacts().GetAddr()}
	if own.GetTenure().GetIncarnation() != m.cfg.Self.Incarnation {
		addrs = append(addrs, m.locateOriginal())
	} else if addrs[0] == m.self.addr {
		return nil
	}
	for _, addr := range slices.Compact(addrs) {
		if err := m.checkAbsent(addr); err != nil {
			return err
		}
	}
	return nil
}

// checkOriginalAgain takes a peer's record of the store, which may be the first that the process
// has seen. A copy that went on waiting would take over the next time that its original restarted.
func (m *Membership) checkOriginalAgain(own *Record) error {
	m.mu.Lock()
	settled := m.protocol.connected == m.cfg.Self.Incarnation || m.protocol.Fenced() != nil
	m.mu.Unlock()
	if settled || own.GetTenure().GetBoot() == m.cfg.Self.Boot {
		return nil
	}
	err := m.checkAbsent(own.GetFacts().GetAddr())
	if err != nil {
		m.fence.Do(func() { m.fenced <- err })
	}
	return err
}

// checkAbsent fails if another process answers for the store at addr.
func (m *Membership) checkAbsent(addr string) error {
	if addr == "" {
		return nil
	}
	if p, answered := m.call(m.self.store, addr); !answered || !m.isAnother(p) {
		return nil
	}
	return fmt.Errorf("%w of the folder of store %d, which is running at %s: if this folder is the newer, stop that node; "+
		"if not, start a new node with an empty folder, and keep this one until the cluster is whole", ErrCopy, m.self.store, addr)
}

// isAnother reports whether a peer is another process. One may answer at this
// node's own address, if that was given another machine's --advertise.
func (m *Membership) isAnother(p Peer) bool {
	return p.Credentials.GetTenure().GetBoot() != m.cfg.Self.Boot
}

// call returns the process that answers for a store at addr, if one does so soon.
func (m *Membership) call(store uint64, addr string) (_ Peer, answered bool) {
	ctx, cancel := context.WithTimeout(m.ctx, briefly)
	defer cancel()
	p, err := m.reach(ctx, store, addr)
	return p, err == nil
}

// reach returns the process that answers for a store at addr, or for any if store is 0.
func (m *Membership) reach(ctx context.Context, store uint64, addr string) (Peer, error) {
	c, err := m.cfg.Endpoint.Dial(ctx, transport.Lane_GREETING, store, addr)
	if err != nil {
		return Peer{}, err
	}
	c.Close()
	return peerOf(c.Peer), nil
}

// silentFor is how long calls to a store must go unanswered for it to count as having moved: about what
// the failure detector takes to miss one node.
const silentFor = 4 * time.Second

// silence is a run of calls that got no answer.
type silence struct{ first, last time.Time }

// contested is contests, unless calls show that the store has left its old address. The failure detector
// probes one store at a time, so it takes far longer to miss many that have moved at once.
func (m *Membership) contested(p Peer) bool {
	m.mu.Lock()
	contested, old := m.protocol.contests(p), place{p.Store, m.protocol.record(p.Store).Facts.GetAddr()}
	m.mu.Unlock()
	if !contested {
		return false
	}
	ctx, cancel := context.WithTimeout(m.ctx, briefly)
	defer cancel()
	stores, doubt := m.storesAt(ctx, old.addr)
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(m.unanswered, func(_ place, s silence) bool { return now.Sub(s.last) > silentFor })
	if answers := slices.Contains(stores, p.Store); answers || doubt == nil {
		delete(m.unanswered, old)
		return answers
	}
	first := cmp.Or(m.unanswered[old].first, now)
	m.unanswered[old] = silence{first, now}
	return now.Sub(first) < silentFor
}

// contests reports whether a peer is a new incarnation of a store that the failure detector still has elsewhere.
func (s *Protocol) contests(p Peer) bool {
	known := s.record(p.Store)
	addr := known.Facts.GetAddr()
	return !s.Knows(p) && p.Addr != addr && s.roster.alive[place{p.Store, addr}]
}

// locateOriginal returns where the first peer to answer believes the store to be, or "".
func (m *Membership) locateOriginal() (found string) {
	ctx, cancel := context.WithTimeout(m.ctx, briefly)
	defer cancel()
	peers := m.cfg.Saved.Peers()
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	var (
		wg sync.WaitGroup
		mu sync.Mutex
	)
	for _, addr := range slices.Concat(m.cfg.Self.Seeds, peers[:min(len(peers), locators)]) {
		wg.Go(func() {
			_, w, _ := m.greet(ctx, addr, &Greeting{Locate: true})
			mu.Lock()
			defer mu.Unlock()
			if facts := w.GetYours().GetFacts(); found == "" && facts != nil {
				found = facts.Addr
				cancel()
			}
		})
	}
	wg.Wait()
	return found
}
