package node_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/credentials"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// secured is a cluster whose certificates the test can change. The last node has a certificate of its own.
type secured struct {
	*testcluster.Cluster
	t        *testing.T
	dir, odd string
	log      lockedBuffer
}

type lockedBuffer struct {
	sync.Mutex
	bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.Buffer.Write(p)
}

func startSecured(t *testing.T) *secured { return startSecuredWith(t, nil) }

func startSecuredWith(t *testing.T, change func(*settings.Settings)) *secured {
	s := &secured{t: t, odd: t.TempDir()}
	var makeOdd sync.Once
	s.Cluster = testcluster.Start(t, testcluster.Config{Secure: true, Settings: change, Prepare: func(i int, cfg *node.Config) {
		if s.dir, cfg.Logger = cfg.CertsDir, slog.New(slog.NewTextHandler(&s.log, nil)); i == 2 {
			makeOdd.Do(func() {
				must(t, errors.Join(os.CopyFS(s.odd, os.DirFS(s.dir)), certs.Generate(s.odd, []string{cfg.Listen})))
			})
			cfg.CertsDir = s.odd
		}
	}})
	return s
}

func (s *secured) issue(role certs.Role, prefixes ...[]byte) (dir string, _ *tls.Config) {
	dir = s.t.TempDir()
	must(s.t, certs.Issue(s.dir, dir, certs.Grant{Role: role, Name: "alice", Prefixes: prefixes}))
	config, err := certs.ClientTLS(dir)
	must(s.t, err)
	return dir, config
}

func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestCertificatesLimitWhatTheirHoldersMayDo(t *testing.T) {
	t.Parallel()
	s, ctx := startSecured(t), t.Context()
	root := connect(t, s.Endpoints(), s.TLS(certs.Admin))
	must(t, root.Split(ctx, []byte("a/5")))
	for _, test := range []struct {
		role   certs.Role
		prefix [][]byte
	}{{certs.Client, [][]byte{[]byte("x"), []byte("a/")}}, {certs.Reader, nil}, {certs.Reader, [][]byte{[]byte("a/")}}} {
		_, config := s.issue(test.role, test.prefix...)
		kv, conn := connect(t, s.Endpoints(), config), dial(t, s.Endpoints()[0], credentials.NewTLS(config))
		etcd := pb.NewKVClient(conn)
		for key, end := range map[string]string{"a/9": "a0", "b": "c"} {
			mine, key, end := []byte("a/1"), []byte(key), []byte(end)
			mayRead := test.prefix == nil || key[0] == 'a'
			mayWrite := mayRead && test.role == certs.Client
			expect := func(what string, allowed bool) func(any, error) {
				return func(_ any, err error) {
					if refused := err != nil && strings.Contains(err.Error(), "refused: the certificate") || errors.Is(rpctypes.Error(err), rpctypes.ErrPermissionDenied); allowed && err != nil || !allowed && !refused {
						t.Errorf("%s of %q, a %s limited to %q: %v", what, key, test.role, test.prefix, err)
					}
				}
			}
			put := func(key []byte) *pb.RequestOp {
				return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: []byte("1")}}}
			}
			expect("get", mayRead)(kv.Get(ctx, key))
			expect("scan", mayRead)(kv.Scan(ctx, mine, end))
			expect("span delete", mayWrite)(kv.DeleteSpan(ctx, mine, end))
			expect("transfer", mayWrite)(kv.Commit(ctx, client.NewTxn().Transfer(mine, key, 1)))
			expect("etcd's range", mayRead)(etcd.Range(ctx, &pb.RangeRequest{Key: mine, RangeEnd: end}))
			expect("etcd's delete", mayWrite)(etcd.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: key}))
			expect("etcd's compare", mayRead)(etcd.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{{Key: key}}}))
			expect("etcd's txn", mayWrite)(etcd.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{put(mine)}, Failure: []*pb.RequestOp{put(key)}}))
			stream, err := etcd.RangeStream(ctx, &pb.RangeRequest{Key: mine, RangeEnd: end})
			must(t, err)
			expect("etcd's stream", mayRead)(stream.Recv())
			expect("etcd's compaction", false)(etcd.Compact(ctx, &pb.CompactionRequest{Revision: 1}))
			watch, err := pb.NewWatchClient(conn).Watch(ctx)
			must(t, err)
			must(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: mine, RangeEnd: end}}}))
			if resp, err := watch.Recv(); err != nil || resp.Canceled == mayRead || strings.Contains(resp.CancelReason, "the certificate") == mayRead {
				t.Errorf("etcd's watch up to %q, a %s limited to %q: %v, %v", end, test.role, test.prefix, resp, err)
			}
		}
		_, err := seampb.NewAdminClient(conn).Inspect(ctx, &seampb.InspectRequest{})
		if code, _ := fetch(t, s.Node(0), config, "/"); (err == nil) != (test.prefix == nil) || (code == 200) != (err == nil) {
			t.Errorf("limited to %q, the console gave %d, and an inspection %v", test.prefix, code, err)
		}
	}
}

