package publicapi_test

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A caller talks to the first node of a cluster.
type caller struct {
	*testcluster.Cluster
	t        *testing.T
	web      *http.Client
	base     string
	certsDir string
}

func start(t *testing.T, cfg testcluster.Config) *caller {
	t.Parallel()
	c := &caller{t: t}
	cfg.Prepare = func(_ int, cfg *node.Config) { cfg.HTTP, c.certsDir = "127.0.0.1:0", cfg.CertsDir }
	c.Cluster = testcluster.Start(t, cfg)
	if c.base = "http://" + c.Node(0).HTTPAddr(); cfg.Secure {
		c.base = "https://" + c.Node(0).HTTPAddr()
	}
	c.use(nil)
	return c
}

func (c *caller) use(config *tls.Config) {
	c.web = &http.Client{Transport: &http.Transport{TLSClientConfig: config}}
	c.t.Cleanup(c.web.CloseIdleConnections)
}

var singleWrite = regexp.MustCompile(`^(put|delete|add|transfer|commit)\S* \{`)

// call is send, but gives a write a new request ID if it has none. Every certificate of these tests may use that.
func (c *caller) call(request string, headers ...string) (int, string) {
	c.t.Helper()
	if !strings.Contains(request, `"request_id"`) && !strings.Contains(request, `"requestId"`) {
		request = singleWrite.ReplaceAllString(request, `$0"request_id":"s/`+rand.Text()+`",`)
	}
	return c.send(request, headers...)
}

// send sends "PATH" as a GET, and "PATH BODY" as curl -d does. Headers come in pairs.
func (c *caller) send(request string, headers ...string) (int, string) {
	c.t.Helper()
	path, body, post := strings.Cut(request, " ")
	req, err := http.NewRequest(map[bool]string{false: "GET", true: "POST"}[post], c.base+"/v1/"+path, strings.NewReader(body))
	must(c.t, err)
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp, err := c.web.Do(req)
	must(c.t, err)
	defer resp.Body.Close()
	raw, err := io.ReadAll(resp.Body)
	must(c.t, err)
	raw, err = json.Marshal(json.RawMessage(raw))
	must(c.t, err)
	return resp.StatusCode, string(raw)
}

var timestamps = regexp.MustCompile(`"1\d{18}"`)

// play takes requests and their answers in turn. An answer is a status and a part of the body, with T for any timestamp.
func (c *caller) play(script ...string) {
	c.t.Helper()
	for pair := range slices.Chunk(script, 2) {
		code, body := c.call(pair[0])
		wantCode, want, _ := strings.Cut(pair[1], " ")
		if body = timestamps.ReplaceAllString(body, "T"); fmt.Sprint(code) != wantCode || !strings.Contains(body, want) {
			c.t.Errorf("%.200s\n got %d %.600s\nwant %s", pair[0], code, body, pair[1])
		}
	}
}

