package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/seamkv/seam/api/seampb"
)

// world is a Cluster and a Caller. It takes every letter to begin a range, and answers at once.
type world struct {
	// answers has the answer to some steps, by their text. All others succeed.
	answers map[string]func() (*seampb.Response, error)
	sent    []string
	last    map[string]*seampb.Write
	now     time.Duration
	timers  []func()
	nonce   uint64
	result  *seampb.TxnResult
	err     error
}

func (w *world) Send(step *seampb.Write, then func(*seampb.Response, error)) {
	text := fmt.Sprintf("%s %s", strings.ToLower(step.Txn.Kind.String()), step.Key)
	if step.Txn.Kind == seampb.TxnCommand_RESOLVE && step.Txn.Outcome == nil {
		text = "abort " + string(step.Key)
	}
	if w.sent = append(w.sent, text); w.last != nil {
		w.last[text] = step
	}
	if answer := w.answers[text]; answer != nil {
		delete(w.answers, text)
		then(answer())
		return
	}
	outcome := &seampb.Outcome{Timestamp: 1}
	outcome.Merge(step.Txn.Outcome)
	then(&seampb.Response{Txn: &seampb.TxnReply{Outcome: outcome}}, nil)
}

func (w *world) Pass(step *seampb.Write, _ Heard, then func(*seampb.Response, error)) {
	w.Send(step, then)
}

func (w *world) Heard() Heard { return nil }

func (w *world) Range(key []byte) *seampb.Descriptor {
	return &seampb.Descriptor{Id: uint64(key[0]), Start: key[:1], End: []byte{key[0] + 1}}
}

func (w *world) After(_ time.Duration, fn func())         { w.timers = append(w.timers, fn) }
func (w *world) Now() int64                               { return 1 }
func (w *world) Mono() time.Duration                      { return w.now }
func (w *world) Expired() error                           { return nil }
func (w *world) Done(result *seampb.TxnResult, err error) { w.result, w.err = result, err }

func (w *world) Random() uint64 {
	w.nonce++
	return w.nonce
}

func parse(t *testing.T, text string) *seampb.Txn {
	txn := new(seampb.Txn)
	if err := prototext.Unmarshal([]byte(text), txn); err != nil {
		t.Fatal(err)
	}
	return txn
}

func (w *world) run(co *Coordinator, txn *seampb.Txn) string {
	w.sent = nil
	for co.Run(txn, w); len(w.timers) > 0; w.timers = w.timers[1:] {
		w.timers[0]()
	}
	return strings.Join(w.sent, ", ")
}

func expect(t *testing.T, text, step string, answer *seampb.Response, err error, want string) *world {
	t.Helper()
	w := &world{answers: map[string]func() (*seampb.Response, error){step: func() (*seampb.Response, error) { return answer, err }}}
	if got := w.run(New(w), parse(t, text)); got != want {
		t.Errorf("sent %s\nwant %s", got, want)
	}
	return w
}

const transfer = `then {kind: ADD key: "b" delta: -1} then {kind: ADD key: "a" delta: 1} then {kind: PUT key: "c"}`

func status(s seampb.TxnReply_Status) *seampb.Response {
	return &seampb.Response{Txn: &seampb.TxnReply{Status: s}}
}

func TestSteps(t *testing.T) {
	expect(t, transfer, "", nil, nil, "prepare a, prepare c, commit b, resolve a, resolve c, close b")
	expect(t, `then {kind: PUT key: "a1"} then {kind: DELETE key: "a2" end: "a3"} request_id: "a4"`, "", nil, nil, "commit a1")
	expect(t, `then {kind: PUT key: "b"} then {key: "a1" end: "c1"}`, "", nil, nil,
		"prepare a1, prepare b, prepare c, commit b, resolve a1, resolve b, resolve c, close b")
	expect(t, transfer, "commit b", status(seampb.TxnReply_BARRED), nil,
		"prepare a, prepare c, commit b, abort a, abort c, prepare a, prepare c, commit b, resolve a, resolve c, close b")
	expect(t, transfer, "prepare c", nil, errors.New("no majority"), "prepare a, prepare c, abort a, abort c")
}

func TestAnAttemptInDoubtIsLeftToItsHome(t *testing.T) {
	if w := expect(t, transfer, "commit b", nil, ErrUnknownOutcome, "prepare a, prepare c, commit b"); w.err != ErrUnknownOutcome {
		t.Error(w.err)
	}
}

func TestADecisionIsClosedOnlyWhenAllIsResolved(t *testing.T) {
	expect(t, transfer, "resolve a", nil, errors.New("no majority"), "prepare a, prepare c, commit b, resolve a, resolve c")
	expect(t, `then {kind: PUT key: "b"} then {kind: PUT key: "a1"} then {kind: PUT key: "a3"}`, "resolve a1", &seampb.Response{Resume: []byte("a2")}, nil,
		"prepare a1, commit b, resolve a1, resolve a3, close b")
}