func TestAdminActionsAreLoggedWithWhoAsked(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	_, config := s.issue(certs.Admin)
	must(t, connect(t, s.Endpoints(), config).Split(t.Context(), []byte("m")))
	_, config = s.issue(certs.Client)
	seampb.NewAdminClient(dial(t, s.Endpoints()[0], credentials.NewTLS(config))).Drain(t.Context(), &seampb.DrainRequest{})
	s.log.Lock()
	defer s.log.Unlock()
	for _, words := range [][]string{{"SPLIT", "by=alice", "from=127.0.0.1:"}, {"action=Drain", "by=alice", "needs an admin"}} {
		if !slices.ContainsFunc(strings.Split(s.log.String(), "\n"), func(line string) bool {
			return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(line, word) })
		}) {
			t.Errorf("no line of the log has %q", words)
		}
	}
}

func TestRefusedActionsCannotFillTheLog(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	_, config := s.issue(certs.Reader)
	admin := seampb.NewAdminClient(dial(t, s.Endpoints()[0], credentials.NewTLS(config)))
	for range 500 {
		admin.Drain(t.Context(), &seampb.DrainRequest{})
	}
	s.log.Lock()
	defer s.log.Unlock()
	if lines := strings.Count(s.log.String(), "action=Drain"); lines == 0 || lines > 400 {
		t.Errorf("500 attempts left %d lines", lines)
	}
}

func TestRefusedAttemptsLeaveRealActionsInTheEvents(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	_, guest := s.issue(certs.Reader, []byte("guest/"))
	_, err := s.Admin(0).Drain(t.Context(), &seampb.DrainRequest{Cancel: true})
	must(t, err)
	admin := seampb.NewAdminClient(dial(t, s.Endpoints()[0], credentials.NewTLS(guest)))
	for range 40 {
		admin.Init(t.Context(), &seampb.InitRequest{})
	}
	history, err := s.Admin(0).History(t.Context(), &seampb.HistoryRequest{})
	must(t, err)
	if !slices.ContainsFunc(history.Events, func(e *seampb.Event) bool { return strings.Contains(e.Detail, "action=Drain") }) {
		t.Error("40 refused attempts by a limited reader pushed an admin's action out of the events")
	}
}

func TestOpenConnectionsEndWithTheirTrust(t *testing.T) {
	t.Parallel()
	for name, distrust := range map[string]func(s *secured, holder string){
		"revoked": func(s *secured, holder string) {
			for _, dir := range []string{s.dir, s.odd} {
				_, err := certs.Revoke(dir, filepath.Join(holder, "client.crt"))
				must(s.t, err)
			}
		},
		"another authority": func(s *secured, _ string) {
			next := s.t.TempDir()
			must(s.t, certs.Generate(next, s.Endpoints()))
			for _, name := range []string{"ca.crt", "ca.key", "node.crt", "node.key"} {
				data, err := os.ReadFile(filepath.Join(next, name))
				must(s.t, errors.Join(err, os.WriteFile(filepath.Join(s.dir, name), data, 0o600), os.WriteFile(filepath.Join(s.odd, name), data, 0o600)))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, key := startSecured(t), []byte("k")
			holder, config := s.issue(certs.Client)
			kv, etcd := connect(t, s.Endpoints(), config), pb.NewKVClient(dial(t, s.Endpoints()[0], credentials.NewTLS(config)))
			served := func(ctx context.Context) (native, viaEtcd bool) {
				_, etcdErr := etcd.Put(ctx, &pb.PutRequest{Key: key})
				_, err := kv.Put(ctx, key, nil)
				return err == nil, etcdErr == nil
			}
			if native, viaEtcd := served(t.Context()); !native || !viaEtcd {
				t.Fatal("it was never served")
			}
			distrust(s, holder)
			eventually(t, "it to be shut out", func() bool { native, viaEtcd := served(briefly(t)); return !native && !viaEtcd })
			_, config = s.issue(certs.Client)
			_, err := connect(t, s.Endpoints(), config).Put(t.Context(), key, nil)
			must(t, err)
		})
	}
}

