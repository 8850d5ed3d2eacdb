package coordinator

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/zipf"
	"github.com/seamkv/seam/internal/txn/steps"
)

// granting is a cluster that keeps what it is sent, and grants every lock when it is told to answer.
type granting struct {
	ranges []*seampb.Descriptor
	sent   []sentStep
	now    time.Duration
	home   byte
	done   int

	sequencer Sequencer
}

type sentStep struct {
	*seampb.Write
	then func(*seampb.Response)
}

func newGranting(splits ...[]byte) *granting {
	g := &granting{now: time.Second}
	var start []byte
	for i, end := range append(splits, nil) {
		g.ranges, start = append(g.ranges, &seampb.Descriptor{Id: uint64(i + 1), Start: start, End: end}), end
	}
	return g
}

func (g *granting) Send(req *seampb.Request, _ Heard, then func(*seampb.Response)) {
	g.sent = append(g.sent, sentStep{req.Write, then})
}

func (g *granting) Range(key []byte) *seampb.Descriptor {
	i, found := slices.BinarySearchFunc(g.ranges, key, func(d *seampb.Descriptor, key []byte) int { return bytes.Compare(d.Start, key) })
	if !found {
		i--
	}
	return g.ranges[i]
}

func (g *granting) Home(_ []byte, moveOn bool) (uint64, []byte) {
	if moveOn {
		g.home++
	}
	return 1, []byte{g.home}
}

func (g *granting) Ticket(asked *seampb.Ticket, _ bool, then func(*seampb.Ticket)) {
	then(g.sequencer.Issue(asked, g.Now(), g.Random).Step.Ticket)
}

func (g *granting) Heard() Heard        { return nil }
func (g *granting) Leads([]byte) bool   { return true }
func (g *granting) Outranked() bool     { return false }
func (g *granting) Mono() time.Duration { return g.now }
func (g *granting) Now() int64          { return 1<<60 + int64(g.now) }
func (g *granting) Random() uint64      { return uint64(g.now) }
func (g *granting) Gone() bool          { return false }

func (g *granting) Done(t *Transaction) {
	if t.err == nil {
		g.done++
	}
}

// answers takes all that was sent, and returns what gives the coordinator the answers.
func (g *granting) answers() (deliver func()) {
	sent, responses := g.sent, make([]*seampb.Response, len(g.sent))
	g.sent, g.now = nil, g.now+time.Millisecond
	for i, w := range sent {
		of := g.Range(w.Key)
		reply := &seampb.StepReply{Start: of.Start, End: of.End, Memory: new(seampb.RequestMemory)}
		for l := range steps.Locks(w.Step.Locks) {
			grant := steps.Grant{Timestamp: g.Now()}
			if l.Flags&steps.WantsValue != 0 {
				grant.Modified, grant.Created, grant.Version, grant.Value = 1, 1, 1, []byte("10000")
			}
			reply.Grants = steps.AppendGrant(reply.Grants, &grant)
		}
		responses[i] = &seampb.Response{Timestamp: g.Now(), Step: reply}
	}
	return func() {
		for i, w := range sent {
			w.then(responses[i])
		}
	}
}

func (g *granting) submit(tb testing.TB, c *Coordinator, request *seampb.Txn) {
	t := &Transaction{Caller: g, Arrived: g.now, Deadline: g.now + time.Minute}
	if err := t.Plan(request); err != nil {
		tb.Fatal(err)
	}
	c.Submit(t)
}

func accountKey(n int64) []byte {
	return fmt.Appendf(nil, "transfers/0123456789abcdef/account/%09d", n)
}
func journalKey(n int) []byte {
	return fmt.Appendf(nil, "transfers/0123456789abcdef/journal/%04d/%012d", n%24, n)
}

func transfer(id int, from, to int64) *seampb.Txn {
	return &seampb.Txn{RequestId: journalKey(id), Then: []*seampb.Step{
		{Kind: seampb.Step_ADD, Key: accountKey(from), Delta: -1, Floor: new(int64)},
		{Kind: seampb.Step_ADD, Key: accountKey(to), Delta: 1},
		{Kind: seampb.Step_PUT, Key: journalKey(id), Value: make([]byte, 140)},
	}}
}

// BenchmarkRound times the coordinator's part in full rounds, in nanoseconds for a transfer. The ranges wait for "run" and "send".
func BenchmarkRound(b *testing.B) {
	var splits [][]byte
	for i := range 24 {
		splits = append(splits, accountKey(int64(i)*1e6/24), journalKey(i))
	}
	slices.SortFunc(splits, bytes.Compare)
	g, accounts, random := newGranting(splits...), zipf.New(1e6, 0.99, 1), rand.New(rand.NewPCG(1, 1))
	draw := func() int64 { return accounts.Ranked(accounts.Rank(random.Float64())) }
	took, last := map[string]time.Duration{}, time.Now()
	lap := func(phase string) { took[phase], last = took[phase]+time.Since(last), time.Now() }
	c, submitted, other := New(timed{g, lap}), 0, make([]byte, 64<<20)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for b.Loop() {
		for ; submitted < g.done+3*mostActive; submitted++ {
			g.submit(b, c, transfer(submitted, draw(), draw()))
		}
		runtime.GC()
		deliver, phase := g.answers(), "prepare"
		if c.session != nil && c.session.committing != nil {
			phase = "send"
		}
		for i := 0; i < len(other); i += 64 { // the rest of a node empties the processor's caches
			other[i]++
		}
		last = time.Now()
		deliver()
		lap("answers")
		c.Advance()
		lap(phase)
	}
	for phase, d := range took {
		b.ReportMetric(float64(d)/float64(max(g.done, 1)), phase+"-ns")
	}
}

// timed ends the phase "run" when a Commit is sent.
type timed struct {
	*granting
	lap func(phase string)
}

func (t timed) Send(req *seampb.Request, heard Heard, then func(*seampb.Response)) {
	if t.granting.Send(req, heard, then); req.Write.Step.Transactions > 0 {
		t.lap("run")
	}
}
