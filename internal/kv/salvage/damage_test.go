package salvage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// badPages is stores whose ranges, one on each, cannot be exported.
type badPages map[uint64]uint64

func (badPages) Examine(requests []*Request) (responses []*Response, _ error) {
	for _, req := range requests {
		responses = append(responses, &Response{Sessions: make([]*Sessions, len(req.Parts))})
	}
	return responses, nil
}

func (bad badPages) Export(requests []*Request) (responses []*Response, _ error) {
	for _, req := range requests {
		response := &Response{File: "file"}
		if i := slices.IndexFunc(req.Parts, func(p *Part) bool { return p.Source.Range == bad[req.Store] }); i >= 0 {
			response = &Response{Unreadable: []*Source{req.Parts[i].Source}}
		}
		responses = append(responses, response)
	}
	return responses, nil
}

func TestDamagedReplicasArePassedOver(t *testing.T) {
	both := func(id uint64) *Survivor {
		return store(id, copyOf(rangeOf(1, "", "m", 5), 2), copyOf(rangeOf(2, "m", "", 5), 2))
	}
	result, err := Run([]*Survivor{both(1), both(2)}, badPages{1: 1, 2: 2})
	if got := summarize(result.Sources); err != nil || got != "-m SOUND s2 r1 @10; m- SOUND s1 r2 @10" || len(result.Unreadable) != 2 || len(result.Files) != 2 {
		t.Errorf("%s, with %v and %v: %v", got, result.Unreadable, result.Files, err)
	}
}

func TestDamageCostsOnlyWhatNoSurvivorCanRead(t *testing.T) {
	all := rangeOf(1, "", "", 5)
	short, long := func(id uint64) *Survivor { return store(id, copyOf(all, 2)) }, func(id uint64) *Survivor { return store(id, copyOf(all, 2, nil)).with(lends(1, 10, 11, 2)) }
	hole := func(store uint64, start, end string) *Source {
		return &Source{Store: store, Range: 1, Start: []byte(start), End: []byte(end)}
	}
	tail := &Source{Store: 1, Range: 1, Tail: true, Through: 10}
	needsPage := &Source{Store: 1, Range: 1, Tail: true, Through: 10, Holes: []*Hole{{Start: []byte("b"), End: []byte("c")}}}
	endingAt := func(id, index uint64) *Survivor {
		s := short(id)
		r := s.Replicas[0]
		r.Stages[0].Index, r.Committed, r.Usable, r.Last.Index = index, index, index, index
		return s
	}
	for name, c := range map[string]struct {
		survivors  []*Survivor
		unreadable []*Source
		want       string
	}{
		"holes apart":                {[]*Survivor{long(1), long(2)}, []*Source{hole(1, "b", "c"), hole(2, "m", "n")}, "-m SOUND s2 r1 @11; m-n SOUND s1 r1 @11; n- SOUND s2 r1 @11"},
		"holes that overlap":         {[]*Survivor{long(1), long(2)}, []*Source{hole(1, "b", "d"), hole(2, "c", "e")}, "-c SOUND s2 r1 @11; c-d NONE s0 r0 @0; d-e SOUND s1 r1 @11; e- SOUND s2 r1 @11"},
		"one survivor":               {[]*Survivor{long(1)}, []*Source{hole(1, "b", "c")}, "-b MINORITY s1 r1 @11; b-c NONE s0 r0 @0; c- MINORITY s1 r1 @11"},
		"the other is behind":        {[]*Survivor{long(1), short(2)}, []*Source{hole(1, "b", "c")}, "- SOUND s2 r1 @11"},
		"and cannot catch up":        {[]*Survivor{long(1), endingAt(2, 8)}, []*Source{hole(1, "b", "c")}, "-b SOUND s1 r1 @11; b-c MINORITY s2 r1 @8; c- SOUND s1 r1 @11"},
		"two others will do":         {[]*Survivor{long(1), short(2), short(3)}, []*Source{hole(1, "b", "c")}, "- SOUND s2 r1 @11"},
		"the logs differ":            {[]*Survivor{long(1), short(2), short(3)}, []*Source{hole(2, "", ""), hole(3, "m", "n"), hole(1, "b", "c")}, "-b SOUND s1 r1 @11; b-c SOUND s3 r1 @11; c- SOUND s1 r1 @11"},
		"a majority ends earlier":    {[]*Survivor{long(1), endingAt(2, 8), endingAt(3, 8)}, []*Source{hole(2, "", ""), hole(3, "m", "n"), hole(1, "b", "c")}, "-b SOUND s1 r1 @11; b-c MINORITY s3 r1 @8; c- SOUND s1 r1 @11"},
		"a tail needs the page":      {[]*Survivor{long(1)}, []*Source{tail}, "- MINORITY s1 r1 @10"},
		"another applies it":         {[]*Survivor{long(1), short(2)}, []*Source{tail}, "- SOUND s2 r1 @11"},
		"one that is further behind": {[]*Survivor{long(1), endingAt(2, 9)}, []*Source{tail}, "- SOUND s2 r1 @11"},
		"one that a deposed leader misled": {[]*Survivor{store(1, copyOf(all, 4, nil)).with(lends(1, 11, 11, 4)), store(2, copyOf(all, 3, nil, nil))},
			[]*Source{tail}, "- SOUND s2 r1 @11"},
		"and fails to":                {[]*Survivor{long(1), short(2)}, []*Source{tail, {Store: 2, Range: 1, Tail: true, Through: 10}}, "- MINORITY s1 r1 @10"},
		"an exact one comes first":    {[]*Survivor{long(1), endingAt(2, 9)}, []*Source{needsPage}, "- SOUND s2 r1 @11"},
		"only the page is lost":       {[]*Survivor{long(1), endingAt(2, 8)}, []*Source{needsPage}, "-b MINORITY s1 r1 @11; b-c MINORITY s2 r1 @8; c- MINORITY s1 r1 @11"},
		"the other is too far behind": {[]*Survivor{long(1), endingAt(2, 8)}, []*Source{tail}, "- MINORITY s1 r1 @10"},
		"the other has a later term":  {[]*Survivor{long(1), store(2, copyOf(all, 3, nil, nil))}, []*Source{tail}, "- SOUND s2 r1 @12"},
		"nothing replays":             {[]*Survivor{long(1)}, []*Source{tail, hole(1, "", "")}, "- NONE s0 r0 @0"},
	} {
		if got := summarize(Plan(c.survivors, c.unreadable)); got != c.want {
			t.Errorf("%s:\n got %s\nwant %s", name, got, c.want)
		}
	}
}

