package certs

import (
	"context"
	"crypto/tls"
	"errors"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
)

// Writes wait for their node to hear the time until their connection is judgeWithin old, and look every judgeEvery.
const judgeWithin, judgeEvery = 5 * time.Second, 10 * time.Millisecond

// ErrInDoubt refuses a write that another node, or a later try, may take.
var ErrInDoubt = errors.New("the node has not yet heard from a cluster whether the certificate is still in date")

// Admit is GrantOf for a connection that will be watched. Before NoteTime a handshake has only the machine's clock, which may be
// behind. A caller is then in doubt until its certificate was in date even by latest, the latest that the true time may be.
func (s *Source) Admit(state *tls.ConnectionState, latest func() (_ time.Time, known bool)) Grant {
	g := GrantOf(state)
	if g.Role != "" && g.Role != Node && s.agreed.Load() == nil {
		g.doubt = &doubt{opened: time.Now(), expiry: state.PeerCertificates[0].NotAfter, latest: latest}
	}
	return g
}

type doubt struct {
	opened, expiry time.Time
	latest         func() (time.Time, bool)
	cleared        atomic.Bool
}

// InDoubt reports whether the certificate may have expired before its connection was made. It must then write nothing.
func (g *Grant) InDoubt() bool {
	d := g.doubt
	if d == nil || d.cleared.Load() {
		return false
	}
	if now, known := d.latest(); !known || now.Add(-time.Since(d.opened)).After(d.expiry) {
		return true
	}
	d.cleared.Store(true)
	return false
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
