package node_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/credentials"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/node"
)

// refuses reports whether a node turns a certificate away at the handshake.
func (s *secured) refuses(node int, config *tls.Config) bool {
	conn, err := tls.Dial("tcp", s.Endpoints()[node], config)
	must(s.t, err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(time.Second))
	_, err = conn.Read(make([]byte, 1)) // in TLS 1.3 the verdict follows the handshake
	return err != nil && err.Error() == "remote error: tls: bad certificate"
}

// revokeAtOdd gives the list to the last node alone.
func (s *secured) revokeAtOdd() *tls.Config {
	holder, config := s.issue(certs.Client)
	_, err := certs.Revoke(s.odd, filepath.Join(holder, "client.crt"))
	must(s.t, err)
	return config
}

func TestRevocationOutlastsARestartWithoutTheList(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	s.Kill(0)
	s.Kill(1)
	config := s.revokeAtOdd()
	eventually(t, "the node to save the revocation", func() bool {
		kept, _ := os.ReadFile(filepath.Join(s.Dir(2), "revocations.pem"))
		return len(kept) > 0
	})
	s.Kill(2)
	must(t, os.Remove(filepath.Join(s.odd, "revoked.crt")))
	if s.Restart(2); !s.refuses(2, config) {
		t.Error("the revoked certificate got in")
	}
}

func TestRevocationReachesNodesThatLackTheList(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	config := s.revokeAtOdd()
	eventually(t, "the running nodes to hear of it", func() bool { return s.refuses(0, config) && s.refuses(1, config) })

	added := s.Add()
	etcd := pb.NewKVClient(dial(t, s.Endpoints()[added], credentials.NewTLS(config)))
	eventually(t, "a new node to hear of it", func() bool {
		if _, err := etcd.Put(briefly(t), &pb.PutRequest{Key: []byte("k")}); err == nil {
			t.Fatal("the new node took its write")
		}
		return s.refuses(added, config)
	})
}

// A folder of release 0.4 has no revocations of its own.
func TestAuthorityAfterItsHolderStaysRevokedOnlyIfRelease04HadItSo(t *testing.T) {
	t.Parallel()
	s, contractors := startSecured(t), t.TempDir()
	must(t, certs.Generate(contractors, nil))
	join := func(to string, from ...string) {
		var all []byte
		for _, path := range from {
			data, err := os.ReadFile(path)
			must(t, err)
			all = append(all, data...)
		}
		must(t, os.WriteFile(to, all, 0o600))
	}
	both, kept := filepath.Join(s.odd, "ca.crt"), filepath.Join(s.Dir(2), "revocations.pem")
	eventually(t, "the node to save that it has no revocation", func() bool { _, err := os.Stat(kept); return err == nil })
	s.Kill(2)
	join(both, both, filepath.Join(contractors, "ca.crt"))
	join(filepath.Join(s.odd, "revoked.crt"), filepath.Join(contractors, "client.crt"), filepath.Join(contractors, "ca.crt"))
	join(filepath.Join(contractors, "ca.crt"), both)
	other, err := certs.ClientTLS(contractors, certs.Admin)
	must(t, err)
	if s.Restart(2); s.refuses(2, other) {
		t.Error("a holder's chain was revoked with it")
	}
	s.Kill(2)
	must(t, os.Remove(kept))
	s.Restart(2)
	eventually(t, "the authority to be revoked as it was", func() bool { return s.refuses(2, other) })
}

// The start fails for its port, and so shows what a node that is killed before its store opens would leave.
func TestOnlyAFolderOfRelease04LacksTheFileOfRevocations(t *testing.T) {
	t.Parallel()
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	certsDir := t.TempDir()
	must(t, certs.Generate(certsDir, []string{"127.0.0.1"}))
	for _, test := range []struct{ store, insecure, marked bool }{{false, false, true}, {false, true, true}, {true, true, true}, {true, false, false}} {
		cfg := node.Config{Dir: t.TempDir(), Listen: taken.Addr().String(), Insecure: test.insecure, Settings: settings.Default()}
		if !test.insecure {
			cfg.CertsDir = certsDir
		}
		if test.store {
			must(t, os.Mkdir(filepath.Join(cfg.Dir, "store"), 0o700))
		}
		if _, err := node.Start(cfg); !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatalf("%+v: the start gives %v", test, err)
		}
		if _, err := os.Stat(filepath.Join(cfg.Dir, "revocations.pem")); (err == nil) != test.marked {
			t.Errorf("%+v: the file gives %v", test, err)
		}
	}
}

func TestOpenConnectionEndsWithItsCertificate(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	for ttl := 2 * time.Second; ttl < time.Minute; ttl *= 2 { // until it connects in time
		holder := t.TempDir()
		must(t, certs.IssueFor(ttl, s.dir, holder, certs.Grant{Role: certs.Client, Name: "alice"}))
		config, err := certs.ClientTLS(holder)
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), ttl+30*time.Second)
		defer cancel()
		watch, err := pb.NewWatchClient(dial(t, s.Endpoints()[0], credentials.NewTLS(config))).Watch(ctx)
		if err != nil || watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}) != nil {
			continue
		} else if _, err := watch.Recv(); err != nil {
			continue
		}
		for err == nil {
			_, err = watch.Recv()
		}
		if ctx.Err() != nil {
			t.Error("the watch outlived its certificate")
		}
		return
	}
	t.Error("the certificate was never served")
}
