package plan

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/cell"
)

// A value is kept once, however many steps read it, but the answer has it for each.
func TestStepsThatReadOneValueAgainCannotMakeAHugeAnswer(t *testing.T) {
	reads := func(n int) []*seampb.Step {
		return slices.Repeat([]*seampb.Step{{Key: []byte("large"), WantValue: true}}, n)
	}
	for _, c := range []struct {
		then, otherwise int
		fits            bool
	}{{2, 0, true}, {2, 300, true}, {3, 0, false}, {300, 0, false}} {
		var p Plan
		if err := p.Make(&seampb.Txn{Whole: true, Then: reads(c.then), Otherwise: reads(c.otherwise)}); err != nil {
			t.Fatal(err)
		}
		var r Run
		r.Begin(&p)
		r.See(0, []byte("large"), &cell.Cell{Value: make([]byte, keys.MaxValueSize), Version: 1})
		goesAhead := r.Decide()
		result := p.Result(&r.Outcome, false)
		if tooLarge := result.Decline.GetReason() == seampb.Decline_READS_TOO_LARGE; goesAhead != c.fits || tooLarge == c.fits || result.SizeVT() > 2*seampb.MaxSeen {
			t.Errorf("%+v: the answer has %d bytes, and the decline is %v", c, result.SizeVT(), result.Decline)
		}
	}
}

// No limit counts the scans of a branch that is not taken, or those after a step that declines.
func TestScansThatDoNotRunGatherNoItems(t *testing.T) {
	scans := slices.Repeat([]*seampb.Step{{Key: []byte("a"), End: []byte("b"), WantValue: true}}, 1000)
	for name, request := range map[string]*seampb.Txn{
		"the other branch": {Whole: true, Otherwise: scans},
		"after a decline":  {Whole: true, Then: append([]*seampb.Step{{Kind: seampb.Step_FAIL}}, scans...)},
	} {
		var p Plan
		if err := p.Make(request); err != nil {
			t.Fatal(err)
		}
		var r Run
		r.Begin(&p)
		for i := range 100 {
			r.See(0, []byte{'a', byte(i)}, &cell.Cell{Version: 1})
		}
		r.Decide()
		if made := testing.AllocsPerRun(3, func() { p.Result(&r.Outcome, false) }); made > 100 {
			t.Errorf("%s: the answer took %v allocations", name, made)
		}
	}
}

func TestReadsThatNeedNotBeWholeHaveNoLimit(t *testing.T) {
	for size, keys := range map[int]int{16: MaxKeys, 4000: 600} {
		txn, held := new(seampb.Txn), cell.Cell{Value: bytes.Repeat([]byte("1"), size), Version: 1, Modified: 1 << 60, Created: 1 << 60}
		for i := range keys {
			txn.Then = append(txn.Then, &seampb.Step{Kind: map[bool]seampb.Step_Kind{true: seampb.Step_ADD}[size == 16], Key: fmt.Append(nil, i), WantValue: true})
		}
		var p Plan
		var r Run
		if err := p.Make(txn); err != nil {
			t.Fatal(err)
		}
		r.Begin(&p)
		for i := range p.Legs {
			r.See(i, p.Legs[i].Key, &held)
		}
		if !r.Decide() || r.Outcome.SizeVT() > seampb.MaxSeen {
			t.Fatalf("%d values of %d bytes: %v, in %d bytes", keys, size, r.Outcome.Declined(), r.Outcome.SizeVT())
		}
		for _, got := range p.Result(&r.Outcome, false).Branch.Steps {
			if got.ValueOmitted == (len(got.Before.Value) == size) || got.ValueOmitted && size <= counterBytes {
				t.Fatalf("a value of %d bytes came as %v", size, got)
			}
		}
	}
}

func TestReadsWithinTheirLimitAreNotDeclined(t *testing.T) {
	for name, c := range map[string]struct {
		kind         seampb.Step_Kind
		steps, bytes int
		fits         bool
	}{
		"totals of one digit":         {seampb.Step_ADD, 8191, 1, true},
		"values of exactly the limit": {seampb.Step_READ, 512, 4096, true},
		"one value more":              {seampb.Step_READ, 513, 4096, false},
	} {
		request := &seampb.Txn{Whole: true}
		for i := range c.steps {
			request.Then = append(request.Then, &seampb.Step{Kind: c.kind, Key: fmt.Appendf(nil, "%04d", i), WantValue: true})
		}
		var p Plan
		if err := p.Make(request); err != nil {
			t.Fatal(err)
		}
		var r Run
		r.Begin(&p)
		for leg := range p.Legs {
			r.See(leg, p.Legs[leg].Key, &cell.Cell{Value: bytes.Repeat([]byte("1"), c.bytes), Version: 1})
		}
		if r.Decide() != c.fits {
			t.Errorf("%s: the decline is %v", name, p.Result(&r.Outcome, false).Decline)
			continue
		}
		for i, got := range p.Result(&r.Outcome, false).Branch.GetSteps() {
			if len(got.Before.GetValue()) != c.bytes {
				t.Fatalf("%s: step %d has %v", name, i, got)
			}
		}
	}
}

func TestCheckThatTheClientAddsIsNotCounted(t *testing.T) {
	absent := &seampb.Check{Key: []byte("k"), Condition: &seampb.Condition{Target: seampb.Condition_VERSION, Relation: seampb.Condition_EQUAL}}
	for _, own := range []int{seampb.MaxConditions, seampb.MaxConditions + 1} {
		var p Plan
		if err := p.Make(&seampb.Txn{Checks: append(slices.Repeat([]*seampb.Check{absent}, own), seampb.AnyTime.CloneVT())}); (err == nil) != (own == seampb.MaxConditions) {
			t.Errorf("with %d of the caller's own: %v", own, err)
		}
	}
}
