package ledger

import (
	"cmp"
	"context"
	"time"

	"github.com/seamkv/seam/internal/ledger/oracle"
)

// The mix. What is left of the writes is puts, swaps and adds on accounts in
// equal parts, and what is left of the reads is of accounts' records.
const (
	writeShare = 3.0 / 11

	journalShare = 0.4  // of writes
	tailShare    = 0.25 // of journal writes; the others are if-absent
	repeatShare  = 0.02 // of if-absent writes: a payment submitted twice
	staleShare   = 0.02 // of swaps: expecting a value that the key never had

	oldReads     = 0.01 // of reads, as are the next three
	houseReads   = 0.005
	journalReads = 0.1
	balanceReads = 0.25
	scanShare    = 0.125 // of follower reads of old spans
	scanLength   = 16

	maxDelta = 100

	// popularAccounts are asked for so often that any cache should have them.
	popularAccounts = 1000
)

// op is one request of the traffic, from its choice to its verdict. Its lane then uses it again.
type op struct {
	flight
	valueText, expectText [valueRoom]byte
}

// flight is the part of an op that every request uses.
type flight struct {
	Request
	progress
	lane  *lane
	ended func(Result) // judge, bound once

	keyText [keyRoom]byte
}

type progress struct {
	class  class
	due    time.Duration
	second int32 // when it began, for books.open
	source Source
	draws  int // how many of the whole run's requests were drawn to find it

	hint    oracle.Hint
	key     oracle.Key
	popular bool  // its account is one of the popularAccounts
	repeat  bool  // an if-absent write of a recent entry, rather than a new one
	length  int64 // how many old entries are read

	read  oracle.Read
	write oracle.Write
	span  oracle.SpanRead
}

// choose draws the next request of the whole run, and reports whether it falls
// to this shard. Leaving out the others' requests keeps the accounts' popularity
// the same however many shards there are.
func (l *lane) choose(o *op) (mine bool) {
	family := l.chooseKind(o)
	if family != record && family != balance {
		o.key, o.popular = oracle.NewKey(family, 0), false // the index is settled as it is sent
		return l.rand.IntN(l.Shards) == 0
	}
	rank := l.accounts.Rank(l.rand.Float64())
	i := l.accounts.Ranked(rank) - l.layout.first
	o.key, o.popular = oracle.NewKey(family, i), rank < popularAccounts
	return 0 <= i && i < l.layout.count
}

func (l *lane) chooseKind(o *op) (family int) {
	if l.hot {
		o.Kind, o.class = Add, hotAdd
		return house
	}
	u := l.rand.Float64()
	if l.rand.Float64() >= writeShare {
		o.Kind, o.class = Get, currentRead+class(l.rand.IntN(2))
		switch {
		case u < oldReads:
			return old
		case u < oldReads+houseReads:
			return house
		case u < oldReads+houseReads+journalReads*tailShare:
			return tail
		case u < oldReads+houseReads+journalReads:
			return entry
		case u < oldReads+houseReads+journalReads+balanceReads:
			return balance
		}
		return record
	}
	o.class = write
	switch {
	case u < journalShare*cmp.Or(l.Tail, tailShare):
		o.Kind = Put
		return tail
	case u < journalShare:
		o.Kind, o.repeat = Swap, l.rand.Float64() < repeatShare
		return entry
	case u < journalShare+l.House:
		o.Kind = Add
		return house
	}
	if o.Kind = Put + Kind(l.rand.IntN(3)); o.Kind == Add {
		return balance
	}
	return record
}

// send starts a chosen request that was due at a time.
func (l *lane) send(o *op, due time.Duration) {
	o.due, o.Deadline = due, l.began.Add(due+l.Timeout)
	now, err := l.admit(o)
	if err != nil {
		l.finish(o, err)
		return
	}
	if o.class == followerRead {
		o.At = l.timeline.at(now - l.MinAge - time.Duration(l.rand.Int64N(int64(l.MaxAge-l.MinAge)+1)))
	}
	l.place(o, now)
	switch {
	case o.key.Family() == old:
		o.span = l.archive.spanOf(o.key).BeginRead(o.At)
	case o.class == followerRead:
		o.read = oracle.ReadAt(o.key, o.At)
	case o.class == currentRead:
		o.read = l.oracle.BeginRead(o.key)
	case o.Kind == Add:
		o.write = l.oracle.BeginAdd(o.key, 1+l.rand.Int64N(maxDelta))
		o.Delta, o.Guess = o.write.Delta, o.write.Known
	default:
		l.beginPut(o)
	}
	o.Key, o.hint = l.layout.appendKey(o.keyText[:0], o.key), l.oracle.Hint(o.key)
	if l.RequestIDs && o.Kind != Get {
		o.ID = l.requestID()
	}
	if o.length > 1 {
		go o.scan()
		return
	}
	l.sender.Send(&o.Request, o.ended)
	if l.unflushed++; l.unflushed == longestBurst {
		l.flush()
	}
}

