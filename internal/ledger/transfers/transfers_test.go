package transfers

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// fake is a bank in memory, which keeps every state. It makes one mistake, if it has a flaw.
type fake struct {
	flaw string

	mu      sync.Mutex
	states  [][]int64 // by timestamp
	journal []Posted
}

func (f *fake) strikes(flaw string) bool {
	hit := f.flaw == flaw && len(f.states) > 500
	if hit {
		f.flaw = ""
	}
	return hit
}

func (f *fake) Open(_ context.Context, cfg Config) error {
	var first []int64
	for account := range cfg.Accounts + 1 {
		first = append(first, cfg.Opening(account))
	}
	f.states = [][]int64{first, first}
	return nil
}

func (f *fake) Send(e Entry, done func(Answer)) {
	time.AfterFunc(time.Millisecond, func() { done(f.transfer(e)) })
}

func (f *fake) transfer(e Entry) Answer {
	f.mu.Lock()
	defer f.mu.Unlock()
	ts, amount, state := int64(len(f.states)), int64(e.Amount), slices.Clone(f.states[len(f.states)-1])
	f.states = append(f.states, state)
	switch lost := errors.New("no reply"); {
	case e.ID%100 == 0:
		return Answer{Err: lost}
	case state[e.From] < amount && !f.strikes("overdraws"):
		return Answer{Outcome: Declined, Timestamp: ts, Balance: state[e.From]}
	case f.strikes("declines for no reason"):
		return Answer{Outcome: Declined, Timestamp: ts}
	case f.strikes("pays twice"):
		amount *= 2
	}
	if state[e.From] -= amount; !f.strikes("loses a credit") {
		state[e.To] += amount
	}
	if !f.strikes("loses an entry") {
		f.journal = append(f.journal, Posted{e, ts})
	}
	switch {
	case e.ID%100 == 1:
		return Answer{Err: errors.New("no reply")}
	case f.strikes("pays what it says has failed"):
		return Answer{Outcome: Failed, Err: errors.New("refused")}
	case f.strikes("gives a wrong timestamp"):
		ts--
	}
	return Answer{Outcome: Paid, Timestamp: ts}
}

func (f *fake) Balance(account int32, done func(balance, modified int64, err error)) {
	f.mu.Lock()
	at := len(f.states) - 1
	if f.strikes("reads the past") {
		at -= 100
	}
	balance := f.states[at][account]
	f.mu.Unlock()
	done(balance, int64(at), nil)
}

func (f *fake) Books(_ context.Context, at int64, journal bool) (Books, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if at == 0 {
		if at = int64(len(f.states) - 1); f.strikes("audits the past") {
			at -= 100
		}
	}
	b := Books{At: at, Balances: slices.Clone(f.states[at])}
	if f.strikes("tears an audit") {
		copy(b.Balances[:2], f.states[at-100])
	}
	if journal {
		b.Journal = f.journal
	}
	return b, nil
}

func runFake(t *testing.T, flaw string, house bool) (report *Report) {
	cfg := Config{Seed: 1, Accounts: 4, House: house, Concurrency: 50, AuditEvery: 20 * time.Millisecond, Duration: time.Second}
	synctest.Test(t, func(t *testing.T) {
		bank := &fake{flaw: flaw}
		r := newRun(cfg, bank)
		if err := bank.Open(t.Context(), cfg); err != nil {
			t.Fatal(err)
		}
		// The alarm of an open loop keeps real time, so the reads are sent from here.
		go func() {
			for range 50 {
				time.Sleep(10 * time.Millisecond)
				r.read(rand.New(rand.NewPCG(1, 99)), 0)
			}
		}()
		r.drive(t.Context())
		books, _ := bank.Books(t.Context(), 0, true)
		if r.verify(books); bank.flaw != "" {
			t.Errorf("the bank never %s", flaw)
		}
		report = &r.report
	})
	return report
}

func TestARightBankPasses(t *testing.T) {
	for _, house := range []bool{false, true} {
		r := runFake(t, "", house)
		if r.WrongAnswers > 0 || r.Paid < 40_000 || r.Declined == 0 || r.Errors == 0 || r.Audits < 40 || r.Read.Count != 50 {
			t.Errorf("%+v", r)
		}
	}
}

func TestOneMistakeIsCaught(t *testing.T) {
	for _, flaw := range []string{
		"overdraws", "declines for no reason", "pays twice", "loses a credit", "loses an entry", "pays what it says has failed",
		"gives a wrong timestamp", "reads the past", "audits the past", "tears an audit",
	} {
		if r := runFake(t, flaw, false); r.WrongAnswers == 0 {
			t.Errorf("a bank that %s passes", flaw)
		}
	}
}

func TestStatementsMustFollowFromTheTransfers(t *testing.T) {
	for flaw, spoil := range map[string]func([]Line) []Line{
		"":                func(l []Line) []Line { return l },
		"lacks a line":    func(l []Line) []Line { return l[:3] },
		"has one twice":   func(l []Line) []Line { return append(l[:3], l[2]) },
		"forgets the fee": func(l []Line) []Line { l[0].Balance++; return l },
		"skips a number":  func(l []Line) []Line { l[3].Sequence++; return l },
		"misdates a line": func(l []Line) []Line { l[3].Timestamp++; return l },
	} {
		r := newRun(Config{Accounts: 2, Fee: true, Statements: true}, nil)
		r.blocks, r.sent = append(r.blocks, new([blockSize]transfer)), 2
		*r.transfer(0) = transfer{Entry: Entry{0, 0, 1, 10}, outcome: Paid, ts: 5}
		*r.transfer(1) = transfer{Entry: Entry{1, 1, 0, 3}, outcome: Paid, ts: 6}
		r.checkStatements(spoil([]Line{{0, 0, 2, opening - 11, 5}, {1, 0, 2, opening + 10, 5}, {0, 1, 3, opening - 8, 6}, {1, 1, 3, opening + 6, 6}}))
		if (r.report.WrongAnswers > 0) != (flaw != "") {
			t.Errorf("a bank that %q: %v", flaw, r.report.Wrong)
		}
	}
}
