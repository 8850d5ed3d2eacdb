package inquiry

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// route parses "a-m 3 ABd": a span, a generation, and a letter for each member, which
// is small for a learner. The range's ID is its first key's, or 1.
func route(text string) *seampb.Route {
	var span, members string
	d := &seampb.Descriptor{Id: 1}
	fmt.Sscan(text, &span, &d.Generation, &members)
	start, end, _ := strings.Cut(span, "-")
	if d.Start, d.End = []byte(start), []byte(end); start != "" {
		d.Id = uint64(start[0])
	}
	for _, letter := range members {
		d.NextReplica++
		d.Members = append(d.Members, &seampb.Member{Store: uint64(letter &^ ' '), Replica: d.NextReplica, Learner: letter >= 'a'})
	}
	if len(members) == 5 {
		d.Replicas = 5
	}
	return &seampb.Route{Range: d}
}

func confirmed(behind uint64, routes ...string) *Tiling {
	t := NewTiling()
	for _, text := range routes {
		t.Take(&seampb.Response{Replica: &seampb.ReplicaInfo{Route: route(text), Behind: []uint64{behind}}})
	}
	return t
}

func disputed(text string) *Tiling {
	t := NewTiling()
	t.Take(&seampb.Response{Replica: &seampb.ReplicaInfo{Route: route(text), Disputed: true}})
	return t
}

// canvass has stores A to F, of which those named answer, each with its replicas of the ranges.
func canvass(answering string, routes ...string) *Canvass {
	c := &Canvass{Answers: map[uint64]*seampb.InspectResponse{}}
	for _, letter := range "ABCDEF" {
		c.Nodes = append(c.Nodes, &seampb.NodeStatus{Store: uint64(letter), Addr: string(letter)})
	}
	for _, letter := range answering {
		c.Answers[uint64(letter)] = &seampb.InspectResponse{Store: uint64(letter)}
		for _, text := range routes {
			if route(text).Range.OnStore(uint64(letter)) != nil {
				c.hold(uint64(letter), text)
			}
		}
	}
	return c
}

