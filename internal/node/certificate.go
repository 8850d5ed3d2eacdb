package node

import (
	"log/slog"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
)

const (
	// certificateEvery is how soon a revocation ends open connections.
	certificateEvery = 2 * time.Second
	// firstWordEvery is how soon the first vote on the time ends the connections of a peer whose certificate had expired.
	firstWordEvery = 50 * time.Millisecond
	// renewWithin is how long before a certificate expires the log begins to say so.
	renewWithin = 30 * 24 * time.Hour
	remindEvery = time.Hour
)

// watchCertificate logs what will stop new connections, while the open ones still hide it.
func (n *Node) watchCertificate() {
	loggedAt := map[string]time.Time{}
	remind := func(level slog.Level, message string, args ...any) {
		if time.Since(loggedAt[message]) >= remindEvery {
			loggedAt[message] = time.Now()
			n.cfg.Logger.Log(n.ctx, level, message, args...)
		}
	}
	for running := true; running; running = sleep.For(n.ctx, certificateEvery) {
		n.noteTime()
		expiry, err := n.certs.Check()
		if err != nil {
			remind(slog.LevelWarn, "cannot load the certificate's files, so the last good ones stay in use", "err", err)
		}
		if left := time.Until(expiry); left <= 0 {
			remind(slog.LevelError, `the certificate has expired, and new connections fail: renew it with "seam certs"`, "expiry", expiry)
		} else if left < renewWithin {
			remind(slog.LevelWarn, `the certificate expires soon: renew it with "seam certs"`, "expiry", expiry)
		}
	}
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
		expiry int64
		err    error
	)
	if n.certs != nil {
		var at time.Time
		at, err = n.certs.Check()
		expiry = at.Unix()
	}
	s.gauge("certificate_expiry_time_seconds", "When the node's certificate or its authority's expires, in Unix time; 0 with --insecure.", float64(expiry))
	s.flag("certificate_unreadable", "Whether the certificate's files cannot be loaded, so that older ones are in use.", err != nil)
	s.counter("strangers_evicted_total", "Connections that had shown no certificate, and were closed to make room.", n.port.Evicted()+n.web.Evicted())
}