func TestCallsOverHTTP(t *testing.T) {
	start(t, testcluster.Config{Nodes: 1}).play(
		`get?key=a`, `404 "reason":"NOT_FOUND"`,
		`add {"key":"a","amount":100,"request_id":"open"}`, `200 {"timestamp":T,"total":"100"}`,
		`add {"key":"a","amount":"100","requestId":"open"}`, `200 "total":"100"`,
		`add {"key":"a","amount":-101,"min":0}`, `422 "total":"100"`,
		"transfer \uFEFF"+`{"from":"a","to":"b","amount":70,"min":0,"request_id":"rent"}`+"\r\n", `200 {"timestamp":T}`,
		`transfer {"from":"a","to":"b","amount":70,"min":0,"request_id":"more"}`, `422 "reason":"BELOW_MIN"`,
		`transfer {"from":"a","to":"b","amount":1,"min":0,"request_id":"rent"}`, `400 "reason":"REQUEST_ID_REUSED"`,
		`get?key=a`, `200 {"key":"a","value":"30","modified":T,"created":T,"version":"2"}`,
		`get?key=a&at=9000000000000000000`, `400 "reason":"TIMESTAMP_IN_FUTURE"`,
		`request-status?request_id=rent&transaction=true`, `200 {"state":"APPLIED","timestamp":T}`,
		`request-status?request_id=more&transaction=true`, `200 "DECLINED"`,
		`request-status?request_id=open&transaction=true`, `200 "ABSENT"`,
		`request-status?request_id=open`, `400 give either`,
		`request-status?request_id=open&key=&transaction=false`, `400 give either`,
		`request-status?request_id=open&key=a&transaction=true`, `400 give either`,
		`request-status?request_id=open&key_bytes=YQ==&transaction=true`, `400 give either`,
		`request-status?request_id=open&key=a`, `200 "APPLIED"`,
		`add {"key":"big","amount":9007199254740993}`, `200 "total":"9007199254740993"`,

		`put {"key":"é \\x41+","value":"null \"}"}`, `200 "found":false`,
		`get?key=%C3%A9%20%5Cx41%2B`, `200 {"key":"é \\x41+","value":"null \"}",`,
		`put {"key_bytes":"/w==","value_bytes":"/gA="}`, `200 "found":false`,
		`put {"key_bytes":"/w==","value":"","conditions":[{"exists":false}]}`, `422 "CONDITION_FAILED"`,
		`delete {"key_bytes":"/w==","return_previous":true}`, `200 "previous":{"key_bytes":"/w==","value_bytes":"/gA=",`,
		`batch-get {"keys":["b","none"]}`, `200 "value":"70","modified":T,"created":T,"version":"1"},"items":[]},{"items":[]}]`,
		`scan?prefix=bi&keys_only=true`, `200 "items":[{"key":"big","modified":T,"created":T,"version":"1"}],"next_page_token":""`,

		`commit {"conditions":[{"key":"b","is":{"exists":true}}],"operations":[{"add":{"key":"b","amount":1,"return_total":true}},{"put":{"key":"j/1","value":"x"}},{"get":{"key":"a"}}]}`,
		`200 "succeeded":true,"replayed":false,"results":[{"total":"71","items":[]},{"items":[]},{"item":{"key":"a","value":"30"`,
		`commit {"conditions":[{"key":"a","is":{"value":"30"}},{"span":{"prefix":"j/"},"is":{"exists":false}}],"operations":[{"delete":{"key":"a"}}]}`,
		`422 "index":1`,
		`commit {"conditions":[{"key":"a","is":{"version":9}}],"operations":[{"delete":{"key":"a"}}],"otherwise":[{"scan":{"prefix":"j/"}}]}`,
		`200 "succeeded":false,"replayed":false,"results":[{"items":[{"key":"j/1","value":"x"`,
		`batch-commit {"transactions":[{"request_id":"1","operations":[{"put":{"key":"c","value":""}},{"add":{"key":"j/1","amount":1}}]},{"request_id":"2","operations":[{"delete":{"key":"big"}}]},{}]}`,
		`200 "index":1,"replayed":false}},{"committed":{"timestamp":T,"succeeded":true,"replayed":false,"results":[{"items":[]}]}},{"error":{"reason":"INVALID"`,
		`commit {"operations":[{"add":{"key":"c","amount":-1,"min":0}}],"request_id":"no"}`, `422 "replayed":false`,
		`commit {"operations":[{"add":{"key":"c","amount":-1,"min":0}}],"request_id":"no"}`, `422 "replayed":true`,
		`get?key=c`, `404 NOT_FOUND`,
		`commit {"operations":[{"delete_span":{"prefix":"j/"}}]}`, `200 "succeeded":true`,
		`scan?start=j&end=k`, `200 "items":[]`,
		`openapi.json`, `200 "/v1/transfer"`,
	)
}

