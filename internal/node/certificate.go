package node

import (
	"log/slog"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/net/certs"
)

const (
	// certificateEvery is how soon a revocation or an expiry ends open connections.
	certificateEvery = 2 * time.Second
	// firstWordEvery is how soon the first vote on the time ends the connections of a peer whose certificate had expired.
	firstWordEvery = 50 * time.Millisecond
	remindEvery    = time.Hour
)

// watchCertificate ends the connections that are no longer trusted, and logs what will end others.
func (n *Node) watchCertificate() {
	loggedAt := map[string]time.Time{}
	remind := func(level slog.Level, message string, args ...any) {
		if time.Since(loggedAt[message]) >= remindEvery {
			loggedAt[message] = time.Now()
			n.cfg.Logger.Log(n.ctx, level, message, args...)
		}
	}
	for running := true; running; running = sleep.For(n.ctx, certificateEvery) {
		if !n.noteTime() {
			n.certs.DropExpired()
		}
		expiry, err := n.certs.Check()
		if err != nil {
			remind(slog.LevelWarn, "cannot load the certificate's files, so the last good ones stay in use", "err", err)
		}
		if names := n.certs.PassedOver(); len(names) > 0 {
			remind(slog.LevelWarn, "revoked.crt has authorities that count as their holders' chains, and are not revoked, though release 0.4 would revoke them: put one first to revoke it, or else take it out", "names", names)
		}
		if time.Until(expiry) <= 0 {
			remind(slog.LevelError, `the certificate has expired, and connections fail: renew it with "seam certs"`, "expiry", expiry)
		} else if time.Until(n.certs.Due()) <= 0 {
			remind(slog.LevelWarn, `the certificate expires soon: renew it with "seam certs"`, "expiry", expiry)
		}
		if due := dueCallers(n.certs.Callers()); len(due) > 0 {
			remind(slog.LevelWarn, `callers' certificates expire soon: renew them with "seam certs issue"`, "count", len(due), "first", due[:min(len(due), 10)])
		}
	}
}

func dueCallers(callers []certs.Caller) (names []string) {
	for _, c := range callers {
		if time.Now().After(c.Due) {
			names = append(names, c.Name)
		}
	}
	return names
}

// listenForTime comes before the first client is served.
func (n *Node) listenForTime() {
	if n.certs == nil {
		return
	}
	if in := n.instance.Load(); in != nil && in.members().ClusterID() != "" {
		n.certs.ExpectTime()
	}
	n.wg.Go(func() {
		for !n.noteTime() && sleep.For(n.ctx, firstWordEvery) {
		}
	})
}

// noteTime has certificates judged by the cluster's time, if the node is sure of that.
func (n *Node) noteTime() bool {
	in := n.instance.Load()
	if in == nil {
		return false
	}
	now, sure := in.store.WallTime()
	if sure {
		n.certs.NoteTime(time.Unix(0, now))
	}
	return sure
}

func (n *Node) latestTime() (_ time.Time, known bool) {
	in := n.instance.Load()
	if in == nil {
		return time.Time{}, false
	}
	latest, sure := in.store.LatestWallTime()
	return time.Unix(0, latest), sure
}

// strangers reports on certificates, and on those who show none.
func (s scrape) strangers(n *Node) {
	var (
		expiry, callerExpiry int64
		callers              []certs.Caller
		err                  error
	)
	if n.certs != nil {
		var at time.Time
		at, err = n.certs.Check()
		expiry = at.Unix()
		if callers = n.certs.Callers(); len(callers) > 0 {
			callerExpiry = callers[0].Expiry.Unix()
		}
	}
	s.gauge("certificate_expiry_time_seconds", "When the node's certificate or its authority's expires, in Unix time; 0 with --insecure.", float64(expiry))
	s.flag("certificate_due", "Whether the node's certificate has under 30 days and under a quarter of its life left.", n.certs != nil && time.Until(n.certs.Due()) <= 0)
	s.gauge("client_certificate_expiry_time_seconds", "When the first certificate expires among the callers of the last day, in Unix time; 0 if there were none.", float64(callerExpiry))
	s.gauge("client_certificates_due", "Callers of the last day whose certificates have under 30 days and under a quarter of their life left.", float64(len(dueCallers(callers))))
	s.flag("certificate_unreadable", "Whether the certificate's files cannot be loaded or used, or revoked.crt is out of date.", err != nil)
	s.counter("strangers_evicted_total", "Connections that had shown no certificate, and were closed to make room.", n.port.Evicted()+n.web.Evicted())
}
