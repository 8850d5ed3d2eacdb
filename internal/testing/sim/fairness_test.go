//go:build !race

package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

var fairSeeds = flag.Int("fair-seeds", 24, "how many crowds to try for starvation")

// A market has no faults, and streams of requests that all want a few accounts. They are routed as a client would.
type market struct {
	*Cluster
	// The first teller has the spans, and whatever the others send back.
	tellers []*Coordinator
	limit   time.Duration
	serial  int
	open    int
	// longest is by the kind of request.
	longest map[string]time.Duration
	starved []string
}

// A trade is a kind of request. It has either a transaction or a plain request.
type trade struct {
	name  string
	txn   func(*market) *seampb.Txn
	plain func(*market) *seampb.Request
}

func (m *market) shop() string { return pick(m.Cluster, "c/1", "c/2", "c/3") }
func (m *market) fee() string  { return pick(m.Cluster, "f/1", "f/2") }
func (m *market) payer() string {
	return fmt.Sprint("a/", m.rnd.IntN(1000))
}

func (m *market) withLine(txn *seampb.Txn, account string, number seampb.Placeholder_Kind) *seampb.Txn {
	m.serial++
	txn.Then = append(txn.Then, lineOf(account, fmt.Sprint(m.serial), number, account))
	return txn
}

func reading(start, end string) *seampb.Step {
	return &seampb.Step{Kind: seampb.Step_READ, Key: []byte(start), End: []byte(end), WantValue: true}
}

// steadyTrades may come in streams, and rareTrades only now and then.
var steadyTrades = []trade{
	{name: "payment", txn: func(m *market) *seampb.Txn { return adding(m.payer(), m.shop(), m.fee()) }},
	{name: "fee", txn: func(m *market) *seampb.Txn { return adding(m.payer(), m.fee()) }},
	{name: "line", txn: func(m *market) *seampb.Txn {
		shop := m.shop()
		return m.withLine(adding(m.payer(), shop), shop, seampb.Placeholder_SEQUENCE)
	}},
	{name: "single add", plain: func(m *market) *seampb.Request {
		return &seampb.Request{Write: &seampb.Write{Key: []byte(m.shop()), Mutation: &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: 1}}}
	}},
}

var rareTrades = []trade{
	{name: "scan of the fees", txn: func(*market) *seampb.Txn { return &seampb.Txn{Then: []*seampb.Step{reading("f/", "f0")}} }},
	{name: "scan of the shops", txn: func(*market) *seampb.Txn { return &seampb.Txn{Then: []*seampb.Step{reading("c/", "c0")}} }},
	{name: "scan of both", txn: func(*market) *seampb.Txn {
		return &seampb.Txn{Then: []*seampb.Step{reading("c/", "c0"), reading("f/", "f0")}}
	}},
	{name: "scan with a fee", txn: func(m *market) *seampb.Txn {
		return &seampb.Txn{Then: []*seampb.Step{reading("a/1", "a/2"), addStep(m.fee(), 1)}}
	}},
	{name: "totals", txn: func(m *market) *seampb.Txn {
		txn := adding(m.shop(), m.fee())
		txn.Then[0].WantValue, txn.Then[1].WantValue = true, true
		return txn
	}},
	{name: "decline", txn: func(m *market) *seampb.Txn { return debit(m.fee(), 1<<30) }},
	{name: "lines of two shops", txn: func(m *market) *seampb.Txn {
		return m.withLine(m.withLine(adding("c/1", "c/3", m.fee()), "c/1", seampb.Placeholder_SEQUENCE), "c/3", seampb.Placeholder_SEQUENCE)
	}},
	{name: "dated line", txn: func(m *market) *seampb.Txn {
		shop := m.shop()
		return m.withLine(adding(shop, m.fee()), shop, seampb.Placeholder_COMMIT_TIME)
	}},
	{name: "get", plain: func(m *market) *seampb.Request { return &seampb.Request{Read: &seampb.Read{Key: []byte(m.fee())}} }},
	{name: "plain scan", plain: func(*market) *seampb.Request {
		return &seampb.Request{Read: &seampb.Read{Key: []byte("f/"), End: []byte("f0"), Shape: seampb.Read_SCAN}}
	}},
}

