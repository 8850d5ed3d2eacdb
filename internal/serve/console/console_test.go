package console

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/ops/admin"
)

func request(h http.Handler, method, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, httptest.NewRequest(method, path, nil))
	return w
}

func TestSurveysOnlyForPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(300, 20)
		h := New(f, anyone)
		expect := func(when string, surveys uint64) {
			t.Helper()
			if got := f.asked(); got != surveys {
				t.Fatalf("%s: %d surveys, want %d", when, got, surveys)
			}
		}
		request(h, "GET", "/")
		time.Sleep(time.Hour)
		expect("with nobody looking", 0)

		var pages sync.WaitGroup
		for range 10 {
			pages.Go(func() { request(h, "GET", "/api/cluster") })
		}
		pages.Wait()
		time.Sleep(5 * time.Second)
		request(h, "GET", "/api/ranges/1")
		expect("with many pages in one interval", 1)

		time.Sleep(time.Second)
		request(h, "GET", "/api/cluster")
		time.Sleep(time.Hour)
		expect("after the last page has gone", 2)
	})
}

func TestRangeView(t *testing.T) {
	h := New(newFleet(4, 20), anyone)
	var got replicasView
	if err := json.Unmarshal(request(h, "GET", "/api/ranges/1").Body.Bytes(), &got); err != nil {
		t.Fatal(err)
	}
	want := replicasView{1, "it is too large", []replicaView{
		{Addr: "db002:7400", Role: "leader", State: "Live", Applied: 100},
		{Addr: "db003:7400", Role: "follower", State: "Live", Applied: 100},
		{Addr: "db004:7400", Role: "follower", State: "no answer"},
	}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAvoidedNodeSaysWhy(t *testing.T) {
	slow := &seampb.NodeStatus{Store: 1, Slowness: &seampb.Slowness{Cause: seampb.Slowness_DISK, Wait: 43e6, UsualWait: 4e5}}
	survey := &admin.Survey{Status: &seampb.StatusResponse{}, Nodes: []*admin.Node{{NodeStatus: slow, Report: &seampb.InspectResponse{}}}}
	got := viewCluster(survey, time.Now()).Nodes[0]
	if want := "its disk syncs in 43.0 ms, against 0.4 ms on its peers"; got.State != "slow" || got.Avoided != want {
		t.Errorf("got %+v", got)
	}
}

func TestStandbyIsNamedAndSoIsItsTrouble(t *testing.T) {
	for behind, troubles := range map[time.Duration]int{time.Second: 0, time.Hour: 1} {
		status := &seampb.StatusResponse{Now: int64(behind), Closed: true, System: &seampb.SystemStatus{Standby: &seampb.Standby{From: "/backups"}}}
		if got := viewCluster(&admin.Survey{Status: status}, time.Now()); got.Closed != "Standby" || len(got.Troubles) != troubles {
			t.Errorf("%v behind, it is %q with %q", behind, got.Closed, got.Troubles)
		}
	}
}

func TestRefusals(t *testing.T) {
	h := New(newFleet(3, 20), anyone)
	if w := request(h, "GET", "/api/ranges/999"); w.Code != http.StatusNotFound {
		t.Errorf("an unknown range: %d", w.Code)
	}
	if w := request(h, "POST", "/api/cluster"); w.Code != http.StatusMethodNotAllowed {
		t.Errorf("a POST: %d", w.Code)
	}
	w := request(New(&fleet{broken: true}, anyone), "GET", "/api/cluster")
	if w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), "not in a cluster") {
		t.Errorf("without a cluster: %d %s", w.Code, w.Body)
	}
}

// The cost to the watched node of one refresh at the reference user's size,
// less the network and including the making up of the cluster.
func BenchmarkRefresh(b *testing.B) {
	f := newFleet(300, 8000)
	r := httptest.NewRequest("GET", "/api/cluster", nil)
	r.Header.Set("Accept-Encoding", "gzip")
	var w *httptest.ResponseRecorder
	for b.Loop() {
		w = httptest.NewRecorder()
		New(f, anyone).ServeHTTP(w, r)
	}
	b.ReportMetric(float64(w.Body.Len()), "bytes-sent")
}

func anyone(*http.Request) bool { return true }
