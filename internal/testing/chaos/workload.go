package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/testing/checker"
)

// The workload's keys lie in lanes, so that emptied ranges have live neighbors:
//
//	LANE/account/N   put, swapped, created and deleted
//	LANE/counter/N   added to, half of them with a floor
//	LANE/journal/N   a ring, written at its tail and deleted in spans
//	LANE/a/0, z/0    written in turn while the lane is scanned
//	receipt/N        written once and kept
//	swamp/N          one for each client of an overload
const (
	lanes          = 8
	accountsInLane = 32
	journalRing    = 400
	archiveSpan    = 100
	counterSlots   = 16

	// A counter is left for a new one before it becomes too hard to judge.
	counterAdds     = 2000
	counterUnknowns = 8

	goWorkers          = 12
	etcdWorkersPerNode = 4
	requestTimeout     = 2 * time.Second
)

// workload is a ledger's kinds of traffic, through both APIs, on few keys.
type workload struct {
	*run
	pace     time.Duration // of each worker
	tails    [lanes]atomic.Int64
	receipts atomic.Int64
	// written holds the timestamps of some recent writes, at which reads aim.
	written [256]atomic.Int64
	// archiving is set by the first span delete. The others are set once one has succeeded through that API.
	archiving, goArchived, etcdArchived atomic.Bool

	mu       sync.Mutex
	known    map[string]string // the last value seen in each account
	counters [counterSlots]counter
	// unsettled holds the adds with request IDs that are due another attempt.
	unsettled []checker.Op
	// unanswered is the same for the callers of transactions.
	unanswered []checker.Op
}

type counter struct{ generation, adds, unknowns int }

type worker struct {
	*workload
	*rand.Rand
	id  int
	via api
}

// startWorkload runs the workers until the script ends.
func (r *run) startWorkload() {
	w := &workload{run: r, known: map[string]string{}}
	r.workload = w
	var vias []api
	for i := range max(goWorkers, len(r.etcd)) { // a fifth of all, however many nodes there are
		vias = append(vias, r.goClients[i%len(r.goClients)])
	}
	for i := range etcdWorkersPerNode * len(r.etcd) {
		vias = append(vias, r.etcd[i%len(r.etcd)])
	}
	w.pace = time.Duration(len(vias)) * time.Second / time.Duration(r.cfg.Rate)
	for id, via := range vias {
		w.startWorker(id, via)
	}
	w.startOrderProbe(vias)
	w.startTransactions(1, r.cfg.Rate/4)
}

func (w *workload) startWorker(id int, via api) {
	wk := &worker{w, w.random(uint64(100 + id)), id, via}
	w.repeat(w.pace, wk.step)
}

func (w *worker) step() {
	_, native := w.via.(*goAPI)
	switch n := w.IntN(100); {
	case n < 15 && native:
		w.add()
	case n < 35:
		w.changeAccount()
	case n < 50:
		w.appendJournal()
	case n < 53:
		w.send(checker.Op{Kind: checker.Create, Key: w.receipt(w.receipts.Add(1)), Value: w.newLabel(20)})
	case n < 94:
		w.send(w.someTime(checker.Op{Kind: checker.Get, Key: w.anyKey()}))
	default:
		w.send(w.someTime(w.anyScan()))
	}
}

// send does an operation. A few give up almost at once, so that outcomes are
// lost in calm times too; not deletes, as each of those would excuse an absence.
func (w *worker) send(op checker.Op) *checker.Op {
	timeout := requestTimeout
	if w.IntN(100) == 0 && op.Kind != checker.Delete && op.Kind != checker.DeleteSpan {
		timeout = time.Duration(w.Int64N(int64(3 * time.Millisecond)))
	}
	op.Client = w.id
	done := w.do(w.ctx, w.via, timeout, op)
	if done.Outcome == checker.OK && !done.IsRead() {
		w.written[w.IntN(len(w.written))].Store(done.TS)
	}
	return done
}

