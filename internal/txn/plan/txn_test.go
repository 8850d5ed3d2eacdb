package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/cell"
)

func parse(t *testing.T, text string) *seampb.Txn {
	txn := new(seampb.Txn)
	if err := prototext.Unmarshal([]byte(text), txn); err != nil {
		t.Fatal(err)
	}
	return txn
}

func TestWhatIsInvalid(t *testing.T) {
	puts := func(n int) string {
		var text strings.Builder
		for i := range n {
			fmt.Fprintf(&text, `then {kind: PUT key: "k%d"}`, i)
		}
		return text.String()
	}
	for text, want := range map[string]string{
		puts(MaxLegs) + `request_id: "x"`:                                                             "",
		puts(MaxKeys) + `request_id: "x"`:                                                             "",
		puts(MaxKeys + 1):                                                                             "too many legs",
		puts(MaxKeys) + `then {kind: DELETE key: "k77"}`:                                              "written twice",
		strings.Repeat(`then {key: "k"}`, maxParts+1):                                                 "neither add nor put",
		`then {kind: PUT key: "s/" placeholders {in_key: true}}`:                                      "begins with text",
		`then {kind: PUT key: "s/" placeholders {} placeholders {in_key: true offset: 2}}`:            "out of order",
		`then {kind: PUT key: "s/" placeholders {in_key: true offset: 3}}`:                            "out of order",
		`then {kind: PUT key: "s/" placeholders {in_key: true offset: 2}} then {kind: PUT key: "s/"}`: "",
		`then {kind: PUT key: "s/" placeholders {in_key: true offset: 2}} then {key: "a" end: "b"}`:   "no span",
		strings.Repeat(`then {kind: PUT key: "s/" placeholders {in_key: true offset: 2}}`, 2):         "written twice",
		puts(MaxLegs) + `then {key: "a" end: "b"}`:                                                    "too many legs",
		puts(1) + `then {kind: ADD key: "k0"}`:                                                        "written twice",
		puts(1) + `then {kind: DELETE key: "j" end: "l"}`:                                             "written twice",
		puts(1) + `then {kind: NESTED nested {otherwise {kind: DELETE key: "k0"}}}`:                   "written twice",
		puts(1) + `otherwise {kind: PUT key: "k0"}`:                                                   "",
		`then {kind: DELETE key: "k"} then {kind: DELETE key: "j" end: "l"}`:                          "",
		`then {kind: PUT}`:                                    "the key is empty",
		`then {key: "b" end: "a"}`:                            "reversed",
		`then {kind: PUT key: "a" end: "b"}`:                  "only a read or a delete",
		`then {kind: PUT key: "a" floor: 0}`:                  "only an add",
		`checks {key: "a"}`:                                   "no condition",
		`then {kind: NESTED}`:                                 "missing",
		`then {kind: NESTED nested {request_id: "x"}}`:        "no request ID",
		`then {kind: ADD key: "a"} then {kind: ADD key: "a"}`: "",
		`then {kind: PUT key: "a" must_exist: true}`:          "only an add",
		`then {kind: ADD key: "a" placeholders {}}`:           "only a put",
		`then {kind: PUT key: "j" placeholders {offset: 1}}`:  "beyond the value",
		`then {kind: PUT key: "j" placeholders {kind: BALANCE key: "a"}} otherwise {kind: ADD key: "a"}`: "no add in the same branch",
		`date: 5`: "needs a request ID",
	} {
		err := new(Plan).Make(parse(t, text))
		if want == "" && err != nil || want != "" && (!errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), want)) {
			t.Errorf("%.80s: got %v, want %q", text, err, want)
		}
	}
}

func TestDifferentTransactionsHaveDifferentFingerprints(t *testing.T) {
	var seen []uint64
	for _, text := range []string{
		`then {key: "a"}`, `otherwise {key: "a"}`, `then {key: "b"}`, `then {key: "a" end: ""}`, `then {key: "a" want_value: true}`,
		`then {kind: ADD key: "a"}`, `then {kind: ADD key: "a" floor: 0}`, `then {kind: ADD key: "a" delta: 1}`, `then {kind: PUT key: "a" value: "1"}`,
		`then {kind: ADD key: "a" must_exist: true}`, `then {kind: PUT key: "a" value: "1" placeholders {}}`, `then {kind: PUT key: "a" value: "1" placeholders {offset: 1}}`,
		`checks {key: "a" condition {}}`, `checks {key: "a" condition {number: 1}}`, `then {kind: NESTED nested {}}`, `then {kind: NESTED nested {then {key: "a"}}}`,
	} {
		fingerprint := digestOf(parse(t, text))
		if slices.Contains(seen, fingerprint) {
			t.Errorf("%s has the fingerprint of another", text)
		}
		seen = append(seen, fingerprint)
	}
}

