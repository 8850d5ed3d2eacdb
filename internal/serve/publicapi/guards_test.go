package publicapi_test

import (
	"fmt"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

const (
	past, future = "1700000000000000000", "9000000000000000000"
	payOne       = `"operations":[{"add":{"key":"a","amount":-1}},{"add":{"key":"b","amount":1}}]`
)

func payWhen(period string) string {
	return fmt.Sprintf(`commit {"conditions":[{"commit_time":{%s}}],%s}`, period, payOne)
}

func TestCommitTimeDecidesATransaction(t *testing.T) {
	start(t, testcluster.Config{Nodes: 1}).play(
		payWhen(`"before":`+future), `200 "succeeded":true`,
		payWhen(`"not_before":`+past), `200 "succeeded":true`,
		payWhen(`"not_before":0,"before":`+future), `200 "succeeded":true`,
		payWhen(`"before":`+past), `422 "reason":"CONDITION_FAILED","message":"the commit time would have been`,
		payWhen(`"before":0`), `422 "index":0`,
		payWhen(`"not_before":`+future), `422 "timestamp":T`,
		payWhen(`"not_before":`+past+`,"before":`+past), `422 CONDITION_FAILED`,
		payWhen(`"not_before":1799000000`), `400 not a time in Unix nanoseconds`,
		payWhen(`"before":1799000000000`), `400 not a time in Unix nanoseconds`,
		payWhen(`"not_before":-9223372036854775808`), `400 not a time`,
		payWhen(``), `400 needs a time`,
		`commit {"conditions":[{"key":"a","commit_time":{"before":1}}],`+payOne+`}`, `400 has nothing else`,
		`commit {"conditions":[{"commit_time":{"before":1}}]}`, `400 names no key`,
		`commit {"conditions":[{"key":"a","is":{"exists":true}},{"commit_time":{"before":1}}],`+payOne+`}`, `422 "index":1`,
		`commit {"conditions":[{"commit_time":{"before":1}}],`+payOne+`,"otherwise":[{"get":{"key":"b"}}]}`, `200 "value":"3"`,
		`commit {"request_id":"id","conditions":[{"commit_time":{"before":1}}],`+payOne+`}`, `422 "replayed":false`,
		`commit {"request_id":"id","conditions":[{"commit_time":{"before":1}}],`+payOne+`}`, `422 "replayed":true`,
		`commit {"request_id":"id","conditions":[{"commit_time":{"before":2}}],`+payOne+`}`, `400 REQUEST_ID_REUSED`,
		`get?key=a`, `200 "value":"-3"`,
	)
}

func TestMaxAndBalanceKeepTheBooks(t *testing.T) {
	const most = "9223372036854775807"
	start(t, testcluster.Config{Nodes: 1}).play(
		`add {"key":"b","amount":10,"max":10}`, `200 "total":"10"`,
		`add {"key":"b","amount":1,"max":10,"request_id":"one"}`, `422 "reason":"ABOVE_MAX","message":"key \"b\" holds 10`,
		`add {"key":"b","amount":-5}`, `200 "total":"5"`,
		`add {"key":"b","amount":1,"max":10,"request_id":"one"}`, `422 "total":"10"`,
		`add {"key":"b","amount":1,"max":11,"request_id":"one"}`, `400 REQUEST_ID_REUSED`,
		`request-status?request_id=one&key=b`, `200 DECLINED`,
		`add {"key":"b","amount":1,"min":3,"max":2}`, `400 is above the maximum`,
		`transfer {"from":"a","to":"b","amount":6,"max":10}`, `422 key \"b\" holds 5`,
		`transfer {"from":"b","to":"a","amount":1,"min":4,"max":1,"request_id":"two"}`, `200 timestamp`,
		`transfer {"from":"b","to":"a","amount":1,"min":4,"max":2,"request_id":"two"}`, `400 REQUEST_ID_REUSED`,
		`commit {"operations":[{"add":{"key":"b","amount":3,"max":7}},{"add":{"key":"b","amount":1,"max":7}}]}`, `422 "index":1,"total":"7"`,

		`commit {"balanced":true,`+payOne+`}`, `200 "succeeded":true`,
		`commit {"balanced":true,"operations":[{"add":{"key":"a","amount":-10}},{"add":{"key":"b","amount":100}}]}`, `400 its adds sum to 90`,
		`commit {"balanced":true,"conditions":[{"key":"a","is":{"exists":true}}],`+payOne+`,"otherwise":[{"add":{"key":"a","amount":1}}]}`, `400 sum to 1,`,
		`commit {"balanced":true,"operations":[{"add":{"key":"x","amount":`+most+`}},{"add":{"key":"y","amount":`+most+`}},{"add":{"key":"z","amount":2}}]}`,
		`400 sum to 18446744073709551616`,
		`batch-get {"keys":["a"]}`, `200 "value":"0"`,
		`get?key=b`, `200 "value":"5"`,
	)
}

// A node of release 0.3 would ignore a transaction's ceiling, and could not apply a write's.
func TestNewGuardsAwaitTheUpgrade(t *testing.T) {
	most := version.Strict
	c := start(t, testcluster.Config{Nodes: 1, Settings: func(s *settings.Settings) { s.NodeMaxVersion = int64(most) }})
	requests := []string{
		payWhen(`"before":` + future), `add {"key":"b","amount":1,"max":10}`, `transfer {"from":"a","to":"b","amount":1,"max":10}`,
	}
	for _, r := range requests {
		c.play(r, `503 "reason":"REFUSED"`, r, `503 and then \"seam upgrade\"`)
	}
	c.play(`get?key=b`, `404 NOT_FOUND`, `commit {"balanced":true,`+payOne+`}`, `200 "succeeded":true`)
	most = version.Newest
	c.Stop(0)
	c.Restart(0)
	c.WaitHealthy()
	_, err := c.Admin(0).Upgrade(t.Context(), new(seampb.UpgradeRequest))
	must(t, err)
	c.base = "http://" + c.Node(0).HTTPAddr()
	for _, r := range requests {
		c.play(r, `200 timestamp`)
	}
}
