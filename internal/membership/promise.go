package membership

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
)

// A node that grants a founder's claim promises to take part in no other founding. The founder may record its
// cluster at any later time, and may crash before it tells anybody. So the promise is kept in promiseFile, and no
// time ends it. When a rival claims the node, it asks the founder. It is free if that is in no cluster and has
// given the attempt up, and otherwise only on an operator's word. Another store at the founder's address shows
// nothing, as the founder may have moved, unless that node has itself discarded the founder's store as unused.
const promiseFile = "PROMISE"

// loadPromise returns nil if there is none. One that cannot be read is to a founder who never answers.
func (f Folder) loadPromise() *Promise {
	promise := new(Promise)
	if err := readFile(f.FS, f.Dir, promiseFile, promise); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return &Promise{Addr: "an unknown address"}
	}
	return promise
}

func (f Folder) savePromise(promise *Promise) error {
	if promise == nil {
		return removeFile(f.FS, f.Dir, promiseFile)
	}
	return writeFile(f.FS, f.Dir, promiseFile, promise)
}

// discarded lists the stores that the folder has given up before they joined a cluster.
func (f Folder) discarded() (stores []uint64) {
	for _, r := range f.Damaged() {
		if r.Tenure == nil && r.Facts == nil {
			stores = append(stores, r.Store)
		}
	}
	return stores
}

// beginAttempt comes before a founder's first claim. giveUp frees the nodes that it has claimed, and so must not be called
// once it has tried to record a cluster. That attempt then lasts as long as the process, since the disk may have the cluster.
func (m *Membership) beginAttempt() (giveUp func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.protocol.lobby.attempt != 0 {
		return func() {}
	}
	m.protocol.lobby.attempt = rand.Uint64() | 1
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.protocol.lobby.attempt = 0
	}
}

// answerClaim grants a claim only once the promise is on disk.
func (m *Membership) answerClaim(founder Peer, g *Greeting) *Welcome {
	m.mu.Lock()
	lobby := &m.protocol.lobby
	earlier, bound := lobby.promise, m.protocol.identity == nil && lobby.boundToOther(founder.Store, g.Attempt)
	m.mu.Unlock()
	free := bound && m.isFreeOf(earlier, g.Force)

	m.promising.Lock()
	defer m.promising.Unlock()
	m.mu.Lock()
	if free && lobby.promise == earlier {
		lobby.promise = nil
	}
	m.mu.Unlock()
	w := m.answer(founder, g)
	if !w.ClaimGranted {
		return w
	}
	var promise *Promise
	if founder.Store != m.self.store { // a restart ends the node's own attempt, or else finishes it
		promise = &Promise{Founder: founder.Store, Addr: founder.Addr, Attempt: g.Attempt}
	}
	w.ClaimGranted = m.folder().savePromise(promise) == nil
	return w
}

// isFreeOf asks a founder what has become of its attempt. If it is in a cluster, the node joins that.
func (m *Membership) isFreeOf(promise *Promise, force bool) bool {
	if promise.Founder == m.self.store {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.protocol.lobby.attempt != promise.Attempt
	}
	ctx, cancel := context.WithTimeout(m.ctx, seedTimeout)
	defer cancel()
	peer, w, err := m.greet(ctx, promise.Addr, new(Greeting))
	switch {
	case err == nil && w.Identity == nil && (peer.Store == promise.Founder || slices.Contains(w.Discarded, promise.Founder)):
		return w.Attempt != promise.Attempt
	case err == nil && w.Identity.complete() && peer.Store == promise.Founder:
		if joined, _ := m.adopt(w.Identity, peer.Store); joined { // otherwise the promise stands
			m.hear([]*Record{{Store: peer.Store, Facts: &Facts{Version: 1, Addr: peer.Addr}}}) // no seed may lead there
		}
		return false
	}
	return force
}
