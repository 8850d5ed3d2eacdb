package publicapi_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// watch returns a feed with its first response.
func watch(t *testing.T, conn *grpc.ClientConn, r *apipb.WatchRequest) (apipb.Seam_WatchClient, *apipb.WatchResponse, error) {
	stream, err := apipb.NewSeamClient(conn).Watch(t.Context(), r)
	if err != nil {
		return nil, nil, err
	}
	first, err := stream.Recv()
	return stream, first, err
}

func TestWatchSplitsALargeTimestampAndGivesNoCheckpointWithin(t *testing.T) {
	const count = 6 // of the largest values, which is more than a gRPC client takes at once
	c := start(t, testcluster.Config{Nodes: 1})
	var last int64
	for i := range count {
		put, err := apipb.NewSeamClient(c.Conn(0)).Put(t.Context(), &apipb.PutRequest{Key: fmt.Sprint("k/", i), ValueBytes: make([]byte, client.MaxValueSize)})
		must(t, err)
		last = put.Timestamp
	}
	c.play(`commit {"operations":[{"delete_span":{"prefix":"k/"}}]}`, `200 timestamp`)
	stream, first, err := watch(t, c.Conn(0), &apipb.WatchRequest{Prefix: "k/", After: &last, ReturnPrevious: true})
	if must(t, err); first.Checkpoint != last || len(first.Changes) > 0 {
		t.Fatalf("the feed after %d began with %v", last, first)
	}
	for seen := 0; seen < count; {
		resp, err := stream.Recv()
		must(t, err)
		for _, change := range resp.Changes {
			if !change.Deleted || change.Item.GetKey() != fmt.Sprint("k/", seen) || change.Item.Value != nil || len(change.Previous.GetValue()) != client.MaxValueSize {
				t.Fatalf("change %d is %.200v", seen, change)
			}
			seen++
		}
		if within := 0 < seen && seen < count; within != (resp.Checkpoint == 0) || within != (resp.Position == "") {
			t.Fatalf("after %d deletions the checkpoint is %d", seen, resp.Checkpoint)
		}
	}
	for _, bad := range []*apipb.WatchRequest{{After: new(int64(0))}, {Position: new("")}, {Position: &first.Position, After: &last}, {Start: "b", End: "a"}, {Start: "a", End: "a"}} {
		if _, _, err := watch(t, c.Conn(0), bad); status.Code(err) != codes.InvalidArgument {
			t.Errorf("%v: %v", bad, err)
		}
	}
}

func TestWatchResumesOnAnyNodeOfItsClusterAndOnNoOther(t *testing.T) {
	c, other := start(t, testcluster.Config{}), testcluster.Start(t, testcluster.Config{Nodes: 1})
	_, first, err := watch(t, c.Conn(0), &apipb.WatchRequest{})
	must(t, err)
	resume := &apipb.WatchRequest{Position: &first.Position}
	if _, again, err := watch(t, c.Conn(1), resume); err != nil || again.Checkpoint != first.Checkpoint || again.Position != first.Position {
		t.Errorf("from %q, another node began with %v, %v", first.Position, again, err)
	}
	_, got, err := watch(t, other.Conn(0), resume)
	if st := status.Convert(err); st.Code() != codes.InvalidArgument || st.Details()[0].(*apipb.Error).Reason != apipb.Error_OTHER_CLUSTER {
		t.Errorf("another cluster began with %v, %v", got, err)
	}
}

func TestWatchKeepsAResponseWithinWhatClientsTake(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1})
	api, after := apipb.NewSeamClient(c.Conn(0)), int64(0)
	for key, size := range map[string]int{"a": 1<<20 - 1<<10, strings.Repeat("b", client.MaxKeySize): client.MaxValueSize} {
		put, err := api.Put(t.Context(), &apipb.PutRequest{Key: key, ValueBytes: make([]byte, size)})
		must(t, err)
		after = put.Timestamp
	}
	c.play(fmt.Sprintf(`commit {"operations":[{"delete":{"key":"a"}},{"put":{"key":%q,"value":%q}}]}`,
		strings.Repeat("b", client.MaxKeySize), strings.Repeat("v", client.MaxValueSize)), `200 timestamp`)
	stream, _, err := watch(t, c.Conn(0), &apipb.WatchRequest{After: &after, ReturnPrevious: true})
	must(t, err)
	for seen := 0; seen < 2 && !t.Failed(); {
		resp, err := stream.Recv()
		must(t, err)
		seen += len(resp.Changes)
	}
}

