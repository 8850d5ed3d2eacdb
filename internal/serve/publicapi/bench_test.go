package publicapi_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func errorOf[T any](_ T, err error) error { return err }

func fetch(web *http.Client, method, url string, body io.Reader) error {
	req, _ := http.NewRequest(method, url, body)
	resp, err := web.Do(req)
	if err != nil || resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%v, %v", resp, err)
	}
	defer resp.Body.Close()
	return errorOf(io.Copy(io.Discard, resp.Body))
}

// BenchmarkConnections times payments over TLS on one node, on connections that are kept and on a new one for each.
func BenchmarkConnections(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Config{Nodes: 1, Secure: true})
	url := "https://" + cluster.Node(0).HTTPAddr() + "/v1/transfer"
	for _, callers := range []int{1, 64} {
		for _, kind := range []string{"kept", "closed"} {
			web := &http.Client{Transport: &http.Transport{TLSClientConfig: cluster.TLS(certs.Client), MaxIdleConnsPerHost: callers, DisableKeepAlives: kind == "closed"}}
			b.Run(fmt.Sprintf("%s-%d", kind, callers), func(b *testing.B) {
				var wg sync.WaitGroup
				for caller := range callers {
					wg.Go(func() {
						for i := caller; i < b.N && !b.Failed(); i += callers {
							payment := fmt.Sprintf(`{"from":"a%d","to":"b%[1]d","amount":1,"request_id":%q}`, i%1000, rand.Text())
							if err := fetch(web, http.MethodPost, url, strings.NewReader(payment)); err != nil {
								b.Error(err)
							}
						}
					})
				}
				wg.Wait()
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "payments/s")
			})
			web.CloseIdleConnections()
		}
	}
}

// BenchmarkInterfaces times one call at a time on one node, through each interface. Only the puts over HTTP have request IDs.
func BenchmarkInterfaces(b *testing.B) {
	cluster := testcluster.Start(b, testcluster.Config{Nodes: 1, Prepare: func(_ int, cfg *node.Config) { cfg.HTTP = "127.0.0.1:0" }})
	ctx, api := b.Context(), apipb.NewSeamClient(cluster.Conn(0))
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
	must(b, err)
	defer c.Close()
	web := func(method, path string, req proto.Message) func() error {
		var body []byte
		if req != nil {
			body, _ = protojson.Marshal(req)
		}
		return func() error {
			var content io.Reader = bytes.NewReader(body)
			if path == "put" {
				content = io.MultiReader(strings.NewReader(`{"request_id":"`+rand.Text()+`",`), bytes.NewReader(body[1:]))
			}
			return fetch(http.DefaultClient, method, "http://"+cluster.Node(0).HTTPAddr()+"/v1/"+path, content)
		}
	}
	compare := func(name string, calls ...func() error) {
		for i, call := range calls {
			b.Run(name+"/"+[]string{"http", "grpc", "go"}[i], func(b *testing.B) {
				for b.Loop() {
					must(b, call())
				}
			})
		}
	}
	for key, value := range map[string]string{"small": "100", "large": strings.Repeat("x", 1<<20)} {
		put := &apipb.PutRequest{Key: key, Value: &value}
		compare("put-"+key, web("POST", "put", put), func() error { return errorOf(api.Put(ctx, put)) },
			func() error { return errorOf(c.Put(ctx, []byte(key), []byte(value))) })
		compare("get-"+key, web("GET", "get?key="+key, nil), func() error { return errorOf(api.Get(ctx, &apipb.GetRequest{Key: key})) },
			func() error { return errorOf(c.Get(ctx, []byte(key))) })
	}
	many := new(apipb.BatchGetRequest)
	for i := range 1000 {
		many.Keys = append(many.Keys, fmt.Sprint("k/", i))
		must(b, errorOf(c.Put(ctx, []byte(many.Keys[i]), bytes.Repeat([]byte("x"), 100))))
	}
	time.Sleep(5 * time.Second) // until then the range counts as busy, and current reads leave its writers a rest
	compare("scan-1000", web("GET", "scan?prefix=k/", nil), func() error { return errorOf(api.Scan(ctx, &apipb.ScanRequest{Prefix: "k/"})) },
		func() error { return errorOf(c.Scan(ctx, []byte("k/"), []byte("k0"))) })
	compare("batch-get-1000", web("POST", "batch-get", many), func() error { return errorOf(api.BatchGet(ctx, many)) })
}