func TestSilentStoreIsRetiredOnlyOnceAllThatRunKnowItIsLeaving(t *testing.T) {
	c := canvass("ABC")
	expect := func(want string) {
		t.Helper()
		if got := fmt.Sprint(AllKnowLeaving('F', c)); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	for _, n := range c.Nodes {
		n.State = seampb.NodeStatus_DEAD // to an endpoint that is cut off
	}
	for _, answer := range c.Answers {
		expect("has not heard")
		answer.Departing = []uint64{'E', 'F'}
	}
	expect("<nil>")
	c.Nodes[5].State = seampb.NodeStatus_LIVE
	expect("is running, but does not answer")
}

func (c *Canvass) hold(store uint64, text string) *Canvass {
	c.Answers[store].Replicas = append(c.Answers[store].Replicas, &seampb.ReplicaInfo{Route: route(text), State: "live"})
	return c
}

func (c *Canvass) hinted(text string) *Canvass {
	c.Hints = append(c.Hints, route(text))
	return c
}

func (c *Canvass) but(store uint64, edit func(*seampb.InspectResponse)) *Canvass {
	edit(c.Answers[store])
	return c
}

func writesOff(store uint64) func(*seampb.InspectResponse) {
	return func(r *seampb.InspectResponse) { r.WrittenOff = []uint64{store} }
}

func logs(changes uint32) func(*seampb.InspectResponse) {
	return func(r *seampb.InspectResponse) { r.Replicas[0].LoggedMemberChanges = changes }
}

func logsMove(to string) func(*seampb.InspectResponse) {
	return func(r *seampb.InspectResponse) {
		r.Replicas[0].LoggedMemberChanges, r.Replicas[0].LoggedRange = 1, route(to).Range
	}
}

func is(store uint64) func(uint64) bool { return func(other uint64) bool { return other == store } }

func knowsGone(r *seampb.InspectResponse) { r.Gone = []uint64{'A'} }

func callOff(c *Canvass) error { _, err := MayCallOff('A', c); return err }

func rebooted(r *seampb.InspectResponse) { r.Replicas[0].Unrecorded = true }

func TestDecisions(t *testing.T) {
	drains, leaves := func(r *seampb.InspectResponse) { r.Draining = true }, func(r *seampb.InspectResponse) { r.Leaving = true }
	whole, ofFive := confirmed(0, "-m 2 ABC", "m- 2 BCD"), confirmed(0, "-m 2 ABC", "m- 2 ABCDE")
	for name, c := range map[string]struct {
		err     error
		refusal string
	}{
		"stop one of three":        {MayStop('A', []keys.Span{{}}, whole, canvass("ABCD")), ""},
		"stop the second":          {MayStop('A', []keys.Span{{}}, confirmed('C', "- 1 ABC"), canvass("AB")), "as C is down or behind"},
		"stop one with no replica": {MayStop('D', []keys.Span{{}}, confirmed('C', "- 1 ABC"), canvass("ABD")), ""},
		"stop two at once":         {MayStop('A', []keys.Span{{}}, whole, canvass("ABCD").but('B', drains)), "B, which has been drained too"},
		"stop two that share none": {MayStop('A', []keys.Span{{}}, whole, canvass("ABCD").but('D', drains)), ""},
		"stop across a gap":        {MayStop('A', []keys.Span{{}}, confirmed(0, "m- 2 BCD"), canvass("ABCD")), `holds ["", "m")`},

		"leave with a spare":      {MayLeave('A', whole, canvass("ABCD")), ""},
		"leave with a dead spare": {MayLeave('A', whole, canvass("ABC")), "only 2 working nodes"},
		"leave two at once":       {MayLeave('A', whole, canvass("ABCD").but('B', leaves)), "only 2 working nodes"},
		"leave while down":        {MayLeave('A', whole, canvass("BC")), ""},
		"leave one of five":       {MayLeave('A', ofFive, canvass("ABCDE")), "only 4 working nodes would be left for ranges of 5"},
		"leave one of six":        {MayLeave('A', ofFive, canvass("ABCDEF")), ""},
		"leave across a gap":      {MayLeave('A', NewTiling(), canvass("BCDE")), "no range has confirmed"},

		"retire":              {MayRetire('E', whole), ""},
		"retire a learner":    {MayRetire('E', confirmed(0, "- 2 ABCe")), "still has a replica"},
		"retire across a gap": {MayRetire('A', confirmed(0, "m- 2 BCD")), "no range has confirmed"},

		"dropped":                    {AllDropped('A', confirmed(0, "- 3 BC"), canvass("BC", "- 3 BC")), ""},
		"not dropped":                {AllDropped('A', whole, canvass("BCD")), "range 1 still has a replica"},
		"dropped by the leader only": {AllDropped('A', confirmed(0, "- 3 BC"), canvass("BC").hold('B', "- 3 BC").hold('C', "- 2 ABC")), "C has not heard"},
		"dropped beside an ex-voter": {AllDropped('A', confirmed(0, "- 3 BC"), canvass("BCD", "- 3 BC").hold('D', "- 1 ABD")), ""},

		"disown":              {MayDisown('E', whole), ""},
		"disown a learner":    {MayDisown('E', confirmed(0, "- 2 ABCe")), "still has a replica"},
		"disown in a dispute": {MayDisown('E', disputed("- 2 ABC")), "is disputed"},

		"force one of three":          {MayDeclareGone('A', canvass("BC", "- 1 ABC")), ""},
		"force one that runs":         {MayDeclareGone('A', canvass("ABC", "- 1 ABC")), "is running"},
		"force one of two that sleep": {MayDeclareGone('A', canvass("C", "- 1 ABC")), "as B is down, gone"},
		"force two at once":           {MayDeclareGone('A', canvass("BC", "- 1 ABC").but('C', writesOff('B'))), "as B is down, gone"},
		"force across a gap":          {MayDeclareGone('A', canvass("DEF", "-m 2 ABC", "m- 2 DEF")), `where ["", "m") is kept`},
		"force on an old descriptor":  {MayDeclareGone('A', canvass("DE").hold('D', "- 1 BCD")), "may have moved to A"},
		"force on the newest":         {MayDeclareGone('A', canvass("CD", "- 9 ABD").hold('C', "- 1 ACD")), "as B is down, gone"},
		"force past a split":          {MayDeclareGone('D', canvass("AB", "-m 3 ABC").hinted("- 1 ABC")), "may have moved to D"},
		"force past a move":           {MayDeclareGone('D', canvass("ABC").hold('C', "- 1 ABC")), "may have moved to D"},
		"force amid a split":          {MayDeclareGone('A', canvass("BC").hold('B', "-m 2 ABC").hold('B', "m- 2 ABC").hold('C', "- 1 ABC")), ""},
		"force before a promotion":    {MayDeclareGone('A', canvass("BC", "- 2 ABCd").but('B', writesOff('D'))), "changing its members"},
		"force beside a reboot":       {MayDeclareGone('A', canvass("BC", "- 1 ABC").but('B', rebooted)), "as B has restarted"},
		"force during a refill":       {MayDeclareGone('A', canvass("BCD", "- 2 ABCd").but('B', rebooted)), "seam salvage"},
		"force beside a late one":     {MayDeclareGone('A', canvass("BC").hold('B', "-m 2 ABC").hold('B', "m- 2 ABC").hold('C', "- 1 ABC").but('C', rebooted)), "as C has restarted"},
		"force a learner":             {MayDeclareGone('D', canvass("ABC", "- 2 ABCd").but('B', rebooted)), ""},
		"force one of five":           {MayDeclareGone('A', canvass("BCDE", "- 1 ABCDE").but('B', rebooted).but('C', rebooted)), ""},
		"force two of five":           {MayDeclareGone('A', canvass("CDE", "- 1 ABCDE").but('C', writesOff('B'))), ""},
		"force two amid a shrinking":  {MayDeclareGone('A', canvass("CDE", "- 1 ABCDE").but('C', writesOff('B')).but('D', logs(1))), "changing its members"},
		"force amid a change":         {MayDeclareGone('A', canvass("BC", "- 1 ABC").but('B', logs(1))), ""},
		"force during a replay":       {MayDeclareGone('D', canvass("AB", "- 1 ABC").but('B', logs(2))), "may have moved to D"},
		"force a second voter":        {MayDeclareGone('B', canvass("A", "- 2 Ab").but('A', logs(1))), "no majority without B"},

		"force amid a safe move":                {MayDeclareGone('A', canvass("BCD", "- 2 ABCd").but('B', logsMove("- 3 ABD"))), ""},
		"force amid a move to one that is down": {MayDeclareGone('A', canvass("BC", "- 2 ABCd").but('B', logsMove("- 3 ABD"))), "changing its members"},
		"force a learner that may vote":         {MayDeclareGone('D', canvass("AB", "- 2 ABCd").but('B', logsMove("- 3 ACD"))), "changing its members"},

		"call off beside a silent node": {callOff(canvass("AB", "- 1 ABC").but('B', writesOff('A'))), ""},
		"call off one that is recorded": {callOff(canvass("ABCD", "- 1 ABC").but('D', knowsGone)), "D has recorded that A is gone"},
		"call off in a minority":        {callOff(canvass("AD", "- 1 ABC")), "do not answer"},

		"give up one of three":      {MayGiveUp('A', []keys.Span{{}}, whole, is(0)), ""},
		"give up beside a late one": {MayGiveUp('A', []keys.Span{{}}, confirmed('C', "- 1 ABC"), is(0)), "down or behind"},
		"give up after another":     {MayGiveUp('B', []keys.Span{{}}, confirmed(0, "- 1 ABC"), is('A')), "down or behind"},
		"give up to a successor":    {MayGiveUp(0, []keys.Span{{}}, confirmed('C', "- 1 ABC"), is(0)), ""},
		"give up across a gap":      {MayGiveUp('A', []keys.Span{{}}, confirmed(0, "m- 2 BCD"), is(0)), "no range has confirmed"},
		"give up beside a gap":      {MayGiveUp('A', []keys.Span{{Start: []byte("m")}}, confirmed(0, "m- 2 ABC"), is(0)), ""},

		"caught up":                {HasCaughtUp('A', keys.Span{}, confirmed('C', "- 1 ABC")), ""},
		"not caught up":            {HasCaughtUp('C', keys.Span{}, confirmed('C', "- 1 ABC")), "yet to catch up"},
		"whole":                    {IsWhole(keys.Span{}, 4, whole), ""},
		"whole on two stores":      {IsWhole(keys.Span{}, 2, confirmed(0, "- 1 AB")), ""},
		"whole but for a voter":    {IsWhole(keys.Span{}, 3, confirmed(0, "- 1 ABc")), "full set"},
		"whole but for a late one": {IsWhole(keys.Span{}, 3, confirmed('C', "- 1 ABCd")), "full set"},

		"replicated":           {whole.Replicated(keys.Span{Start: []byte("m")}, 'A'), ""},
		"replicated but there": {whole.Replicated(keys.Span{}, 'A'), "only 2 replicas"},
		"replicated but late":  {confirmed('C', "- 1 ABCd").Replicated(keys.Span{}, 0), "only 2 replicas"},
	} {
		if (c.err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(c.err), c.refusal) {
			t.Errorf("%s: got %v, want %q", name, c.err, c.refusal)
		}
	}
}

func TestOnlyASoleVoterThatTrustsItsDiskAwaitsAStoreInVain(t *testing.T) {
	const self, other = 1, 2
	alone := []*seampb.Member{{Store: self}}
	for name, c := range map[string]struct {
		end        string
		members    []*seampb.Member
		waitingFor []uint64
		want       bool
	}{
		"it waits for the other alone": {"", alone, []uint64{other}, true},
		"it has yet to wait":           {"", alone, nil, false},
		"it doubts its disk":           {"", alone, []uint64{other, self}, false},
		"some keys are elsewhere":      {"m", alone, []uint64{other}, false},
		"a third store votes":          {"", append(alone, &seampb.Member{Store: 3}), []uint64{other}, false},
		"the other is a learner":       {"", append(alone, &seampb.Member{Store: other, Learner: true}), []uint64{other}, false},
	} {
		route := &seampb.Route{Range: &seampb.Descriptor{Id: 1, End: []byte(c.end), Members: c.members}}
		answer := &seampb.InspectResponse{Store: self, Replicas: []*seampb.ReplicaInfo{{Route: route, WaitingFor: c.waitingFor}}}
		if got := AwaitsInVain(answer, other); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestARangeThatDoesNotAnswerHoldsUpOnlyTheRemovalOfThoseThatMayBeInIt(t *testing.T) {
	routesOf := func(t *Tiling) []*seampb.Route { return t.table.Span(keys.Span{}, 0) }
	lost, empty := routesOf(confirmed(0, "-m 2 ABC")), &seampb.InspectResponse{Store: 'E'}
	healthy := routesOf(confirmed(0, "m- 2 BCD"))
	for name, c := range map[string]struct {
		answer *seampb.InspectResponse
		hints  []*seampb.Route
		may    bool
	}{
		"a bystander":          {empty, slices.Concat(lost, healthy), true},
		"it does not answer":   {nil, slices.Concat(lost, healthy), false},
		"the hints lack it":    {empty, healthy, false},
		"the hints name it":    {empty, slices.Concat(routesOf(confirmed(0, "-m 2 ABE")), healthy), false},
		"it holds an old copy": {&seampb.InspectResponse{Store: 'E', Replicas: []*seampb.ReplicaInfo{{Route: lost[0]}}}, slices.Concat(lost, healthy), false},
	} {
		tiling := confirmed(0, "m- 2 BCD")
		if tiling.Excuse('E', c.answer, c.hints); (MayRetire('E', tiling) == nil) != c.may {
			t.Errorf("%s: got %v", name, MayRetire('E', tiling))
		}
	}
}

func TestNodeMayLeaveFiveIfNobodyAskedForSoManyReplicas(t *testing.T) {
	home, c := confirmed(0, "-m 2 ABC", "m- 2 ABCDE"), canvass("ABCDE")
	ranges, _ := home.all()
	ranges[1].Route.Range.Replicas = 5
	for _, c.FivesMayShrink = range []bool{false, true} {
		if err := MayLeave('A', home, c); (err == nil) != c.FivesMayShrink {
			t.Errorf("if the range may shrink is %t: %v", c.FivesMayShrink, err)
		}
	}
}
