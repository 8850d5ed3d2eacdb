package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/serve/backupapi"
)

// An appender may do anything under "a/", but only append under "a/j/" and "k/".
type appender struct {
	t        *testing.T
	root, kv *client.Client
	// admin is root's, and conn its own.
	admin, conn *grpc.ClientConn
	etcd        pb.KVClient
	api         apipb.SeamClient
}

func startAppender(t *testing.T) appender { return startAppenderWith(t, nil) }

func startAppenderWith(t *testing.T, change func(*settings.Settings)) appender {
	s, dir := startSecuredWith(t, change), t.TempDir()
	must(t, certs.Issue(s.dir, dir, certs.Grant{Role: certs.Client, Name: "teller", Prefixes: [][]byte{[]byte("a/")}, AppendOnly: [][]byte{[]byte("a/j/"), []byte("k/")}}))
	config, err := certs.ClientTLS(dir)
	must(t, err)
	conn := dial(t, s.Endpoints()[1], credentials.NewTLS(config))
	a := appender{
		t, connect(t, s.Endpoints(), s.TLS(certs.Admin)), connect(t, s.Endpoints(), config),
		dial(t, s.Endpoints()[0], credentials.NewTLS(s.TLS(certs.Admin))), conn, pb.NewKVClient(conn), apipb.NewSeamClient(conn),
	}
	must(t, a.root.Split(t.Context(), []byte("a/j/")))
	return a
}

func isRefusal(err error) bool {
	return errors.Is(err, client.ErrRefused) || status.Code(err) == codes.PermissionDenied
}

func errOf[T any](_ T, err error) error { return err }

func etcdPut(key, value string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}}
}

func apiPut(key, value string) *apipb.Operation {
	return &apipb.Operation{Kind: &apipb.Operation_Put_{Put: &apipb.Operation_Put{Key: key, Value: &value}}}
}

// puts returns every way to put a value. Those whose names end in "ID" use the key as their request ID.
func (a appender) puts() map[string]func(key, value string) error {
	ctx, never, other := a.t.Context(), client.ValueIs([]byte("never")), []byte("a/other")
	return map[string]func(k, v string) error{
		"put":         func(k, v string) error { return errOf(a.kv.Put(ctx, []byte(k), []byte(v))) },
		"put with ID": func(k, v string) error { return errOf(a.kv.Put(ctx, []byte(k), []byte(v), client.RequestID(k+v))) },
		"chain": func(k, v string) error {
			return errOf(a.kv.Mutate(ctx, []byte(k), &seampb.Mutation{Conditions: []*seampb.Condition{never}, Otherwise: &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte(v)}}))
		},
		"payment with ID": func(k, v string) error {
			return errOf(a.kv.Commit(ctx, client.NewTxn().Transfer([]byte("a/from"), []byte("a/to"), 1).Put([]byte(k), []byte(v)), client.RequestID(k+v)))
		},
		"else": func(k, v string) error {
			_, err := a.kv.Commit(ctx, client.NewTxn().If(other, never).Else().Put([]byte(k), []byte(v)))
			if errors.Is(err, client.ErrConditionFailed) {
				return nil
			}
			return err
		},
		"etcd": func(k, v string) error { return errOf(a.etcd.Put(ctx, etcdPut(k, v).GetRequestPut())) },
		"etcd's txn": func(k, v string) error {
			return errOf(a.etcd.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{etcdPut(k, v)}}))
		},
		"etcd's nested failure": func(k, v string) error {
			inner := &pb.TxnRequest{Compare: []*pb.Compare{{Key: other, Result: pb.Compare_LESS}}, Failure: []*pb.RequestOp{etcdPut(k, v)}}
			return errOf(a.etcd.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}}}))
		},
		"API put with ID": func(k, v string) error {
			return errOf(a.api.Put(ctx, &apipb.PutRequest{Key: k, Value: &v, RequestId: new(k + v)}))
		},
		"API commit with ID": func(k, v string) error {
			return errOf(a.api.Commit(ctx, &apipb.Transaction{Operations: []*apipb.Operation{apiPut(k, v)}, RequestId: new(k + v)}))
		},
	}
}

func (a appender) requireEntry(key, value string) {
	a.t.Helper()
	if got, err := a.kv.Get(a.t.Context(), []byte(key)); err != nil || string(got.Value) != value || got.Version != 1 {
		a.t.Errorf("%s is %q in version %d, and not %q: %v", key, got.Value, got.Version, value, err)
	}
}

