package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
)

// A node looks for the members that it has lost, and checks where its seeds lead.

// seekMissing greets a few of the seeds and known stores that are not live. That
// is how a node joins, how it rejoins, and how the sides of a partition meet again.
func (m *Membership) seekMissing() {
	view := m.View()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.identity.Load() == nil || m.ctx.Err() != nil {
		return
	} else if m.detector.Load().joining.Load() && len(m.roster.alive) <= 1 { // a newcomer is about to hear of everybody
		return
	}
	m.seekAmong(view)
}

// seekAmong gives the seeds a share of their own, since a wiped one founds another cluster if nobody calls. The caller holds mu.
func (m *Membership) seekAmong(view *View) {
	missing := map[string]bool{}
	for _, member := range view.Members {
		// One that was removed is not expected back. If it does run, it will seek us.
		if member.Facts != nil && !member.Leaving && !member.Displaced && (member.Status == placement.Silent || member.Status == placement.Dead) {
			missing[member.Facts.Addr] = true
		}
	}
	lonely := len(missing) > 0 || len(m.roster.alive) <= 1
	for addr, store := range m.seeds {
		member, known := view.Member(store)
		if addr != m.self.addr && (!known || member.Status != placement.Live || lonely || rand.IntN(idleSeedTicks) == 0) {
			missing[addr] = true
		}
	}
	sought := map[bool]int{}
	for addr := range missing { // in random order
		if _, seed := m.seeds[addr]; sought[seed] < seekers && rand.IntN(max(len(m.roster.alive), 1)) < seekers && m.seek(addr) {
			sought[seed]++
		}
	}
}

// search is the greetings that are under way to one address.
type search struct {
	greetings int
	nextAt    time.Time
}

// seek begins to meet whoever is at addr, and reports whether it did. A slow greeting goes on beside the next, since its
// packets may be lost. But its peer may be starved, so they are few. The caller holds mu.
func (m *Membership) seek(addr string) bool {
	s, now := cmp.Or(m.searches[addr], new(search)), time.Now()
	if s.greetings == greetingsAtOnce || now.Before(s.nextAt) {
		return false
	}
	s.greetings++
	s.nextAt, m.searches[addr] = now.Add(greetingsApart), s
	m.wg.Go(func() {
		m.meet(m.ctx, addr)
		m.mu.Lock()
		defer m.mu.Unlock()
		if s.greetings--; s.greetings == 0 {
			delete(m.searches, addr)
		}
	})
	return true
}

// meet greets addr, and introduces whoever is there to the failure detector. It
// returns that node's cluster, or "" if there was no other node or it has none.
func (m *Membership) meet(ctx context.Context, addr string) string {
	peer, w, err := m.greet(ctx, addr, new(Greeting))
	if err != nil || m.checkOriginalAgain(w.Yours) != nil {
		return ""
	}
	m.mu.Lock()
	cluster, ours := w.Identity.GetCluster(), m.ClusterID()
	if _, seed := m.seeds[addr]; seed && peer.Cluster == ours { // one that joins by this greeting needs another, to end a doubt
		m.seeds[addr] = peer.Store
	}
	at := place{peer.Store, peer.Addr}
	// One that has only now joined, by this greeting, had no credentials to show.
	welcome := cluster == ours && (peer.Cluster == "" || m.protocol.kin(peer)) && m.protocol.Fenced() == nil
	known := m.protocol.record(peer.Store)
	rival := known.Tenure.ends(peer.Credentials.GetTenure())
	stranger := !m.roster.alive[at] && !known.gone() && !rival
	m.mu.Unlock()
	if peer.Store == m.self.store {
		return ""
	}
	if welcome && stranger && !m.contested(peer) {
		m.detector.Load().join(at)
	}
	return cluster
}

// ErrWrongFolder is why a node will not run a folder that its seeds have no part in.
var ErrWrongFolder = errors.New("it is from another cluster")

// CheckSeeds fails if the node is in one cluster, and most of its seeds are in
// others while none is in that one: it was probably given the wrong data folder.
// If they answer only after ctx has ended, Fenced delivers the error.
func (m *Membership) CheckSeeds(ctx context.Context) error {
	verdict := make(chan error)
	m.wg.Go(func() {
		err := m.askSeeds()
		select {
		case verdict <- err:
		case <-ctx.Done():
			if err != nil {
				m.fence.Do(func() { m.fenced <- err })
			}
		}
	})
	select {
	case err := <-verdict:
		return err
	case <-ctx.Done():
		return nil
	}
}

func (m *Membership) askSeeds() error {
	ours := m.ClusterID()
	if ours == "" {
		return nil
	}
	answers := make(chan string, len(m.cfg.Self.Seeds))
	others := 0
	for _, addr := range m.cfg.Self.Seeds {
		if addr != m.self.addr {
			others++
			m.wg.Go(func() { answers <- m.meet(m.ctx, addr) })
		}
	}
	foreign, theirs := 0, ""
	for range others {
		switch cluster := <-answers; cluster {
		case ours:
			return nil
		case "":
		default:
			foreign, theirs = foreign+1, cluster
		}
	}
	if 2*foreign > others {
		return fmt.Errorf(`%w: it belongs to %s, and the --join nodes to %s; if they were wiped and given "seam init", keep this folder, which has data that they lack`,
			ErrWrongFolder, ours, theirs)
	}
	return nil
}
