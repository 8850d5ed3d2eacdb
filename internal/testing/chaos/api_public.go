package chaos

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/testing/checker"
)

// publicAPI sends one node adds, and transactions of adds and puts, over gRPC or HTTP.
type publicAPI struct {
	via string
	// call returns the node's refusal, or an error if no answer came.
	call func(ctx context.Context, method string, req, resp proto.Message) (*apipb.Error, error)
}

// publicAPIs returns both forms for each node, on connections that the run already has.
func (r *run) publicAPIs() (vias []api) {
	for i, e := range r.etcd {
		vias = append(vias, overGRPC(e.ClientConn), overHTTP(&http.Client{Transport: r.meters[i].web}, r.meters[i].url))
	}
	return vias
}

func overGRPC(conn *grpc.ClientConn) *publicAPI {
	return &publicAPI{"grpc", func(ctx context.Context, method string, req, resp proto.Message) (*apipb.Error, error) {
		err := conn.Invoke(ctx, "/"+apipb.Seam_ServiceDesc.ServiceName+"/"+method, req, resp)
		if details := status.Convert(err).Details(); len(details) > 0 {
			return details[0].(*apipb.Error), nil
		}
		return nil, err
	}}
}

func overHTTP(web *http.Client, url string) *publicAPI {
	return &publicAPI{"http", func(ctx context.Context, method string, req, resp proto.Message) (*apipb.Error, error) {
		body, err := protojson.Marshal(req)
		if err != nil {
			return nil, err
		}
		post, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/"+strings.ToLower(method), bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		got, err := web.Do(post)
		if err != nil {
			return nil, err
		}
		defer got.Body.Close()
		var refusal *apipb.Error
		if got.StatusCode != http.StatusOK {
			refusal = new(apipb.Error)
			resp = refusal
		}
		body, err = io.ReadAll(got.Body)
		return refusal, errors.Join(err, protojson.Unmarshal(body, resp))
	}}
}

func (p *publicAPI) name() string { return p.via }
func (p *publicAPI) Close() error { return nil }

func (p *publicAPI) send(ctx context.Context, op *checker.Op) error {
	send := p.add
	if op.Kind == checker.Txn {
		send = p.commit
	}
	var id *string
	if op.RequestID != "" {
		id = &op.RequestID
	} else if p.via == "http" { // which takes no write without an ID; nobody repeats this one
		id = new("once/" + rand.Text())
	}
	refusal, err := send(ctx, op, id)
	if refusal == nil || err != nil {
		return err
	}
	switch refusal.Reason {
	case apipb.Error_BELOW_MIN:
		if op.Outcome, op.TS = checker.Refused, refusal.GetTimestamp(); op.Kind == checker.Add {
			op.Total = refusal.GetTotal()
		} else {
			blamed := &op.Then[refusal.GetIndex()]
			blamed.Blamed, blamed.Total, op.Replayed = true, refusal.Total, refusal.GetReplayed()
		}
		return nil
	case apipb.Error_OUTCOME_UNKNOWN, apipb.Error_REQUEST_ID_FORGOTTEN:
	default:
		op.Outcome = checker.Failed
	}
	return fmt.Errorf("%v: %s", refusal.Reason, refusal.Message)
}

func (p *publicAPI) add(ctx context.Context, op *checker.Op, id *string) (*apipb.Error, error) {
	var resp apipb.AddResponse
	refusal, err := p.call(ctx, "Add", &apipb.AddRequest{Key: op.Key, Amount: &op.Delta, Min: op.Floor, RequestId: id, RequestDate: op.Date}, &resp)
	op.TS, op.Total = resp.Timestamp, resp.Total
	return refusal, err
}

func (p *publicAPI) commit(ctx context.Context, op *checker.Op, id *string) (*apipb.Error, error) {
	req, resp := &apipb.Transaction{RequestId: id, RequestDate: op.Date}, new(apipb.CommitResponse)
	for _, l := range op.Then {
		operation := &apipb.Operation{Kind: &apipb.Operation_Put_{Put: &apipb.Operation_Put{Key: l.Key, Value: new(expand(l.Value))}}}
		if l.Kind == checker.Add {
			operation.Kind = &apipb.Operation_Add_{Add: &apipb.Operation_Add{Key: l.Key, Amount: &l.Delta, Min: l.Floor, ReturnTotal: l.Total != nil}}
		}
		req.Operations = append(req.Operations, operation)
	}
	refusal, err := p.call(ctx, "Commit", req, resp)
	op.TS, op.Replayed = resp.Timestamp, resp.Replayed
	for i, result := range resp.Results {
		op.Then[i].Total = result.Total
	}
	return refusal, err
}