func TestAppendOnlyPutsCreateOnce(t *testing.T) {
	t.Parallel()
	a := startAppender(t)
	for name, put := range a.puts() {
		for _, key := range []string{"a/j/" + name, "k/" + name} {
			must(t, put(key, "1"))
			if err := put(key, "1"); strings.HasSuffix(name, "ID") != (err == nil) || err != nil && !isRefusal(err) {
				t.Errorf("%s, repeated: %v", name, err)
			} else if err := put(key, "2"); !isRefusal(err) {
				t.Errorf("%s, of another value: %v", name, err)
			}
			a.requireEntry(key, "1")
		}
		must(t, errors.Join(put("a/free/"+name, "1"), put("a/free/"+name, "2")))
	}
	if got, err := a.kv.Get(t.Context(), []byte("a/to")); err != nil || string(got.Value) != "4" {
		t.Errorf("the refused payments were made: %s, %v", got.Value, err)
	}

	// A repeat gets its first answer under any certificate, and by any interface.
	key := "k/shared"
	must(t, errOf(a.root.Commit(t.Context(), client.NewTxn().Put([]byte(key), []byte("1")), client.RequestID(key+"1"))))
	must(t, a.puts()["API commit with ID"](key, "1"))
	must(t, errOf(a.root.Put(t.Context(), []byte("k/put with ID"), []byte("1"), client.RequestID("k/put with ID1"))))
	must(t, a.puts()["API put with ID"]("k/put with ID", "1"))
	if got, err := a.api.RequestStatus(t.Context(), &apipb.RequestStatusRequest{RequestId: key + "1", Transaction: true}); got.GetState() != apipb.RequestStatusResponse_APPLIED {
		t.Error(got, err)
	}

	for round := range 30 {
		key := fmt.Sprint("a/j/race", round)
		var winners []string
		var mu sync.Mutex
		var wg sync.WaitGroup
		for name, put := range a.puts() {
			wg.Go(func() {
				err := put(key, name)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					winners = append(winners, name)
				} else if !isRefusal(err) {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
		if wg.Wait(); len(winners) != 1 {
			t.Fatalf("%s was created by %q", key, winners)
		}
		a.requireEntry(key, winners[0])
	}
}

func TestAppendOnlyEntriesNeverChange(t *testing.T) {
	t.Parallel()
	a, ctx, key, name := startAppender(t), t.Context(), []byte("a/j/1"), "a/j/1"
	must(t, errOf(a.kv.Put(ctx, key, []byte("5"))))
	commit := func(txn *client.Txn) error { return errOf(a.kv.Commit(ctx, txn)) }
	operate := func(kind *apipb.Operation) error {
		return errOf(a.api.Commit(ctx, &apipb.Transaction{Operations: []*apipb.Operation{kind}}))
	}
	etcdDelete := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
	touch := &seampb.Step{Kind: seampb.Step_TOUCH, Key: key}
	for what, err := range map[string]error{
		"delete":             errOf(a.kv.Delete(ctx, key)),
		"add":                errOf(a.kv.Add(ctx, key, 1)),
		"swap":               errOf(a.kv.CompareAndSwap(ctx, key, []byte("5"), []byte("6"))),
		"touch":              errOf(a.kv.Mutate(ctx, key, &seampb.Mutation{Kind: seampb.Mutation_TOUCH})),
		"span around":        errOf(a.kv.DeleteSpan(ctx, []byte("a/"), []byte("a0"))),
		"span into":          errOf(a.kv.DeleteSpan(ctx, []byte("a/"), []byte("a/j/2"))),
		"transfer":           commit(client.NewTxn().Transfer([]byte("a/x"), key, 1)),
		"delete in else":     commit(client.NewTxn().If(key, client.ValueIs(nil)).Else().Delete(key)),
		"span in a txn":      commit(client.NewTxn().DeleteSpan([]byte("a/"), []byte("a0"))),
		"nested touch":       errOf(a.kv.Transact(ctx, &seampb.Txn{Then: []*seampb.Step{{Kind: seampb.Step_NESTED, Nested: &seampb.Txn{Then: []*seampb.Step{touch}}}}})),
		"line outside":       commit(client.NewTxn().PutLine([]client.Field{client.Text("k"), client.CommitTime()}, nil)),
		"etcd's delete":      errOf(a.etcd.DeleteRange(ctx, etcdDelete.GetRequestDeleteRange())),
		"etcd's span":        errOf(a.etcd.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("a/"), RangeEnd: []byte("a0")})),
		"etcd's failure":     errOf(a.etcd.Txn(ctx, &pb.TxnRequest{Failure: []*pb.RequestOp{etcdDelete}})),
		"etcd's touch":       errOf(a.etcd.Put(ctx, &pb.PutRequest{Key: key, IgnoreValue: true})),
		"etcd's kept lease":  errOf(a.etcd.Put(ctx, &pb.PutRequest{Key: key, Value: []byte("6"), IgnoreLease: true})),
		"API delete":         errOf(a.api.Delete(ctx, &apipb.DeleteRequest{Key: name})),
		"API add":            errOf(a.api.Add(ctx, &apipb.AddRequest{Key: name, Amount: new(int64(1))})),
		"API transfer":       errOf(a.api.Transfer(ctx, &apipb.TransferRequest{From: "a/x", To: name, Amount: new(int64(1))})),
		"API delete in txn":  operate(&apipb.Operation{Kind: &apipb.Operation_Delete_{Delete: &apipb.Operation_Delete{Key: name}}}),
		"API add in txn":     operate(&apipb.Operation{Kind: &apipb.Operation_Add_{Add: &apipb.Operation_Add{Key: name, Amount: new(int64(1))}}}),
		"API span in txn":    operate(&apipb.Operation{Kind: &apipb.Operation_DeleteSpan{DeleteSpan: &apipb.Span{Prefix: "a/"}}}),
		"API put of outside": operate(apiPut("b", "1")),
	} {
		if !isRefusal(err) {
			t.Errorf("%s: %v", what, err)
		}
	}
	a.requireEntry(name, "5")

	// It may still read, compare, compute keys and delete beside them.
	line := func() *client.Txn {
		return client.NewTxn().If(key, client.ValueIs([]byte("5"))).Get(key).Add([]byte("a/n"), 1).PutLine([]client.Field{client.Text("k/"), client.SequenceOf([]byte("a/n"))}, []client.Field{client.Text("x")})
	}
	must(t, commit(line()))
	must(t, errOf(a.kv.DeleteSpan(ctx, []byte("a/k"), []byte("a0"))))
	if err := commit(line()); !errors.Is(err, client.ErrExists) {
		t.Errorf("a line whose counter began anew: %v", err)
	} else if _, err := a.kv.PutIfAbsent(ctx, key, nil); !errors.Is(err, client.ErrConditionFailed) {
		t.Errorf("a put if absent: %v", err)
	}
}

func TestRefusalsReachTheTrailAtABoundedRate(t *testing.T) {
	t.Parallel()
	a, ctx := startAppender(t), t.Context()
	const attempts = 2000
	must(t, errOf(a.kv.Put(ctx, []byte("k/1"), nil)))
	var left atomic.Int64
	var wg sync.WaitGroup
	left.Store(attempts)
	puts := a.puts()
	for _, name := range []string{"put", "else", "etcd", "API put with ID", "API commit with ID"} {
		wg.Go(func() {
			for n := left.Add(-1); n >= 0; n = left.Add(-1) {
				if err := puts[name]("k/1", fmt.Sprint(n)); !isRefusal(err) {
					t.Error(name, err)
				}
			}
		})
	}
	wg.Wait()
	_, _ = a.kv.Get(ctx, []byte("secret"))
	var entries []*seampb.AuditEntry
	eventually(t, "the trail counts every refusal", func() bool {
		trail, _ := seampb.NewSystemClient(a.admin).AuditTrail(ctx, &seampb.AuditTrailRequest{})
		entries = slices.DeleteFunc(trail.GetEntries(), func(e *seampb.AuditEntry) bool { return e.By != "teller" })
		counted := 0
		for _, e := range entries {
			if rest, ok := strings.CutPrefix(e.Detail, `"k/1": append-only, and the key exists`); ok && e.Action == "refused write" {
				var more int
				_, _ = fmt.Sscanf(rest, ", and %d more", &more)
				counted += 1 + more
			}
		}
		return counted == attempts && slices.ContainsFunc(entries, func(e *seampb.AuditEntry) bool { return e.Action == "refused read" })
	})
	if len(entries) > attempts/20 {
		t.Errorf("%d refusals made %d entries", attempts, len(entries))
	}
}

func TestEveryKindOfRefusalReachesTheTrail(t *testing.T) {
	t.Parallel()
	a, ctx := startAppender(t), t.Context()
	must(t, errOf(a.root.CreateCursor(ctx, "auditor", []byte("k/"), []byte("k0"), 0)))
	for want, err := range map[string]error{
		`refused action: drop cursor "auditor"`:  a.kv.DropCursor(ctx, "auditor"),
		`refused action: create cursor "others"`: errOf(a.kv.CreateCursor(ctx, "others", []byte("b/"), []byte("b0"), 0)),
		"refused action: StopBackup":             errOf(seampb.NewBackupsClient(a.conn).StopBackup(ctx, &seampb.StopBackupRequest{To: "/backup"})),
		"refused action: Describe":               errOf(restore.NewRestoreClient(a.conn).Describe(ctx, &restore.Request{Identities: []string{"AGE-SECRET-KEY-1"}})),
		"refused action: Copy":                   errOf(backupapi.NewCopierClient(a.conn).Copy(ctx, &backupapi.CopyRequest{})),
		"refused read: a report on the cluster":  errOf(seampb.NewAdminClient(a.conn).Status(ctx, &seampb.StatusRequest{})),
	} {
		if !isRefusal(err) && !errors.Is(err, client.ErrCursorDenied) {
			t.Errorf("%s: %v", want, err)
		}
		eventually(t, "the trail has "+want, func() bool {
			trail, _ := seampb.NewSystemClient(a.admin).AuditTrail(ctx, &seampb.AuditTrailRequest{})
			return slices.ContainsFunc(trail.GetEntries(), func(e *seampb.AuditEntry) bool { return e.By == "teller" && e.Action+": "+e.Detail == want })
		})
	}
}