func TestMistakesAreRefusedAndChangeNothing(t *testing.T) {
	const pay = `transfer {"from":"a","to":"b","amount":5`
	c := start(t, testcluster.Config{Nodes: 1})
	c.play(
		pay+`,"mni":0}`, `400 unknown field \"mni\"`,
		pay+`,"min":null}`, `400 \"min\" is null`,
		pay+`,"min":""}`, `400 min`,
		pay+`,"min":false}`, `400 min`,
		pay+`,"amount":6}`, `400 duplicate field`,
		pay+`.5}`, `400 amount`,
		pay+`0000000000000000000}`, `400 amount`,
		pay+`},"min":0}`, `400 goes on after`,
		pay, `400 INVALID`,
		pay+`,"request_id":""}`, `400 request_id is empty`,
		pay+`,"request_id":"x","request_date":1799405313427}`, `400 Unix nanoseconds`,
		pay+`,"request_id":17}`, `400 INVALID`,
		pay+`,"request_id":"`+strings.Repeat("x", 257)+`"}`, `400 the limit is 256`,
		`transfer?min=0 {"from":"a","to":"b","amount":5}`, `400 takes no parameter \"min\"`,
		`transfer {"from":"a","to":"b"}`, `400 \"amount\" is missing`,
		`transfer {"from":"a","to":"b","amount":-5}`, `400 negative`,
		`transfer {"from":"a","to":"a","amount":5}`, `400 the same key`,
		`transfer `, `400 \"from\" is missing`,
		`transfer from=a&to=b&amount=5`, `400 must be a JSON object`,
		"transfer \xff\xfe{\x00}\x00", `400 UTF-16`,
		`put {"key":"\ud83d","value":"1"}`, `400 INVALID`,
		`put {"key":"a","value":"\ude00\ud83d"}`, `400 INVALID`,
		"put {\"key\":\"\xe9\",\"value\":\"1\"}", `400 INVALID`,
		`transfer`, `405 no GET /v1/transfer`,
		`pay {}`, `404 "INVALID"`,
		`get?key_bytes=YQ==&keyBytes=Yg==`, `400 \"key_bytes\" is given twice`,
		`get?key=a&recnet=true`, `400 unknown parameter \"recnet\"`,
		`get?key=a&key=b`, `400 INVALID`,
		`get?key=100%`, `400 not URL-encoded`,
		`scan?start=b&end=a`, `400 is after its end`,
		`scan?limit=-1`, `400 the limit`,
		`scan?page_token=x`, `400 page_token`,
		`put {"key":"a"}`, `400 exactly one of value and value_bytes`,
		`put {"key":"a","value":"`+strings.Repeat("x", client.MaxValueSize+1)+`"}`, `400 the limit is`,
		`commit {"operations":[{"delete_span":{"start":"a"}}]}`, `400 both a start and an end`,
		`commit {"conditions":[{"key":"a"}],"operations":[{"put":{"key":"a","value":""}}]}`, `400 a condition needs`,
		`batch-commit {"transactions":[`+strings.Repeat(`{"request_id":"x","operations":[{"add":{"key":"a","amount":1}}]},`, 1000)+`{}]}`, `400 the limit is 1000`,
		`batch-commit {"transactions":[`+strings.Repeat(`{},`, 128<<10)+`{}]}`, `400 parts`,
	)
	if code, body := c.call(pay+`}`, "Sec-Fetch-Site", "cross-site"); code != http.StatusForbidden {
		t.Errorf("another site's page is answered %d %s", code, body)
	}
	for _, header := range [][]string{{"Idempotency-Key", "rent"}, {"Idempotency-Key", ""}, {"X-Idempotency-Key", "rent"}} {
		if code, body := c.send(pay+`}`, header...); code != http.StatusBadRequest || !strings.Contains(body, "request_id") {
			t.Errorf("a payment with the header %q is answered %d %s", header, code, body)
		}
	}
	c.play(`scan`, `200 "items":[]`)
}

