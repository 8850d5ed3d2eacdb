package main

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/internal/base/zipf"
)

//go:embed ledger.sql
var ledgerSchema string

// The mix is that of "seam bench ledger".
const writeShare, journalShare, journalReads, balanceReads = 3.0 / 11, 0.4, 0.1, 0.25

// ledger is the main job's mix in a closed loop, as PostgreSQL does it best. Each lane writes only its own accounts, so no
// lock is waited for. A batch writes an account once, however often it was drawn. A standby answers with what it has, and nothing is archived.
type ledger struct {
	primary                string
	standbys               []string
	accounts, lanes, batch int
	skew                   float64
	duration               time.Duration
}

type lane struct {
	*ledger
	index    int64
	rand     *rand.Rand
	popular  zipf.Zipf
	versions []uint32 // of its own records
	// entries and added count what has been committed.
	entries, added, served int64
	writer                 *pgx.Conn
	readers                [2]*pgx.Conn
}

// valueOf has 100 to 250 bytes, which say whose it is.
func valueOf(id int64, version uint32) []byte {
	random := rand.New(rand.NewPCG(uint64(id), uint64(version)))
	value, size := binary.BigEndian.AppendUint32(make([]byte, 0, 260), version), 100+random.IntN(151)
	for len(value) < size {
		value = binary.BigEndian.AppendUint64(value, random.Uint64())
	}
	return value[:size]
}

func (l *ledger) load(ctx context.Context, admin *pgx.Conn) error {
	if _, err := admin.Exec(ctx, ledgerSchema); err != nil {
		return err
	}
	records := pgx.CopyFromSlice(l.accounts, func(id int) ([]any, error) { return []any{id, valueOf(int64(id), 0)}, nil })
	_, err := admin.CopyFrom(ctx, pgx.Identifier{"record"}, []string{"id", "value"}, records)
	for _, sql := range []string{
		"INSERT INTO balance SELECT id, 0 FROM record", "ALTER TABLE record ADD PRIMARY KEY (id)", "ALTER TABLE balance ADD PRIMARY KEY (id)",
		"VACUUM ANALYZE record, balance", "CHECKPOINT",
		"BEGIN; SET LOCAL synchronous_commit = remote_apply; COMMENT ON TABLE entry IS 'loaded'; COMMIT",
	} {
		if err == nil {
			_, err = admin.Exec(ctx, sql)
		}
	}
	return err
}