func TestTheHottestKeyIsTheHome(t *testing.T) {
	w := new(world)
	co := New(w)
	for i := range 8 * heatSlots { // so that some keys have the house's slot
		steps := []*seampb.Step{{Kind: seampb.Step_ADD, Key: fmt.Appendf(nil, "%c%d", "az"[i%2], i)}, {Kind: seampb.Step_ADD, Key: []byte("house")}}
		if sent := w.run(co, &seampb.Txn{Then: steps}); i > heatNoise && !strings.Contains(sent, "commit house") {
			t.Fatalf("sent %s", sent)
		}
	}
}

func TestWhatIsInvalid(t *testing.T) {
	puts := func(n int) (text string) {
		for i := range n {
			text += fmt.Sprintf(`then {kind: PUT key: "k%d"}`, i)
		}
		return text
	}
	for text, want := range map[string]string{
		puts(MaxLegs) + `request_id: "x"`:                                           "",
		puts(MaxLegs + 1):                                                           "too many legs",
		puts(1) + `then {kind: ADD key: "k0"}`:                                      "written twice",
		puts(1) + `then {kind: DELETE key: "j" end: "l"}`:                           "written twice",
		puts(1) + `then {kind: NESTED nested {otherwise {kind: DELETE key: "k0"}}}`: "written twice",
		puts(1) + `otherwise {kind: PUT key: "k0"}`:                                 "",
		`then {kind: DELETE key: "k"} then {kind: DELETE key: "j" end: "l"}`:        "",
		`then {kind: PUT}`:                                                          "the key is empty",
		`then {key: "b" end: "a"}`:                                                  "reversed",
		`then {kind: PUT key: "a" end: "b"}`:                                        "only a read or a delete",
		`then {kind: PUT key: "a" floor: 0}`:                                        "only an add",
		`checks {key: "a"}`:                                                         "no condition",
		`then {kind: NESTED}`:                                                       "missing",
		`then {kind: NESTED nested {request_id: "x"}}`:                              "no request ID",
		`date: 5`: "needs a request ID",
	} {
		w := new(world)
		sent := w.run(New(w), parse(t, text))
		if want == "" && w.err != nil || want != "" && (!errors.Is(w.err, ErrInvalid) || !strings.Contains(w.err.Error(), want) || sent != "") {
			t.Errorf("%.80s: got %v, want %q", text, w.err, want)
		}
	}
}

func TestDifferentTransactionsHaveDifferentFingerprints(t *testing.T) {
	var seen []uint64
	for _, text := range []string{
		`then {key: "a"}`, `otherwise {key: "a"}`, `then {key: "b"}`, `then {key: "a" end: ""}`, `then {key: "a" want_value: true}`,
		`then {kind: ADD key: "a"}`, `then {kind: ADD key: "a" floor: 0}`, `then {kind: ADD key: "a" delta: 1}`, `then {kind: PUT key: "a" value: "1"}`,
		`checks {key: "a" condition {}}`, `checks {key: "a" condition {number: 1}}`, `then {kind: NESTED nested {}}`, `then {kind: NESTED nested {then {key: "a"}}}`,
	} {
		fingerprint := fingerprintOf(parse(t, text))
		if slices.Contains(seen, fingerprint) {
			t.Errorf("%s has the fingerprint of another", text)
		}
		seen = append(seen, fingerprint)
	}
}

func TestASlowCoordinatorAsksForPatience(t *testing.T) {
	w := &world{last: map[string]*seampb.Write{}}
	w.answers = map[string]func() (*seampb.Response, error){"commit b": func() (*seampb.Response, error) {
		w.now += time.Second
		return status(seampb.TxnReply_BARRED), nil
	}}
	if w.run(New(w), parse(t, transfer)); time.Duration(w.last["prepare a"].Txn.Patience) != 2*usualPatience {
		t.Errorf("the second attempt sent %v", w.last["prepare a"])
	}
}

func TestACloseRidesOnTheNextCommit(t *testing.T) {
	w := &world{last: map[string]*seampb.Write{}}
	co := New(w)
	co.Run(parse(t, transfer), w)
	first := w.last["commit b"]
	co.Run(parse(t, transfer), w)
	if c := w.last["commit b"].Txn; len(c.Closed) != 1 || c.Closed[0].Nonce != first.Nonce || !c.Unrepeated {
		t.Errorf("the second Commit is %v", c)
	}
}

// stalled is a world in which no step is answered until the test says so.
type stalled struct {
	world
	steps   []*seampb.Write
	waiting []func(*seampb.Response, error)
}

func (s *stalled) Send(step *seampb.Write, then func(*seampb.Response, error)) {
	s.steps, s.waiting = append(s.steps, step), append(s.waiting, then)
}

func (s *stalled) Pass(step *seampb.Write, _ Heard, then func(*seampb.Response, error)) {
	s.Send(step, then)
}

