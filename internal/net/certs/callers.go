package certs

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// callerKept is how long a caller counts after its connection ends, so that a nightly job does.
	callerKept = 25 * time.Hour
	// renewWithin is how long before a certificate expires it is due. A short one is due only in the last quarter of its life.
	renewWithin = 30 * 24 * time.Hour
)

// Due returns the time from which the node's own certificate should be renewed.
func (s *Source) Due() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return dueFor(s.cert.Leaf, s.expiry)
}

// A Caller is the holder of a certificate that has connected lately, and is not a node.
type Caller struct {
	Name string
	// Expiry is the certificate's, or an authority's above it. It should be renewed from Due on.
	Expiry, Due time.Time
}

// dueFor leaves out of a certificate's life the day by which Seam has backdated it. Release 0.4 did not say so in the certificate.
func dueFor(leaf *x509.Certificate, expiry time.Time) time.Time {
	life := expiry.Sub(leaf.NotBefore)
	of04 := strings.HasPrefix(leaf.Issuer.CommonName, authorityName) && leaf.KeyUsage == x509.KeyUsageDigitalSignature && life > backdate
	if of04 || slices.ContainsFunc(leaf.Extensions, func(e pkix.Extension) bool { return bytes.Equal(e.Value, backdated.Value) }) {
		life -= backdate
	}
	return expiry.Add(-min(renewWithin, life/4))
}

func (w *watcher) caller() (_ Caller, is bool) {
	if w.expiry.IsZero() || roleIn(w.presented[0]) == Node {
		return Caller{}, false
	}
	return Caller{Name: w.presented[0].Subject.CommonName, Expiry: w.expiry, Due: dueFor(w.presented[0], w.expiry)}, true
}

// Callers returns one for each name, with the first to expire first. Of the certificates that share a name, it
// goes by those of the open connections and of the last one that was opened, so a renewal counts once it is in use.
func (s *Source) Callers() []Caller {
	s.mu.Lock()
	defer s.mu.Unlock()
	named := map[string]Caller{}
	note := func(w *watcher) {
		if c, is := w.caller(); is && (named[c.Name].Expiry.IsZero() || c.Expiry.Before(named[c.Name].Expiry)) {
			named[c.Name] = c
		}
	}
	for w := range s.watchers {
		note(w)
	}
	for name, w := range s.lastOf {
		if !s.watchers[w] && time.Since(w.closed) > callerKept {
			delete(s.lastOf, name)
		} else {
			note(w)
		}
	}
	return slices.SortedFunc(maps.Values(named), func(a, b Caller) int { return a.Expiry.Compare(b.Expiry) })
}
