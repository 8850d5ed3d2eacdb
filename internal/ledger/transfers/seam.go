package transfers

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/seamkv/seam/client"
)

// IDs says what request IDs the transfers have.
type IDs string

// The kinds of request ID. One that is unrelated to the keys is a fourth leg.
const (
	JournalIDs   IDs = "journal"
	UnrelatedIDs IDs = "unrelated"
	NoIDs        IDs = "none"
)

// Seam is a bank that is kept in Seam, under Prefix:
//
//	account/N      a counter
//	house          a counter, in a range of its own
//	journal/J/ID   "FROM TO AMOUNT MEMO", in the J-th of the journal's ranges
//	line/N/ID      "SEQUENCE BALANCE", in as many ranges as the accounts, if there are statements
type Seam struct {
	// Clients share the traffic. Their own Timeout is that of a transfer.
	Clients []*client.Client
	Prefix  string
	// Ranges and JournalRanges say how many the accounts and the journal begin with.
	Ranges, JournalRanges int
	IDs                   IDs
	// API, if set, carries the transfers in place of Clients.
	API *API

	house, fee int32
	statements bool
}

const keyRoom = 64

func appendPadded(b []byte, n int64, width int) []byte {
	b = append(b, "000000000000"[:width]...)
	for i := len(b) - 1; n > 0; i, n = i-1, n/10 {
		b[i] = '0' + byte(n%10)
	}
	return b
}

func (s *Seam) appendAccount(b []byte, account int32) []byte {
	if b = append(b, s.Prefix...); account == s.house {
		return append(b, "house"...)
	}
	return appendPadded(append(b, "account/"...), int64(account), 9)
}

func (s *Seam) appendJournal(b []byte, id int64) []byte {
	b = appendPadded(append(append(b, s.Prefix...), "journal/"...), id%int64(s.JournalRanges), 4)
	return appendPadded(append(b, '/'), id, 12)
}

func (s *Seam) appendLine(b []byte, account int32, id int64) []byte {
	b = appendPadded(append(append(b, s.Prefix...), "line/"...), int64(account), 10)
	return appendPadded(append(b, '/'), id, 12)
}

// Open implements Bank. A range is split off only as it is filled: left empty, it might be merged away.
func (s *Seam) Open(ctx context.Context, cfg Config) error {
	const workers, batch = 32, 1000
	s.house, s.fee, s.statements = int32(cfg.Accounts), cfg.fee(), cfg.Statements
	c, ranges := s.Clients[0], min(s.Ranges, cfg.Accounts)
	if page, err := c.Scan(ctx, []byte(s.Prefix), []byte(s.Prefix+"~"), client.Limit(1)); err != nil || len(page.Items) > 0 {
		return cmp.Or(err, fmt.Errorf("%s is in use: each run needs a new seed", s.Prefix))
	}
	split := func(key []byte) error { return persist(ctx, func() error { return c.Split(ctx, key) }) }
	errs := make([]error, workers)
	var work sync.WaitGroup
	for w := range workers {
		work.Go(func() {
			for i := ranges * w / workers; i < ranges*(w+1)/workers && errs[w] == nil; i++ {
				from, to := cfg.Accounts*i/ranges, cfg.Accounts*(i+1)/ranges
				for errs[w] = split(s.appendAccount(nil, int32(from))); from < to && errs[w] == nil; from += batch {
					errs[w] = persist(ctx, func() error { return s.fill(ctx, cfg, from, min(to, from+batch)) })
				}
			}
		})
	}
	work.Wait()
	err := cmp.Or(errs...)
	for j := 0; j < s.JournalRanges && err == nil; j++ {
		err = split(s.appendJournal(nil, int64(j)))
	}
	for i := 0; s.statements && i < ranges && err == nil; i++ {
		err = split(s.appendLine(nil, int32(cfg.Accounts*i/ranges), 0))
	}
	if err != nil {
		return err
	}
	return errors.Join(split(s.appendAccount(nil, s.house)), persist(ctx, func() error { return s.fill(ctx, cfg, cfg.Accounts, cfg.Accounts+1) }))
}

// fill writes only if absent, so that an attempt which lands late cannot undo a transfer.
func (s *Seam) fill(ctx context.Context, cfg Config, from, to int) error {
	errs := make([]error, to-from)
	var all sync.WaitGroup
	all.Add(to - from)
	for account := from; account < to; account++ {
		op := client.OpPutIfAbsent(s.appendAccount(nil, int32(account)), strconv.AppendInt(nil, cfg.Opening(account), 10))
		s.Clients[0].Go(ctx, op, func(_ client.Result, err error) {
			if !errors.Is(err, client.ErrConditionFailed) {
				errs[account-from] = err
			}
			all.Done()
		})
	}
	all.Wait()
	return cmp.Or(errs...)
}

func appendEntry(b []byte, e Entry) []byte {
	for _, n := range [...]int32{e.From, e.To, e.Amount} {
		b = append(strconv.AppendInt(b, int64(n), 10), ' ')
	}
	return append(b, Memo...)
}