func TestRevokedNodeIsCutOff(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	_, err := certs.Revoke(s.dir, filepath.Join(s.odd, "node.crt"))
	must(t, err)
	eventually(t, "it to be missed, by gossip too", func() bool {
		now, err := s.Admin(0).Status(t.Context(), &seampb.StatusRequest{})
		return err == nil && slices.ContainsFunc(now.Nodes, func(n *seampb.NodeStatus) bool {
			return n.Store == s.Node(2).StoreID() && n.State != seampb.NodeStatus_LIVE && !n.Unusable
		})
	})
	_, err = connect(t, s.Endpoints()[:2], s.TLS(certs.Client)).Put(t.Context(), []byte("k"), nil)
	must(t, err)
}

// revokeOddNodeAt tells only one holder that the last node is revoked.
func (s *secured) revokeOddNodeAt(holder string) {
	cert, err := os.ReadFile(filepath.Join(s.odd, "node.crt"))
	must(s.t, errors.Join(err, os.WriteFile(filepath.Join(holder, "revoked.crt"), cert, 0o644)))
}

// The client has the list of revocations in its own folder too.
func TestClientLeavesARevokedNode(t *testing.T) {
	t.Parallel()
	s, key := startSecured(t), []byte("k")
	holder, config := s.issue(certs.Client)
	kv := connect(t, s.Endpoints(), config)
	put, err := kv.Put(t.Context(), key, []byte("v"))
	must(t, err)
	read := func() bool {
		_, err := kv.Get(briefly(t), key, client.At(put.Timestamp), client.OnNode(s.Endpoints()[2]))
		return err == nil
	}
	eventually(t, "the node to answer", read)
	_, err = certs.Revoke(s.dir, filepath.Join(s.odd, "node.crt"))
	must(t, err)
	s.revokeOddNodeAt(holder)
	eventually(t, "the client to leave the node", func() bool { return !read() })
}

// A command speaks gRPC, and so does a node's console.
func TestCommandLeavesARevokedNode(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	holder, config := s.issue(certs.Admin)
	command := admin.New(s.Endpoints(), config)
	defer command.Close()
	inspect := func() bool {
		_, err := command.Inspect(t.Context(), s.Endpoints()[2], &seampb.InspectRequest{})
		return err == nil
	}
	eventually(t, "the node to answer", inspect)
	s.revokeOddNodeAt(holder)
	eventually(t, "the command to leave the node", func() bool { return !inspect() })
}

func TestOnlyAnAdminSeesTheAuditTrailAmongTheEvents(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	_, err := s.Admin(0).Drain(t.Context(), &seampb.DrainRequest{Cancel: true})
	must(t, err)
	for _, role := range []certs.Role{certs.Admin, certs.Reader, certs.Client, certs.Admin} {
		_, config := s.issue(role)
		history, err := seampb.NewAdminClient(dial(t, s.Endpoints()[0], credentials.NewTLS(config))).History(t.Context(), &seampb.HistoryRequest{})
		must(t, err)
		var page string
		eventually(t, "the console to have the node's events", func() bool {
			_, page = fetch(t, s.Node(0), config, "/api/history")
			return strings.Contains(page, "node started")
		})
		for where, shown := range map[string]string{"the events": history.String(), "the console": page} {
			if strings.Contains(shown, "seam admin") != (role == certs.Admin) || !strings.Contains(shown, "node started") {
				t.Errorf("a %s sees in %s: %s", role, where, shown)
			}
		}
	}
}
