package transfers

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/base/zipf"
)

const (
	// laneRate is the most transfers a second that one goroutine sends, if there are cores for more.
	laneRate = 25_000
	// nap is the shortest sleep. At high rates a lane wakes this often, and sends what fell due.
	nap = 400 * time.Microsecond
	// Transfers are remembered in blocks of this many, which never move.
	blockSize = 1 << 14
)

// A transfer is an entry that was sent, and what became of it.
type transfer struct {
	Entry
	outcome     Outcome
	ts, balance int64
	answered    time.Duration
}

// A reading is the answer to a current read of one balance.
type reading struct {
	account           int32
	sent              time.Duration
	balance, modified int64
}

type run struct {
	Config
	bank     Bank
	accounts zipf.Zipf
	began    time.Time
	pending  sync.WaitGroup

	mu       sync.Mutex
	blocks   []*[blockSize]transfer // by ID
	sent     int64
	latest   int64 // the largest timestamp that was acknowledged
	readings []reading
	audits   []Books
	report   Report
	measured int64 // transfers that were paid in the measured time
	// recent has the latencies since progress was last told.
	transfers, declines, reads, recent histogram
}

func newRun(cfg Config, bank Bank) *run {
	return &run{
		Config: cfg, bank: bank, accounts: zipf.New(int64(cfg.Accounts), cfg.Skew, cfg.Seed),
		transfers: newHistogram(), declines: newHistogram(), reads: newHistogram(), recent: newHistogram(),
		report: Report{Accounts: cfg.Accounts, Skew: cfg.Skew, House: cfg.House, Fee: cfg.Fee, Statements: cfg.Statements, Rate: cfg.Rate, Seconds: cfg.Duration.Seconds()},
	}
}

func (r *run) now() time.Duration { return time.Since(r.began) }

func (r *run) end() time.Duration { return r.WarmUp + r.Duration }

func (r *run) transfer(id int64) *transfer { return &r.blocks[id/blockSize][id%blockSize] }

func (r *run) tell(p Progress) {
	if r.Progress != nil {
		r.Progress(p)
	}
}

// drive runs the traffic, and waits for every answer.
func (r *run) drive(ctx context.Context) {
	r.began = time.Now()
	ctx, cancel := context.WithTimeout(ctx, r.end())
	defer cancel()
	lanes := int(r.Rate/laneRate) + 1
	if r.Rate == 0 {
		lanes = r.Concurrency / 128
	}
	lanes = max(1, min(lanes, runtime.GOMAXPROCS(0)/2))
	var work sync.WaitGroup
	for i := range lanes {
		random := rand.New(rand.NewPCG(r.Seed, uint64(i)))
		if r.Rate == 0 {
			work.Go(func() { r.closedLoop(ctx, random, (r.Concurrency+i)/lanes) })
		} else {
			work.Go(func() {
				r.openLoop(ctx, random, r.Rate/float64(lanes), func(due time.Duration) { r.send(random, due, nil) })
			})
		}
	}
	if random := rand.New(rand.NewPCG(r.Seed, uint64(lanes))); r.ReadRate > 0 {
		work.Go(func() { r.openLoop(ctx, random, r.ReadRate, func(due time.Duration) { r.read(random, due) }) })
	}
	if r.AuditEvery > 0 {
		work.Go(func() { r.auditAgainAndAgain(ctx) })
	}
	r.watch(ctx)
	work.Wait()
	r.pending.Wait()
	r.report.PerSecond = float64(r.measured) / r.Duration.Seconds()
	r.report.Transfer, r.report.Read, r.report.Decline = r.transfers.latency(), r.reads.latency(), r.declines.latency()
}

// openLoop sends requests as a Poisson process, whatever becomes of them.
func (r *run) openLoop(ctx context.Context, random *rand.Rand, rate float64, send func(due time.Duration)) {
	alarm := sleep.NewAlarm()
	defer alarm.Close()
	for next := 0.0; ; {
		next += random.ExpFloat64() / rate * float64(time.Second)
		due := time.Duration(min(next, float64(r.end())))
		for wait := due - r.now(); wait > 0 && ctx.Err() == nil; wait = due - r.now() {
			alarm.Sleep(min(max(wait, nap), 100*time.Millisecond))
		}
		if due == r.end() || ctx.Err() != nil {
			return
		}
		send(due)
	}
}

// closedLoop sends a transfer whenever one has ended.
func (r *run) closedLoop(ctx context.Context, random *rand.Rand, concurrency int) {
	slots := make(chan struct{}, concurrency)
	for slots <- struct{}{}; ctx.Err() == nil; slots <- struct{}{} {
		r.send(random, r.now(), slots)
	}
}

