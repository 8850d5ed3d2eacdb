package certs

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
)

// Requests wait for their node to hear the time until their connection is judgeWithin old, and look every judgeEvery.
const judgeWithin, judgeEvery = 5 * time.Second, 10 * time.Millisecond

// listenFor is how long a member that has just started answers nobody, unless it hears the time sooner.
const listenFor = 2 * time.Second

var errExpired = errors.New("the certificate has expired by another node's clock")

// ErrInDoubt refuses a request that another node, or a later try, may take.
var ErrInDoubt = errors.New("the node has not yet heard from a cluster whether the certificate is still in date")

// Admit is GrantOf for a connection that will be watched. Before NoteTime a handshake has only the machine's clock, which may be
// behind. A caller is then in doubt until its certificate was in date even by latest, the latest that the true time may be.
func (s *Source) Admit(state *tls.ConnectionState, latest func() (_ time.Time, known bool)) Grant {
	g := GrantOf(state)
	if g.Role != "" && s.agreed.Load() == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		expiry, _ := s.trust.goodUntil(state.PeerCertificates, s.timeFor(state.PeerCertificates, s.cert), x509.ExtKeyUsageAny)
		g.doubt = &doubt{opened: time.Now(), expiry: expiry, listenUntil: s.listenUntil, latest: latest, agreed: &s.agreed}
	}
	return g
}

// ExpectTime says that the node has peers, from whom it should soon hear.
func (s *Source) ExpectTime() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listenUntil = time.Now().Add(listenFor)
}

type doubt struct {
	opened, expiry time.Time
	listenUntil    time.Time
	latest         func() (time.Time, bool)
	agreed         *atomic.Pointer[agreedTime]
	cleared        atomic.Bool
}

// judge reports whether the certificate was surely in date when its connection was made, and whether the node has a word on the time.
func (d *doubt) judge() (cleared, heard bool) {
	if d == nil || d.cleared.Load() {
		return true, true
	}
	now, known := d.latest()
	if agreed := d.agreed.Load(); !known && agreed != nil { // the node has heard the time, and been cut off since
		now, known = agreed.was.Add(time.Since(agreed.noted)), true
	}
	if !known || now.Add(-time.Since(d.opened)).After(d.expiry) {
		return false, known
	}
	d.cleared.Store(true)
	return true, true
}

// InDoubt reports whether the certificate may have expired before its connection was made. It must then be served no data, and change none.
func (g *Grant) InDoubt() bool {
	cleared, _ := g.doubt.judge()
	return !cleared
}

// Screen comes before a request is taken or an answer sent, and its error must end the connection.
// A caller in doubt passes only while its node hears no other clock, and has listened for one in vain. It then gets only what needs no judgment.
func (g *Grant) Screen(ctx context.Context) error {
	for {
		switch cleared, heard := g.doubt.judge(); {
		case cleared:
			return nil
		case heard:
			return errExpired
		case !time.Now().Before(g.doubt.listenUntil):
			return nil
		case !sleep.For(ctx, judgeEvery):
			return ctx.Err()
		}
	}
}

// AwaitJudgment returns ErrInDoubt, unless the doubt ends soon.
func (g *Grant) AwaitJudgment(ctx context.Context) error {
	for g.InDoubt() {
		if time.Since(g.doubt.opened) >= judgeWithin || !sleep.For(ctx, judgeEvery) {
			return ErrInDoubt
		}
	}
	return nil
}
