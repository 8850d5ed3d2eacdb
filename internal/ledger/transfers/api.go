package transfers

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/api/seampb"
)

const gatherFor = time.Millisecond

type batchCommit func(context.Context, *apipb.BatchCommitRequest, ...grpc.CallOption) (*apipb.BatchCommitResponse, error)

// API sends transfers through the public API, to each node in turn.
type API struct {
	nodes   []batchCommit
	conns   []*grpc.ClientConn
	web     http.Client
	batch   int
	timeout time.Duration

	mu       sync.Mutex
	calls    int
	gathered []*apipb.Transaction
	waiting  []func(Answer)
}

// DialAPI returns an API over the live nodes, whose calls carry up to batch transfers.
func DialAPI(nodes []*seampb.NodeStatus, overHTTP bool, config *tls.Config, batch int, timeout time.Duration) (*API, error) {
	a := &API{batch: batch, timeout: timeout}
	a.web.Transport = &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: 1 << 12}
	scheme, secured := "http://", insecure.NewCredentials()
	if config != nil {
		scheme, secured = "https://", credentials.NewTLS(config)
	}
	for _, n := range nodes {
		if live := n.State == seampb.NodeStatus_LIVE; live && overHTTP && n.Http != "" {
			a.nodes = append(a.nodes, a.postTo(scheme+n.Http+"/v1/batch-commit"))
		} else if live && !overHTTP {
			conn, err := grpc.NewClient(n.Addr, grpc.WithTransportCredentials(secured), grpc.WithNoProxy())
			if err != nil {
				a.Close()
				return nil, err
			}
			a.conns, a.nodes = append(a.conns, conn), append(a.nodes, apipb.NewSeamClient(conn).BatchCommit)
		}
	}
	if len(a.nodes) == 0 {
		return nil, errors.New("no live node serves that API; for HTTP, start them with --http")
	}
	return a, nil
}

// Close closes the connections.
func (a *API) Close() {
	a.web.CloseIdleConnections()
	for _, conn := range a.conns {
		conn.Close()
	}
}

func (a *API) postTo(url string) batchCommit {
	return func(ctx context.Context, batch *apipb.BatchCommitRequest, _ ...grpc.CallOption) (*apipb.BatchCommitResponse, error) {
		body, err := protojson.Marshal(batch)
		if err != nil {
			return nil, err
		}
		req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		resp, err := a.web.Do(req)
		if err != nil {
			return nil, err
		}
		defer resp.Body.Close()
		if body, err = io.ReadAll(resp.Body); err != nil || resp.StatusCode != http.StatusOK {
			return nil, errors.Join(fmt.Errorf("%s: %.200s", resp.Status, body), err)
		}
		answers := new(apipb.BatchCommitResponse)
		return answers, protojson.Unmarshal(body, answers)
	}
}

func transactionOf(from, to string, amount int64, key, entry, id string) *apipb.Transaction {
	t := &apipb.Transaction{Operations: []*apipb.Operation{
		{Kind: &apipb.Operation_Add_{Add: &apipb.Operation_Add{Key: from, Amount: new(-amount), Min: new(int64)}}},
		{Kind: &apipb.Operation_Add_{Add: &apipb.Operation_Add{Key: to, Amount: &amount}}},
		{Kind: &apipb.Operation_Put_{Put: &apipb.Operation_Put{Key: key, Value: &entry}}},
	}}
	if id != "" {
		t.RequestId = &id
	}
	return t
}

// addFee has the payer of a transactionOf pay more, to the house.
func addFee(t *apipb.Transaction, house string, fee int64) {
	*t.Operations[0].GetAdd().Amount -= fee
	t.Operations = append(t.Operations, &apipb.Operation{Kind: &apipb.Operation_Add_{Add: &apipb.Operation_Add{Key: house, Amount: &fee}}})
}

func (a *API) send(t *apipb.Transaction, done func(Answer)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.gathered, a.waiting = append(a.gathered, t), append(a.waiting, done)
	if call := a.calls; len(a.gathered) == a.batch {
		a.flush()
	} else if len(a.gathered) == 1 {
		time.AfterFunc(gatherFor, func() {
			a.mu.Lock()
			defer a.mu.Unlock()
			if a.calls == call {
				a.flush()
			}
		})
	}
}

// flush runs under mu.
func (a *API) flush() {
	commit, req, waiting := a.nodes[a.calls%len(a.nodes)], &apipb.BatchCommitRequest{Transactions: a.gathered}, a.waiting
	a.calls, a.gathered, a.waiting = a.calls+1, nil, nil
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), a.timeout)
		defer cancel()
		resp, err := commit(ctx, req)
		for i, done := range waiting {
			if err != nil {
				done(Answer{Outcome: Unknown, Err: err})
			} else {
				done(answerOf(resp.Outcomes[i]))
			}
		}
	}()
}

func answerOf(o *apipb.BatchCommitResponse_Outcome) Answer {
	switch e := o.Error; {
	case e == nil:
		return Answer{Outcome: Paid, Timestamp: o.Committed.GetTimestamp()}
	case e.Reason == apipb.Error_BELOW_MIN:
		return Answer{Outcome: Declined, Timestamp: e.GetTimestamp(), Balance: e.GetTotal()}
	case e.Reason == apipb.Error_OUTCOME_UNKNOWN || e.Reason == apipb.Error_REQUEST_ID_FORGOTTEN:
		return Answer{Outcome: Unknown, Err: errors.New(e.Message)}
	default:
		return Answer{Outcome: Failed, Err: errors.New(e.Message)}
	}
}
