package memory

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// The size of a list shows only as it is read. If a crowd of them all grew at once, they would fill the pool and none
// would end. So one that finds no room gives back all that it has, waits in the pool's line, and is then made afresh.
const (
	// atOnce is the most from the line that are made at one time.
	atOnce = 16
	// The first in line looks for room this often. If there is none for giveUpAfter, all who wait are refused.
	lookEvery, giveUpAfter = time.Millisecond, 4 * patience
	// Each attempt begins with twice the room of the last, up to the pool's limit. One that is refused beyond that so often may never fit.
	maxOutgrown = 3
)

// A Draft is the memory of a response that is being made, and could be made again.
type Draft struct {
	account *Account
	// stream is set if it is sent in parts, and so keeps its room for as long as its caller takes to read.
	stream bool

	mu sync.Mutex
	// charged is no less than the peak of used, and falls only when the draft is given up or sent.
	used, peak, charged int64
	// refused is the size that it could not have, or 0.
	refused int64
	// final is set once a part has been sent.
	final bool

	// These are under line.mu. rank is its place, which it keeps if it must wait again.
	rank  uint64
	first chan struct{}
	// entered is when it last began to wait.
	entered time.Time
}

type line struct {
	mu sync.Mutex
	// Both are in the order of their ranks.
	waiting, admitted []*Draft
	// Each certificate's ranks count on from that of the last to be admitted, so they take turns. Its streams count apart from its other reads.
	rank  uint64
	ranks map[string]uint64
	// passing is the room that is being handed over.
	passing int64
	// usual is the size of the last response that had waited.
	usual int64
	// still is how long the first has slept since one was admitted.
	still time.Duration
	// stalls is the pool's count when the line was last empty.
	stalls uint64
}

// Sleep waits, and reports false if its context ends first.
type Sleep func(context.Context, time.Duration) bool

type draftKey struct{}

// DraftOf returns the draft that a call is making, or nil.
func DraftOf(ctx context.Context) *Draft {
	d, _ := ctx.Value(draftKey{}).(*Draft)
	return d
}

// Compose calls read, which must change nothing, and again in its turn whenever that fails for want of room.
// The caller must Release the draft, or HandOver its room.
func Compose(ctx context.Context, now func() time.Time, sleep Sleep, read func(context.Context) error) (*Draft, error) {
	return compose(ctx, &Draft{account: AccountOf(ctx)}, now, sleep, read)
}

// ComposeStream is Compose for a response that is sent in parts.
func ComposeStream(ctx context.Context, now func() time.Time, sleep Sleep, read func(context.Context) error) (*Draft, error) {
	return compose(ctx, &Draft{account: AccountOf(ctx), stream: true}, now, sleep, read)
}

func compose(ctx context.Context, d *Draft, now func() time.Time, sleep Sleep, read func(context.Context) error) (_ *Draft, err error) {
	if d.account == nil {
		return d, read(ctx)
	}
	l, outgrown := &d.account.pool.line, 0
	for ctx := context.WithValue(ctx, draftKey{}, d); ; {
		err = read(ctx)
		if l.leave(d, err == nil); err == nil {
			return d, nil
		}
		if d.refused > d.account.Limit() {
			outgrown++
		}
		need := 2 * d.refused
		if d.Release(); outgrown == maxOutgrown || need == 0 || d.final || !l.wait(ctx, now(), sleep, d, need) {
			return d, err
		}
	}
}

// MayBegin comes before a list reads anything, and reports false if it must fail and wait its turn. If a crowd
// of its connection's lists waits, its first page would only be thrown away, and would keep those with room from ending. d may be nil.
func (d *Draft) MayBegin() bool {
	if d == nil || d.account == nil || d.rank != 0 || d.account.inLine.Load() < atOnce {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.refused = allowance / 2
	return false
}

// Finalize comes before a part of the response is sent, after which it cannot be made again. d may be nil.
func (d *Draft) Finalize() {
	if d != nil && !d.final {
		d.final = true
		d.account.pool.line.leave(d, true)
	}
}

// Grow counts more bytes, or fewer, or reports that the read must fail.
func (d *Draft) Grow(bytes int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bytes < 0 { // it keeps the room, but its caller is not stuck
		d.account.NoteProgress()
	}
	size := d.used + bytes
	if size > d.charged && !d.take(size) {
		d.refused = size
		return false
	}
	d.used, d.peak, d.charged = size, max(d.peak, size), max(d.charged, size)
	return true
}

func (d *Draft) take(size int64) bool {
	a, more := d.account, size-d.charged
	if size <= allowance/4 || d.final {
		return a.TakeBeside(a.Held()-d.charged, more)
	}
	p, l := a.pool, &a.pool.line
	l.mu.Lock()
	senior, modest := len(l.admitted) > 0 && l.admitted[0] == d, d.rank != 0 || size <= allowance
	queued := len(l.waiting) > 0
	l.mu.Unlock()
	switch used := p.Used() + more; {
	case used <= p.limit && modest, used <= p.limit/2 && !queued:
		a.add(more)
		return true
	case senior: // only it may make the pool tight
		return a.TakeBeside(a.Held()-d.charged, more)
	}
	return false
}

// HandOver is Release for a response that is about to be charged in its own right, after which done must be called.
// Until then the line still counts its room, or the next would be admitted to that, and one of the two be dropped.
func (d *Draft) HandOver() (done func()) {
	d.mu.Lock()
	bytes := d.charged
	d.mu.Unlock()
	defer d.Release()
	if bytes <= allowance {
		return func() {}
	}
	l := &d.account.pool.line
	l.notePassing(bytes)
	return func() { l.notePassing(-bytes) }
}

func (l *line) notePassing(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.passing += bytes
}

// Release gives back the draft's room.
func (d *Draft) Release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.charged > 0 {
		d.account.Release(d.charged)
	}
	d.used, d.peak, d.charged, d.refused = 0, 0, 0, 0
}