func (l *lane) flush() {
	l.sender.Flush()
	l.unflushed = 0
	l.inFlight()
}

// requestID returns a new one, which is as long as a UUID.
func (l *lane) requestID() string {
	l.named++
	id := append(make([]byte, 0, 36), "id"...)
	id = appendNumber(appendNumber(id, "-run-", l.layout.driver()<<10+int64(l.index)), "-request-", l.named)
	return string(id)
}

// place picks the index of a journal key.
func (l *lane) place(o *op, now time.Duration) {
	family := o.key.Family()
	count := &l.entries
	switch family {
	case old:
		o.length = 1
		if o.class == followerRead && l.rand.Float64() < scanShare {
			o.length = min(scanLength, l.layout.spanEntries)
		}
		first := l.rand.Int64N(l.layout.spanEntries - o.length + 1)
		o.key = oracle.NewKey(old, l.archive.pick(l.rand, now)*l.layout.spanEntries+first)
	case tail:
		count = &l.tail
		fallthrough
	case entry:
		if o.class == write && !o.repeat {
			o.key = oracle.NewKey(family, count.Add(1)-1)
			return
		}
		// An earlier entry, at a distance of any order of magnitude: some are still
		// in flight, and some are newer than a follower read.
		n := count.Load()
		o.key = oracle.NewKey(family, max(0, n-1-l.rand.Int64N(min(n+1, 1<<l.rand.IntN(20)))))
	}
}

func (l *lane) beginPut(o *op) {
	o.write = l.oracle.BeginPut(o.key)
	o.Value = l.layout.appendValue(o.valueText[:0], o.key, o.write.Value)
	switch {
	case o.Kind == Put:
		return
	case o.key.Family() == entry:
		o.write.Expect = 0
		return
	case l.rand.Float64() < staleShare:
		o.write.Expect = o.write.Value
	default:
		o.write.Expect = o.write.Known
	}
	o.Expect = l.layout.appendValue(o.expectText[:0], o.key, o.write.Expect)
}

func (o *op) scan() {
	l := o.lane
	ctx, cancel := context.WithDeadline(context.Background(), o.Deadline)
	defer cancel()
	end := l.layout.key(oracle.NewKey(old, o.key.Index()+o.length-1))
	items, _, err := l.store.Scan(ctx, o.Key, append(end, 0), o.At)
	if err == nil {
		l.judge(o.Key, l.archive.saw(o.span, o.key, o.length, items))
	}
	l.finish(o, err)
}

// judge takes a result. That comes before finish, which lets history be forgotten.
func (o *op) judge(res Result) {
	l := o.lane
	if l.oracle.Prefetch(o.key, o.hint); o.Kind != Get {
		l.judge(o.Key, o.wrote(res))
	} else if res.Err == nil {
		o.source = res.Source
		l.judge(o.Key, o.saw(res.Item))
	}
	l.finish(o, res.Err)
}

func (o *op) saw(item Item) error {
	l := o.lane
	if o.key.Family() != old {
		return l.saw(o.read, item)
	}
	if item.Modified == 0 {
		return l.archive.saw(o.span, o.key, 1, nil)
	}
	item.Key = o.Key
	return l.archive.saw(o.span, o.key, 1, []Item{item})
}

func (r *run) saw(read oracle.Read, item Item) error {
	seen, err := r.layout.seen(read.Key, item)
	if err != nil {
		return err
	}
	return r.oracle.Saw(read, seen)
}

func (o *op) wrote(res Result) error {
	l := o.lane
	if l.feed != nil {
		l.feed.wrote(&o.Request, res)
	}
	switch {
	case res.Err != nil && res.Unknown:
		if o.key == houseKey {
			l.houseOpen.Add(o.Delta)
		}
		l.oracle.Unknown(o.write)
		return nil
	case res.Err != nil:
		l.oracle.Failed(o.write)
		return nil
	case res.Refused:
		seen, err := l.layout.seen(o.key, res.Item)
		if err != nil {
			l.oracle.Failed(o.write)
			return err
		}
		return l.oracle.Refused(o.write, seen)
	}
	if o.key == houseKey {
		l.houseAdded.Add(o.Delta)
	}
	l.timeline.note(res.Timestamp)
	return l.oracle.Applied(o.write, res.Timestamp, res.Total)
}
