// Postgres runs the workload of "seam bench transfers", with the same driver and the same
// checks, against PostgreSQL. With --ledger it runs the mix of "seam bench ledger" instead.
// It drops everything in the database. See ../README.md.
package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/seamkv/seam/internal/ledger/transfers"
)

//go:embed schema.sql
var schema string

// patience is how long a transfer may wait for a connection, as long as Seam's are retried.
const patience = 10 * time.Second

// Only a nested loop locks a batch's rows in order.
const nestedLoops = "&plan_cache_mode=force_generic_plan&enable_hashjoin=off&enable_mergejoin=off"

func urlOf(addr string) string { return "postgres://postgres@" + addr + "/postgres?sslmode=disable" }

func main() {
	log.SetFlags(0)
	cfg, b := transfers.Default(), &bank{queue: make(chan waiting, 1<<20)}
	addr := flag.String("addr", "127.0.0.1:5432", "the primary")
	flag.IntVar(&b.connections, "connections", 64, "how many connections share the transfers")
	// Batching is off by default, since Seam's callers commit each transfer by itself. Turn it on for PostgreSQL at
	// its best: on Zipf accounts it paid 44,100 a second against 4,100 (docs/performance.md, journal/decisions/transactions.md).
	flag.IntVar(&b.batch, "batch", 1, "the most waiting transfers that share one commit")
	flag.IntVar(&cfg.Accounts, "accounts", cfg.Accounts, "how many accounts to open")
	flag.Float64Var(&cfg.Skew, "skew", cfg.Skew, "the exponent of the accounts' Zipf distribution; 0 is uniform")
	// It is off by default, for the reason at transfers.Config.House (journal/decisions/transactions.md).
	flag.BoolVar(&cfg.House, "house", cfg.House, "make one house account a side of every transfer")
	flag.Float64Var(&cfg.Rate, "rate", cfg.Rate, "transfers a second; 0 is a closed loop")
	flag.IntVar(&cfg.Concurrency, "concurrency", cfg.Concurrency, "transfers in flight in a closed loop")
	flag.DurationVar(&cfg.Duration, "duration", cfg.Duration, "how long to measure")
	standbys := flag.String("ledger", "", "run the main job's mix in a closed loop, with these standbys for follower reads, as `ADDR,...`")
	flag.Parse()
	if *standbys != "" {
		l := ledger{*addr, strings.Split(*standbys, ","), cfg.Accounts, b.connections, cfg.Concurrency / b.connections, cfg.Skew, cfg.Duration}
		rate, err := l.run(context.Background())
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("{\"ops_per_s\":%.0f}\n", rate)
		return
	}
	b.url, cfg.Seed = urlOf(*addr), rand.Uint64()
	var phase transfers.Phase
	cfg.Progress = func(p transfers.Progress) {
		if p.Phase != phase {
			phase = p.Phase
			log.Println(phase)
		}
	}
	report, err := transfers.Run(context.Background(), cfg, b)
	if err := errors.Join(err, json.NewEncoder(os.Stdout).Encode(report)); err != nil {
		log.Fatal(err)
	}
	if report.WrongAnswers > 0 {
		log.Fatal("wrong answers: ", report.Wrong)
	}
}

type bank struct {
	url                string
	connections, batch int
	queue              chan waiting
	admin              *pgx.Conn
}

type waiting struct {
	transfers.Entry
	since time.Time
	done  func(transfers.Answer)
}

