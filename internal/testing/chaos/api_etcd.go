package chaos

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/testing/checker"
)

// etcdAPI talks to one node through etcd's client, less its retries.
type etcdAPI struct {
	*grpc.ClientConn
	kv   clientv3.KV
	addr string
	// withdrawn is held while the address is another cluster's, which etcd's client cannot tell.
	withdrawn sync.RWMutex
}

func dialEtcd(addr string, secure *tls.Config) (*etcdAPI, error) {
	creds := insecure.NewCredentials()
	if secure != nil {
		creds = credentials.NewTLS(secure)
	}
	eager := backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: 200 * time.Millisecond}
	conn, err := grpc.NewClient("passthrough:///"+addr,
		grpc.WithTransportCredentials(creds),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: eager, MinConnectTimeout: 5 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)))
	if err != nil {
		return nil, err
	}
	return &etcdAPI{ClientConn: conn, kv: clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(conn), nil), addr: addr}, nil
}

func (e *etcdAPI) name() string { return e.addr }

func (e *etcdAPI) send(ctx context.Context, op *checker.Op) error {
	if !e.withdrawn.TryRLock() {
		op.Outcome = checker.Failed
		return fmt.Errorf("not sent: %s is not this cluster's", e.addr)
	}
	defer e.withdrawn.RUnlock()
	if e.GetState() == connectivity.TransientFailure {
		op.Outcome = checker.Failed
		return fmt.Errorf("not sent: no connection to %s", e.addr)
	}
	var err error
	switch op.Kind {
	case checker.Get, checker.Scan:
		err = e.read(ctx, op)
	case checker.Swap, checker.Create:
		err = e.putIf(ctx, op)
	case checker.Txn:
		err = e.transact(ctx, op)
	default:
		err = e.write(ctx, op)
	}
	if code := status.Code(err); code == codes.InvalidArgument || code == codes.Unimplemented {
		op.Outcome = checker.Failed
	}
	return err
}

func (e *etcdAPI) read(ctx context.Context, op *checker.Op) error {
	opts := []clientv3.OpOption{clientv3.WithLimit(int64(max(op.Limit, op.Page)))}
	if op.Kind == checker.Scan {
		opts = append(opts, clientv3.WithRange(op.End))
	}
	if op.Recent || op.Local {
		opts = append(opts, clientv3.WithSerializable())
	}
	if op.Counted {
		resp, err := e.kv.Get(ctx, op.Key, append(opts, clientv3.WithCountOnly())...)
		if err != nil {
			return err
		}
		op.Total, op.TS = resp.Count, resp.Header.GetRevision()
	}
	if op.Reverse {
		opts = append(opts, clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend))
		defer func() { slices.Reverse(op.Rows) }()
	}
	for start, revision := op.Key, cmp.Or(op.At, op.TS); ; {
		resp, err := e.kv.Get(ctx, start, append(opts, clientv3.WithRev(revision))...)
		if err != nil {
			return err
		}
		for _, kv := range resp.Kvs {
			op.Rows = append(op.Rows, newRow(kv.Key, kv.Value, kv.ModRevision))
		}
		if revision == 0 {
			revision = resp.Header.GetRevision()
			op.TS = revision
		}
		if op.More = resp.More; !op.More || op.Page == 0 || len(resp.Kvs) == 0 {
			return nil
		}
		if last := op.Rows[len(op.Rows)-1].Key; op.Reverse {
			opts = append(opts, clientv3.WithRange(last))
		} else {
			start = last + "\x00"
		}
	}
}

func (e *etcdAPI) write(ctx context.Context, op *checker.Op) error {
	request := clientv3.OpPut(op.Key, expand(op.Value), clientv3.WithPrevKV())
	switch op.Kind {
	case checker.Delete:
		request = clientv3.OpDelete(op.Key, clientv3.WithPrevKV())
	case checker.DeleteSpan:
		request = clientv3.OpDelete(op.Key, clientv3.WithRange(op.End))
	}
	resp, err := e.kv.Do(ctx, request)
	if err != nil {
		return err
	}
	if put := resp.Put(); put != nil {
		op.TS, op.Previous = put.Header.GetRevision(), previous(put.PrevKv)
		return nil
	}
	op.TS = resp.Del().Header.GetRevision()
	if op.Kind == checker.Delete {
		op.Previous = previous(resp.Del().PrevKvs...)
	}
	return nil
}

func (e *etcdAPI) putIf(ctx context.Context, op *checker.Op) error {
	condition := clientv3.Compare(clientv3.CreateRevision(op.Key), "=", 0)
	if op.Kind == checker.Swap {
		condition = clientv3.Compare(clientv3.Value(op.Key), "=", expand(op.Expect))
	}
	resp, err := e.kv.Txn(ctx).If(condition).
		Then(clientv3.OpPut(op.Key, expand(op.Value), clientv3.WithPrevKV())).
		Else(clientv3.OpGet(op.Key)).Commit()
	if err != nil {
		return err
	}
	if len(resp.Responses) != 1 {
		return fmt.Errorf("a branch of one operation has %d responses", len(resp.Responses))
	}
	if resp.Succeeded {
		op.TS, op.Previous = resp.Header.GetRevision(), previous(resp.Responses[0].GetResponsePut().GetPrevKv())
	} else {
		op.Outcome, op.Previous = checker.Refused, previous(resp.Responses[0].GetResponseRange().GetKvs()...)
	}
	return nil
}

func previous(kvs ...*mvccpb.KeyValue) *checker.Row {
	if len(kvs) == 0 || kvs[0] == nil {
		return &checker.Row{}
	}
	return new(newRow(nil, kvs[0].Value, kvs[0].ModRevision))
}

// count makes a current read of every range, and counts the keys under a prefix. It is not recorded.
func (e *etcdAPI) count(ctx context.Context, prefix string) error {
	ctx, cancel := context.WithTimeout(ctx, 5*requestTimeout)
	defer cancel()
	_, err := e.kv.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err == nil && prefix != "" { // despite the limit, each range's leader must be confirmed
		_, err = e.kv.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithLimit(1))
	}
	return err
}
