package replay

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/client"
)

// callPublic makes one call of the public API at any node, over HTTP or gRPC.
// An error that gives no reason leaves the outcome unknown.
func callPublic[Q, A any](ctx context.Context, c caller, method func(apipb.SeamClient, context.Context, Q, ...grpc.CallOption) (A, error), request Q) (got A, err error) {
	err = client.ErrUnavailable
	c.cfg().Node(c.IntN(len(c.cfg().Endpoints)), func(conn grpc.ClientConnInterface, url string) {
		if c.IntN(2) == 0 {
			conn = overHTTP{web: c.cfg().Web, url: url}
		}
		if got, err = method(apipb.NewSeamClient(conn), ctx, request); err == nil || reasonOf(err) != nil {
			return
		}
		if details := status.Convert(err).Details(); len(details) > 0 {
			err = publicError{details[0].(*apipb.Error)}
		} else {
			err = fmt.Errorf("%w: %v", client.ErrUnknownOutcome, err)
		}
	})
	return got, err
}

// A publicError is also the error of the Go client that promises the same.
type publicError struct{ detail *apipb.Error }

var clientErrors = map[apipb.Error_Reason]error{
	apipb.Error_OUTCOME_UNKNOWN:      client.ErrUnknownOutcome,
	apipb.Error_REQUEST_ID_FORGOTTEN: client.ErrForgotten,
	apipb.Error_UNAVAILABLE:          client.ErrUnavailable,
	apipb.Error_OVERLOADED:           client.ErrOverloaded,
	apipb.Error_INVALID:              client.ErrInvalid,
	apipb.Error_REQUEST_ID_REUSED:    client.ErrInvalid,
	apipb.Error_TIMESTAMP_TOO_OLD:    client.ErrTooOld,
	apipb.Error_TIMESTAMP_IN_FUTURE:  client.ErrFuture,
}

func (e publicError) Error() string { return e.detail.String() }
func (e publicError) Unwrap() error { return clientErrors[e.detail.Reason] }

func reasonOf(err error) *apipb.Error {
	e, _ := errors.AsType[publicError](err)
	return e.detail
}

// overHTTP carries unary calls as docs/api.md says.
type overHTTP struct {
	grpc.ClientConnInterface
	web http.RoundTripper
	url string
}

var routes = map[string]string{
	"Get": "GET /v1/get", "BatchGet": "POST /v1/batch-get", "Scan": "GET /v1/scan", "RequestStatus": "GET /v1/request-status",
	"Put": "POST /v1/put", "Delete": "POST /v1/delete", "Add": "POST /v1/add",
	"Transfer": "POST /v1/transfer", "Commit": "POST /v1/commit", "BatchCommit": "POST /v1/batch-commit",
}

func (h overHTTP) Invoke(ctx context.Context, method string, args, reply any, _ ...grpc.CallOption) error {
	verb, target, _ := strings.Cut(routes[path.Base(method)], " ")
	body, err := protojson.Marshal(named(args.(proto.Message)))
	if err != nil {
		return err
	}
	if verb == http.MethodGet {
		target, body = target+"?"+queryOf(args.(proto.Message)), nil
	}
	request, err := http.NewRequestWithContext(ctx, verb, h.url+target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	// The node gives up first, and so must say itself whether anything may have changed.
	deadline, _ := ctx.Deadline()
	request.Header.Set("Grpc-Timeout", fmt.Sprintf("%du", max(1, time.Until(deadline).Microseconds()*3/4)))
	resp, err := h.web.RoundTrip(request)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(resp.Body); err != nil {
		return err
	}
	if resp.StatusCode == http.StatusOK {
		return protojson.Unmarshal(body, reply.(proto.Message))
	}
	if detail := new(apipb.Error); protojson.Unmarshal(body, detail) == nil {
		return publicError{detail}
	}
	return fmt.Errorf("%s: %.200s", resp.Status, body)
}

// named gives each write that has no request ID one that nobody repeats, since HTTP takes no write without.
func named(request proto.Message) proto.Message {
	request = proto.Clone(request)
	writes := []proto.Message{request}
	if batch, ok := request.(*apipb.BatchCommitRequest); ok {
		for _, t := range batch.Transactions {
			writes = append(writes, t)
		}
	}
	for _, write := range writes {
		m := write.ProtoReflect()
		if id := m.Descriptor().Fields().ByName("request_id"); id != nil && !m.Has(id) {
			m.Set(id, protoreflect.ValueOfString("once/"+rand.Text()))
		}
	}
	return request
}

func queryOf(m proto.Message) string {
	query := url.Values{}
	for field, value := range m.ProtoReflect().Range {
		if query.Set(field.TextName(), value.String()); field.Kind() == protoreflect.BytesKind {
			query.Set(field.TextName(), base64.StdEncoding.EncodeToString(value.Bytes()))
		}
	}
	return query.Encode()
}

// publicRows leaves out the items that are nil.
func publicRows(items ...*apipb.Item) (rows []row) {
	for _, i := range items {
		if i != nil {
			rows = append(rows, row{i.GetKey() + string(i.KeyBytes), i.GetValue() + string(i.ValueBytes), i.Modified, i.Created, i.Version})
		}
	}
	return rows
}
