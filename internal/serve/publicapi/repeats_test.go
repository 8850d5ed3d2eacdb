package publicapi_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

var agents = []string{"", "curl/7.88.1", "okhttp/4.12.0", "Java/17.0.2", "Wget/1.21.3", "Go-http-client/1.1", "python-requests/2.34.2", "node"}

// A library or a proxy may send any request twice. So each either has no effect, or has it once.
func TestNoWriteOverHTTPAppliesTwice(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1})
	const add = `[{"add":{"key":"k","amount":1}}]`
	writes := []string{
		`put {ID"key":"k","value":"1"}`, `delete {ID"key":"k"}`, `add {ID"key":"k","amount":1}`, `transfer {ID"from":"a","to":"k","amount":1}`,
		`commit {ID"operations":` + add + `}`,
		`commit {ID"operations":[{"get":{"key":"a"}},{"put":{"key":"k","value":"1"}}]}`,
		`commit {ID"operations":[{"delete":{"key":"k"}}]}`,
		`commit {ID"operations":[{"delete_span":{"prefix":"k"}}]}`,
		`commit {ID"conditions":[{"key":"none","is":{"exists":true}}],"operations":[{"get":{"key":"k"}}],"otherwise":` + add + `}`,
		`batch-commit {"transactions":[{ID"operations":` + add + `}]}`,
	}
	// changes sends a request, and reports whether that changed the key.
	changes := func(request, agent string) (bool, string) {
		c.play(`put {"key":"k","value":"7"}`, `200 timestamp`)
		_, answer := c.send(request, "User-Agent", agent)
		_, after := c.send(`get?key=k`)
		return !strings.Contains(after, `"value":"7"`), answer
	}
	for i, write := range writes {
		for _, agent := range agents {
			if changed, answer := changes(strings.Replace(write, "ID", "", 1), agent); changed || !strings.Contains(answer, `needs a \"request_id\"`) {
				t.Errorf("%s with no ID, from %q, is answered %s", write, agent, answer)
			}
		}
		named := strings.Replace(write, "ID", `"request_id":"`+string(rune('A'+i))+`",`, 1)
		for _, first := range []bool{true, false} {
			if changed, answer := changes(named, ""); changed != first || strings.Contains(answer, "reason") {
				t.Errorf("%s changed the key: %v, with the answer %s", named, changed, answer)
			}
		}
	}
	if code, answer := c.send(`commit {"conditions":[{"key":"k","is":{"exists":true}}],"operations":[{"get":{"key":"k"}},{"scan":{"prefix":"k"}}]}`); code != http.StatusOK {
		t.Errorf("a transaction that only reads is answered %s", answer)
	}
}

func TestEveryLibraryKeepsItsConnection(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1, Secure: true})
	c.use(c.TLS(certs.Client))
	for _, agent := range agents {
		for _, request := range []string{
			"/v1/get?key=a", "/v1/nothing", "/healthz", "/metrics", `/v1/add {"key":"a","amount":1}`, `/v1/add {"key":"a","amount":1,"request_id":"x"}`,
		} {
			path, body, post := strings.Cut(request, " ")
			req, err := http.NewRequestWithContext(t.Context(), map[bool]string{false: "GET", true: "POST"}[post], c.base+path, strings.NewReader(body))
			must(t, err)
			req.Header.Set("User-Agent", agent)
			resp, err := c.web.Do(req)
			must(t, err)
			must(t, errorOf(io.Copy(io.Discard, resp.Body)))
			if resp.Body.Close(); resp.Close {
				t.Errorf("after %s, the connection of %q is closed", request, agent)
			}
		}
	}
}
