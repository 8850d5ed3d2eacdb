package transfers

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// A change is one side of a transfer that was paid.
type change struct {
	account, delta int32
	ts             int64
	// balance is the account's after it.
	balance int64
	// acknowledged is the earliest time at which it, or a later change of the account, was answered.
	acknowledged time.Duration
}

// A replay has every account's changes in order of timestamp.
type replay struct {
	Config
	changes []change
	// An account's changes begin at its entry here, and end at the next.
	first []int
}

// verify holds all that the bank has said to a replay of the transfers in its journal.
func (r *run) verify(final Books) {
	r.checkJournal(final.Journal)
	if r.Statements {
		r.checkStatements(final.Lines)
	}
	p := r.replay()
	for _, c := range p.changes {
		if c.balance < 0 && c.ts != 0 {
			r.report.wrong("account %d was overdrawn to %d at %d", c.account, c.balance, c.ts)
		}
	}
	for _, books := range append(r.audits, final) {
		r.checkBalances(p, books)
	}
	for id := range r.sent {
		if t := r.transfer(id); t.outcome == Declined && t.ts != 0 {
			before, _ := p.at(t.From, t.ts-1)
			if then, _ := p.at(t.From, t.ts); t.balance >= int64(t.Amount+r.fee()) || t.balance != before && t.balance != then {
				r.report.wrong("%+v was declined at %d for a balance of %d, which was %d", t.Entry, t.ts, t.balance, before)
			}
		}
	}
	for _, read := range r.readings {
		want, later := p.at(read.account, read.modified)
		if read.balance != want || len(later) > 0 && later[0].acknowledged < read.sent {
			r.report.wrong("a current read of account %d gave %d as of %d, when it held %d and %d more changes were to come",
				read.account, read.balance, read.modified, want, len(later))
		}
	}
}

// checkJournal requires an entry for each transfer that was paid, and for no other. It settles
// those whose outcome is unknown.
func (r *run) checkJournal(journal []Posted) {
	found := make([]bool, r.sent)
	for _, posted := range journal {
		if posted.ID < 0 || posted.ID >= r.sent || found[posted.ID] {
			r.report.wrong("the journal has %+v, which was never sent, or has it twice", posted)
			continue
		}
		t := r.transfer(posted.ID)
		if found[posted.ID] = true; t.outcome == Unknown {
			t.outcome, t.ts, t.answered = Paid, posted.Timestamp, math.MaxInt64
		}
		if t.outcome != Paid {
			r.report.wrong("the journal has %+v, which was declined or had failed", posted)
		} else if posted != (Posted{t.Entry, t.ts}) {
			r.report.wrong("the journal has %+v for %+v, which was paid at %d", posted, t.Entry, t.ts)
		}
	}
	for id := range r.sent {
		if t := r.transfer(id); t.outcome == Paid && !found[id] {
			r.report.wrong("the journal lacks %+v, which was paid at %d", t.Entry, t.ts)
		}
	}
}

// checkStatements requires a line for each side of each transfer that was paid. An account's must count up, and each must follow from the last.
func (r *run) checkStatements(lines []Line) {
	missing := 0
	for id := range r.sent {
		if r.transfer(id).outcome == Paid {
			missing += 2
		}
	}
	slices.SortFunc(lines, func(a, b Line) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.Sequence, b.Sequence))
	})
	last := Line{Account: -1}
	for _, line := range lines {
		if line.Account != last.Account {
			last = Line{Sequence: 1, Balance: r.Opening(int(line.Account))}
		}
		t := new(transfer)
		if 0 <= line.ID && line.ID < r.sent {
			t = r.transfer(line.ID)
		}
		want := Line{t.To, t.ID, last.Sequence + 1, last.Balance + int64(t.Amount), max(t.ts, last.Timestamp)}
		if line.Account == t.From {
			want.Account, want.Balance = t.From, last.Balance-int64(t.Amount+r.fee())
		}
		if t.outcome != Paid || line != want || line.Timestamp != t.ts {
			r.report.wrong("a statement has %+v after %+v, for %+v", line, last, t.Entry)
		}
		last, missing = line, missing-1
	}
	if missing != 0 {
		r.report.wrong("the statements have %d lines, and should have %d", len(lines), len(lines)+missing)
	}
}

func (r *run) replay() *replay {
	p := &replay{Config: r.Config, changes: make([]change, 0, 2*r.sent), first: make([]int, r.Accounts+2)}
	for id := range r.sent {
		if t := r.transfer(id); t.outcome == Paid {
			p.changes = append(p.changes, change{t.From, -t.Amount - r.fee(), t.ts, 0, t.answered}, change{t.To, t.Amount, t.ts, 0, t.answered})
			p.first[t.From+1]++
			if p.first[t.To+1]++; r.Fee {
				p.changes = append(p.changes, change{int32(r.Accounts), r.fee(), t.ts, 0, t.answered})
				p.first[r.Accounts+1]++
			}
		}
	}
	// At one timestamp the credits go first, since only the balance after them all ever exists.
	slices.SortFunc(p.changes, func(a, b change) int {
		if a.account != b.account {
			return cmp.Compare(a.account, b.account)
		}
		return cmp.Or(cmp.Compare(a.ts, b.ts), cmp.Compare(b.delta, a.delta))
	})
	for account := range r.Accounts + 1 {
		p.first[account+1] += p.first[account]
		own, balance := p.changes[p.first[account]:p.first[account+1]], r.Opening(account)
		for i := range own {
			balance += int64(own[i].delta)
			own[i].balance = balance
		}
		for i := len(own) - 2; i >= 0; i-- {
			own[i].acknowledged = min(own[i].acknowledged, own[i+1].acknowledged)
		}
	}
	return p
}

// at returns an account's balance at a timestamp, and its later changes.
func (p *replay) at(account int32, ts int64) (balance int64, later []change) {
	own := p.changes[p.first[account]:p.first[account+1]]
	n := sort.Search(len(own), func(i int) bool { return own[i].ts > ts })
	if n == 0 {
		return p.Opening(int(account)), own
	}
	return own[n-1].balance, own[n:]
}

func (r *run) checkBalances(p *replay, books Books) {
	if r.report.Audits++; len(books.Balances) != r.Accounts+1 || books.money() != r.Money() {
		r.report.wrong("at %d there were %d accounts with %d in all, not %d with %d", books.At, len(books.Balances), books.money(), r.Accounts+1, r.Money())
		return
	}
	for account, balance := range books.Balances {
		if want, _ := p.at(int32(account), books.At); balance != want || balance < 0 {
			r.report.wrong("at %d account %d held %d, and its transfers come to %d", books.At, account, balance, want)
		}
	}
}
