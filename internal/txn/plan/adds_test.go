package plan

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// R60
func TestOnlyAddsThatLearnNothingAreQuiet(t *testing.T) {
	const add, check = `then {kind: ADD key: "k" delta: 5} `, ` condition {target: VERSION}} `
	for text, want := range map[string]*Adding{
		add: {Net: 5, Floor: steps.NoFloor},
		add + `then {kind: ADD key: "k" delta: -7 floor: 1} then {kind: ADD key: "k" delta: 3 floor: -4}`: {Net: 1, Floor: 1, Dip: -2, Dips: true},
		`then {kind: ADD key: "k" delta: -1 must_exist: true}`:                                            {Net: -1, Floor: steps.NoFloor, Dip: -1, Dips: true},
		add + `checks {key: "j"` + check + `otherwise {kind: FAIL}`:                                       {Net: 5, Floor: steps.NoFloor},

		add + `checks {key: "k"` + check:                                         nil,
		add + `checks {key: "a" end: "z"` + check:                                nil,
		add + `checks {key: "j"` + check + `otherwise {kind: ADD key: "k"}`:      nil,
		add + `then {key: "k"}`:                                                  nil,
		add + `request_id: "k"`:                                                  nil,
		add + `ordered: true`:                                                    nil,
		add + `then {kind: PUT key: "j" placeholders {kind: BALANCE key: "k"}}`:  nil,
		add + `then {kind: PUT key: "j" placeholders {kind: SEQUENCE key: "k"}}`: nil,
		`then {kind: ADD key: "k" want_value: true}`:                             nil,
		`then {kind: ADD key: "k" ceiling: 9}`:                                   nil,
		`then {kind: ADD key: "k" delta: -9223372036854775808}`:                  nil,
		`then {kind: ADD key: "k" floor: 9223372036854775807}`:                   nil,
	} {
		var txn seampb.Txn
		var p Plan
		if err := prototext.Unmarshal([]byte(text), &txn); err != nil {
			t.Fatal(err)
		} else if err := p.Make(&txn); err != nil {
			t.Fatal(text, err)
		}
		if got, quiet := p.Quiet(p.legOf([]byte("k"), nil, nil)); quiet != (want != nil) || quiet && got != *want {
			t.Errorf("%s: %+v, %t", text, got, quiet)
		}
	}
}
