package publicapi_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func startSmallest(t *testing.T) (*caller, apipb.SeamClient) {
	c := start(t, testcluster.Config{Nodes: 1, Settings: func(s *settings.Settings) { s.NodeMemory = memory.Smallest }})
	return c, apipb.NewSeamClient(c.Conn(0))
}

func TestLimitsOfARequestCountAsTheManualSays(t *testing.T) {
	c, api := startSmallest(t)
	invalid := `{"operations":[` + strings.Repeat(`{"add":{"key":"","amount":1,"min":0}},`, 29) + `{"get":{}}]},`
	c.play(`batch-commit {"transactions":[`+strings.Repeat(invalid, 999)+`{"operations":[{"get":{"key":"a"}}]}]}`, `200 "succeeded":true`,
		`batch-get {"keys":[`+strings.Repeat(`"",`, 128<<10)+`""]}`, `400 parts`)
	// ResourceExhausted would have its caller send it again.
	if _, err := api.Put(t.Context(), &apipb.PutRequest{Key: "a", ValueBytes: make([]byte, 9<<20)}); status.Code(err) != codes.InvalidArgument {
		t.Errorf("a request of 9 MiB got %v", err)
	}
}

// The batch takes over half of what the node has for its clients. All but its last transaction are invalid, to be quick.
func TestLargeBatchDoesNotWaitForItsOwnMemory(t *testing.T) {
	c, api := startSmallest(t)
	get := func(key string) *apipb.Operation {
		return &apipb.Operation{Kind: &apipb.Operation_Get_{Get: &apipb.Operation_Get{Key: key}}}
	}
	batchOf := func(operations int) *apipb.BatchCommitRequest {
		invalid := slices.Repeat([]*apipb.Transaction{{Operations: slices.Repeat([]*apipb.Operation{get("")}, operations)}}, 999)
		return &apipb.BatchCommitRequest{Transactions: append(invalid, &apipb.Transaction{Operations: []*apipb.Operation{get("a")}})}
	}
	got, err := api.BatchCommit(t.Context(), batchOf(60))
	if must(t, err); got.Outcomes[999].Committed == nil {
		t.Errorf("over gRPC the last got %v", got.Outcomes[999])
	}
	if _, err := api.BatchCommit(t.Context(), batchOf(70)); status.Code(err) != codes.InvalidArgument {
		t.Errorf("a batch of too many parts got %v", err)
	}
	invalid := `{"operations":[` + strings.Repeat(`{"get":{}},`, 39) + `{"get":{}}]},`
	c.play(`batch-commit {"transactions":[`+strings.Repeat(invalid, 999)+`{"operations":[{"get":{"key":"a"}}]}]}`, `200 "succeeded":true`)
}

func TestLargestAnswerArrivesThoughJSONSpellsEachByteInSix(t *testing.T) {
	c, api := startSmallest(t)
	value := string(make([]byte, client.MaxValueSize))
	_, err := api.Put(t.Context(), &apipb.PutRequest{Key: "a", Value: &value})
	must(t, err)
	five := func(text string) string { return strings.Repeat(text+",", 4) + text }
	for _, request := range []string{
		fmt.Sprintf(`batch-get {"keys":[%s]}`, five(`"a"`)),
		fmt.Sprintf(`batch-commit {"transactions":[%s]}`, five(`{"operations":[{"get":{"key":"a"}}]}`)),
	} {
		if code, body := c.call(request); code != 200 || !json.Valid([]byte(body)) || strings.Count(body, `\u0000`) != 5*len(value) {
			t.Errorf("%s got %d, with %d bytes that end in %s", request, code, len(body), body[max(len(body)-300, 0):])
		}
	}
}