func byRank(a, b *Draft) int { return cmp.Compare(a.rank, b.rank) }

func join(drafts []*Draft, d *Draft) []*Draft {
	i, _ := slices.BinarySearchFunc(drafts, &Draft{rank: d.rank + 1}, byRank)
	return slices.Insert(drafts, i, d)
}

func without(drafts []*Draft, d *Draft) []*Draft {
	return slices.DeleteFunc(drafts, func(other *Draft) bool { return other == d })
}

// leave follows each attempt.
func (l *line) leave(d *Draft, made bool) {
	if d.rank == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.admitted = without(l.admitted, d); made {
		l.usual = d.peak
	}
}

// wait reports whether a draft has been admitted, with room for what it is likely to need.
func (l *line) wait(ctx context.Context, now time.Time, sleep Sleep, d *Draft, need int64) bool {
	waited := l.enter(d, now)
	defer l.exit(d)
	if deadline, ok := ctx.Deadline(); ok && waited > deadline.Sub(now) {
		d.account.NoteShed()
		return false
	}
	for {
		select {
		case <-d.first:
		case <-ctx.Done():
			return false
		}
		if admitted, hopeless := l.admit(d, need); admitted {
			return true
		} else if hopeless || !sleep(ctx, lookEvery) {
			d.account.NoteRefusal()
			return false
		}
	}
}

// enter returns how long the draft is likely to wait, if its connection has a crowd in line. That is as long as the first of those has.
func (l *line) enter(d *Draft, now time.Time) (waited time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		l.ranks, l.still, l.stalls = map[string]uint64{}, 0, d.account.pool.stalls.Load()
	}
	if certificate := certificateOf(d.account.client); d.rank == 0 {
		if d.stream {
			certificate += " streams"
		}
		d.rank, d.first = max(l.rank, l.ranks[certificate])+1, make(chan struct{}, 1)
		l.ranks[certificate] = d.rank
	}
	d.entered, l.waiting = now, join(l.waiting, d)
	l.wakeFirst()
	if d.account.inLine.Add(1) <= atOnce {
		return 0
	}
	first := slices.IndexFunc(l.waiting, func(other *Draft) bool { return other.account == d.account })
	return d.entered.Sub(l.waiting[first].entered)
}

func (l *line) exit(d *Draft) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = without(l.waiting, d)
	d.account.inLine.Add(-1)
	l.wakeFirst()
}

func (l *line) wakeFirst() {
	if len(l.waiting) > 0 && len(l.waiting[0].first) == 0 {
		l.waiting[0].first <- struct{}{}
	}
}

// admit keeps the pool from getting tight, unless one response is that large, or those who fill it do not read. They are then dropped.
func (l *line) admit(d *Draft, need int64) (admitted, hopeless bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.wakeFirst()
	p := d.account.pool
	// A stream shows that it is stalled only seconds after it has room. If the line stands
	// although some have been dropped, to try all the rest would keep the pool full for minutes.
	if d.stream && l.still > patience/4 && p.stalls.Load() > l.stalls+1 {
		return false, true
	}
	used, most := p.Used()+l.passing, p.limit*3/4
	if need = min(max(need, l.usual), p.limit); len(l.admitted) == 0 && (used <= p.limit/4 || l.still > patience/4) {
		most = p.Largest()
	}
	if l.waiting[0] != d || len(l.admitted) == atOnce || used+need > most {
		l.still += lookEvery
		p.short.Store(true)
		return false, l.still > giveUpAfter
	}
	d.account.add(need)
	d.charged, l.admitted, l.rank, l.still = need, join(l.admitted, d), max(l.rank, d.rank), 0
	return true, false
}
