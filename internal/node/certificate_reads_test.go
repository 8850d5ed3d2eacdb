package node_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// openInDoubt matches the calls that a node takes though it cannot judge their certificates. A stream judges each of its requests.
var openInDoubt = regexp.MustCompile(`^/(seam\.v1\.(Admin/(Init|Remove|Status|Inspect|History)|KV/(Routes|Stream))|seam\.(salvage|farewell)\..*|.*\.Keeper/Keep|` +
	`grpc\.(health|reflection)\..*|etcdserverpb\.(Maintenance/(Status|Alarm)|Cluster/MemberList|Auth/Authenticate))$`)

// The node has a replica, which could answer reads of the past by itself. Its peers are down, so it hears no clock.
func TestNodeServesNoDataUntilItHasHeardTheTime(t *testing.T) {
	t.Parallel()
	s, key := testcluster.Start(t, testcluster.Config{Secure: true}), []byte("k")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	s.WaitHealthy()
	put, err := connect(t, s.Endpoints(), s.TLS(certs.Client)).Put(ctx, key, []byte("secret"))
	must(t, err)
	past := &pb.RangeRequest{Key: key, Revision: put.Timestamp, Serializable: true}
	readOnceReached(ctx, t, dial(t, s.Endpoints()[0], credentials.NewTLS(s.TLS(certs.Client))), past)
	for i := range 3 {
		s.Kill(i)
	}
	s.Restart(0)
	conns := map[certs.Role]*grpc.ClientConn{}
	for _, role := range []certs.Role{certs.Client, certs.Admin, certs.Node} {
		conns[role] = dial(t, s.Endpoints()[0], credentials.NewTLS(s.TLS(role)))
		conns[role].Connect()
	}
	inDoubt := func(answer any) bool { return strings.Contains(fmt.Sprint(answer), certs.ErrInDoubt.Error()) }

	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: s.TLS(certs.Client)}}
	defer browser.CloseIdleConnections()
	resp, err := browser.Get(fmt.Sprintf("https://%s/v1/get?key=k&at=%d", s.Node(0).HTTPAddr(), put.Timestamp))
	must(t, err)
	body, _ := io.ReadAll(resp.Body)
	if resp.Body.Close(); !inDoubt(string(body)) {
		t.Errorf("over HTTP, a read of the past got %s", body)
	}
	if got, err := pb.NewKVClient(conns[certs.Client]).Range(ctx, past); !inDoubt(err) {
		t.Errorf("etcd's got %v: %v", got, err)
	}
	if got, err := apipb.NewSeamClient(conns[certs.Client]).RequestStatus(ctx, &apipb.RequestStatusRequest{Key: "k", RequestId: "id"}); !inDoubt(err) {
		t.Errorf("a request's status is %v: %v", got, err)
	}
	for role, conn := range conns {
		stream, err := seampb.NewKVClient(conn).Stream(ctx)
		must(t, err)
		for req, served := range map[*seampb.Request]bool{
			{Read: &seampb.Read{Key: key, Mode: seampb.Read_AT, Timestamp: put.Timestamp}}: false,
			{Read: &seampb.Read{Key: key, Relay: true}}:                                    false,
			{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_LOCKS}}:                         false,
			{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_DESCRIBE}}:                      true,
		} {
			must(t, stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{req}}))
			batch, err := stream.Recv()
			if must(t, err); inDoubt(batch.Responses[0].Error.GetMessage()) == served {
				t.Errorf("for a %s, %v got %v", role, req, batch)
			}
		}
	}
	for _, method := range everyMethod() {
		for role, conn := range conns {
			if openInDoubt.MatchString(method) {
				break
			}
			req, resp := proto.Message(new(emptypb.Empty)), new(emptypb.Empty)
			if method == apipb.Seam_BatchCommit_FullMethodName { // it judges each transaction
				req = &apipb.BatchCommitRequest{Transactions: []*apipb.Transaction{{}}}
			}
			switch err := conn.Invoke(ctx, method, req, resp); status.Code(err) {
			case codes.Unimplemented, codes.PermissionDenied, codes.InvalidArgument:
			default:
				if !inDoubt(err) && !inDoubt(string(resp.ProtoReflect().GetUnknown())) {
					t.Errorf("for a %s, %s ended with %v", role, method, err)
				}
			}
		}
	}

	s.Restart(1)
	s.Restart(2)
	s.WaitHealthy()
	if got, err := pb.NewKVClient(conns[certs.Client]).Range(ctx, past); err != nil || len(got.Kvs) != 1 {
		t.Errorf("once the peers are back, the read got %v: %v", got, err)
	}
}

// readOnceReached waits until a node's own replica answers a read of one key. A write is acknowledged before every replica has it.
func readOnceReached(ctx context.Context, t *testing.T, conn *grpc.ClientConn, past *pb.RangeRequest) {
	t.Helper()
	eventually(t, "the node's replica to reach the write", func() bool {
		got, err := pb.NewKVClient(conn).Range(ctx, past)
		if status.Code(err) == codes.Unavailable && strings.Contains(err.Error(), "has not reached the timestamp") {
			return false
		}
		if err != nil || len(got.Kvs) != 1 {
			t.Fatalf("the read got %v: %v", got, err)
		}
		return true
	})
}

// everyMethod lists those of all the services that the program links, so that a new one is tried too.
func everyMethod() (paths []string) {
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				paths = append(paths, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name()))
			}
		}
		return true
	})
	return paths
}