func TestCertificatesLimitFeeds(t *testing.T) {
	c, dir := start(t, testcluster.Config{Nodes: 1, Secure: true}), t.TempDir()
	must(t, certs.Issue(c.certsDir, dir, certs.Grant{Role: certs.Reader, Name: "shop", Prefixes: [][]byte{[]byte("s/")}}))
	config, err := certs.ClientTLS(dir)
	must(t, err)
	conn, err := grpc.NewClient(c.Endpoints()[0], grpc.WithTransportCredentials(credentials.NewTLS(config)))
	must(t, err)
	defer conn.Close()
	direct, err := client.New(client.Config{Endpoints: c.Endpoints(), TLS: config})
	must(t, err)
	defer direct.Close()
	for end, want := range map[string]codes.Code{"s0": codes.OK, "t": codes.PermissionDenied, "": codes.PermissionDenied} {
		if _, _, err := watch(t, conn, &apipb.WatchRequest{Start: "s/", End: end}); status.Code(err) != want {
			t.Errorf("up to %q, through gRPC: %v", end, err)
		}
		for _, err := range direct.Watch(t.Context(), []byte("s/"), []byte(end), client.WatchOptions{After: direct.Now()}) {
			if (err == nil) != (want == codes.OK) || client.IsRetryable(err) {
				t.Errorf("up to %q, in Go: %v", end, err)
			}
			break
		}
	}
}

func TestFeedsThatNobodyReadsAreRefusedBeforeTheyFillTheNode(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1, Settings: func(s *settings.Settings) { s.NodeMemory = memory.Smallest }})
	api := apipb.NewSeamClient(c.Conn(0))
	_, first, err := watch(t, c.Conn(0), &apipb.WatchRequest{Prefix: "other"})
	must(t, err)
	for range 8 {
		_, err := api.Put(t.Context(), &apipb.PutRequest{Key: "k", ValueBytes: make([]byte, client.MaxValueSize)})
		must(t, err)
	}
	conn, err := grpc.NewClient(c.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	must(t, err)
	defer conn.Close()
	// receives reports whether a feed goes on for so many values, each of which is a response.
	receives := func(stream apipb.Seam_WatchClient, values int) bool {
		for values > 0 {
			resp, err := stream.Recv()
			if err != nil {
				return false
			}
			values -= len(resp.Changes)
		}
		return true
	}
	// Each that has been sent one value is left with the next, unless the node ends it.
	room := int(memory.Overdraft * memory.PlanFor(memory.Smallest).Clients / client.MaxValueSize)
	var waiting []apipb.Seam_WatchClient
	for range 2 * room {
		stream, _, err := watch(t, conn, &apipb.WatchRequest{After: &first.Checkpoint})
		if err == nil && receives(stream, 1) {
			waiting = append(waiting, stream)
		}
	}
	if kept := slices.DeleteFunc(waiting, func(stream apipb.Seam_WatchClient) bool { return !receives(stream, 1) }); len(kept) > room {
		t.Errorf("the node held a value for each of %d feeds, and has room for %d", len(kept), room)
	}
	c.play(`put {"key":"a","value":"b"}`, `200 timestamp`)
}

func TestASlowFeedShowsInStatusAndThenFailsWithoutAGap(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1, Settings: func(s *settings.Settings) { s.HistoryKeep = 3 * time.Second }})
	direct, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
	must(t, err)
	defer direct.Close()
	began := false
	for batch, err := range direct.Watch(t.Context(), []byte("a"), []byte("b"), client.WatchOptions{}) {
		if began && errors.Is(err, client.ErrTooOld) {
			return
		} else if began || err != nil {
			t.Fatalf("got %v and %v", batch, err)
		}
		began = true
		c.play(`put {"key":"a","value":"b"}`, `200 timestamp`, `delete {"key":"a"}`, `200 timestamp`)
		c.WaitStatus("the feed lags", func(s *seampb.StatusResponse) bool { return string(s.Nodes[0].LaggingFeed.GetEnd()) == "b" })
		c.WaitStatus("its history is gone", func(*seampb.StatusResponse) bool {
			r, _ := direct.Describe(t.Context(), []byte("a"))
			return r.GCThreshold > batch.Checkpoint
		})
	}
	t.Error("the feed ended with no error")
}