func (b *bank) Open(ctx context.Context, cfg transfers.Config) (err error) {
	if b.admin, err = pgx.Connect(ctx, b.url); err != nil {
		return err
	}
	for _, sql := range []string{
		schema,
		fmt.Sprintf("INSERT INTO account SELECT id, %d FROM generate_series(0, %d) id", cfg.Opening(0), cfg.Accounts-1),
		fmt.Sprintf("INSERT INTO account VALUES (%d, %d)", cfg.Accounts, cfg.Opening(cfg.Accounts)),
		"ALTER TABLE account ADD PRIMARY KEY (id)", "VACUUM ANALYZE account", "CHECKPOINT",
	} {
		if _, err := b.admin.Exec(ctx, sql); err != nil {
			return err
		}
	}
	for range b.connections {
		conn, err := pgx.Connect(ctx, b.url+nestedLoops)
		if err != nil {
			return err
		}
		go b.serve(ctx, conn)
	}
	return nil
}

func (b *bank) Send(e transfers.Entry, done func(transfers.Answer)) {
	b.queue <- waiting{e, time.Now(), done}
}

func (b *bank) serve(ctx context.Context, conn *pgx.Conn) {
	for {
		batch := b.take()
		paid, err := commit(ctx, conn, batch)
		for i, w := range batch {
			switch {
			case err != nil:
				w.done(transfers.Answer{Outcome: transfers.Unknown, Err: err})
			case paid[i]:
				w.done(transfers.Answer{Outcome: transfers.Paid})
			default:
				w.done(transfers.Answer{Outcome: transfers.Declined})
			}
		}
	}
}

// take waits for one transfer, and adds those that are waiting already.
func (b *bank) take() (batch []waiting) {
	for len(batch) < b.batch {
		var w waiting
		select {
		case w = <-b.queue:
		default:
			if len(batch) > 0 {
				return batch
			}
			w = <-b.queue
		}
		if time.Since(w.since) > patience {
			w.done(transfers.Answer{Outcome: transfers.Failed, Err: errors.New("not sent: the backlog was too long")})
		} else {
			batch = append(batch, w)
		}
	}
	return batch
}

func commit(ctx context.Context, conn *pgx.Conn, batch []waiting) (paid []bool, _ error) {
	if w := batch[0]; len(batch) == 1 {
		paid = make([]bool, 1)
		return paid, conn.QueryRow(ctx, "SELECT transfer($1, $2, $3, $4, $5)", w.ID, w.From, w.To, w.Amount, transfers.Memo).Scan(&paid[0])
	}
	var accounts, payers, payees, amounts []int32
	for _, w := range batch {
		accounts = append(accounts, w.From, w.To)
	}
	slices.Sort(accounts)
	accounts = slices.Compact(accounts)
	entries, nets := make([]int64, 0, len(batch)), make([]int64, len(accounts))
	for _, w := range batch {
		from, _ := slices.BinarySearch(accounts, w.From)
		to, _ := slices.BinarySearch(accounts, w.To)
		nets[from] -= int64(w.Amount)
		nets[to] += int64(w.Amount)
		entries, amounts = append(entries, w.ID), append(amounts, w.Amount)
		payers, payees = append(payers, int32(from+1)), append(payees, int32(to+1))
	}
	err := conn.QueryRow(ctx, "SELECT transfer_many($1, $2, $3, $4, $5, $6, $7)", accounts, nets, entries, payers, payees, amounts, transfers.Memo).Scan(&paid)
	return paid, err
}

func (b *bank) Balance(_ int32, done func(balance, modified int64, err error)) {
	done(0, 0, errors.ErrUnsupported)
}

// Books is called only once the traffic has ended, so it needs no snapshot.
func (b *bank) Books(ctx context.Context, _ int64, _ bool) (books transfers.Books, err error) {
	rows, _ := b.admin.Query(ctx, "SELECT balance FROM account ORDER BY id") // the rows carry any error
	if books.Balances, err = pgx.CollectRows(rows, pgx.RowTo[int64]); err != nil {
		return books, err
	}
	rows, _ = b.admin.Query(ctx, "SELECT id, payer, payee, amount FROM journal")
	books.Journal, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (p transfers.Posted, _ error) {
		err := row.Scan(&p.ID, &p.From, &p.To, &p.Amount)
		return p, err
	})
	return books, err
}