func TestLimitsAreCheckedBeforeTheChange(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1})
	for i := range 9 {
		c.play(fmt.Sprintf(`put {"key":"q/%d","value":"%s"}`, i, strings.Repeat("x", 1<<20)), `200 timestamp`)
	}
	api, all := apipb.NewSeamClient(c.Conn(0)), &apipb.Span{Prefix: "q/"}
	unnamed := &apipb.Transaction{Operations: []*apipb.Operation{{Kind: &apipb.Operation_Scan{Scan: all}}, {Kind: &apipb.Operation_DeleteSpan{DeleteSpan: all}}}}
	if _, err := api.Commit(t.Context(), unnamed); status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "reads too much") {
		t.Errorf("without a request ID, a transaction that reads too much gives %v", err)
	}
	c.play(
		`commit {"request_id":"all","operations":[{"add":{"key":"n","amount":1}},{"scan":{"prefix":"q/"}}]}`, `422 "reason":"READS_TOO_LARGE"`,
		`commit {"request_id":"all","operations":[{"add":{"key":"n","amount":1}},{"scan":{"prefix":"q/"}}]}`, `422 "index":1,"replayed":true`,
		`scan?prefix=q/&reverse=true&limit=1&keys_only=true`, `200 "items":[{"key":"q/8"`,
		`batch-get {"keys":["q/0","q/1","q/2","q/3","q/4","q/5","q/6","q/7","q/8"]}`, `400 ask for fewer keys`,
	)
	// A batch runs only as many transactions as it can answer.
	var takes []string
	for i := range 12 {
		takes = append(takes, fmt.Sprintf(`{"request_id":"take/%d","operations":[{"get":{"key":"q/0"}},{"add":{"key":"taken","amount":1}}]}`, i))
	}
	_, body := c.call(`batch-commit {"transactions":[` + strings.Join(takes, ",") + `]}`)
	answered := strings.Count(body, `"committed"`)
	if answered > 8 || answered+strings.Count(body, "OVERLOADED") != 12 {
		t.Errorf("%d transactions of 12 were answered, in %d bytes", answered, len(body))
	}
	c.play(`get?key=taken`, fmt.Sprintf(`200 "value":"%d"`, answered))

	// Every page fits gRPC's default limit, and shows the state at the first.
	req, seen := &apipb.ScanRequest{Prefix: "q/"}, ""
	for more := true; more; more = req.PageToken != "" {
		page, err := api.Scan(t.Context(), req)
		if must(t, err); page.SizeVT() > 4<<20 {
			t.Errorf("a page has %d bytes", page.SizeVT())
		}
		for _, item := range page.Items {
			seen += item.GetKey()[2:]
		}
		req.PageToken = page.NextPageToken
		c.play(`delete {"key":"q/8"}`, `200 timestamp`)
	}
	if seen != "012345678" {
		t.Errorf("the pages had the keys %s", seen)
	}
}

func TestRequestIDMeansTheSameThroughEveryInterface(t *testing.T) {
	c, ctx := start(t, testcluster.Config{Nodes: 1}), t.Context()
	native, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
	must(t, err)
	defer native.Close()
	a, b := []byte("a"), []byte("b")
	added, err := native.Add(ctx, a, 9, client.Floor(0), client.RequestID("add"))
	must(t, err)
	put, err := native.PutIfAbsent(ctx, []byte("k"), b, client.RequestID("put"))
	must(t, err)
	paid, err := native.Commit(ctx, client.NewTxn().Transfer(a, b, 7, client.Floor(0)), client.RequestID("pay"))
	must(t, err)
	for request, first := range map[string]int64{
		`add {"key":"a","amount":9,"min":0,"request_id":"add"}`:                                                             added.Timestamp,
		`put {"key":"k","value":"b","conditions":[{"exists":false}],"request_id":"put"}`:                                    put.Timestamp,
		`transfer {"from":"a","to":"b","amount":7,"min":0,"request_id":"pay"}`:                                              paid.Timestamp,
		`commit {"operations":[{"add":{"key":"a","amount":-7,"min":0}},{"add":{"key":"b","amount":7}}],"request_id":"pay"}`: paid.Timestamp,
	} {
		if _, body := c.call(request); !strings.Contains(body, fmt.Sprintf(`"timestamp":"%d"`, first)) {
			t.Errorf("%s is answered %s, and was first at %d", request, body, first)
		}
	}
	got, err := apipb.NewSeamClient(c.Conn(0)).Transfer(ctx, &apipb.TransferRequest{From: "a", To: "b", Amount: new(int64(7)), Min: new(int64(0)), RequestId: new("pay")})
	if err != nil || got.Timestamp != paid.Timestamp {
		t.Errorf("over gRPC it is answered %v, %v", got, err)
	}
	c.play(`get?key=a`, `200 "value":"2"`)
}

func TestErrorsOverGRPC(t *testing.T) {
	api := apipb.NewSeamClient(start(t, testcluster.Config{Nodes: 1}).Conn(0))
	req := &apipb.TransferRequest{From: strings.Repeat("é", 2000), To: "b", Amount: new(int64(7)), Min: new(int64(0))}
	_, err := api.Transfer(t.Context(), req)
	if st := status.Convert(err); st.Code() != codes.FailedPrecondition || len(st.Details()) != 1 || st.Details()[0].(*apipb.Error).Reason != apipb.Error_BELOW_MIN {
		t.Errorf("a decline is %v, with %v", err, st.Details())
	}
	req.Min = nil
	req.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	if _, err := api.Transfer(t.Context(), req); status.Code(err) != codes.InvalidArgument {
		t.Errorf("an unknown field gives %v", err)
	}
}

