package publicapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/serve/meter"
)

// marshaler refuses unknown fields, unlike the gateway's default.
var marshaler = &runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}}

// queries has the requests that come as a query, by their paths.
var queries = map[string]proto.Message{
	"/v1/get": new(apipb.GetRequest), "/v1/scan": new(apipb.ScanRequest), "/v1/request-status": new(apipb.RequestStatusRequest),
	watchPath: new(apipb.WatchRequest),
}

type handler struct {
	service *service
	gateway *runtime.ServeMux
	seat    func(*http.Request) (context.Context, error)
	// origins keeps a web page from using the certificate that a browser has for the console.
	origins http.CrossOriginProtection
}

// Handler serves the API under /v1/. seat returns the context of the calls of a
// request's connection, or says why the node has no place for that.
func Handler(c *client.Client, m *meter.Transactions, seat func(*http.Request) (context.Context, error)) (http.Handler, error) {
	gateway := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, marshaler),
		runtime.WithDisablePathLengthFallback(),
		runtime.WithForwardResponseOption(func(_ context.Context, w http.ResponseWriter, m proto.Message) error {
			w.(*answer).message = m
			return nil
		}),
		runtime.WithForwardResponseRewriter(func(context.Context, proto.Message) (any, error) { return nil, nil }), // the answer encodes it
		runtime.WithErrorHandler(func(ctx context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, _ *http.Request, err error) {
			if _, ours := errors.AsType[failure](err); !ours && status.Code(err) == codes.InvalidArgument {
				err = invalid("%s", strings.TrimSpace(strings.TrimPrefix(status.Convert(err).Message(), "proto:")))
			}
			refuse(w, countShed(ctx, err))
		}),
		runtime.WithRoutingErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, r *http.Request, code int) {
			writeFailure(w, code, fail(apipb.Error_INVALID, "there is no %s %s; /v1/openapi.json lists the calls", r.Method, r.URL.Path))
		}),
	)
	s := &service{c: c, meter: m}
	return &handler{service: s, gateway: gateway, seat: seat}, errors.Join(
		apipb.RegisterSeamHandlerServer(context.Background(), gateway, s),
		gateway.HandlePath(http.MethodGet, "/v1/openapi.json", func(w http.ResponseWriter, _ *http.Request, _ map[string]string) {
			w.Header().Set("Content-Type", "application/json")
			w.Write(apipb.OpenAPI)
		}),
	)
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := h.serve(w, r); err != nil {
		refuse(w, err)
	}
}

func (h *handler) serve(w http.ResponseWriter, r *http.Request) error {
	if r.TLS != nil && certs.RoleOf(r.TLS) == "" {
		w.Header().Set("Connection", "close") // a stranger pays a handshake for each request
		return fail(apipb.Error_PERMISSION_DENIED, "this needs a certificate")
	} else if err := h.origins.Check(r); err != nil {
		return fail(apipb.Error_PERMISSION_DENIED, "%v", err)
	}
	ctx, err := h.seat(r)
	if err != nil {
		w.Header().Set("Connection", "close")
		return fail(apipb.Error_OVERLOADED, "%v", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.Context(), cancel)()
	held := claimFor(ctx)
	defer held.release()
	if err := checkQuery(r.URL); err != nil {
		return err
	} else if r.URL.Path == watchPath && r.Method == http.MethodGet {
		return h.service.serveWatch(ctx, w, r)
	}
	r = r.WithContext(context.WithValue(ctx, bodyKey{}, held))
	if err := loadBody(r, held); err != nil {
		return countShed(ctx, err)
	}
	out := newAnswer(w, held.account)
	h.gateway.ServeHTTP(out, r)
	held.release()
	out.send()
	return nil
}

// checkQuery refuses the parameters that the gateway would ignore.
func checkQuery(u *url.URL) error {
	values, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return invalid("the query is not URL-encoded: %v", err)
	}
	given := make(map[protoreflect.FieldDescriptor]bool)
	for name := range values {
		request, ok := queries[u.Path]
		if !ok {
			return invalid("%s takes no parameter %q in its URL", u.Path, name)
		}
		fields := request.ProtoReflect().Descriptor().Fields()
		field := cmp.Or(fields.ByTextName(name), fields.ByJSONName(name))
		if field == nil {
			return invalid("unknown parameter %q", name)
		} else if given[field] {
			return invalid("%q is given twice, once as %q", field.TextName(), field.JSONName())
		}
		given[field] = true
	}
	return nil
}

// countShed returns its error.
func countShed(ctx context.Context, err error) error {
	if failureOf(err).detail.Reason == apipb.Error_OVERLOADED {
		memory.AccountOf(ctx).NoteShed()
	}
	return err
}

func refuse(w http.ResponseWriter, err error) {
	f := failureOf(err)
	writeFailure(w, codesOf[f.detail.Reason].http, f)
}

func writeFailure(w http.ResponseWriter, code int, f failure) {
	body, _ := marshaler.Marshal(f.detail) // cannot fail: the text is valid
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	w.Write(body)
}
