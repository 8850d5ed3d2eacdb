package publicapi_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/testing/testcluster"
)

// Any request could leave the connection on which a library then repeats a payment.
func TestOnlyLibrariesThatRepeatNoPostKeepTheirConnections(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1})
	for agent, kept := range map[string]bool{
		"": false, "curl/7.88.1": false, "okhttp/4.12.0": false, "node-libcurl/4.0.0": false,
		"Go-http-client/1.1": true, "python-requests/2.34.2": true, "node": true,
	} {
		for _, path := range []string{"/v1/get?key=a", "/v1/nothing", "/healthz"} {
			req, err := http.NewRequest(http.MethodGet, c.base+path, nil)
			must(t, err)
			req.Header.Set("User-Agent", agent)
			resp, err := c.web.Do(req)
			must(t, err)
			if resp.Body.Close(); resp.Close == kept {
				t.Errorf("after %s, the connection of %q is closed: %v", path, agent, resp.Close)
			}
		}
	}
}

func TestLibrariesThatRepeatAnyPostNeedARequestID(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1})
	for agent, repeats := range map[string]bool{"Java/17.0.2": true, "ledger Java/17.0.2": true, "Wget/1.21.3": true, "Java-http-client/17.0.2": false, "curl/7.88.1": false} {
		for call, fields := range map[string]string{
			"put": `"key":"k","value":"1"`, "delete": `"key":"k"`, "add": `"key":"a","amount":1`, "transfer": `"from":"a","to":"b","amount":1`,
		} {
			for id, refused := range map[string]bool{"": repeats, `,"request_id":"` + agent + call + `"`: false} {
				req, err := http.NewRequest(http.MethodPost, c.base+"/v1/"+call, strings.NewReader("{"+fields+id+"}"))
				must(t, err)
				req.Header.Set("User-Agent", agent)
				resp, err := c.web.Do(req)
				must(t, err)
				if resp.Body.Close(); (resp.StatusCode == http.StatusBadRequest) != refused {
					t.Errorf("%s by %s%s: %s", call, agent, id, resp.Status)
				}
			}
		}
	}
}