func TestWriteThatMayYetApplyIsNotCalledUnavailable(t *testing.T) {
	c := start(t, testcluster.Config{})
	native, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
	must(t, err)
	defer native.Close()
	must(t, native.TransferLeader(t.Context(), []byte("a"), c.Node(0).StoreID()))
	c.play(`add {"key":"a","amount":5}`, `200 total`)
	c.Kill(1)
	c.Kill(2)
	const pay = `transfer {"from":"a","to":"b","amount":5,"request_id":"pay"}`
	code, body := c.call(pay, "Grpc-Timeout", "1S")
	c.Restart(1)
	c.Restart(2)
	c.WaitHealthy()
	if code == http.StatusServiceUnavailable { // the leader had noticed already
		c.play(`request-status?request_id=pay&transaction=true`, `200 ABSENT`)
	} else if code != http.StatusGatewayTimeout || !strings.Contains(body, "OUTCOME_UNKNOWN") {
		t.Errorf("without a majority it is answered %d %s", code, body)
	}
	c.play(pay, `200 timestamp`, `get?key=b`, `200 "value":"5"`)
}

func TestCertificatesLimitTheAPI(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1, Secure: true})
	as := func(role certs.Role, prefixes ...[]byte) {
		dir := t.TempDir()
		must(t, certs.Issue(c.certsDir, dir, certs.Grant{Role: role, Name: "shop", Prefixes: prefixes}))
		config, err := certs.ClientTLS(dir)
		must(t, err)
		c.use(config)
	}
	const denied = `403 PERMISSION_DENIED`
	as(certs.Client, []byte("s/"))
	c.play(
		`transfer {"from":"s/a","to":"s/b","amount":1,"request_id":"s/1"}`, `200 timestamp`,
		`scan?prefix=s/`, `200 "s/b"`,
		`transfer {"from":"a","to":"s/b","amount":1}`, denied,
		`transfer {"from":"s/a","to":"b","amount":1}`, denied,
		`transfer {"from":"s/a","to":"s/b","amount":1,"request_id":"1"}`, denied,
		`get?key=a`, denied, `scan?start=s/`, denied, `batch-get {"keys":["s/a","a"]}`, denied,
		`scan?prefix=s/&page_token=AAAAAAAAAAFh`, `400 page_token`,
		`put {"key":"a","value":""}`, denied, `delete {"key":"a"}`, denied, `add {"key":"a","amount":1}`, denied,
		`request-status?request_id=1&transaction=true`, denied, `request-status?request_id=s/1&key=a`, denied,
		`commit {"conditions":[{"key":"a","is":{"exists":true}}]}`, denied,
		`commit {"conditions":[{"key":"s/a","is":{"exists":true}}],"otherwise":[{"scan":{"start":"s/","end":"t"}}]}`, denied,
		`batch-commit {"transactions":[{"operations":[{"get":{"key":"a"}}]}]}`, `200 PERMISSION_DENIED`,
	)
	as(certs.Reader)
	c.play(`get?key=s/b`, `200 "value":"1"`, `add {"key":"s/b","amount":1}`, denied)
	stranger := c.TLS(certs.Client)
	stranger.Certificates, stranger.GetClientCertificate = nil, nil
	c.use(stranger)
	c.play(`get?key=s/b`, denied)
}

func TestStatementsOverHTTP(t *testing.T) {
	const pay = `commit {"request_id":"s/1","operations":[{"add":{"key":"a","amount":-70,"min":0,"must_exist":true}},{"add":{"key":"b","amount":70}},` +
		`{"add":{"key":"a","amount":-1,"min":0,"return_total":true}},{"add":{"key":"fees","amount":1}},` +
		`{"put":{"key":"s/1","fields":[{"sequence_of":"a"},{"text":" left "},{"balance_of":"a"}]}},{"put":{"key":"s/1/at","fields":[{"commit_time":true}]}}]}`
	start(t, testcluster.Config{Nodes: 1}).play(
		`transfer {"from":"a","to":"b","amount":0,"must_exist":true}`, `422 "reason":"KEY_ABSENT"`,
		`add {"key":"a","amount":100}`, `200 "total":"100"`,
		`transfer {"from":"a","to":"typo","amount":1,"must_exist":true}`, `422 "reason":"KEY_ABSENT"`,
		pay, `200 {"total":"29",`,
		pay, `200 "replayed":true`,
		`get?key=s/1`, `200 "value":"2 left 29"`,
		`get?key=s/1/at`, `200 "value":T`,
		`commit {"operations":[{"add":{"key":"a","amount":-20,"min":0}},{"add":{"key":"a","amount":-20,"min":0}}]}`, `422 "index":1,"total":"9"`,
		`commit {"operations":[{"put":{"key":"s/2","fields":[{"balance_of":"a"}]}}]}`, `400 no add in the same branch`,
		`commit {"operations":[{"put":{"key":"s/2","fields":[{}]}}]}`, `400 a field needs one of`,
		`commit {"operations":[{"put":{"key":"s/2","value":"x","fields":[{"text":"y"}]}}]}`, `400 either a value or`,
	)
}