func (r *run) laneKey(lane int, family string, n int64) string {
	return fmt.Sprintf("%s%d/%s/%03d", r.prefix, lane, family, n)
}

func (w *workload) receipt(n int64) string { return fmt.Sprintf("%sreceipt/%07d", w.prefix, n) }

// account picks half the time from a few hot accounts, which change every few seconds.
func (w *worker) account() (key string, deletable bool) {
	lane, n := w.IntN(lanes), w.Int64N(accountsInLane)
	if w.IntN(2) == 0 {
		n = int64(w.now()/(3*time.Second)) % accountsInLane
	}
	return w.laneKey(lane, "account", n), lane%2 == 0
}

func (w *worker) changeAccount() {
	key, deletable := w.account()
	op := checker.Op{Kind: checker.Put, Key: key, Value: w.newLabel(100 + w.IntN(300))}
	switch n := w.IntN(10); {
	case n < 5:
		w.mu.Lock()
		op.Kind, op.Expect = checker.Swap, w.known[key]
		w.mu.Unlock()
		if op.Expect == "" || n == 0 {
			op.Kind, op.Expect = checker.Create, ""
		}
	case n == 5 && deletable:
		op.Kind, op.Value = checker.Delete, ""
	}
	done := w.send(op)
	w.mu.Lock()
	defer w.mu.Unlock()
	if done.Outcome == checker.OK {
		w.known[key] = done.Value
	} else if done.Previous != nil {
		w.known[key] = done.Previous.Value
	}
}

// appendJournal writes at a lane's tail. Entering a new stretch of the ring, it
// archives an old one, racing with readers and sometimes with slow writers. A brief run
// has too few of those to leave to chance which API sends them, so once they have begun, each goes on until it succeeds.
func (w *worker) appendJournal() {
	lane := w.IntN(lanes)
	tail := w.tails[lane].Add(1) % journalRing
	kind := []checker.Kind{checker.Put, checker.Create}[w.IntN(2)]
	w.send(checker.Op{Kind: kind, Key: w.laneKey(lane, "journal", tail), Value: w.newLabel(200 + w.IntN(600))})
	archived := &w.etcdArchived
	if _, native := w.via.(*goAPI); native {
		archived = &w.goArchived
	}
	if tail%(archiveSpan/4) == 0 || w.brief && w.archiving.Load() && !archived.Load() {
		w.archiving.Store(true)
		start := (tail + journalRing - archiveSpan) % journalRing
		end := start + archiveSpan/4 + w.Int64N(archiveSpan*3/4+5)
		done := w.send(checker.Op{Kind: checker.DeleteSpan, Key: w.laneKey(lane, "journal", start), End: w.laneKey(lane, "journal", end)})
		archived.CompareAndSwap(false, done.Outcome == checker.OK)
	}
}

func (w *workload) counterKey(slot int) string {
	return w.laneKey(slot%lanes, "counter", int64(w.counters[slot].generation*counterSlots+slot))
}

// add makes a new add, or repeats one that some client sent under a request ID.
func (w *worker) add() {
	slot := w.IntN(counterSlots)
	w.mu.Lock()
	op := checker.Op{Kind: checker.Add, Key: w.counterKey(slot), Delta: w.Int64N(1<<50) - 1<<49}
	repeated := len(w.unsettled) > 0 && w.IntN(2) == 0
	if repeated {
		op, w.unsettled = w.unsettled[0], w.unsettled[1:]
	}
	w.mu.Unlock()
	if !repeated && slot%2 == 0 {
		op.Floor = new(int64)
	}
	if !repeated && w.IntN(2) == 0 {
		op.RequestID = fmt.Sprintf("request-%d", w.serial.Add(1))
	}
	outcome := w.send(op).Outcome

	w.mu.Lock()
	defer w.mu.Unlock()
	unanswered := outcome == checker.Unknown || outcome == checker.Failed
	if op.RequestID != "" && (unanswered || outcome == checker.OK && w.IntN(5) == 0) {
		w.unsettled = append(w.unsettled, op)
	}
	if c := &w.counters[slot]; op.Key == w.counterKey(slot) {
		c.adds++
		if outcome == checker.Unknown {
			c.unknowns++
		}
		if c.adds == counterAdds || c.unknowns == counterUnknowns {
			*c = counter{generation: c.generation + 1}
		}
	}
}

