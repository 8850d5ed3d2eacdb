package membership

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/seamkv/seam/internal/net/transport"
)

// locators is how many known peers are asked where a store is, besides the seeds.
const locators = 8

// checkOriginal fails if the folder's store is running elsewhere. Taking the tenure would
// oust a process that is well, in favor of an older copy.
//
// The original may have moved since the copy was made, so the peers are asked where it is.
// That is not needed within one incarnation, as no copy shares that with a running original.
func (m *Membership) checkOriginal() error {
	own := m.cfg.Saved.record(m.self.store)
	addrs := []string{own.GetFacts().GetAddr()}
	if own.GetTenure().GetIncarnation() != m.cfg.Self.Incarnation {
		addrs = append(addrs, m.askOfStore(func(r *Record) bool { return r.GetFacts() != nil }).GetFacts().GetAddr())
	} else if addrs[0] == m.self.addr {
		return nil
	}
	for _, addr := range slices.Compact(addrs) {
		if addr != "" && m.runsAt(addr) {
			return fmt.Errorf("it is a copy of the folder of store %d, which is running at %s: start a new node with an empty folder", m.self.store, addr)
		}
	}
	return nil
}

// Succeeded reports whether a peer knows the folder's store to have run from another folder
// since. Damage to this one then says nothing about the store, whatever its address. The
// endpoint must be that store's, and is closed.
func Succeeded(cfg Config) bool {
	m := newMembership(cfg)
	defer m.Close()
	last := cfg.Saved.record(m.self.store).GetTenure()
	return last != nil && m.askOfStore(func(r *Record) bool { return r.GetTenure() != nil && r.Tenure.supersedes(last) }) != nil
}

// runsAt is false for an address that leads here, where nothing answers greetings yet.
func (m *Membership) runsAt(addr string) bool {
	ctx, cancel := context.WithTimeout(m.ctx, briefly)
	defer cancel()
	c, err := m.cfg.Endpoint.Dial(ctx, transport.Lane_GREETING, m.self.store, addr)
	if err == nil {
		c.Close()
	}
	return err == nil
}

// askOfStore returns the first peer's record of the store that is wanted, or nil.
func (m *Membership) askOfStore(wanted func(*Record) bool) (found *Record) {
	ctx, cancel := context.WithTimeout(m.ctx, briefly)
	defer cancel()
	peers := m.cfg.Saved.Peers()
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	var (
		wg    sync.WaitGroup
		first sync.Once
	)
	for _, addr := range slices.Concat(m.cfg.Self.Seeds, peers[:min(len(peers), locators)]) {
		wg.Go(func() {
			if _, w, _ := m.greet(ctx, addr, &Greeting{Locate: true}); wanted(w.GetYours()) {
				first.Do(func() { found = w.Yours })
				cancel()
			}
		})
	}
	wg.Wait()
	return found
}
