package publicapi_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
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

func TestComputedKeysSortAndNeverOverwrite(t *testing.T) {
	const seq, add = `{"sequence_of":"a"}`, `{"add":{"key":"a","amount":1}}`
	line := func(key string) string { return `{"put":{"key_fields":[` + key + `],"fields":[{"balance_of":"a"}]}}` }
	pay := func(id string, puts ...string) string {
		return `commit {"request_id":"` + id + `","operations":[` + add + "," + strings.Join(puts, ",") + `]}`
	}
	next := line(`{"text":"s/"},` + seq)
	start(t, testcluster.Config{Nodes: 1}).play(
		pay("1", next), `200 "key":"s/0000000000000000001"`,
		pay("2", next, line(`{"text":"s/"},`+seq+`,{"text":"/fee"}`)), `200 "key":"s/0000000000000000002/fee"`,
		pay("1", next), `200 "replayed":true,"results":[{"items":[]},{"items":[],"key":"s/0000000000000000001"}]`,
		pay("1", line(`{"text":"s"},`+seq+`,{"text":"/"}`)), `400 REQUEST_ID_REUSED`,
		`request-status?request_id=1&transaction=true`, `200 APPLIED`,
		pay("3", line(`{"text":"t/"},{"commit_time":true},{"text":"/"},`+seq)), `200 /0000000000000000003"`,
		`scan?prefix=s/&reverse=true&limit=1`, `200 "key":"s/0000000000000000002/fee","value":"2"`,
		`scan?start=t/&end=t/`+future+`&reverse=true&limit=1`, `200 "value":"3"`,

		pay("4", next, `{"put":{"key":"s/0000000000000000004","value":""}}`), `422 KEY_EXISTS`,
		pay("5", next, line(`{"text":"s/"},{"sequence_of":"b"}`)), `400 no add in the same branch`,
		pay("6", line(seq)), `400 begins with text`,
		pay("7", line(`{"text":"s/"}`)), `400 needs a sequence number`,
		pay("8", line(`{"text":"s/"},{"balance_of":"a"}`)), `400 the commit time or a sequence number`,
		pay("9", line(`{"text":"`+strings.Repeat("s", client.MaxKeySize-18)+`"},`+seq)), `400 would have 4097 bytes`,
		pay("10", next, `{"scan":{"prefix":"z"}}`), `400 no span`,
		pay("11", `{"put":{"key":"k","key_fields":[{"text":"s/"},`+seq+`],"value":""}}`), `400 either a key or`,

		`delete {"key":"a"}`, `200 "found":true`,
		pay("12", next), `422 "reason":"KEY_EXISTS","message":"key \"s/0000000000000000001\"`,
		pay("12", next), `422 "index":1,"replayed":true`,
		`get?key=a`, `404 NOT_FOUND`,
		`commit {"operations":[`+add+`,{"add":{"key":"b","amount":1}},`+next[:len(next)-2]+`}},`+line(`{"text":"s/"},{"sequence_of":"b"}`)+`]}`, `422 KEY_EXISTS`,
		`commit {"operations":[`+add+`,{"add":{"key":"b","amount":1}},`+line(`{"text":"u/"},`+seq)+`,`+line(`{"text":"u/"},{"sequence_of":"b"}`)+`]}`, `422 "index":3`,
	)
}

func TestComputedKeyStaysWithinTheCertificate(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1, Secure: true})
	dir := t.TempDir()
	must(t, certs.Issue(c.certsDir, dir, certs.Grant{Role: certs.Client, Name: "narrow", Prefixes: [][]byte{[]byte("s/"), []byte("t/1")}}))
	config, err := certs.ClientTLS(dir)
	must(t, err)
	c.use(config)
	stamp := func(text string) string {
		return `commit {"operations":[{"put":{"key_fields":[` + text + `,{"commit_time":true},{"text":"s/"}],"value":""}}]}`
	}
	c.play(
		stamp(`{"text":"s"},{"text":"/"}`), `200 succeeded`,
		stamp(`{"text":"s"}`), `403 PERMISSION_DENIED`,
		stamp(`{"text":"t/"}`), `403 PERMISSION_DENIED`,
	)
}

