package certs

import (
	"crypto/tls"
	"crypto/x509"
	"maps"
	"slices"
	"time"
)

// An agreedTime is the cluster's, as of a reading of the machine's clocks.
type agreedTime struct{ was, noted time.Time }

// shutOutFor is how long the cluster's time counts against a node. A wrong one would keep out for good the peers who could correct it.
const shutOutFor = time.Minute

// NoteTime takes the time on which the cluster agrees. That can expire a certificate, but never prolongs one.
func (s *Source) NoteTime(agreed time.Time) {
	s.agreed.Store(&agreedTime{agreed, time.Now()})
	s.DropExpired()
}

// DropExpired ends the connections whose certificates have expired by the cluster's time. The machine's clock alone ends none.
func (s *Source) DropExpired() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for w := range s.watchers {
		if len(w.presented) > 0 && s.agreedFor(w.presented[0]).After(w.expiry) {
			delete(s.watchers, w)
			w.drop()
		}
	}
}

// agreedFor returns the cluster's time as it counts against a certificate, or the zero time.
func (s *Source) agreedFor(leaf *x509.Certificate) time.Time {
	agreed := s.agreed.Load()
	if agreed == nil || time.Since(agreed.noted) >= shutOutFor && roleIn(leaf) == Node {
		return time.Time{}
	}
	return agreed.was.Add(time.Since(agreed.noted))
}

// timeFor is when a peer's chain must be valid: the later of the machine's time and the cluster's. A clock that is earlier than our
// own certificate is wrong, and must not shut the node out: it can then tell only that a chain had expired by the time that ours was made.
func (s *Source) timeFor(presented []*x509.Certificate, own *tls.Certificate) time.Time {
	times := []time.Time{time.Now(), s.agreedFor(presented[0])}
	if times[0].Before(own.Leaf.NotBefore) {
		times = append(times, own.Leaf.NotBefore, presented[0].NotBefore)
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

// A watcher is an open connection.
type watcher struct {
	presented []*x509.Certificate
	since     time.Time
	expiry    time.Time
	closed    time.Time
	drop      func()
}

// Watch calls drop once an open connection's certificate is revoked or has expired, or its authority
// is removed. With no state, drop is called at any change of trust. It must not wait.
func (s *Source) Watch(state *tls.ConnectionState, drop func()) (stop func()) {
	w := &watcher{drop: drop}
	s.mu.Lock()
	defer s.mu.Unlock()
	if state != nil {
		if w.presented = state.PeerCertificates; len(w.presented) > 0 {
			w.since = s.timeFor(w.presented, s.cert)
			w.expiry, _ = s.trust.goodUntil(w.presented, w.since, x509.ExtKeyUsageAny)
		}
		// The files may have changed since the handshake.
		if w.expiry.IsZero() {
			drop()
		} else {
			s.lastOf[w.presented[0].Subject.CommonName] = w
		}
	}
	s.watchers[w] = true
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.watchers, w)
		w.closed, w.drop = time.Now(), nil // lastOf must not keep the connection
	}
}

func (t *trust) keeps(w *watcher) bool {
	return w.presented != nil && t.verify(w.presented, w.since, x509.ExtKeyUsageAny) == nil
}

// setTrust ends the connections that are no longer trusted. The caller holds mu.
func (s *Source) setTrust(t *trust) {
	s.trust = t
	if sum := t.revoked.sum(); !slices.Equal(sum, s.sum) {
		close(s.sumChanged)
		s.sum, s.sumChanged = sum, make(chan struct{})
	}
	maps.DeleteFunc(s.lastOf, func(_ string, w *watcher) bool { return !s.trust.keeps(w) })
	for w := range s.watchers {
		if !s.trust.keeps(w) {
			delete(s.watchers, w)
			w.drop()
		}
	}
}