func (r *run) customer(random *rand.Rand) int32 {
	return int32(r.accounts.Ranked(r.accounts.Rank(random.Float64())))
}

func (r *run) draw(random *rand.Rand) Entry {
	e := Entry{From: r.customer(random), To: int32(r.Accounts), Amount: 1 + random.Int32N(largest)}
	if !r.House {
		for e.To = r.customer(random); e.To == e.From; {
			e.To = r.customer(random)
		}
	}
	if random.IntN(2) == 0 {
		e.From, e.To = e.To, e.From
	}
	return e
}

// send starts a transfer. Its end frees a slot, unless slots is nil.
func (r *run) send(random *rand.Rand, due time.Duration, slots chan struct{}) {
	e := r.draw(random)
	r.mu.Lock()
	if e.ID, r.sent = r.sent, r.sent+1; e.ID%blockSize == 0 {
		r.blocks = append(r.blocks, new([blockSize]transfer))
	}
	t := r.transfer(e.ID)
	r.mu.Unlock()
	r.pending.Add(1)
	r.bank.Send(e, func(a Answer) {
		*t = transfer{e, a.Outcome, a.Timestamp, a.Balance, r.now()}
		r.count(t, due, a.Err)
		if slots != nil {
			<-slots
		}
		r.pending.Done()
	})
}

func (r *run) count(t *transfer, due time.Duration, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.recent.add(t.answered - due); due >= r.WarmUp {
		r.transfers.add(t.answered - due)
	}
	switch t.outcome {
	case Paid:
		r.report.Paid, r.latest = r.report.Paid+1, max(r.latest, t.ts)
		if r.WarmUp <= t.answered && t.answered < r.end() {
			r.measured++
		}
	case Declined:
		if r.report.Declined++; due >= r.WarmUp {
			r.declines.add(t.answered - due)
		}
	default:
		r.report.failed(err)
	}
}

func (r *run) read(random *rand.Rand, due time.Duration) {
	account, sent := r.customer(random), r.now()
	r.pending.Add(1)
	r.bank.Balance(account, func(balance, modified int64, err error) {
		defer r.pending.Done()
		r.mu.Lock()
		defer r.mu.Unlock()
		if due >= r.WarmUp {
			r.reads.add(r.now() - due)
		}
		if err != nil {
			r.report.failed(err)
		} else {
			r.readings = append(r.readings, reading{account, sent, balance, modified})
		}
	})
}

// auditAgainAndAgain reads all the balances, by turns as they are now, and as they were at
// the very timestamp of the latest transfer, whose legs are then least likely to be alike.
func (r *run) auditAgainAndAgain(ctx context.Context) {
	for n := int64(0); sleep.For(ctx, r.AuditEvery); n++ {
		r.mu.Lock()
		latest := r.latest
		r.mu.Unlock()
		books, err := r.bank.Books(ctx, n%2*latest, false)
		r.mu.Lock()
		switch {
		case err == nil && books.At < latest:
			r.report.wrong("the books at %d are older than a transfer that was acknowledged at %d", books.At, latest)
		case err == nil:
			r.audits = append(r.audits, books)
		case ctx.Err() == nil:
			r.report.failed(err)
		}
		r.mu.Unlock()
	}
}

// watch tells the progress until the traffic ends.
func (r *run) watch(ctx context.Context) {
	for last, paid := time.Duration(0), int64(0); ; {
		r.mu.Lock()
		p := Progress{Phase: Running, Elapsed: r.now(), P99: r.recent.latency().P99, Errors: r.report.Errors, Audits: len(r.audits)}
		p.PerSecond = float64(r.report.Paid-paid) / max(p.Elapsed-last, 1).Seconds()
		last, paid = p.Elapsed, r.report.Paid
		r.recent.Reset()
		audits := r.audits
		r.mu.Unlock()
		if len(audits) > 0 {
			p.At, p.Money = audits[len(audits)-1].At, audits[len(audits)-1].money()
		}
		next := p.Elapsed.Truncate(time.Second) + time.Second
		if p.Elapsed < r.WarmUp {
			p.Phase, next = Warming, min(next, r.WarmUp)
		}
		if r.tell(p); !sleep.For(ctx, next-r.now()) {
			return
		}
	}
}

func (b Books) money() (sum int64) {
	for _, balance := range b.Balances {
		sum += balance
	}
	return sum
}