// These are the fingerprints that earlier builds have stored.
func TestFingerprintsNeverChange(t *testing.T) {
	for text, want := range map[string]uint64{
		`request_id: "j/1" then {kind: ADD key: "b" delta: -7 floor: 0 want_value: true} then {kind: ADD key: "a" delta: 7} then {kind: PUT key: "j/1" value: "rent"}`:                                                            14992022651571150970,
		`request_id: "x" checks {key: "m" end: "" condition {target: VERSION}} checks {key: "c" end: "c" condition {}} then {kind: NESTED nested {otherwise {kind: FAIL key: "why"}}} otherwise {kind: DELETE key: "d" end: "e"}`: 5886929387083873616,
	} {
		if p := new(Plan); p.Make(parse(t, text)) != nil || p.Fingerprint != want {
			t.Errorf("%s has the fingerprint %d", text, p.Fingerprint)
		}
	}
}

// Each runs at timestamp 99, where a is 10 in its third version, big is a megabyte, and no other key exists.
func TestRun(t *testing.T) {
	cells := map[string]*cell.Cell{"a": {Value: []byte("10"), Version: 3}, "big": {Value: make([]byte, 1<<20+1), Version: 1}, "big2": {Value: make([]byte, 1<<20), Version: 1}}
	for text, want := range map[string]string{
		`then {kind: ADD key: "a" delta: -4 floor: 0} then {kind: ADD key: "a" delta: -6 floor: 0 want_value: true}`:                 "a=0 total 0",
		`then {kind: ADD key: "a" delta: -4 floor: 0} then {kind: ADD key: "a" delta: -7 floor: 0}`:                                  "BELOW_FLOOR at 1 with 6",
		`then {kind: ADD key: "a" delta: -11 floor: 0} then {kind: ADD key: "a" delta: 5}`:                                           "BELOW_FLOOR at 0 with 10",
		`then {kind: ADD key: "a" delta: 1 must_exist: true} then {kind: ADD key: "b" must_exist: true}`:                             "ABSENT at 1 with 0",
		`then {kind: ADD key: "b" delta: 1} then {kind: ADD key: "b" must_exist: true}`:                                              "ABSENT at 1 with 0",
		`then {kind: TOUCH key: "big"} then {kind: TOUCH key: "big2"}`:                                                               "READS_TOO_LARGE at 0 with 0",
		`checks {key: "b" condition {}} then {kind: ADD key: "a" delta: 5} otherwise {kind: ADD key: "a" delta: 1 want_value: true}`: "a=11 total 11",
		`then {kind: PUT key: "j" value: "at , left , no. " placeholders {offset: 3} placeholders {kind: BALANCE key: "a" offset: 10} placeholders {kind: SEQUENCE key: "a" offset: 16}}
		 then {kind: ADD key: "a" delta: -3} then {kind: ADD key: "a" delta: -1}`: "j=at 99, left 6, no. 4 a=6",
	} {
		var p Plan
		var r Run
		if err := p.Make(parse(t, text)); err != nil {
			t.Fatal(err)
		}
		r.Begin(&p)
		for i, l := range p.Legs {
			if cells[string(l.Key)] == nil {
				r.See(i, l.Key, new(cell.Cell))
			} else {
				r.See(i, l.Key, cells[string(l.Key)])
			}
		}
		var got []string
		goesAhead := r.Decide()
		r.Outcome.Timestamp = 99
		for i := 0; goesAhead && i < len(p.Legs); i++ {
			if kind, value := r.Change(i, new([]byte)); kind != seampb.Step_READ {
				got = append(got, fmt.Sprintf("%s=%s", p.Legs[i].Key, value))
			}
		}
		result := p.Result(&r.Outcome, false)
		if d := result.Decline; d != nil {
			got = append(got, fmt.Sprintf("%v at %d with %d", d.Reason, d.Step, d.Counter))
		} else if last := result.Branch.Steps[len(result.Branch.Steps)-1]; last.Before != nil {
			got = append(got, fmt.Sprint("total ", last.Total))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s\ngave %q, not %q", text, got, want)
		}
	}
}