func (m *market) send(tr trade, then func()) {
	began := m.now
	m.open++
	done := func(r *seampb.Response) {
		m.open--
		if m.longest[tr.name] = max(m.longest[tr.name], m.now-began); r.Error != nil || m.now-began > m.limit {
			m.starved = append(m.starved, fmt.Sprintf("%s took %v: %s", tr.name, m.now-began, r.Error.GetMessage()))
		}
		then()
	}
	if tr.plain != nil {
		call := m.Do(tr.plain(m), m.limit, done)
		call.read, call.write = nil, nil // the oracle knows nothing of these transactions
		return
	}
	txn, teller := tr.txn(m), pick(m.Cluster, m.tellers...)
	if slices.ContainsFunc(txn.Then, func(s *seampb.Step) bool { return s.End != nil }) {
		teller = m.tellers[0]
	}
	teller.TransactUnjudged(txn, m.limit, func(r *seampb.Response) {
		if len(r.Error.GetContended()) > 0 {
			m.tellers[0].TransactUnjudged(txn, began+m.limit-m.now, done)
		} else {
			done(r)
		}
	})
}

func (m *market) stream(tr trade, gap, until time.Duration) {
	if m.now < until {
		m.send(tr, func() {})
		m.After(m.between(gap/2, 3*gap/2), func() { m.stream(tr, gap, until) })
	}
}

func (m *market) oneByOne(rest, until time.Duration) {
	if m.now < until {
		m.send(pick(m.Cluster, slices.Concat(rareTrades, steadyTrades)...), func() { m.After(rest, func() { m.oneByOne(rest, until) }) })
	}
}

// R33. With no fault, every request is served within so many trips, however busy its keys are, and however far apart the nodes.
func TestNobodyStarves(t *testing.T) {
	t.Parallel()
	const tripsAllowed = 400
	for seed := range uint64(*fairSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &market{Cluster: startStillFrom(seed+1, "a", "c", "c/3", "d", "f", "x"), longest: map[string]time.Duration{}}
			defer m.Close()
			m.LearnRoutes()
			link := []time.Duration{1, 10, 35, 100}[seed%4] * time.Millisecond
			for i := range []int{1, 3, 6}[seed/4%3] {
				co := m.NewCoordinator(fmt.Sprint("teller", i))
				co.Home, co.Shares, co.Yields, m.tellers = []byte("x"), seed/4%3 > 0, i > 0, append(m.tellers, co)
			}
			m.Pace.Link, m.limit = Delay{Usual: link}, max(tripsAllowed*link, time.Second)
			m.clients.patience = m.limit
			for _, co := range slices.Repeat(m.tellers, 3) { // so that all know the distance
				co.TransactUnjudged(adding("a/0", "c/1", "c/2", "c/3", "f/1", "f/2"), time.Minute, nil).Wait()
			}
			until := m.now + max(900*link, 1500*time.Millisecond)
			var streams []string
			for _, tr := range steadyTrades {
				if m.chance(0.7) {
					gap := pick[time.Duration](m.Cluster, 1, 1, 3) * link
					m.stream(tr, gap, until)
					streams = append(streams, fmt.Sprint(tr.name, " each ", gap))
				}
			}
			for range pick(m.Cluster, 1, 2) {
				m.oneByOne(20*link, until)
			}
			for (m.now < until || m.open > 0) && m.Err() == nil {
				m.RunFor(10 * link)
			}
			for _, name := range slices.Sorted(maps.Keys(m.longest)) {
				t.Logf("%s: %d trips", name, m.longest[name]/link)
			}
			if len(m.starved) > 0 || m.Err() != nil {
				t.Errorf("%d tellers, %v apart, with %q: %v, and %d starved: %q", len(m.tellers), link, streams, m.Err(), len(m.starved), m.starved[:min(len(m.starved), 3)])
			}
		})
	}
}