func TestSettingsOutliveTheFirstRange(t *testing.T) {
	having := func(id uint64, value string) *Survivor {
		return store(id, copyOf(rangeOf(2, "m", "", 5), 2)).with(func(s *Survivor) { s.System = []*seampb.SystemRecord{{Key: "settings", Value: []byte(value)}} })
	}
	result := Forecast([]*Survivor{having(1, "stale"), having(2, "new"), having(3, "new"), store(4)}, nil)
	if kept := result.Finishing("", nil).Manifest.System; result.First != nil || len(kept) != 1 || string(kept[0].Value) != "new" {
		t.Errorf("the files have %v", kept)
	}
}

func TestNoLogIsLentToANodeOfAnEarlierRelease(t *testing.T) {
	all := rangeOf(1, "", "", 5)
	old := store(2, copyOf(all, 2))
	old.Borrows = false
	tail := &Source{Store: 1, Range: 1, Tail: true, Through: 10}
	if got := summarize(Plan([]*Survivor{store(1, copyOf(all, 2, nil)).with(lends(1, 10, 11, 2)), old}, []*Source{tail})); got != "- MINORITY s1 r1 @10" {
		t.Errorf("the plan is %s", got)
	}
}

func TestBorrowedEntriesTakeThePlaceOfAReplicasOwn(t *testing.T) {
	var own []raftgroup.Entry
	for index := range uint64(4) {
		own = append(own, raftgroup.Entry{Position: rangestate.Position{Index: 11 + index, Term: 2}})
	}
	loan := &Loan{First: 13, Last: &wire.Position{Index: 15, Term: 3}}
	lent := []*Lent{{Loan: loan, Entries: []*Entry{{Index: 13, Term: 3}, {Index: 14, Term: 3}, {Index: 15, Term: 3}}}}
	got := ""
	for _, e := range (&Recipe{Through: 14, Loans: []*Loan{loan}}).Log(own, lent) {
		got += fmt.Sprintf("%d/%d ", e.Index, e.Term)
	}
	if got != "11/2 12/2 13/3 14/3 " {
		t.Errorf("the log is %s", got)
	}
}

// lends gives a store a stretch of one term.
func lends(rangeID, first, last, term uint64) func(*Survivor) {
	return func(s *Survivor) {
		s.Stretches = append(s.Stretches, &Stretch{Range: rangeID, Outline: []*Entry{{Index: first, Term: term}, {Index: last, Term: term}}})
	}
}

func TestStoresThatCannotOpenLendTheirLogsAndHaveNoVote(t *testing.T) {
	all := rangeOf(1, "", "", 5)
	broken := func(id uint64, replicas ...*Replica) *Survivor {
		return store(id, replicas...).with(func(s *Survivor) { s.Broken = "a bad log" })
	}
	expectPlan(t, "it may have lost more", "- MINORITY s3 r1 @10", broken(1, copyOf(all, 2)), store(3, copyOf(all, 2)))
	expectPlan(t, "two others agree", "- SOUND s2 r1 @10", broken(1, copyOf(all, 2)), store(2, copyOf(all, 2)), store(3, copyOf(all, 2)))
	expectPlan(t, "it has less to borrow", "- MINORITY s1 r1 @20", broken(1, copyOf(all, 2, nil)).with(lends(1, 9, 20, 2)), store(3, copyOf(all, 2)))
	gapped := broken(1).with(lends(1, 9, 12, 2)).with(lends(1, 14, 20, 2))
	expectPlan(t, "an entry is lost", "- MINORITY s3 r1 @12", gapped, store(3, copyOf(all, 2)))
	expectPlan(t, "another has it", "- MINORITY s3 r1 @20", gapped, broken(2).with(lends(1, 13, 13, 2)), store(3, copyOf(all, 2)))
	expectPlan(t, "a lost frame may have replaced entries", "- MINORITY s3 r1 @12", broken(1).with(lends(1, 9, 12, 2)).with(lends(1, 13, 20, 3)), store(3, copyOf(all, 2)))
}
