// Package transfers drives double-entry bookkeeping against a bank, and checks every answer.
//
// A transfer is a debit that may not overdraw, a credit and a journal entry, all or
// nothing. A run opens the accounts, sends transfers on a schedule (traffic.go) and
// remembers what became of each. At the end it reads the books, and holds the journal,
// the balances and all that it was told on the way to a replay of the transfers (verify.go).
package transfers

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
)

const (
	// An account opens with enough for about a hundred transfers, so a busy one is sometimes empty.
	opening, largest = 10_000, 200
	houseOpening     = 1_000_000_000
)

// Config describes a run.
type Config struct {
	// Seed determines the choices.
	Seed uint64
	// Accounts is the number of customers. The house account comes after theirs.
	Accounts int
	// Skew is the exponent of the Zipf distribution of both sides; 0 is uniform.
	Skew float64
	// House makes the house account one side of every transfer, and the payer of half.
	//
	// It is off by default, as it is the extreme of heat. Set it to measure that: three servers carried 30,500 to
	// 32,300 transfers a second, against 31,000 on Zipf accounts (docs/performance.md, journal/decisions/transactions.md).
	House bool
	// Fee has each payer also pay 1 to the house. Statements writes a line for each side, with its sequence number and its balance.
	Fee, Statements bool

	// Rate is in transfers a second. At 0 the loop is closed, with Concurrency in flight.
	Rate        float64
	Concurrency int
	// ReadRate is how many current reads of a balance are sent each second.
	ReadRate float64
	// AuditEvery, unless 0, is the pause between readings of all the balances at one timestamp.
	//
	// Both add answers that are checked while transfers run. They are off by default, so that a run measures transfers alone.
	// Set them to check reads, or to time them beside holds. journal/decisions/transaction-api.md says how they are checked.
	AuditEvery time.Duration
	// Settle is a pause after the accounts are opened. The traffic then runs for WarmUp
	// before it is measured for Duration.
	//
	// Settle is off by default, as it lengthens the run. Set it so that new ranges' leaders can spread;
	// bench/transfers.sh gives 8 s. Its gain was not measured apart, and the journal discusses only the ledger's
	// (journal/runs/scale.md).
	Settle, WarmUp, Duration time.Duration

	// Progress, if set, is called as each phase begins and then every second, never concurrently.
	Progress func(Progress)
}

// Default returns a small run, without a seed.
func Default() Config {
	return Config{Accounts: 100_000, Skew: 0.99, Rate: 5000, Concurrency: 512, WarmUp: 2 * time.Second, Duration: 30 * time.Second}
}

// Validate says what is wrong with c, if anything.
func (c Config) Validate() error {
	switch {
	case c.Accounts < 2 || c.Accounts > 1e9:
		return errors.New("there must be from 2 to a billion accounts")
	case !(0 <= c.Skew && c.Skew <= 2):
		return errors.New("the skew must be from 0 to 2")
	case !(0 <= c.Rate && c.Rate <= 1e7 && 0 <= c.ReadRate && c.ReadRate <= 1e7):
		return errors.New("a rate must be from 0 to 10 million")
	case c.Fee && c.House:
		return errors.New("the house cannot both take a fee and be a side of every transfer")
	case c.Concurrency <= 0 || c.Duration <= 0 || c.WarmUp < 0 || c.AuditEvery < 0:
		return errors.New("the concurrency and the duration must be positive, and no time negative")
	}
	return nil
}

// Opening is what an account holds at first.
func (c Config) Opening(account int) int64 {
	if account == c.Accounts {
		return houseOpening
	}
	return opening
}

func (c Config) fee() int32 {
	if c.Fee {
		return 1
	}
	return 0
}

// Money is what all the accounts hold together.
func (c Config) Money() int64 { return int64(c.Accounts)*opening + houseOpening }

// Bank is the system under test. One that has no timestamps gives 0 for all of them, and is
// held only to its final books.
type Bank interface {
	// Open creates the accounts, from 0 to that of the house, with their opening balances.
	Open(context.Context, Config) error
	// Send starts a transfer, and calls done once, from any goroutine.
	Send(e Entry, done func(Answer))
	// Balance starts a current read, and gives done the timestamp of the last change too.
	Balance(account int32, done func(balance, modified int64, err error))
	// Books reads all the balances, and the journal if asked, as they were at a timestamp.
	// If that is 0, it picks one that follows every transfer already acknowledged.
	Books(ctx context.Context, at int64, journal bool) (Books, error)
}

// Entry is a transfer, as the journal has it.
type Entry struct {
	ID               int64
	From, To, Amount int32
}

// Memo fills a journal entry out to a realistic size.
const Memo = "Standing order, on the first working day of each month, until further notice. Reference as on the invoice. No charges."

// Outcome is what became of a transfer.
type Outcome uint8

// The outcomes.
const (
	Unknown Outcome = iota
	Paid
	Declined
	Failed
)

// Answer is what the bank said of a transfer.
type Answer struct {
	Outcome Outcome
	// Err comes with Unknown and Failed.
	Err       error
	Timestamp int64
	// Balance is the payer's, if it was declined.
	Balance int64
}

// Books is the state of a bank at one timestamp.
type Books struct {
	At       int64
	Balances []int64
	Journal  []Posted
	// Lines come with the journal, if there are statements.
	Lines []Line
}

// A Line of an account's statement is about one transfer.
type Line struct {
	Account                          int32
	ID, Sequence, Balance, Timestamp int64
}

// Posted is an entry that was found in the journal.
type Posted struct {
	Entry
	Timestamp int64
}

// Run runs the workload. An error means that it could not be finished. Wrong answers and failed
// transfers are in the report, which comes with the error too once traffic has begun.
func Run(ctx context.Context, cfg Config, bank Bank) (*Report, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	r := newRun(cfg, bank)
	r.tell(Progress{Phase: Loading})
	if err := bank.Open(ctx, cfg); err != nil {
		return nil, fmt.Errorf("opening the accounts: %w", err)
	}
	sleep.For(ctx, cfg.Settle)
	r.drive(ctx)
	r.tell(Progress{Phase: Verifying})
	var books Books
	err := persist(ctx, func() (err error) {
		books, err = bank.Books(ctx, 0, true)
		return err
	})
	if err != nil {
		return &r.report, fmt.Errorf("reading the books: %w", err)
	}
	r.verify(books)
	return &r.report, nil
}

// persist retries a step that is safe to repeat.
func persist(ctx context.Context, step func() error) error {
	for attempt := 1; ; attempt++ {
		if err := step(); err == nil || attempt == 6 || !sleep.For(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
