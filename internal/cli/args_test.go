package cli

import (
	"math"
	"strings"
	"testing"
)

func TestMomentsAsPeopleTypeThem(t *testing.T) {
	const at = 1799420645_000_000_000
	for text, want := range map[string]int64{
		"1799420645000000001": at + 1, `"1799420645000000001"`: at + 1, "1799420645000000000\r": at, " -2s": at - 2e9, "5": 5,
		"2027-01-08T15:04:05Z": at, "2027-01-08t15:04:05z": at, "2027-01-08 16:04:05+01:00": at, "2027-01-08T16:04:05+0100": at,
		"2027-01-08 15:04:05.25+00": at + 25e7, "2027-01-08T15:04:05,000000001+00:00": at + 1, "2027-01-08 15:04:05 UTC": at, "2027-01-08 10:04:05 -0500": at,
	} {
		var m moment
		if err := m.Set(text); err != nil || m.resolve(at) != want {
			t.Errorf("%q is %d: %v", text, m.resolve(at), err)
		}
	}
	for text, why := range map[string]string{
		"1799420645": "nanoseconds", "1799420645000": "nanoseconds", "20270108": "nanoseconds", "2s": "as in -2s", "2027-01-08 15:04:05": "no zone",
		"": "give a timestamp", "0": "give a timestamp", "-5": "a time ago such as", "-1d": "-48h", "1.799e18": "give a timestamp", "01/02/2027": "such as 2030-01-02",
	} {
		if err := new(moment).Set(text); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestFlagsReadNumbersAsDecimal(t *testing.T) {
	for text, want := range map[string]string{
		"010": "10", "08": "8", "+5": "5", " 7\r": "7", "0x10": "whole number", "1,000": "separator", "1_0": "separator", "1e3": "whole number", "-1": "range", "4294967296": "range",
	} {
		scan, _, _ := newRoot().Find([]string{"scan"})
		limit := scan.Flag("limit").Value
		if err := limit.Set(text); err == nil && limit.String() != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("--limit %q is %v: %v", text, limit, err)
		}
	}
}

func TestJSONHasNoNumberThatAScriptWouldRound(t *testing.T) {
	var out strings.Builder
	err := printJSON(&out, map[string]any{"<9007199254740993>": []any{1<<53 - 1, int64(1<<53 + 1), int64(-1 << 53), uint64(math.MaxUint64), 0.12345678901234568, "7"}})
	if want := `{"<9007199254740993>":[9007199254740991,"9007199254740993","-9007199254740992","18446744073709551615",0.12345678901234568,"7"]}` + "\n"; err != nil || out.String() != want {
		t.Errorf("it is %s: %v", out.String(), err)
	}
}

func TestAddressesAsPeopleListThem(t *testing.T) {
	addrs := []string{"a:1", " b:2", "http://c:3/\r"}
	if err := cleanAddrs("--join", addrs); err != nil || strings.Join(addrs, ",") != "a:1,b:2,c:3" {
		t.Errorf("they became %q (%v)", addrs, err)
	}
	for _, bad := range []string{"", "a", "a:", "a :1", "a b:1"} {
		if cleanAddrs("--join", []string{bad}) == nil {
			t.Errorf("%q is taken", bad)
		}
	}
}
