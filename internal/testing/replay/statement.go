package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/checker"
)

// Statements have keys of their own. Several may share a timestamp, so only their entries tell their order.
const (
	statementPrefix = "statement/"
	statementsEnd   = "statement0"
	// neverOpened is an account that every add requires to exist.
	neverOpened = statementPrefix + "never-opened"
)

// A posting is a transaction of adds, with an entry of its commit time and of each add's sequence and balance.
type posting struct {
	// entry is that entry's key, and the request ID.
	entry string
	adds  []add
	// lines has each account's statement get a line by its sequence number, and stamped has one shared by all get a line by the commit time.
	lines, stamped bool
	// ceiling bounds its credits, and deadline its commit time, unless they are 0.
	ceiling, deadline int64
	// answers are those of its calls that got one. If any other left a doubt, it may have happened all the same.
	answers []outcome
	doubt   bool
}

type add struct {
	account          string
	delta            int64
	floor, mustExist bool
}

// An outcome is a commit or a decline. Its ts is 0 if the answer gave none.
type outcome struct {
	ts      int64
	decline string
}

func absentAt(leg int) string { return fmt.Sprintf("leg %d is absent", leg) }

func shortAt(leg int, total int64) string { return fmt.Sprintf("leg %d has only %d", leg, total) }

func fullAt(leg int, total int64) string { return fmt.Sprintf("leg %d has already %d", leg, total) }

const (
	tooLate     = "too late"
	stampPrefix = statementPrefix + "entry/10/at/"
)

func linePrefix(account string) string { return account + "/line/" }

// accounts returns those that get a line.
func (p *posting) accounts() (list []string) {
	for _, a := range p.adds {
		if p.lines && !slices.Contains(list, a.account) {
			list = append(list, a.account)
		}
	}
	return list
}

func (p *posting) bounds(a add) bool { return p.ceiling != 0 && a.delta > 0 }

func (p *posting) String() string {
	return fmt.Sprintf("%s %+v up to %d before %d, answered %v", p.entry, p.adds, p.ceiling, p.deadline, p.answers)
}

// post sends a few postings at once, so that they share a batch.
func (c caller) post() {
	var wg sync.WaitGroup
	for range 1 + c.IntN(4) {
		wg.Go(c.newCaller(c.Uint64()).postOne)
	}
	wg.Wait()
}

