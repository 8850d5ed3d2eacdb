package publicapi_test

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

var counted = regexp.MustCompile(`seam_(?:transaction|request)_duration_seconds_count\{\w+="(\w+)"\} (\d+)`)

// counts adds up the nodes' histograms, by their labels.
func (c *caller) counts() map[string]int {
	sums := map[string]int{}
	for i := range c.Endpoints() {
		resp, err := c.web.Get("http://" + c.Node(i).HTTPAddr() + "/metrics")
		must(c.t, err)
		text, err := io.ReadAll(resp.Body)
		must(c.t, errors.Join(err, resp.Body.Close()))
		for _, found := range counted.FindAllStringSubmatch(string(text), -1) {
			n, _ := strconv.Atoi(found[2])
			sums[found[1]] += n
		}
	}
	return sums
}

func TestEachTransactionIsCountedOnceAndSlowOnesAreLogged(t *testing.T) {
	c := start(t, testcluster.Config{Settings: func(s *settings.Settings) { s.SlowAfter = time.Nanosecond }})
	c.WaitHealthy()
	native, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
	must(t, err)
	defer native.Close()
	for i := range 3 {
		c.base = "http://" + c.Node(i).HTTPAddr()
		c.play(
			`transfer {"from":"a","to":"b","amount":1}`, `200 timestamp`,
			`transfer {"from":"a","to":"b","amount":1,"min":0}`, `422 BELOW_MIN`,
			`transfer {"from":"a","to":"a","amount":1}`, `400 INVALID`,
			`batch-commit {"transactions":[{"request_id":"id`+fmt.Sprint(i)+`",`+payOne+`},{}]}`, `200 INVALID`,
		)
	}
	for i, floor := range []int64{-100, 0} {
		_, _ = native.Commit(t.Context(), client.NewTxn().Transfer([]byte("a"), []byte("b"), 1, client.Floor(floor)), client.RequestID(fmt.Sprint("id", 3+i)))
	}
	if got := c.counts(); got["applied"] != 7 || got["declined"] != 4 || got["invalid"] != 6 || got["write"] >= got["step"] {
		t.Errorf("the nodes have counted %v", got)
	}
	c.awaitEvent(func(e *seampb.Event) bool {
		return e.Message == "slow transaction" && strings.HasPrefix(e.Detail, "request_id=") && strings.Contains(e.Detail, " waited_for=") && strings.Contains(e.Detail, " commit=")
	})
}

// The write's first attempts find no majority, so it is slow on whichever node takes it in the end.
func TestSlowWriteIsLogged(t *testing.T) {
	c := start(t, testcluster.Config{})
	c.WaitHealthy()
	native, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true, Timeout: time.Minute})
	must(t, err)
	defer native.Close()
	must(t, native.Connect(t.Context()))
	c.Kill(1)
	c.Kill(2)
	done := make(chan error, 1)
	go func() {
		_, err := native.Add(t.Context(), []byte("alice"), 1, client.RequestID("salary-7"))
		done <- err
	}()
	time.Sleep(2 * settings.Default().SlowAfter)
	c.Restart(1)
	c.Restart(2)
	must(t, <-done)
	c.awaitEvent(func(e *seampb.Event) bool {
		return e.Message == "slow write" && strings.HasPrefix(e.Detail, "request_id=salary-7 ") && strings.Contains(e.Detail, " at_key=alice ")
	})
}

func (c *caller) awaitEvent(isLine func(*seampb.Event) bool) {
	t := c.t
	for i, began := 0, time.Now(); ; i++ {
		history, err := c.Admin(i%3).History(t.Context(), new(seampb.HistoryRequest))
		if must(t, err); slices.ContainsFunc(history.Events, isLine) {
			break
		} else if time.Since(began) > time.Minute {
			t.Fatal("it was not logged")
		}
		time.Sleep(100 * time.Millisecond)
	}
}
