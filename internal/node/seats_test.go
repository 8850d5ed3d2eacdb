package node

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/serve/server"
)

func TestNeitherPortAnswersACertificateThatAPeersClockCallsExpired(t *testing.T) {
	dir, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	errMade := certs.Generate(dir, nil)
	source, errSource := certs.Load(dir, certs.Node)
	caller, errCaller := certs.ClientTLS(dir)
	port, errPort := transport.Listen("127.0.0.1:0", source, logger)
	if err := errors.Join(errMade, errSource, errCaller, errPort); err != nil {
		t.Fatal(err)
	}
	var heard atomic.Bool
	s := server.New(server.Config{Directory: directory.New(), Memory: memory.PlanFor(memory.Smallest), Logger: logger, Certs: source,
		LatestTime: func() (time.Time, bool) { return time.Now().AddDate(30, 0, 0), heard.Load() }})
	go s.Serve(port)
	t.Cleanup(func() { port.Close(); s.Stop(t.Context()) })

	places := &seats{server: s}
	web := httptest.NewUnstartedServer(screen(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		heard.Store(r.URL.Path == "/meanwhile")
		io.WriteString(w, "a value")
	})))
	web.Listener = shaken{tls.NewListener(web.Listener, source.Server(tls.RequireAndVerifyClientCert))}
	web.Config.ConnContext, web.Config.ConnState = places.open, places.close
	web.Start()
	defer web.Close()

	conn, err := grpc.NewClient(port.Addr().String(), grpc.WithTransportCredentials(credentials.NewTLS(caller)))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: caller}}
	for _, path := range []string{"/before", "/meanwhile", "/after"} {
		resp, errHTTP := browser.Get("https://" + web.Listener.Addr().String() + path)
		if errHTTP == nil {
			resp.Body.Close()
		}
		_, errRPC := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		if served := path == "/before"; (errHTTP == nil) != served || (errRPC == nil) != served {
			t.Errorf("%s: HTTP gives %v, and gRPC %v", path, errHTTP, errRPC)
		}
	}
}

// shaken hands over connections whose handshakes are done, as the node's listener does.
type shaken struct{ net.Listener }

func (l shaken) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return conn, conn.(*tls.Conn).Handshake()
}