// run returns the requests that were served in a second.
func (l *ledger) run(ctx context.Context) (float64, error) {
	l.accounts -= l.accounts % l.lanes
	admin, err := pgx.Connect(ctx, urlOf(l.primary))
	if err != nil {
		return 0, err
	} else if err := l.load(ctx, admin); err != nil {
		return 0, err
	}
	lanes, seed := make([]*lane, l.lanes), rand.Uint64()
	for i := range lanes {
		n := &lane{ledger: l, index: int64(i), rand: rand.New(rand.NewPCG(seed, uint64(i))), popular: zipf.New(int64(l.accounts), l.skew, seed), versions: make([]uint32, l.accounts)}
		for conn, addr := range map[**pgx.Conn]string{&n.writer: l.primary, &n.readers[0]: l.primary, &n.readers[1]: l.standbys[i%len(l.standbys)]} {
			if *conn, err = pgx.Connect(ctx, urlOf(addr)+nestedLoops+"&enable_seqscan=off"); err != nil {
				return 0, err
			}
		}
		lanes[i] = n
	}
	time.Sleep(time.Second) // for the slower standby
	log.Println("running")
	var all errgroup.Group
	began := time.Now()
	for _, n := range lanes {
		all.Go(func() (err error) {
			for err == nil && time.Since(began) < l.duration {
				err = n.round(ctx)
			}
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return 0, err
	}
	took := time.Since(began)
	var entries, added, served int64
	err = admin.QueryRow(ctx, "SELECT (SELECT count(*) FROM entry), (SELECT sum(total)::bigint FROM balance)").Scan(&entries, &added)
	for _, n := range lanes {
		entries, added, served = entries-n.entries, added-n.added, served+n.served
	}
	if err == nil && (entries != 0 || added != 0) {
		err = fmt.Errorf("the books are out by %d entries and %d in balances", entries, added)
	}
	return float64(served) / took.Seconds(), err
}

func (n *lane) account() int64 { return n.popular.Ranked(n.popular.Rank(n.rand.Float64())) }

// round sends a commit, current reads and follower reads, side by side.
func (n *lane) round(ctx context.Context) error {
	writes := int(float64(n.batch) * writeShare)
	var parts errgroup.Group
	for _, conn := range n.readers {
		reads := n.drawReads((n.batch - writes) / 2)
		parts.Go(func() error { return conn.SendBatch(ctx, reads).Close() })
	}
	commit := n.drawWrites(writes)
	parts.Go(func() error { return n.writer.SendBatch(ctx, commit).Close() })
	n.served += int64(writes + (n.batch-writes)/2*2)
	return parts.Wait()
}

func (n *lane) drawReads(count int) *pgx.Batch {
	var records, balances, entries []int64
	for range count {
		switch u := n.rand.Float64(); {
		case u < journalReads:
			entries = append(entries, n.rand.Int64N(n.entries+1)*int64(n.lanes)+n.index)
		case u < journalReads+balanceReads:
			balances = append(balances, n.account())
		default:
			records = append(records, n.account())
		}
	}
	check := func(rows pgx.Rows) error {
		var id int64
		var value []byte
		_, err := pgx.ForEachRow(rows, []any{&id, &value}, func() error {
			if !bytes.Equal(value, valueOf(id, binary.BigEndian.Uint32(value))) {
				return fmt.Errorf("row %d has a wrong value", id)
			}
			return nil
		})
		return err
	}
	b := new(pgx.Batch)
	b.Queue("SELECT id, value FROM unnest($1::bigint[]) id JOIN record USING (id)", records).Query(check)
	b.Queue("SELECT id, value FROM unnest($1::bigint[]) id JOIN entry USING (id)", entries).Query(check)
	b.Queue("SELECT id, total FROM unnest($1::bigint[]) id JOIN balance USING (id)", balances)
	return b
}

func (n *lane) drawWrites(count int) *pgx.Batch {
	var entries, puts, swaps, adds, deltas []int64
	var inserted, put, swapped, expected [][]byte
	written, sums := map[int64]bool{}, map[int64]int64{}
	for range count {
		if n.rand.Float64() < journalShare {
			id := n.entries*int64(n.lanes) + n.index
			entries, inserted, n.entries = append(entries, id), append(inserted, valueOf(id, 0)), n.entries+1
			continue
		}
		id := n.account()/int64(n.lanes)*int64(n.lanes) + n.index
		switch kind := n.rand.IntN(3); {
		case kind == 0:
			sums[id] += 1 + n.rand.Int64N(100)
			continue
		case written[id]:
			continue
		case kind == 1:
			puts, put = append(puts, id), append(put, valueOf(id, n.versions[id]+1))
		default:
			swaps, swapped, expected = append(swaps, id), append(swapped, valueOf(id, n.versions[id]+1)), append(expected, valueOf(id, n.versions[id]))
		}
		written[id] = true
		n.versions[id]++
	}
	for id, sum := range sums {
		adds, deltas, n.added = append(adds, id), append(deltas, sum), n.added+sum
	}
	b := new(pgx.Batch)
	change := func(sql string, ids []int64, more ...any) {
		b.Queue(sql, append([]any{ids}, more...)...).Query(func(rows pgx.Rows) error {
			if rows.Close(); rows.Err() == nil && rows.CommandTag().RowsAffected() != int64(len(ids)) {
				return fmt.Errorf("%s of %d rows", rows.CommandTag(), len(ids))
			}
			return rows.Err()
		})
	}
	change("INSERT INTO entry SELECT * FROM unnest($1::bigint[], $2::bytea[]) ON CONFLICT DO NOTHING", entries, inserted)
	change("UPDATE record r SET value = w.value FROM unnest($1::bigint[], $2::bytea[]) w (id, value) WHERE r.id = w.id", puts, put)
	change("UPDATE record r SET value = w.value FROM unnest($1::bigint[], $2::bytea[], $3::bytea[]) w (id, value, old) WHERE r.id = w.id AND r.value = w.old", swaps, swapped, expected)
	change("UPDATE balance b SET total = total + w.delta FROM unnest($1::bigint[], $2::bigint[]) w (id, delta) WHERE b.id = w.id RETURNING total", adds, deltas)
	return b
}
