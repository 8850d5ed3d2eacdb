package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
)

const (
	// maxWriting bounds the writes under way, and maxDoubts those of one key that
	// may stay in doubt. The oracle's search is exponential in both.
	maxWriting = 8
	maxDoubts  = 3
)

// A workload makes random requests of every kind.
type workload struct {
	c *Cluster
	// The mean waits between reads, writes and range operations.
	reads, writes, changes time.Duration
	valueBytes             int
	// mergeOdds is the share of the range operations that are merges.
	mergeOdds float64
	// maxRanges is where splitting by hand stops. Few ranges meet each other more often.
	maxRanges int

	stopped bool
	writing int
	serial  int64
	hot     int
	// seen is the last item that was read of each key, for conditions to name.
	seen map[string]*seampb.Item
	// moments are timestamps of answers, for reads to go back to.
	moments []int64
}

func newWorkload(c *Cluster) *workload {
	return &workload{
		c:          c,
		reads:      pick[time.Duration](c, 8, 15, 60) * time.Millisecond,
		writes:     pick[time.Duration](c, 10, 20, 80) * time.Millisecond,
		changes:    pick[time.Duration](c, 30, 80, 400) * time.Millisecond,
		valueBytes: pick(c, 20, 60, 200),
		mergeOdds:  pick(c, 0.3, 0.45, 0.6),
		maxRanges:  pick(c, 3, 6, 10, 10, 40),
		seen:       make(map[string]*seampb.Item),
	}
}

func (w *workload) start() {
	w.repeat(w.reads, w.read)
	w.repeat(pick[time.Duration](w.c, 10, 30)*w.reads, w.scanSpan)
	w.repeat(w.writes, w.write)
	w.repeat(w.changes, w.change)
	if w.c.config.Transactions {
		w.startTransfers()
	}
	if w.c.config.Pins {
		w.startPins()
	}
	if w.c.config.Policies && !w.c.keepsPolicies {
		w.startPolicies()
	}
	if w.c.config.Expiry {
		w.startExpiry()
	}
	if w.c.config.WrongClock {
		w.repeat(time.Second, w.pushTime)
	}
}

// repeat runs fn at random times, with the odd pause in which ranges quiesce.
func (w *workload) repeat(mean time.Duration, fn func()) {
	w.c.After(w.c.draw(Delay{Usual: mean, Odds: 0.01, Worst: 2 * time.Second}), func() {
		if !w.stopped {
			fn()
			w.repeat(mean, fn)
		}
	})
}

// position picks a key. Half are close to one that wanders.
func (w *workload) position() int {
	c, n := w.c, len(w.c.config.Keys)
	if c.chance(0.01) {
		w.hot = c.rnd.IntN(n)
	}
	if c.chance(0.5) {
		return (w.hot + c.rnd.IntN(3)) % n
	}
	return c.rnd.IntN(n)
}

// keyAt returns nil, the end of the keyspace, past the last key.
func (w *workload) keyAt(i int) []byte {
	if i >= len(w.c.config.Keys) {
		return nil
	}
	return []byte(w.c.config.Keys[i])
}

func (w *workload) span() (start, end []byte) {
	i := w.position()
	return w.keyAt(i), w.keyAt(i + 1 + w.c.rnd.IntN(pick(w.c, 4, 16, 64)))
}

func (w *workload) drawTimeout() time.Duration { return w.c.between(time.Millisecond, 3*time.Second) }

func (w *workload) remember(response *seampb.Response) {
	if response.Error == nil {
		w.moments = append(w.moments, response.Timestamp)
	}
}

func (w *workload) read() {
	c := w.c
	read := &seampb.Read{Key: w.keyAt(w.position()), Mode: pick(c, seampb.Read_CURRENT, seampb.Read_AT, seampb.Read_AT, seampb.Read_RECENT)}
	if c.chance(0.4) {
		read.Key, read.End = w.span()
		read.Shape = pick(c, seampb.Read_SCAN, seampb.Read_SCAN, seampb.Read_SCAN, seampb.Read_KEYS, seampb.Read_COUNT, seampb.Read_BOUNDS)
		read.Limit, read.MaxBytes = pick[uint32](c, 0, 0, 1, 5), pick[uint32](c, 0, 0, 300)
	}
	switch {
	case read.Mode == seampb.Read_CURRENT && read.Shape == seampb.Read_GET:
		read.Witnessed, read.MoreWitnesses = c.chance(0.5), 1
	case read.Mode != seampb.Read_AT:
	case len(w.moments) > 0 && c.chance(0.4):
		back := c.rnd.IntN(min(len(w.moments), pick(c, 3, 300)))
		read.Timestamp, read.Confirmed = w.moments[len(w.moments)-1-back], true
	default:
		read.Timestamp = c.Clock() + int64(10*time.Millisecond-c.between(time.Millisecond, 2*c.config.Settings.HistoryKeep))
	}
	w.scan(read)
}

