package ledger

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/google/btree"
)

// fake is a correct store, but for the fault that it is given. Requests take
// effect at some random moment before they are answered.
type fake struct {
	// fault is committed now and then on the keys that contain where, once the
	// run has reached the phase.
	fault, where string
	phase        Phase
	// flaky makes requests fail, and writes take effect late or never.
	flaky bool

	mu      sync.Mutex
	armed   bool
	clock   int64
	keys    *btree.BTreeG[string]
	history map[string][]Item // a nil Value is a deletion
	starts  map[string]uint64 // the ranges
	lastID  uint64
	late    sync.WaitGroup
}

var errFlaky = errors.New("flaky")

func newFake() *fake {
	return &fake{
		keys: btree.NewOrderedG[string](16), history: map[string][]Item{},
		starts: map[string]uint64{"": 1}, lastID: 1, phase: Running,
	}
}

func (f *fake) progress(p Progress) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.armed = p.Phase == f.phase
}

func (f *fake) commits(fault string, key []byte) bool {
	return f.armed && f.fault == fault && bytes.Contains(key, []byte(f.where)) && rand.IntN(2) == 0
}

func delay() { time.Sleep(rand.N(4 * time.Millisecond)) }

func (f *fake) Sender(_, _ int) Sender { return f }

func (f *fake) Flush() {}

func (f *fake) Send(sent *Request, done func(Result)) {
	req := new(*sent) // it may be applied after done
	req.Key, req.Value, req.Expect = bytes.Clone(req.Key), bytes.Clone(req.Value), bytes.Clone(req.Expect)
	go func() {
		delay()
		f.mu.Lock()
		res := f.serve(req)
		f.mu.Unlock()
		delay()
		done(res)
	}()
}

func (f *fake) serve(req *Request) Result {
	if f.flaky && f.armed && rand.IntN(20) == 0 {
		unknown := rand.IntN(4) > 0
		if req.Kind != Get && unknown && rand.IntN(2) == 0 {
			f.late.Go(func() {
				time.Sleep(rand.N(time.Millisecond << rand.IntN(13)))
				f.mu.Lock()
				defer f.mu.Unlock()
				f.write(req)
			})
		}
		return Result{Err: errFlaky, Unknown: unknown}
	}
	switch {
	case req.Kind == Get:
		return Result{Item: f.read(req)}
	case f.commits("applies a write that it says failed", req.Key):
		f.write(req)
		return Result{Err: errFlaky}
	case f.commits("applies a write of unknown outcome twice", req.Key):
		f.write(req)
		f.write(req)
		return Result{Err: errFlaky, Unknown: true}
	case f.commits("applies a write twice", req.Key):
		f.write(req)
	}
	return f.write(req)
}

func (f *fake) get(key string, at int64) Item {
	for _, item := range slices.Backward(f.history[key]) {
		if item.Modified <= at {
			if item.Value == nil {
				break
			}
			return item
		}
	}
	return Item{}
}

func (f *fake) read(req *Request) Item {
	key, at, current := string(req.Key), req.At, req.At == 0
	if current {
		at = f.clock
	}
	item := f.get(key, at)
	switch {
	case current && f.commits("answers a current read from the past", req.Key):
		return f.get(key, at-20)
	case !current && f.commits("answers a follower read from further back", req.Key):
		return f.get(key, at-100)
	case !current && f.commits("answers a follower read from the present", req.Key):
		return f.get(key, f.clock)
	case !current && f.commits("answers a follower read with nothing", req.Key):
		return Item{}
	case item.Value != nil && f.commits("damages a value", req.Key):
		item.Value = append(bytes.Clone(item.Value[:len(item.Value)-1]), '~')
	}
	return item
}

func (f *fake) write(req *Request) Result {
	before := f.get(string(req.Key), f.clock)
	res, value := Result{}, req.Value
	switch req.Kind {
	case Swap:
		holds := bytes.Equal(before.Value, req.Expect)
		if holds && f.commits("refuses a condition that holds", req.Key) || !holds && !f.commits("ignores a condition", req.Key) {
			return Result{Refused: true, Item: before}
		}
	case Add:
		res.Total, _ = strconv.ParseInt(string(before.Value), 10, 64)
		res.Total += req.Delta
		value = strconv.AppendInt(nil, res.Total, 10)
	}
	f.clock++
	res.Timestamp = f.clock
	if f.commits("backdates a write", req.Key) {
		res.Timestamp -= 100
	}
	if !f.commits("loses a write", req.Key) {
		f.set(req.Key, value, res.Timestamp)
	}
	return res
}

func (f *fake) set(key, value []byte, ts int64) {
	f.keys.ReplaceOrInsert(string(key))
	f.history[string(key)] = append(f.history[string(key)], Item{key, value, ts})
}

func (f *fake) Scan(_ context.Context, start, end []byte, at int64) (items []Item, ts int64, err error) {
	delay()
	defer delay()
	f.mu.Lock()
	defer f.mu.Unlock()
	follower := at != 0
	if !follower {
		at = f.clock
	}
	f.keys.AscendRange(string(start), string(end), func(key string) bool {
		if item := f.get(key, at); item.Value != nil {
			items = append(items, item)
		}
		return true
	})
	if len(items) == 0 {
		return nil, at, nil
	}
	switch i := rand.IntN(len(items)); {
	case follower && f.commits("cuts a follower's scan short", start), !follower && f.commits("cuts a current scan short", start):
		items = items[:i]
	case f.commits("repeats a key in a scan", start):
		items = slices.Insert(items, i, items[i])
	case f.commits("invents a key in a scan", start):
		items = slices.Insert(items, i+1, Item{Key: append(bytes.Clone(items[i].Key), '!'), Modified: 1})
	case f.commits("shows a key's first version in a scan", start):
		for i := range items {
			items[i] = f.history[string(items[i].Key)][0]
		}
	}
	return items, at, nil
}

// DeleteSpan deletes one key at a time, as it may.
func (f *fake) DeleteSpan(ctx context.Context, start, end []byte) (ts int64, err error) {
	var doomed []string
	f.mu.Lock()
	f.keys.AscendRange(string(start), string(end), func(key string) bool {
		doomed = append(doomed, key)
		return true
	})
	f.mu.Unlock()
	for _, key := range doomed {
		delay()
		f.mu.Lock()
		f.clock++
		ts = f.clock
		if f.commits("erases a span's history", start) {
			delete(f.history, key)
		} else if !f.commits("spares keys of a deleted span", start) {
			f.set([]byte(key), nil, ts)
		}
		f.mu.Unlock()
	}
	return ts, nil
}

func (f *fake) Split(_ context.Context, key []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.starts[string(key)] == 0 {
		f.lastID++
		f.starts[string(key)] = f.lastID
	}
	return nil
}

func (f *fake) Join(_ context.Context, key []byte) (bool, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	found := f.starts[string(key)] != 0
	delete(f.starts, string(key))
	return found, nil
}

func (f *fake) IDs(context.Context) (ids []uint64, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range f.starts {
		ids = append(ids, id)
	}
	return ids, nil
}

// rangesAt counts the ranges whose first key contains some text.
func (f *fake) rangesAt(text string) (n int) {
	for start := range f.starts {
		if strings.Contains(start, text) {
			n++
		}
	}
	return n
}