// settleAdds gets an answer for every add and transaction that has a request ID.
func (w *workload) settleAdds(ctx context.Context) error {
	for _, op := range slices.Concat(w.unsettled, w.unanswered) {
		if _, err := w.insist(ctx, w.goClients[0], op); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) anyKey() string {
	switch n := w.IntN(10); {
	case n < 5:
		key, _ := w.account()
		return key
	case n < 7:
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.counterKey(w.IntN(counterSlots))
	case n < 9:
		lane := w.IntN(lanes)
		return w.laneKey(lane, "journal", (w.tails[lane].Load()+journalRing-w.Int64N(2*archiveSpan))%journalRing)
	}
	return w.receipt(w.Int64N(w.receipts.Load() + 1))
}

// anyScan picks a span that is likely to cross several ranges.
func (w *worker) anyScan() checker.Op {
	op, lane := checker.Op{Kind: checker.Scan}, w.IntN(lanes)
	switch n := w.IntN(10); {
	case n < 3:
		op.Key, op.End = w.laneKey(lane, "account", 0), w.laneKey(lane, "journal", 20)
	case n < 5:
		op.Key, op.End = w.laneKey(lane, "journal", journalRing-20), w.laneKey(lane+1, "counter", 0)
	case n < 9:
		start := (w.tails[lane].Load() + journalRing - w.Int64N(2*archiveSpan)) % journalRing
		op.Key, op.End = w.laneKey(lane, "journal", start), w.laneKey(lane, "journal", start+archiveSpan)
	default:
		start := w.Int64N(w.receipts.Load() + 1)
		op.Key, op.End = w.receipt(start), w.receipt(start+50)
	}
	switch w.IntN(4) {
	case 0:
		op.Limit = 1 + w.IntN(40)
	case 1:
		op.Page = 5 + w.IntN(30)
	}
	op.Reverse = w.IntN(3) == 0
	return op
}

// someTime makes a read current, or aims it where mistakes would be: at the
// edge of a write, at the present, or near the end of the kept history.
func (w *worker) someTime(op checker.Op) checker.Op {
	ago := func(most time.Duration) int64 { return time.Now().UnixNano() - w.Int64N(int64(most)) }
	switch n := w.IntN(20); {
	case n < 8:
	case n < 11:
		op.Recent = true
	case n < 14:
		op.At = max(0, w.written[w.IntN(len(w.written))].Load()-w.Int64N(2))
	case n < 15:
		op.At = ago(40*time.Millisecond) + int64(20*time.Millisecond)
	case n < 19:
		op.At = ago(5 * time.Second)
	default:
		op.At = ago(2 * historyKeep)
	}
	op.Local = op.At != 0 && w.IntN(8) != 0
	return op
}

// swamp sends as much as many clients can, with no pauses, for a time.
func (r *run) swamp(clients int, d time.Duration) {
	const opsEach = 30 // bounds the history
	end := r.now() + d
	var wg sync.WaitGroup
	for i := range clients {
		via := r.anyAPI(i)
		wg.Go(func() {
			key := fmt.Sprintf("%sswamp/%05d", r.prefix, i)
			for n := 0; n < opsEach && r.now() < end; n += 2 {
				r.do(r.ctx, via, requestTimeout, checker.Op{Client: 1000 + i, Kind: checker.Put, Key: key, Value: r.newLabel(0)})
				r.do(r.ctx, via, requestTimeout, checker.Op{Client: 1000 + i, Kind: checker.Get, Key: key})
			}
		})
	}
	wg.Wait()
}