func TestTheWindowQueuesTransactionsBeforeTheyHoldAnything(t *testing.T) {
	s := new(stalled)
	co, started := New(s), func(want int) {
		t.Helper()
		if len(s.waiting) != want {
			t.Fatalf("%d have started, want %d", len(s.waiting), want)
		}
	}
	for range 3 * minWindow {
		co.Run(parse(t, `then {kind: PUT key: "a"}`), s)
	}
	started(minWindow)
	s.waiting[0](&seampb.Response{Txn: &seampb.TxnReply{Outcome: &seampb.Outcome{Timestamp: 1}}}, nil)
	started(minWindow + 1)
	for range 2 { // those that are stuck stop counting
		s.now += 2 * queueTime
		s.timers[len(s.timers)-1]()
	}
	started(2*minWindow + 1)
}

// impatient is a caller that has given up.
type impatient struct{ stalled }

func (*impatient) Expired() error { return context.DeadlineExceeded }

func TestQueuedTransactionEndsWithItsCallersPatience(t *testing.T) {
	s, gone := new(stalled), new(impatient)
	co := New(s)
	for i := range 20 * minWindow {
		if co.Run(parse(t, `then {kind: PUT key: "a"}`), s); i == 10*minWindow {
			co.Run(parse(t, `then {kind: PUT key: "a"}`), gone)
		}
	}
	s.now += queueTime
	if s.timers[len(s.timers)-1](); gone.err == nil {
		t.Error("it is still in the middle of the queue")
	}
}

// outage is a world in which the range of "a" answers nothing until it is back.
type outage struct {
	stalled
	back bool
}

func (o *outage) Send(step *seampb.Write, then func(*seampb.Response, error)) {
	if step.Key[0] == 'a' && !o.back {
		o.stalled.Send(step, then)
	} else {
		o.world.Send(step, then)
	}
}

func (o *outage) Pass(step *seampb.Write, _ Heard, then func(*seampb.Response, error)) {
	o.Send(step, then)
}

// pass lets some periods go by, with the timers that they find set.
func (o *outage) pass(periods int, each func()) {
	for range periods {
		o.now += 2 * queueTime
		each()
		timers := o.timers
		o.timers = nil
		for _, fn := range timers {
			fn()
		}
	}
}

func TestTransactionsWaitInTheClientForASilentRange(t *testing.T) {
	o := new(outage)
	co := New(o)
	doomed, other := parse(t, `then {kind: PUT key: "a"} then {kind: PUT key: "j"}`), parse(t, `then {kind: PUT key: "j2"}`)
	count := func(text string) int { return strings.Count(strings.Join(o.sent, ", ")+",", text+",") }
	const periods, each = 50, 100
	o.pass(periods, func() {
		for range each {
			co.Run(doomed, o)
			co.Run(other, o)
		}
	})
	if held, others := count("prepare j"), count("commit j2"); held > minWindow || others != periods*each {
		t.Fatalf("%d took holds for a home that is away, and %d others got through", held, others)
	}

	// The range answers its probe, but is too busy for more.
	before := len(o.waiting)
	o.waiting[slices.IndexFunc(o.steps, func(w *seampb.Write) bool { return w.Txn.Kind == seampb.TxnCommand_CLOSE })](new(seampb.Response), nil)
	if o.pass(3, func() {}); len(o.waiting)-before > 2*leastWindow {
		t.Errorf("%d more were sent at once", len(o.waiting)-before)
	}
	o.back = true
	for _, answer := range o.waiting[before:] {
		answer(&seampb.Response{Txn: &seampb.TxnReply{Outcome: &seampb.Outcome{Timestamp: 1}}}, nil)
	}
	if o.pass(periods, func() {}); count("prepare j") != periods*each {
		t.Errorf("%d of %d were started once the range was back", count("prepare j"), periods*each)
	}
}

// staleRoutes is an outage whose client takes every key to be in one range, until it has learned better.
type staleRoutes struct {
	outage
	learned bool
}

func (s *staleRoutes) Range(key []byte) *seampb.Descriptor {
	if !s.learned {
		return &seampb.Descriptor{Id: '0'}
	}
	d := s.outage.Range(key)
	d.Generation = 1
	return d
}

func TestSilenceIsNotBlamedOnTheRangeThatAStaleRouteNamed(t *testing.T) {
	s := new(staleRoutes)
	co := New(s)
	co.Run(parse(t, `then {kind: PUT key: "a"}`), s)
	s.pass(5, func() { co.Run(parse(t, `then {kind: PUT key: "j"}`), s) })
	co.Run(parse(t, `then {kind: PUT key: "j2"}`), s)
	s.learned = true
	s.pass(5, func() {})
	co.Run(parse(t, `then {kind: PUT key: "0"}`), s)
	for _, want := range []string{"commit j2", "commit 0"} {
		if !slices.Contains(s.sent, want) {
			t.Errorf("%q waits for a range that it does not need", want)
		}
	}
}
