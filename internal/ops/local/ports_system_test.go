//go:build system

package local_test

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

// secured is real nodes with certificates.
type secured struct {
	*local.Cluster
	t     *testing.T
	certs string
	root  *client.Client
}

func startSecured(t *testing.T, cfg local.Config) *secured {
	c := &secured{t: t, certs: t.TempDir()}
	must(t, certs.Generate(c.certs, nil))
	cfg.Certs, cfg.Settings = c.certs, append(cfg.Settings, "node.memory=512MiB", "range.merge-after=1h")
	c.Cluster = localtest.Start(t, cfg)
	config, err := certs.ClientTLS(c.certs, certs.Admin)
	must(t, err)
	c.root, err = client.New(client.Config{Endpoints: c.Endpoints(), TLS: config})
	must(t, err)
	t.Cleanup(func() { c.root.Close() })
	return c
}

func (c *secured) issue(role certs.Role, prefixes ...[]byte) *tls.Config {
	dir := c.t.TempDir()
	must(c.t, certs.Issue(c.certs, dir, certs.Grant{Role: role, Name: "guest", Prefixes: prefixes}))
	config, err := certs.ClientTLS(dir)
	must(c.t, err)
	return config
}

// forgedChain is a certificate that no authority signed, and 90 that claim to be its issuer.
// It fits in a handshake's 32 KiB, and a verifier that works upwards tries a P-521 signature against each.
func forgedChain(t *testing.T) *tls.Certificate {
	signer, err := ecdsa.GenerateKey(elliptic.P521(), rand.Reader)
	must(t, err)
	other, err := ecdsa.GenerateKey(elliptic.P521(), rand.Reader)
	must(t, err)
	public, key, err := ed25519.GenerateKey(rand.Reader)
	must(t, err)
	named := func(name string, serial int) *x509.Certificate {
		return &x509.Certificate{
			SerialNumber: big.NewInt(int64(serial)), Subject: pkix.Name{CommonName: name}, SubjectKeyId: []byte{1},
			NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour), IsCA: name == "i", BasicConstraintsValid: name == "i",
		}
	}
	leaf, err := x509.CreateCertificate(rand.Reader, named("l", 1), named("i", 1), public, signer)
	must(t, err)
	chain := &tls.Certificate{Certificate: [][]byte{leaf}, PrivateKey: key}
	for size := 0; size < 28<<10; {
		issuer, err := x509.CreateCertificate(rand.Reader, named("i", 2+size), named("r", 1), other.Public(), key)
		must(t, err)
		chain.Certificate, size = append(chain.Certificate, issuer), size+len(issuer)+5
	}
	return chain
}

// lateConn keeps back the end of the certificates until all its fellows have sent the rest of theirs.
type lateConn struct {
	net.Conn
	arrive  func()
	release chan struct{}
}

func (c lateConn) Write(p []byte) (int, error) {
	const kept = 1000
	if len(p) < 10*kept {
		return c.Conn.Write(p)
	}
	c.Conn.Write(p[:len(p)-kept])
	c.arrive()
	<-c.release
	_, err := c.Conn.Write(p[len(p)-kept:])
	return len(p), err
}

// burstOfStrangers makes so many handshakes, and hangs up.
func burstOfStrangers(addr string, chain *tls.Certificate, count int) {
	var arrived, done sync.WaitGroup
	release := make(chan struct{})
	for range count {
		arrived.Add(1)
		done.Go(func() {
			arrive := sync.OnceFunc(arrived.Done)
			defer arrive()
			conn, err := net.DialTimeout("tcp", addr, 5*time.Second)
			if err != nil {
				return
			}
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(5 * time.Second))
			tls.Client(lateConn{conn, arrive, release}, &tls.Config{
				InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519},
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return chain, nil },
			}).Handshake()
			time.Sleep(200 * time.Millisecond)
		})
	}
	arrived.Wait()
	time.Sleep(300 * time.Millisecond)
	close(release)
	done.Wait()
}

