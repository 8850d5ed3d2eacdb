package membership

import (
	"fmt"
	"slices"
)

// A tenure names every incarnation of its store, and a hello has a fixed size. So a long line is
// left out of the hello, and a peer that lacks it asks for it before it judges the process.

// longestInHello is the most incarnations that a hello names.
const longestInHello = 1000

func (s *Protocol) hello() *Credentials {
	c := s.Peer().Credentials
	if t := c.Tenure; len(t.Ended) > longestInHello {
		c.Abridged = true
		c.Tenure = &Tenure{Epoch: t.Epoch, Boot: t.Boot, Incarnation: t.Incarnation, EndedBoots: t.EndedBoots, Memory: t.Memory, RewoundAt: t.RewoundAt}
	}
	return c
}

// unabridged returns a peer with its whole tenure.
func (m *Membership) unabridged(p Peer) (Peer, error) {
	if !p.Credentials.GetAbridged() {
		return p, nil
	}
	shown := p.Credentials.GetTenure()
	whole := func(r *Record) bool {
		return r.Store == p.Store && r.Tenure != nil && r.Tenure.Boot == shown.GetBoot() && r.Tenure.Epoch >= shown.GetEpoch()
	}
	m.mu.Lock()
	records := []*Record{m.protocol.record(p.Store)}
	m.mu.Unlock()
	if !whole(records[0]) {
		var err error
		if records, err = m.askForRecords(p, &Greeting{Vet: true}); err != nil {
			return p, fmt.Errorf("cannot learn the tenure of store %d: %w", p.Store, err)
		}
	}
	i := slices.IndexFunc(records, whole)
	if i < 0 {
		return p, fmt.Errorf("store %d has not told its tenure", p.Store)
	}
	p.Credentials = p.Credentials.CloneVT()
	p.Credentials.Tenure, p.Credentials.Abridged = records[i].Tenure, false
	return p, nil
}