// scan reads on where a response says to, at the same timestamp.
func (w *workload) scan(read *seampb.Read) {
	w.c.Do(&seampb.Request{Read: read}, w.drawTimeout(), func(response *seampb.Response) {
		w.remember(response)
		if response.Item != nil {
			w.seen[string(read.Key)] = response.Item
		}
		if len(response.Resume) > 0 && !w.stopped && w.c.chance(0.8) {
			next := read.CloneVT()
			next.Key, next.Mode, next.Timestamp, next.Confirmed = response.Resume, seampb.Read_AT, response.Timestamp, true
			w.scan(next)
		}
	})
}

// scanSpan reads a whole span as the Go client would. Meanwhile a caller may write to one
// of its keys after another, and a bystander may push a range's time ahead of the
// others'. Timestamps then contradict real time, which a current scan must not.
func (w *workload) scanSpan() {
	c := w.c
	first := pick(c, 0, w.position())
	width := min(2+c.rnd.IntN(pick(c, 16, 200)), len(c.config.Keys)-first)
	s := &scan.Scan{
		Span:  keys.Span{Start: w.keyAt(first), End: w.keyAt(first + width)},
		Shape: pick(c, seampb.Read_SCAN, seampb.Read_SCAN, seampb.Read_KEYS, seampb.Read_COUNT), Snapshot: c.chance(0.15),
	}
	if c.chance(0.1) {
		s.Mode = seampb.Read_RECENT
	}
	if s.Shape != seampb.Read_COUNT && c.chance(0.3) {
		s.Want, s.Partial = 1+c.rnd.IntN(width), c.chance(0.5)
	}
	s.Reverse = s.Shape != seampb.Read_COUNT && width%3 == 0
	s.Optimistic = width%2 == 0 // the others keep fences at work, which the simulator's few keys would seldom need
	within := func() []byte { return w.keyAt(first + c.rnd.IntN(width)) }
	var writeOn func(left int)
	writeOn = func(left int) {
		if key := within(); left > 0 {
			w.send(&seampb.Write{Key: key, Mutation: w.mutation(w.seen[string(key)])}, func() { writeOn(left - 1) })
		}
	}
	stream := &scan.Scan{
		Span: s.Span, Shape: s.Shape, Mode: s.Mode, Snapshot: s.Snapshot, Reverse: s.Reverse,
		Optimistic: s.Optimistic, Want: s.Want, Partial: s.Partial, Streaming: true,
	}
	thenStream := func(r *seampb.Response) {
		if w.remember(r); c.config.Streams && !w.stopped && s.Want > 0 {
			writeOn(pick(c, 0, 4, 8))
			c.Scan(stream, 3*time.Second, w.remember)
		}
	}
	begin := func(*seampb.Response) {
		if !w.stopped {
			writeOn(pick(c, 0, 4, 8))
			c.Scan(s, 3*time.Second, thenStream)
		}
	}
	if c.chance(0.5) {
		begin(nil)
		return
	}
	ahead := &seampb.Read{Key: within(), Mode: seampb.Read_AT, Timestamp: c.Clock() + int64(c.between(20*time.Millisecond, 400*time.Millisecond))}
	c.Do(&seampb.Request{Read: ahead}, w.drawTimeout(), begin)
}

func (w *workload) write() {
	c := w.c
	if c.chance(0.03) {
		start, end := w.span()
		w.send(&seampb.Write{Key: start, Mutation: &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN, End: end}}, nil)
		return
	}
	key := w.keyAt(w.position())
	w.send(&seampb.Write{Key: key, Mutation: w.mutation(w.seen[string(key)]), WantPrevious: c.chance(0.5)}, nil)
}