// R44. Payments release the account in every batch, and single adds then change its sequence number before the next.
func TestLineIsWrittenAmongSingleAddsAndPaymentsWithNone(t *testing.T) {
	t.Parallel()
	const link = 5 * time.Millisecond
	m := &market{Cluster: startStill("a", "c", "d", "x"), longest: map[string]time.Duration{}, limit: 150 * link}
	defer m.Close()
	m.LearnRoutes()
	m.tellers, m.Pace.Link, m.clients.patience = []*Coordinator{m.NewCoordinator("teller")}, Delay{Usual: link}, m.limit
	m.tellers[0].Home = []byte("x")
	payment, line, singleAdd, until := steadyTrades[0], steadyTrades[2], steadyTrades[3], m.now+2*m.limit
	m.stream(payment, link/8, until)
	m.stream(singleAdd, link/8, until)
	m.RunFor(40 * link)
	m.send(line, func() {})
	if m.RunFor(3 * m.limit); len(m.starved) > 0 || m.longest[line.name] == 0 || m.Err() != nil {
		t.Errorf("%q starved: %v", m.starved, m.Err())
	}
}

// A computed key is in a Commit three times, so one that is within every other limit can be too large for any range.
func TestCommitThatNoRangeWouldTakeIsRefused(t *testing.T) {
	t.Parallel()
	c := startStill("a", "z")
	defer c.Close()
	c.LearnRoutes()
	co, counter := c.NewCoordinator("X"), []byte("z")
	wide := func(delta string, total bool) *seampb.Step {
		return &seampb.Step{Kind: seampb.Step_ADD, Key: counter, Wide: &seampb.Wide{Delta: delta}, WantValue: total}
	}
	large := &seampb.Txn{RequestId: []byte("z/id"), Then: []*seampb.Step{wide("-170141183460469231731687303715884105728", true)}}
	for i := range 2 {
		read := &seampb.Step{Kind: seampb.Step_PUT, Key: fmt.Append(nil, "z/read", i), Value: make([]byte, 1<<20-1000)}
		co.TransactUnjudged(&seampb.Txn{Then: []*seampb.Step{read}}, time.Minute, nil).Wait()
		large.Then = append(large.Then, &seampb.Step{Key: read.Key, WantValue: true},
			&seampb.Step{Kind: seampb.Step_PUT, Key: fmt.Append(nil, "z/write", i), Value: make([]byte, 900_000)})
	}
	for i := range 255 {
		line := &seampb.Step{Kind: seampb.Step_PUT, Key: fmt.Appendf(nil, "z/%03d/%04070d", i, 0)}
		line.Placeholders = append([]*seampb.Placeholder{{Kind: seampb.Placeholder_SEQUENCE, Key: counter, Offset: uint32(len(line.Key)), InKey: true}},
			slices.Repeat([]*seampb.Placeholder{{Kind: seampb.Placeholder_BALANCE, Key: counter}}, 127)...)
		large.Then = append(large.Then, line)
	}
	if e := co.TransactUnjudged(large, 15*time.Second, nil).Wait().Error; e.GetCode() != seampb.Error_INVALID_ARGUMENT || !strings.Contains(e.Message, "together") {
		t.Errorf("it got %v", e)
	}
	next := co.TransactUnjudged(&seampb.Txn{Then: []*seampb.Step{wide("1", true)}}, time.Second, nil)
	if r := next.Wait(); r.Error != nil || next.Result.Branch.Steps[0].WideTotal != "1" || co.Stats().LostSessions > 0 || c.Err() != nil {
		t.Errorf("the next got %v and %v, after %d sessions were lost: %v", r, next.Result, co.Stats().LostSessions, c.Err())
	}
}
