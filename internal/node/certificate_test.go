package node_test

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestNodeTakesNoWriteUntilItHasHeardTheTime(t *testing.T) {
	t.Parallel()
	s, ctx, key := testcluster.Start(t, testcluster.Config{Secure: true}), t.Context(), []byte("k")
	s.WaitHealthy()
	for i := range 3 {
		s.Kill(i)
	}
	s.Restart(0)
	conn := dial(t, s.Endpoints()[0], credentials.NewTLS(s.TLS(certs.Client)))
	inDoubt := func(_ any, err error) {
		if t.Helper(); err == nil || !strings.Contains(err.Error(), certs.ErrInDoubt.Error()) {
			t.Errorf("it ended with %v", err)
		}
	}
	conn.Connect()
	admin := dial(t, s.Endpoints()[0], credentials.NewTLS(s.TLS(certs.Admin)))
	_, err := seampb.NewAdminClient(admin).Status(ctx, &seampb.StatusRequest{})
	must(t, err)
	inDoubt(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: key}))
	inDoubt(apipb.NewSeamClient(conn).Delete(ctx, &apipb.DeleteRequest{KeyBytes: key}))
	inDoubt(seampb.NewAdminClient(admin).Drain(ctx, &seampb.DrainRequest{}))
	inDoubt(seampb.NewSystemClient(admin).DropPin(ctx, &seampb.DropPinRequest{}))
	inDoubt(seampb.NewBackupsClient(admin).StopBackup(ctx, &seampb.StopBackupRequest{}))
	inDoubt(restore.NewRestoreClient(admin).Load(ctx, &restore.Request{}))
	for req, by := range map[*seampb.Request]*grpc.ClientConn{
		{Write: &seampb.Write{Key: key}}:                                 conn,
		{Txn: &seampb.TxnRequest{}}:                                      conn,
		{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: key}}: admin,
		{Write: &seampb.Write{Key: key}}:                                 dial(t, s.Endpoints()[0], credentials.NewTLS(s.TLS(certs.Node))),
	} {
		stream, err := seampb.NewKVClient(by).Stream(ctx)
		must(t, err)
		must(t, stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{req}}))
		batch, err := stream.Recv()
		if must(t, err); len(batch.Responses) != 1 || batch.Responses[0].Error.GetMessage() != certs.ErrInDoubt.Error() {
			t.Errorf("%v got %v", req, batch)
		}
	}

	s.Restart(1)
	s.Restart(2)
	s.WaitHealthy()
	_, err = pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: key})
	must(t, err)
}