// Send implements Bank.
func (s *Seam) Send(e Entry, done func(Answer)) {
	from := s.appendAccount(make([]byte, 0, 3*keyRoom+len(Memo)), e.From)
	to := s.appendAccount(from[len(from):], e.To)
	key := s.appendJournal(to[len(to):], e.ID)
	entry, id := appendEntry(key[len(key):], e), ""
	switch s.IDs {
	case JournalIDs:
		id = string(key)
	case UnrelatedIDs:
		id = strconv.FormatUint(uint64(e.ID)*0x9e3779b97f4a7c15, 16) + "-" + s.Prefix
	}
	if s.API != nil {
		t := transactionOf(string(from), string(to), int64(e.Amount), string(key), string(entry), id)
		if s.fee != 0 {
			addFee(t, string(s.appendAccount(nil, s.house)), int64(s.fee))
		}
		s.API.send(t, done)
		return
	}
	var named client.WriteOption
	if id != "" {
		named = client.RequestID(id)
	}
	txn := client.NewTxn().Add(from, -int64(e.Amount+s.fee), client.Floor(0)).Add(to, int64(e.Amount)).Put(key, entry)
	if s.fee != 0 {
		txn.Add(s.appendAccount(entry[len(entry):], s.house), int64(s.fee))
	}
	if s.statements {
		txn.PutEntry(s.appendLine(nil, e.From, e.ID), lineOf(from)).PutEntry(s.appendLine(nil, e.To, e.ID), lineOf(to))
	}
	s.Clients[e.ID%int64(len(s.Clients))].GoCommit(context.Background(), txn, func(r client.TxnResult, err error) {
		switch leg, _ := err.(*client.LegError); {
		case err == nil:
			done(Answer{Outcome: Paid, Timestamp: r.Timestamp})
		case leg != nil && leg.Leg == 0 && leg.Err == client.ErrBelowFloor:
			done(Answer{Outcome: Declined, Timestamp: r.Timestamp, Balance: leg.Total})
		case errors.Is(err, client.ErrUnknownOutcome):
			done(Answer{Outcome: Unknown, Err: err})
		default:
			done(Answer{Outcome: Failed, Err: err})
		}
	}, named)
}

func lineOf(account []byte) []client.Field {
	return []client.Field{client.SequenceOf(account), client.Text(" "), client.BalanceOf(account)}
}

// number reads a counter. What is not one gives a balance that cannot be right.
func number(text []byte) int64 {
	n, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return -1
	}
	return n
}

// Balance implements Bank.
func (s *Seam) Balance(account int32, done func(balance, modified int64, err error)) {
	s.Clients[0].Go(context.Background(), client.OpGet(s.appendAccount(nil, account)), func(r client.Result, err error) {
		done(number(r.Value), r.Modified, err)
	})
}

// Books implements Bank.
func (s *Seam) Books(ctx context.Context, at int64, journal bool) (b Books, _ error) {
	when, end := client.Snapshot(), s.Prefix+"i"
	if at != 0 {
		when = client.AtConfirmed(at)
	}
	if journal {
		end = s.Prefix + "~"
	}
	var scratch []byte
	for page, err := range s.Clients[0].Pages(ctx, []byte(s.Prefix), []byte(end), when) {
		if b.At = page.Timestamp; err != nil {
			return b, err
		}
		for _, item := range page.Items {
			if scratch = s.appendAccount(scratch[:0], int32(len(b.Balances))); bytes.Equal(item.Key, scratch) {
				b.Balances = append(b.Balances, number(item.Value))
			} else if name, ok := bytes.CutPrefix(item.Key[len(s.Prefix):], []byte("line/")); ok && s.statements {
				account, id, _ := bytes.Cut(name, []byte{'/'})
				sequence, balance, _ := bytes.Cut(item.Value, []byte{' '})
				b.Lines = append(b.Lines, Line{int32(number(account)), number(id), number(sequence), number(balance), item.Modified})
			} else {
				b.Journal = append(b.Journal, s.posted(item))
			}
		}
	}
	return b, nil
}

// posted reads a journal entry. Anything else gives one that was never sent.
func (s *Seam) posted(item client.Item) Posted {
	var scratch [4 * keyRoom]byte
	e, rest := Entry{ID: number(item.Key[bytes.LastIndexByte(item.Key, '/')+1:])}, item.Value
	for _, field := range [...]*int32{&e.From, &e.To, &e.Amount} {
		var text []byte
		text, rest, _ = bytes.Cut(rest, []byte{' '})
		*field = int32(number(text))
	}
	if e.ID < 0 || item.Version != 1 || !bytes.Equal(item.Key, s.appendJournal(scratch[:0], e.ID)) || !bytes.Equal(item.Value, appendEntry(scratch[:0], e)) {
		e.ID = -1
	}
	return Posted{e, item.Modified}
}