func TestPayrollIsOneTransaction(t *testing.T) {
	payroll := func(id string, payees int) string {
		var b strings.Builder
		fmt.Fprintf(&b, `commit {"request_id":%q,"balanced":true,"operations":[{"add":{"key":"firm","amount":%d,"min":0}}`, id, -payees)
		for i := range payees {
			fmt.Fprintf(&b, `,{"add":{"key":"p/%d","amount":1}},{"put":{"key_fields":[{"text":"s/%[1]d/"},{"sequence_of":"p/%[1]d"}],"fields":[{"balance_of":"p/%[1]d"}]}}`, i)
		}
		return b.String() + "]}"
	}
	const most = client.MaxKeys/2 - 1
	start(t, testcluster.Config{Nodes: 1}).play(
		`add {"key":"firm","amount":5000}`, `200 total`,
		payroll("large", most+1), `400 more than 8192 keys`,
		payroll("may", most), `200 "key":"s/4094/0000000000000000001"`,
		payroll("may", most), `200 "replayed":true`,
		payroll("june", most), `422 BELOW_MIN`,
		`request-status?request_id=may&transaction=true`, `200 APPLIED`,
		`get?key=firm`, `200 "value":"905"`,
		`scan?prefix=s/4094/`, `200 "value":"1"`,
	)
}

func TestWideAddsHave128Bits(t *testing.T) {
	const tenEther, most = "10000000000000000000", "170141183460469231731687303715884105727"
	add := func(key, wide string) string {
		return `{"add":{"key":"` + key + `","return_total":true,"wide":{` + wide + `}}}`
	}
	pay := func(id, amount, bounds string) string {
		return `commit {"request_id":"` + id + `","balanced":true,"operations":[` + add("a", `"amount":"-`+amount+`"`) + "," + add("b", `"amount":"`+amount+`"`+bounds) +
			`,{"put":{"key":"line","fields":[{"balance_of":"a"}]}}]}`
	}
	one := func(operations ...string) string {
		return `commit {"operations":[` + strings.Join(operations, ",") + `]}`
	}
	start(t, testcluster.Config{Nodes: 1}).play(
		`add {"key":"b","amount":7}`, `200 total`,
		pay("1", tenEther, ""), `200 "wide_total":"-10000000000000000000"},{"items":[],"wide_total":"10000000000000000007"}`,
		pay("1", tenEther, ""), `200 "replayed":true,"results":[{"items":[],"wide_total":"-10000000000000000000"}`,
		pay("1", tenEther+"0", ""), `400 REQUEST_ID_REUSED`,
		`get?key=line`, `200 "value":"-10000000000000000000"`,
		pay("2", "1", `,"max":"`+tenEther+`"`), `422 "replayed":false,"wide_total":"10000000000000000007"`,
		pay("3", "1", `,"min":"`+most+`"`), `422 holds 10000000000000000007, and would be left below`,
		pay("4", most, ""), `422 "reason":"OVERFLOW"`,
		`add {"key":"b","amount":1}`, `422 NOT_A_COUNTER`,
		`transfer {"from":"b","to":"c","amount":1}`, `422 NOT_A_COUNTER`,
		one(add("c", `"amount":"`+most+`"`), add("c", `"amount":"-`+most+`"`)), `200 "wide_total":"`+most+`"},{"items":[],"wide_total":"0"}`,
		`put {"key":"text","value":"1_0"}`, `200 found`,
		one(add("c", `"amount":"1"`), add("text", `"amount":"1"`)), `422 NOT_A_COUNTER`,

		one(add("c", `"amount":"170141183460469231731687303715884105728"`)), `400 must be a whole number`,
		one(add("c", `"amount":"1.5"`)), `400 must be a whole number`,
		one(add("c", ``)), `400 must be a whole number`,
		one(add("c", `"amount":"1","min":""`)), `400 must be a whole number`,
		one(add("c", `"amount":"1","min":"2","max":"1"`)), `400 above the maximum`,
		one(`{"add":{"key":"c","min":0,"wide":{"amount":"-1"}}}`), `400 has its amount, min and max there`,
		one(add("c", `"amount":"1"`), `{"add":{"key":"c","amount":1}}`), `400 some are not`,
		`commit {"balanced":true,"operations":[`+add("c", `"amount":"`+tenEther+`"`)+`]}`, `400 sum to `+tenEther,
		`get?key=c`, `200 "value":"0"`,
	)
}
