package node_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func dial(t *testing.T, addr string, creds credentials.TransportCredentials) *grpc.ClientConn {
	t.Helper()
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(creds), grpc.WithNoProxy())
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestRoles(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Secure: true})
	ctx, addr := t.Context(), c.Endpoints()[0]
	for _, role := range []certs.Role{certs.Client, certs.Node, certs.Admin} {
		isAdmin, key := role == certs.Admin, []byte(role)
		kv, conn := connect(t, c.Endpoints(), c.TLS(role)), dial(t, addr, credentials.NewTLS(c.TLS(role)))
		admin := seampb.NewAdminClient(conn)

		_, putErr := kv.Put(ctx, key, key)
		_, describeErr := kv.Describe(ctx, key)
		_, statusErr := admin.Status(ctx, &seampb.StatusRequest{})
		must(t, errors.Join(putErr, describeErr, statusErr))
		for _, addr := range c.Endpoints() { // most of them must pass it on, over TLS
			_, err := etcdserverpb.NewKVClient(dial(t, addr, credentials.NewTLS(c.TLS(role)))).Put(ctx, &etcdserverpb.PutRequest{Key: key})
			must(t, err)
		}

		splitErr := kv.Split(ctx, key)
		_, mergeErr := kv.Merge(ctx, []byte("a"))
		transferErr := kv.TransferLeader(ctx, key, c.Node(0).StoreID())
		if (splitErr == nil) != isAdmin || (mergeErr == nil) != isAdmin || (transferErr == nil) != isAdmin {
			t.Errorf("%s: split %v, merge %v, transfer %v", role, splitErr, mergeErr, transferErr)
		}
		_, initErr := admin.Init(ctx, &seampb.InitRequest{})
		_, drainErr := admin.Drain(ctx, &seampb.DrainRequest{Cancel: true})
		_, removeErr := admin.Remove(ctx, &seampb.RemoveRequest{Store: c.Node(0).StoreID(), Cancel: true})
		for _, err := range []error{initErr, drainErr, removeErr} {
			if (status.Code(err) == codes.PermissionDenied) == isAdmin {
				t.Errorf("%s: %v", role, err)
			}
		}
		for path, allowed := range map[string]bool{"/metrics": true, "/": true, "/debug/pprof/heap": isAdmin} {
			if code, _ := fetch(t, c.Node(0), c.TLS(role), path); (code == 200) != allowed {
				t.Errorf("%s: %s gave %d", role, path, code)
			}
		}
	}

	eventually(t, "the node to be ready", func() bool { return c.Node(0).Ready() == nil })
	anonymous := &tls.Config{RootCAs: c.TLS(certs.Client).RootCAs}
	for path, want := range map[string]int{"/healthz": 200, "/readyz": 200, "/metrics": 403, "/": 403, "/debug/pprof/": 403} {
		if code, _ := fetch(t, c.Node(0), anonymous, path); code != want {
			t.Errorf("with no certificate, %s gave %d", path, code)
		}
	}
	theirs := t.TempDir()
	must(t, certs.Generate(theirs, nil))
	foreign, err := certs.ClientTLS(theirs, certs.Admin)
	must(t, err)
	foreign.RootCAs = anonymous.RootCAs
	for name, creds := range map[string]credentials.TransportCredentials{
		"plain text": insecure.NewCredentials(), "no certificate": credentials.NewTLS(anonymous), "another authority": credentials.NewTLS(foreign),
	} {
		if _, err := seampb.NewAdminClient(dial(t, addr, creds)).Status(ctx, &seampb.StatusRequest{}); status.Code(err) != codes.Unavailable {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestHostileConnectionsAreDropped(t *testing.T) {
	t.Parallel()
	noise := make([]byte, 1<<20)
	rand.Read(noise)
	openings := [][]byte{
		nil, []byte("SE"), []byte("SEAM\x01\x00\x00\x00\x10"), []byte("PRI * HT"), []byte("GET / HT"), {0x16, 3, 1, 2}, // slow
		noise, append([]byte("SEAM\x01"), noise...),
		append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), noise...),
		append([]byte("GET / HTTP/1.1\r\nX: "), bytes.Repeat([]byte("x"), 1<<20)...),
	}
	var attacks sync.WaitGroup
	var afterwards []func()
	for _, secure := range []bool{false, true} {
		c := testcluster.Start(t, testcluster.Config{Nodes: 1, Secure: secure})
		afterwards = append(afterwards, c.WaitHealthy)
		for _, addr := range []string{c.Node(0).Addr(), c.Node(0).HTTPAddr()} {
			for _, opening := range openings {
				conn, err := net.Dial("tcp", addr)
				must(t, err)
				attacks.Go(func() {
					defer conn.Close()
					conn.SetDeadline(time.Now().Add(25 * time.Second))
					conn.Write(opening)
					if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
						t.Errorf("secure=%t: a connection that opened with %.20q was kept", secure, opening)
					}
				})
			}
		}
		cluster, err := c.Admin(0).Status(t.Context(), &seampb.StatusRequest{})
		must(t, err)
		udp, err := net.Dial("udp", c.Node(0).Addr())
		must(t, err)
		for size := range 100 {
			udp.Write(noise[:size])
			udp.Write(append([]byte("SEAM\x01"+cluster.Cluster), noise[size:2*size]...))
		}
		udp.Close()

		_, err = etcdserverpb.NewKVClient(c.Conn(0)).Put(t.Context(), &etcdserverpb.PutRequest{Key: bytes.Repeat(noise, 9)})
		if status.Code(err) != codes.ResourceExhausted {
			t.Errorf("an oversized message: %v", err)
		}
	}
	attacks.Wait()
	for _, check := range afterwards {
		check()
	}
}

func TestStrangersGetOneRequest(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Secure: true})
	conn, err := tls.Dial("tcp", c.Node(0).HTTPAddr(), &tls.Config{RootCAs: c.TLS(certs.Client).RootCAs})
	must(t, err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(25 * time.Second))
	conn.Write(bytes.Repeat([]byte("GET /healthz HTTP/1.1\r\nHost: x\r\nUser-Agent: node\r\n\r\n"), 2))
	if answers, err := io.ReadAll(conn); bytes.Count(answers, []byte("200 OK")) != 1 || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("%v after %s", err, answers)
	}
}