func (c caller) postOne() {
	o := c.newOp(commit, "statement")
	p := &posting{entry: fmt.Sprintf("%sentry/%02d/%d", statementPrefix, c.IntN(20), o.id)}
	for range 1 + c.IntN(4) {
		// Accounts sort among the entries, and so come to lie in different ranges.
		a := add{fmt.Sprintf("%sentry/%02d", statementPrefix, 4*c.IntN(5)), c.Int64N(200) - 120, c.IntN(40) > 0, c.IntN(3) == 0}
		if a.floor = a.floor && a.delta < 0; c.IntN(50) == 0 {
			a.account, a.mustExist = neverOpened, true
		}
		if i := slices.IndexFunc(p.adds, func(b add) bool { return b.account == a.account }); i >= 0 {
			a.mustExist = p.adds[i].mustExist
		}
		p.adds = append(p.adds, a)
	}
	if p.lines, p.stamped = c.IntN(2) == 0, c.IntN(4) == 0; c.IntN(4) == 0 {
		p.ceiling = 1 + c.Int64N(300)
	}
	if c.IntN(6) == 0 {
		p.deadline = c.client().Now() + int64(c.upTo(50*time.Millisecond))
	}
	for calls := 0; calls < 4 && (len(p.answers) == 0 || c.IntN(4) == 0) && c.now()-o.call < surelyKept; calls++ {
		c.within(1+c.upTo(callTimeout>>c.IntN(9)), o, func(ctx context.Context) {
			send := c.postByClient
			if c.IntN(2) == 0 {
				send = c.postPublicly
			}
			if got, err := send(ctx, p); err == nil {
				p.answers = append(p.answers, got)
			} else {
				c.checkError(o, err)
				p.doubt = p.doubt || errors.Is(err, client.ErrUnknownOutcome)
			}
		})
	}
	if len(p.answers) > 0 && p.answers[0].decline == "" {
		c.tally(o.how)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.postings = append(c.postings, p)
}

func (c caller) postByClient(ctx context.Context, p *posting) (outcome, error) {
	t, fields := client.NewTxn(), []client.Field{client.CommitTime()}
	for _, a := range p.adds {
		var options []client.WriteOption
		if a.floor {
			options = append(options, client.Floor(0))
		}
		if a.mustExist {
			options = append(options, client.MustExist())
		}
		if p.bounds(a) {
			options = append(options, client.Ceiling(p.ceiling))
		}
		key := []byte(a.account)
		t.Add(key, a.delta, options...)
		fields = append(fields, client.Text(" "), client.SequenceOf(key), client.Text(" "), client.BalanceOf(key))
	}
	t.PutEntry([]byte(p.entry), fields)
	for _, account := range p.accounts() {
		t.PutLine([]client.Field{client.Text(linePrefix(account)), client.SequenceOf([]byte(account))}, []client.Field{client.Text(p.entry)})
	}
	if p.stamped {
		t.PutLine([]client.Field{client.Text(stampPrefix), client.CommitTime()}, []client.Field{client.Text(p.entry)})
	}
	if p.deadline != 0 {
		t.IfCommitTime(client.Before(p.deadline))
	}
	r, err := c.cfg().Admin.Commit(ctx, t, client.RequestID(p.entry))
	switch leg, named := errors.AsType[*client.LegError](err); {
	case named && leg.Err == client.ErrConditionFailed:
		return outcome{r.Timestamp, tooLate}, nil
	case named && leg.Err == client.ErrAboveCeiling:
		return outcome{r.Timestamp, fullAt(leg.Leg, leg.Total)}, nil
	case named && leg.Err == client.ErrAbsent:
		return outcome{r.Timestamp, absentAt(leg.Leg)}, nil
	case named && leg.Err == client.ErrBelowFloor:
		return outcome{r.Timestamp, shortAt(leg.Leg, leg.Total)}, nil
	}
	return outcome{ts: r.Timestamp}, err
}

func (c caller) postPublicly(ctx context.Context, p *posting) (outcome, error) {
	type field = apipb.Operation_Field
	t, space := &apipb.Transaction{RequestId: &p.entry}, &field{Kind: &apipb.Operation_Field_Text{Text: " "}}
	put := &apipb.Operation_Put{Key: p.entry, Fields: []*field{{Kind: &apipb.Operation_Field_CommitTime{CommitTime: true}}}}
	for _, a := range p.adds {
		step := &apipb.Operation_Add{Key: a.account, Amount: &a.delta, MustExist: a.mustExist}
		if a.floor {
			step.Min = new(int64(0))
		}
		if p.bounds(a) {
			step.Max = &p.ceiling
		}
		t.Operations = append(t.Operations, &apipb.Operation{Kind: &apipb.Operation_Add_{Add: step}})
		put.Fields = append(put.Fields, space, &field{Kind: &apipb.Operation_Field_SequenceOf{SequenceOf: a.account}},
			space, &field{Kind: &apipb.Operation_Field_BalanceOf{BalanceOf: a.account}})
	}
	t.Operations = append(t.Operations, &apipb.Operation{Kind: &apipb.Operation_Put_{Put: put}})
	line := func(prefix string, number *field) {
		put := &apipb.Operation_Put{KeyFields: []*field{{Kind: &apipb.Operation_Field_Text{Text: prefix}}, number}, Value: &p.entry}
		t.Operations = append(t.Operations, &apipb.Operation{Kind: &apipb.Operation_Put_{Put: put}})
	}
	for _, account := range p.accounts() {
		line(linePrefix(account), &field{Kind: &apipb.Operation_Field_SequenceOf{SequenceOf: account}})
	}
	if p.stamped {
		line(stampPrefix, put.Fields[0])
	}
	if p.deadline != 0 {
		t.Conditions = []*apipb.Condition{{CommitTime: &apipb.Period{Before: &p.deadline}}}
	}
	r, err := c.commitPublicly(ctx, t)
	switch e := reasonOf(err); e.GetReason() {
	case apipb.Error_CONDITION_FAILED:
		return outcome{e.GetTimestamp(), tooLate}, nil
	case apipb.Error_ABOVE_MAX:
		return outcome{e.GetTimestamp(), fullAt(int(e.GetIndex()), e.GetTotal())}, nil
	case apipb.Error_KEY_ABSENT:
		return outcome{e.GetTimestamp(), absentAt(int(e.GetIndex()))}, nil
	case apipb.Error_BELOW_MIN:
		return outcome{e.GetTimestamp(), shortAt(int(e.GetIndex()), e.GetTotal())}, nil
	}
	return outcome{ts: r.GetTimestamp()}, err
}

// A line is what one entry says of one account.
type line struct {
	ts, sequence, balance int64
	of                    *posting
}

// An audit judges postings by the rows that they have left.
type audit struct {
	statements map[string][]line
	findings   []checker.Finding
	// left has the rows that nothing has accounted for yet.
	left map[string]row
}

func (a *audit) fail(format string, args ...any) {
	a.findings = append(a.findings, checker.Finding{Check: checkStatement, What: fmt.Sprintf(format, args...)})
}

// judgePostings requires each account's entries to add up, and each decline to follow from them.
func judgePostings(postings []*posting, rows []row) []checker.Finding {
	left := map[string]row{}
	a := &audit{statements: map[string][]line{}, left: left}
	for _, r := range rows {
		left[r.key] = r
	}
	for _, p := range postings {
		a.enter(p, left[p.entry])
		delete(left, p.entry)
	}
	for account := range a.statements {
		a.addUp(account, left[account])
		delete(left, account)
	}
	if len(left) > 0 {
		a.fail("no entry accounts for %v", slices.Sorted(maps.Keys(left)))
	}
	for _, p := range postings {
		for _, got := range p.answers {
			if got.decline != "" && got.ts != 0 && got.decline != a.declineAt(p, got.ts) {
				a.fail("%v\nshould have got %q", p, a.declineAt(p, got.ts))
			}
		}
	}
	return a.findings
}

// enter checks a posting's entry against its answers, and puts it on its accounts' statements.
func (a *audit) enter(p *posting, entry row) {
	for _, got := range p.answers {
		first := p.answers[0]
		if got.decline != first.decline || got.ts != first.ts && got.ts != 0 && first.ts != 0 ||
			entry.live() != (got.decline == "") || entry.live() && entry.modified != got.ts {
			a.fail("%v\nleft %s", p, entry.text(true))
		}
	}
	if !entry.live() {
		return
	}
	var numbers []int64
	for field := range strings.FieldsSeq(entry.value) {
		n, _ := strconv.ParseInt(field, 10, 64)
		numbers = append(numbers, n)
	}
	if len(p.answers) == 0 && !p.doubt || entry.version != 1 || len(numbers) != 1+2*len(p.adds) || numbers[0] != entry.modified ||
		p.deadline != 0 && entry.modified >= p.deadline {
		a.fail("%v\nleft %s", p, entry.text(true))
		return
	}
	for i, add := range p.adds {
		if l := (line{numbers[0], numbers[1+2*i], numbers[2+2*i], p}); !slices.Contains(a.statements[add.account], l) {
			a.statements[add.account] = append(a.statements[add.account], l)
			if p.lines {
				a.findLine(p, entry, linePrefix(add.account), l.sequence)
			}
		}
	}
	if p.stamped {
		a.findLine(p, entry, stampPrefix, entry.modified)
	}
}

// findLine requires the computed key that goes with a posting's entry.
func (a *audit) findLine(p *posting, entry row, prefix string, number int64) {
	key := fmt.Sprintf("%s%019d", prefix, number)
	if got := a.left[key]; got != (row{key, p.entry, entry.modified, entry.modified, 1}) {
		a.fail("%v\nleft %s under %s", p, got.text(true), key)
	}
	delete(a.left, key)
}

// addUp runs an account's adds in the order of their entries.
func (a *audit) addUp(account string, final row) {
	lines, last := a.statements[account], line{}
	slices.SortFunc(lines, func(x, y line) int { return cmp.Compare(x.sequence, y.sequence) })
	for _, l := range lines {
		balance, sound := last.balance, l.sequence > last.sequence && l.ts >= last.ts
		for _, add := range l.of.adds {
			if add.account == account {
				balance += add.delta
				sound = sound && (!add.floor || balance >= 0) && (!add.mustExist || last.of != nil) && (!l.of.bounds(add) || balance <= l.of.ceiling)
			}
		}
		if !sound || balance != l.balance {
			a.fail("on the statement of %s,\n%v\ncannot follow\n%v", account, l, last)
		}
		last = l
	}
	if final.value != fmt.Sprint(last.balance) || final.version != last.sequence || final.modified != last.ts {
		a.fail("the statement of %s ends with %v, but the account is %s", account, last, final.text(true))
	}
}

// declineAt returns why a posting is declined in the state before a timestamp, if it is.
func (a *audit) declineAt(p *posting, ts int64) string {
	if p.deadline != 0 && ts >= p.deadline {
		return tooLate
	}
	moved := map[string]int64{}
	for leg, add := range p.adds {
		lines, total := a.statements[add.account], moved[add.account]
		if n := sort.Search(len(lines), func(i int) bool { return lines[i].ts >= ts }); n > 0 {
			total += lines[n-1].balance
		} else if add.mustExist {
			return absentAt(leg)
		}
		if moved[add.account] += add.delta; add.floor && total+add.delta < 0 {
			return shortAt(leg, total)
		} else if p.bounds(add) && total+add.delta > p.ceiling {
			return fullAt(leg, total)
		}
	}
	return ""
}