func TestAddAndTransferAreDeclinedAlike(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1})
	c.play(
		`put {"key":"text","value":"x"}`, `200 timestamp`,
		`add {"key":"full","amount":"9223372036854775807"}`, `200 timestamp`,
		`add {"key":"text","amount":"1","request_id":"a"}`, `422 NOT_A_COUNTER`,
		`transfer {"from":"a","to":"text","amount":"1"}`, `422 NOT_A_COUNTER`,
		`add {"key":"full","amount":"1"}`, `422 OVERFLOW`,
		`transfer {"from":"a","to":"full","amount":"1","request_id":"t"}`, `422 OVERFLOW`,
		`add {"key":"text","amount":"2","request_id":"a"}`, `400 REQUEST_ID_REUSED`,
		`transfer {"from":"a","to":"full","amount":"2","request_id":"t"}`, `400 REQUEST_ID_REUSED`,
		`add {"key":"a","amount":"1","request_id":"f","request_date":"4000000000000000000"}`, `400 ahead of the cluster's clock`,
		`transfer {"from":"a","to":"b","amount":"1","request_id":"f","request_date":"9223372036854775807"}`, `400 ahead of the cluster's clock`,
		`transfer {"from":"a","to":"b","amount":"1","request_id":"paid"}`, `200 timestamp`,
		`request-status?request_id=paid&key=a`, `400 a transaction has`,
	)
	// Only gRPC takes writes with no request ID.
	api, one := apipb.NewSeamClient(c.Conn(0)), new(int64(1))
	for want, err := range map[apipb.Error_Reason]error{
		apipb.Error_NOT_A_COUNTER: errorOf(api.Transfer(t.Context(), &apipb.TransferRequest{From: "a", To: "text", Amount: one})),
		apipb.Error_OVERFLOW:      errorOf(api.Add(t.Context(), &apipb.AddRequest{Key: "full", Amount: one})),
	} {
		if details := status.Convert(err).Details(); len(details) != 1 || details[0].(*apipb.Error).Reason != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// A first page that has a token must have a timestamp for the whole span, whether or not the scan stops at its limit.
func TestScanThatStopsAtItsLimitInvolvesOnlyWhatItReads(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1})
	api, ctx := apipb.NewSeamClient(c.Conn(0)), t.Context()
	kv, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
	must(t, err)
	defer kv.Close()
	for _, key := range []string{"m", "n", "o", "z"} {
		must(t, kv.Split(ctx, []byte(key)))
	}
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		_, err := kv.Put(ctx, []byte(key), make([]byte, 1<<20))
		must(t, err)
	}
	for _, want := range []struct {
		req          *apipb.ScanRequest
		items        int
		token, whole bool
	}{
		{&apipb.ScanRequest{Limit: 1, StopAtLimit: true}, 1, false, false},
		{&apipb.ScanRequest{Limit: 1}, 1, true, true},
		{&apipb.ScanRequest{Limit: 4, StopAtLimit: true}, 2, true, true},
	} {
		last, err := kv.Put(ctx, []byte("z"), nil)
		must(t, err)
		page, err := api.Scan(ctx, want.req)
		if must(t, err); len(page.Items) != want.items || page.NextPageToken != "" != want.token || want.whole && page.Timestamp < last.Timestamp {
			t.Errorf("%v: %d items at %d, after a write at %d; the token is %q", want.req, len(page.Items), page.Timestamp, last.Timestamp, page.NextPageToken)
		}
		far, err := kv.Describe(ctx, []byte("o"))
		if must(t, err); far.Closed >= page.Timestamp != want.whole {
			t.Errorf("%v: it has read at %d, and a far range has closed %d", want.req, page.Timestamp, far.Closed)
		}
	}
}
