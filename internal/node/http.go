package node

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/serve/console"
	"github.com/seamkv/seam/internal/serve/publicapi"
)

// serveHTTP opens --http. With certificates, probes need none, profiles need an
// admin's, the console one that may read every key, and metrics and the API any.
func (n *Node) serveHTTP() error {
	if n.web == nil {
		return nil
	}
	n.surveyor = n.operator(n.addr)
	anyRole := func(g *certs.Grant) bool { return g.Role != "" }
	adminRole := func(g *certs.Grant) bool { return g.Role == certs.Admin }
	isAdmin := func(r *http.Request) bool { return n.certs == nil || certs.RoleOf(r.TLS) == certs.Admin }

	profiles := http.NewServeMux()
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)

	mux := http.NewServeMux()
	mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("/readyz", n.readyz)
	mux.Handle("/metrics", n.require("a", anyRole, n.metricsHandler()))
	mux.Handle("/debug/pprof/", n.require("an admin", adminRole, profiles))
	mux.Handle("/", n.require("an unlimited", (*certs.Grant).SeesAll, console.New(n.surveyor, isAdmin)))

	seats := &seats{server: n.server}
	api, err := publicapi.Handler(n.client, &n.server.Metrics().Transactions, seats.of)
	if err != nil {
		return err
	}
	all := http.NewServeMux()
	all.Handle("/v1/", api)
	all.Handle("/", n.ration(mux))

	n.http = &http.Server{
		Handler: screen(all), ConnContext: seats.open, ConnState: seats.close,
		ReadTimeout: 5 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 32 << 10,
		DisableGeneralOptionsHandler: true, ErrorLog: slog.NewLogLogger(n.cfg.Logger.Handler(), slog.LevelDebug),
	}
	listener := net.Listener(n.web)
	if n.certs != nil {
		listener = n.web.TLS(n.certs.Server(tls.VerifyClientCertIfGiven, "http/1.1"), n.http.ReadTimeout, n.port.NoteFailedHandshake)
	}
	n.wg.Go(func() { n.http.Serve(listener) })
	return nil
}

// ration makes a caller without a certificate pay a handshake for each request, and handshakes
// are rationed. The requests of one with a certificate take turns.
func (n *Node) ration(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS != nil && certs.RoleOf(r.TLS) == "" {
			w.Header().Set("Connection", "close")
		} else if r.TLS != nil {
			done, err := n.server.AwaitHTTPTurn(r.Context(), r.TLS)
			if err != nil {
				http.Error(w, "the connection has ended", http.StatusServiceUnavailable)
				return
			}
			defer done()
		}
		next.ServeHTTP(w, r)
	})
}

func (n *Node) require(which string, allowed func(*certs.Grant) bool, next http.Handler) http.Handler {
	if n.certs == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if allowed(new(certs.GrantOf(r.TLS))) {
			next.ServeHTTP(w, r)
		} else {
			http.Error(w, "this needs "+which+" certificate", http.StatusForbidden)
		}
	})
}

func (n *Node) readyz(w http.ResponseWriter, _ *http.Request) {
	if n.claiming.Load() {
		http.Error(w, errAwaitsKeepers.Error(), http.StatusServiceUnavailable)
	} else if err := n.server.Ready(); err != nil {
		http.Error(w, status.Convert(err).Message(), http.StatusServiceUnavailable)
	} else {
		fmt.Fprintln(w, "ok")
	}
}