// Handshakes take turns to compute, so a burst of costly ones could keep every later one waiting.
func TestStrangerCannotCloseTheNodesPorts(t *testing.T) {
	c := startSecured(t, local.Config{Nodes: 1, Prepare: func(_ *local.Node, cmd *exec.Cmd) { cmd.Env = append(os.Environ(), "GOMAXPROCS=4") }})
	config, chain := c.issue(certs.Client), forgedChain(t)
	expectServedSoon := func(what string, try func(context.Context) error) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		err := try(ctx)
		for ; err != nil && ctx.Err() == nil; err = try(ctx) {
			time.Sleep(100 * time.Millisecond)
		}
		if took := time.Since(began).Round(time.Second); took > 10*time.Second {
			t.Errorf("a caller with no certificate made 500 handshakes and hung up. %v later, %s gave: %v", took, what, err)
		}
	}

	burstOfStrangers(c.Node(0).Listen, chain, 500)
	expectServedSoon("a new client's put", func(ctx context.Context) error {
		kv, err := client.New(client.Config{Endpoints: c.Endpoints(), TLS: config})
		if err == nil {
			defer kv.Close()
			_, err = kv.Put(ctx, []byte("k"), nil)
		}
		return err
	})

	burstOfStrangers(c.Node(0).HTTP, chain, 500)
	expectServedSoon("/healthz", func(ctx context.Context) error {
		request, _ := http.NewRequestWithContext(ctx, "GET", c.Node(0).URL()+"/healthz", nil)
		response, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: config.RootCAs}, DisableKeepAlives: true}).RoundTrip(request)
		if err == nil {
			response.Body.Close()
		}
		return err
	})
	c.Node(0).Kill()
}

// keepAlive opens a connection to an HTTP port, and returns a function that makes a request on it.
func keepAlive(t *testing.T, addr string, config *tls.Config) (get func() error, _ error) {
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 3 * time.Second}, "tcp", addr, config)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { conn.Close() })
	in := bufio.NewReaderSize(conn, 512)
	get = func() error {
		conn.SetDeadline(time.Now().Add(3 * time.Second))
		fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: node\r\nUser-Agent: node\r\n\r\n")
		response, err := http.ReadResponse(in, nil)
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
		}
		return err
	}
	return get, get()
}

func TestReaderCannotTakeEveryDescriptorAtTheHTTPPort(t *testing.T) {
	c := startSecured(t, local.Config{Nodes: 1, Prepare: withOpenFiles(2048)})
	_, err := c.root.Put(t.Context(), []byte("k"), nil)
	must(t, err)
	guest, opened := c.issue(certs.Reader, []byte("guest/")), 0
	for ; opened < 2500; opened++ {
		if _, err := keepAlive(t, c.Node(0).HTTP, guest); err != nil {
			break
		}
	}
	for i := range 100 { // enough for the store to need a new file
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		_, err := c.root.Put(ctx, fmt.Append(nil, "k", i), make([]byte, 1<<20))
		if cancel(); err != nil {
			t.Errorf("a limited reader has %d connections to the HTTP port of a node that may open 2048 files. Another client's put %d gave: %v", opened, i, err)
			break
		}
	}
	c.Node(0).Kill()
}

func TestRevocationClosesConnectionsToTheHTTPPort(t *testing.T) {
	c, dir := startSecured(t, local.Config{Nodes: 1}), t.TempDir()
	must(t, certs.Issue(c.certs, dir, certs.Grant{Role: certs.Reader, Name: "guest"}))
	guest, err := certs.ClientTLS(dir)
	must(t, err)
	get, err := keepAlive(t, c.Node(0).HTTP, guest)
	must(t, err)
	_, err = certs.Revoke(c.certs, dir+"/client.crt")
	must(t, err)
	for range 10 {
		if time.Sleep(time.Second); get() != nil {
			return
		}
	}
	t.Error("10 s after its certificate was revoked, a connection to the HTTP port is open, and can be kept so")
}

// A connection that has shown a certificate is in no pool until its first bytes say what it is.
func TestSilentReaderCannotTakeEveryDescriptor(t *testing.T) {
	const files = 512
	c := startSecured(t, local.Config{Nodes: 1, Prepare: withOpenFiles(files)})
	guest, began := c.issue(certs.Reader, []byte("guest/")), time.Now()
	var dialers sync.WaitGroup
	var open, most atomic.Int64
	for range 8 {
		dialers.Go(func() {
			for time.Since(began) < 4*time.Second {
				conn, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Second}, "tcp", c.Node(0).Listen, guest)
				if err != nil {
					continue
				}
				most.Store(max(most.Load(), open.Add(1)))
				go func() {
					io.Copy(io.Discard, conn)
					conn.Close()
					open.Add(-1)
				}()
			}
		})
	}
	if dialers.Wait(); most.Load() > files/2 {
		t.Errorf("a limited reader had %d silent connections to a node that may open %d files", most.Load(), files)
	}
	c.Node(0).Kill()
}

func withOpenFiles(limit int) func(*local.Node, *exec.Cmd) {
	return func(_ *local.Node, cmd *exec.Cmd) {
		cmd.Args, cmd.Path = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, limit), "sh"}, cmd.Args...), "/bin/sh"
	}
}