// send makes a write, unless too many are under way. Then is called after it, unless it is nil.
func (w *workload) send(write *seampb.Write, then func()) {
	if w.writing >= maxWriting || w.stopped {
		return
	}
	// A write with a request ID can be retried until that expires, so it seldom stays in doubt.
	if w.c.config.WrongClock && w.c.history.Doubts(write.Key) >= 2*maxDoubts {
		return
	}
	if w.c.chance(0.2) || w.c.history.Doubts(write.Key) >= maxDoubts {
		write.RequestId = fmt.Append(nil, "request ", w.c.clients.nonces)
		if w.c.config.WrongClock && w.c.chance(0.3) {
			write.Date = w.c.Clock()
		}
	}
	w.writing++
	var call *Call
	call = w.c.Do(&seampb.Request{Write: write}, w.drawTimeout(), func(response *seampb.Response) {
		if w.c.config.WrongClock && len(write.RequestId) > 0 && response.Error == nil {
			w.repeatLater(call)
		}
		w.writing--
		w.remember(response)
		if len(response.Resume) > 0 {
			w.send(&seampb.Write{Key: response.Resume, Mutation: write.Mutation}, nil)
		}
		if then != nil {
			then()
		}
	})
}

// mutation makes a random one. Every value is a number, so that any key can be added to.
func (w *workload) mutation(seen *seampb.Item) *seampb.Mutation {
	c := w.c
	w.serial++
	m := &seampb.Mutation{}
	switch n := c.rnd.IntN(20); {
	case n < 11:
		m.Kind, m.Value = seampb.Mutation_PUT, fmt.Appendf(nil, "%0*d", 1+c.rnd.IntN(w.valueBytes), w.serial*1000)
	case n < 16:
		m.Kind, m.Delta = seampb.Mutation_ADD, c.rnd.Int64N(100)-30
		if c.chance(0.5) {
			m.Floor = new(int64(0))
		}
	case n < 18:
		m.Kind = seampb.Mutation_DELETE
	case n < 19:
		m.Kind = seampb.Mutation_TOUCH
		m.Conditions = []*seampb.Condition{{Target: seampb.Condition_VERSION, Relation: seampb.Condition_GREATER}}
	}
	if c.chance(0.3) {
		m.Conditions = append(m.Conditions, w.condition(seen))
		if c.chance(0.3) {
			m.Otherwise = w.mutation(seen)
		}
	}
	return m
}

func (w *workload) condition(seen *seampb.Item) *seampb.Condition {
	equality := pick(w.c, seampb.Condition_EQUAL, seampb.Condition_NOT_EQUAL)
	order := pick(w.c, equality, seampb.Condition_LESS, seampb.Condition_GREATER)
	return pick(w.c,
		&seampb.Condition{Target: seampb.Condition_VERSION},
		&seampb.Condition{Target: seampb.Condition_VERSION, Relation: order, Number: seen.GetVersion()},
		&seampb.Condition{Target: seampb.Condition_VALUE, Relation: order, Value: seen.GetValue()},
		&seampb.Condition{Target: seampb.Condition_CREATED, Relation: equality, Number: seen.GetCreated()},
		&seampb.Condition{Target: seampb.Condition_MODIFIED, Relation: equality, Number: seen.GetModified()},
	)
}

// change splits, merges or moves the leader of a range, as an operator might.
func (w *workload) change() {
	c := w.c
	op := &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: w.keyAt(w.position())}
	var d *seampb.Descriptor
	if s := pick(c, c.Nodes...).process; s != nil {
		d = s.directory.Lookup(op.Key).GetRange()
	}
	switch {
	case d == nil:
	case c.chance(0.02):
		op.Kind = seampb.RangeOp_DESCRIBE
	case c.chance(0.1):
		op.Kind, op.Store = seampb.RangeOp_TRANSFER, pick(c, d.Members...).Store
	case len(d.End) > 0 && c.chance(w.mergeOdds):
		op.Kind, op.Key, op.Boundary = seampb.RangeOp_MERGE, d.Start, d.End
	case len(d.Start) > 0 && len(c.Ranges()) >= w.maxRanges:
		op.Kind, op.Key, op.Boundary = seampb.RangeOp_MERGE, w.before(d.Start), d.Start
	}
	c.Do(&seampb.Request{RangeOp: op}, w.drawTimeout(), nil)
}

// before returns the key before another, or the start of the keyspace.
func (w *workload) before(key []byte) []byte {
	if i, _ := slices.BinarySearch(w.c.config.Keys, string(key)); i > 0 {
		return w.keyAt(i - 1)
	}
	return nil
}
