package chaos

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/seamkv/seam/internal/testing/checker"
)

// Transactions have callers of their own, beside the workload's others. They share its
// accounts and receipts, and have two more families of keys in each lane:
//
//	LANE/balance/N   counters between which money moves; the first is the house's
//	LANE/slot/N      one is taken if none is, and otherwise all are freed
const (
	balancesInLane = 3
	slotsInLane    = 12

	goTransactors = 6
	// firstTransactor numbers these callers, and their streams of choices.
	firstTransactor = 5000
	// deathPace is how often a coordinator dies in the middle of a transaction, and likewise a caller.
	deathPace = 200 * time.Millisecond
)

// largestAmount is smaller where add locks are forced, since no add above 2^37 takes one.
func (r *run) largestAmount() int64 {
	if r.spreads {
		return 1 << 36
	}
	return 1 << 40
}

// overdraft is every debit's floor. A balance reaches it often.
func (r *run) overdraft() int64 { return -2 * r.largestAmount() }

// startTransactions starts callers that together send so many requests a second, and those that
// die. There are callersEach for every client.
func (w *workload) startTransactions(callersEach, rate int) {
	var vias []api
	for i := range max(goTransactors, len(w.etcd)) {
		vias = append(vias, w.goClients[i%len(w.goClients)])
	}
	for _, via := range w.etcd {
		vias = append(vias, via)
	}
	vias = slices.Repeat(vias, callersEach)
	pace := time.Duration(len(vias)) * time.Second / time.Duration(max(rate, 1))
	for i, via := range vias {
		w.repeat(pace, w.transactor(i, via).transact)
	}
	coordinator, caller := w.transactor(len(vias), nil), w.transactor(len(vias)+1, nil)
	w.repeat(deathPace, func() {
		op := coordinator.doomedTransaction()
		coordinator.followUp(op, w.coordinateAndDie(op, coordinator.IntN(w.mostWrites()+1)))
	})
	w.repeat(deathPace, func() {
		op := caller.doomedTransaction()
		caller.followUp(op, w.sendAndDie(op, time.Duration(caller.Int64N(int64(10*time.Millisecond)))))
	})
}

// doomedTransaction draws one whose caller or coordinator is to die.
func (w *worker) doomedTransaction() checker.Op {
	op := []func() checker.Op{w.transfer, w.transfer, w.exchange, w.claim}[w.IntN(4)]()
	op.Client = w.id
	return op
}

func (w *workload) transactor(i int, via api) *worker {
	return &worker{w, w.random(uint64(firstTransactor + i)), firstTransactor + i, via}
}

func (w *worker) transact() {
	_, native := w.via.(*goAPI)
	switch n := w.IntN(100); {
	case n < 30 && native:
		w.sendNamed(w.transfer())
	case n < 30:
		w.transferByCompare()
	case n < 40 && native:
		w.repeatUnanswered()
	case n < 44 && native:
		w.sendNamed(checker.Op{Kind: checker.Add, Key: w.balance(), Delta: w.Int64N(w.largestAmount()) - w.largestAmount()/2, RequestID: w.newID()})
	case n < 56:
		w.learn(w.send(w.exchange()))
	case n < 64:
		w.send(w.claim())
	case n < 72:
		w.send(w.survey())
	case n < 76: // which takes one range's time ahead, so that a transaction commits in the future of the others
		w.send(checker.Op{Kind: checker.Get, Key: w.transactionKey(), At: time.Now().Add(300 * time.Millisecond).UnixNano()})
	case n < 90:
		w.send(w.someTime(checker.Op{Kind: checker.Get, Key: w.transactionKey()}))
	default: // from one lane's balances to the next one's
		lane := w.IntN(lanes)
		op := w.someTime(checker.Op{Kind: checker.Scan, Key: w.laneKey(lane, "slot", 0), End: w.laneKey(lane+1, "counter", 0)})
		op.Snapshot = native && op.At == 0 && !op.Recent && w.IntN(2) == 0
		w.send(op)
	}
}

// balance picks the house's a quarter of the time.
func (w *worker) balance() string {
	if w.IntN(4) == 0 {
		return w.laneKey(0, "balance", 0)
	}
	return w.laneKey(w.IntN(lanes), "balance", w.Int64N(balancesInLane))
}

func (w *worker) transactionKey() string {
	if w.IntN(4) == 0 {
		return w.laneKey(w.IntN(lanes), "slot", w.Int64N(slotsInLane))
	}
	return w.balance()
}

// distinct returns so many different keys.
func distinct(n int, pick func() string) (keys []string) {
	for len(keys) < n {
		if key := pick(); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (w *worker) newID() string {
	return fmt.Sprintf("%s%d/id/%d", w.prefix, w.IntN(lanes), w.serial.Add(1))
}

// newReceipt returns the put by which the checker learns the fate of a transaction.
func (w *worker) newReceipt() checker.Leg {
	return checker.Leg{Kind: checker.Put, Key: w.receipt(w.receipts.Add(1)), Value: w.newLabel(20)}
}

// otherReceipt is the same for its other branch.
func (w *worker) otherReceipt(receipt checker.Leg) checker.Leg {
	receipt.Value = w.newLabel(20)
	return receipt
}

// transfer moves money from one balance or two to another. Some stay within a lane, and
// so often within a range.
func (w *worker) transfer() checker.Op {
	pick := w.balance
	if lane := w.IntN(lanes); w.IntN(4) == 0 {
		pick = func() string { return w.laneKey(lane, "balance", w.Int64N(balancesInLane)) }
	}
	keys, op := distinct(2+w.IntN(5)/4, pick), checker.Op{Kind: checker.Txn}
	credit := checker.Leg{Kind: checker.Add, Key: keys[0]}
	for _, key := range keys[1:] {
		amount := 1 + w.Int64N(w.largestAmount())
		op.Then = append(op.Then, checker.Leg{Kind: checker.Add, Key: key, Delta: -amount, Floor: new(w.overdraft())})
		credit.Delta += amount
	}
	if op.Then = append(op.Then, credit); w.IntN(8) == 0 { // which asks for it
		op.Then[w.IntN(len(op.Then))].Total = new(int64)
	}
	switch receipt := w.newReceipt(); w.IntN(4) {
	case 0:
		op.Then = append(op.Then, receipt)
	case 1:
		op.Then, op.RequestID = append(op.Then, receipt), receipt.Key
	case 2:
		op.Then, op.RequestID = append(op.Then, receipt), w.newID()
	default:
		op.RequestID = keys[0] + "/" + w.newLabel(0)
	}
	return op
}

// transferByCompare moves money as etcd's clients do: it reads, and writes if nothing has changed.
func (w *worker) transferByCompare() {
	keys, amount := distinct(2, w.balance), 1+w.Int64N(w.largestAmount())
	gets := []checker.Leg{{Kind: checker.Get, Key: keys[0]}, {Kind: checker.Get, Key: keys[1]}}
	read := w.send(checker.Op{Kind: checker.Txn, Then: gets})
	if read.Outcome != checker.OK {
		return
	}
	op := checker.Op{Kind: checker.Txn, Else: gets}
	for i, l := range read.Then {
		op.If = append(op.If, checker.Leg{Kind: checker.Get, Key: l.Key, Expect: valueOf(l)})
		op.Then = append(op.Then, checker.Leg{Kind: checker.Add, Key: l.Key, Delta: amount * int64(2*i-1)})
	}
	if payer, _ := strconv.ParseInt(op.If[0].Expect, 10, 64); payer-amount >= w.overdraft() {
		op.Then = append(op.Then, w.newReceipt())
		w.send(op)
	}
}

func valueOf(read checker.Leg) string {
	if len(read.Rows) == 0 {
		return ""
	}
	return read.Rows[0].Value
}

// exchange depends on two accounts, and writes one of them and a third, which the workload's
// other callers write too. Reading one key and writing another is what weaker isolation gets wrong.
func (w *worker) exchange() checker.Op {
	deletable := map[string]bool{}
	keys := distinct(3, func() string {
		key, ok := w.account()
		deletable[key] = ok
		return key
	})
	put := func(key string) checker.Leg {
		return checker.Leg{Kind: checker.Put, Key: key, Value: w.newLabel(100 + w.IntN(300))}
	}
	op, receipt := checker.Op{Kind: checker.Txn}, w.newReceipt()
	w.mu.Lock()
	for _, key := range keys[:1+w.IntN(2)] {
		op.If = append(op.If, checker.Leg{Kind: checker.Get, Key: key, Expect: w.known[key]})
		op.Else = append(op.Else, checker.Leg{Kind: checker.Get, Key: key})
	}
	w.mu.Unlock()
	op.Then = []checker.Leg{{Kind: checker.Get, Key: keys[2]}, {Kind: checker.Get, Key: w.balance()}, put(keys[1]), put(keys[2]), receipt}
	if deletable[keys[2]] && w.IntN(4) == 0 {
		op.Then[3] = checker.Leg{Kind: checker.Delete, Key: keys[2]}
	}
	if w.IntN(2) == 0 {
		op.Else = append(op.Else, put(keys[2]), w.otherReceipt(receipt))
	}
	return op
}

// learn notes what an exchange has shown of the accounts.
func (w *worker) learn(done *checker.Op) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch done.Outcome {
	case checker.OK:
		for _, l := range done.Then[2:4] {
			w.known[l.Key] = l.Value
		}
	case checker.Refused:
		for _, l := range done.Else[:len(done.If)] {
			w.known[l.Key] = valueOf(l)
		}
	}
}

// claim takes one of a lane's slots if all are free, and otherwise frees them. Only a hold on the
// whole span, through its splits and merges, keeps two from being taken.
func (w *worker) claim() checker.Op {
	lane, receipt := w.IntN(lanes), w.newReceipt()
	all := checker.Leg{Kind: checker.Scan, Key: w.laneKey(lane, "slot", 0), End: w.laneKey(lane, "slot", slotsInLane)}
	take := checker.Leg{Kind: checker.Put, Key: w.laneKey(lane, "slot", w.Int64N(slotsInLane)), Value: w.newLabel(w.IntN(2) * 5000)}
	return checker.Op{
		Kind: checker.Txn, If: []checker.Leg{all}, Then: []checker.Leg{take, receipt},
		Else: []checker.Leg{all, {Kind: checker.DeleteSpan, Key: all.Key, End: all.End}, w.otherReceipt(receipt)},
	}
}

// survey only reads: a few keys, and one lane's balances.
func (w *worker) survey() checker.Op {
	op, lane := checker.Op{Kind: checker.Txn}, w.IntN(lanes)
	for _, key := range distinct(1+w.IntN(4), w.transactionKey) {
		op.Then = append(op.Then, checker.Leg{Kind: checker.Get, Key: key})
	}
	op.Then = append(op.Then, checker.Leg{Kind: checker.Scan, Key: w.laneKey(lane, "balance", 0), End: w.laneKey(lane, "balance", balancesInLane)})
	return op
}

// sendNamed sends a request that may have an ID. Now and then it uses that ID again for
// a different transaction, which must not happen.
func (w *worker) sendNamed(op checker.Op) {
	done := w.send(op)
	w.followUp(op, done)
	if done.Kind == checker.Txn && done.RequestID != "" && done.Err == "" && w.IntN(10) == 0 {
		other := w.transfer()
		other.RequestID, other.Then = op.RequestID, append(other.Then, w.newReceipt())
		w.send(other)
	}
}

// followUp keeps a request with an ID for another attempt if it got no answer, and sometimes if it did.
func (w *worker) followUp(op checker.Op, done *checker.Op) {
	if op.RequestID != "" && (done.Err != "" || w.IntN(5) == 0) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.unanswered = append(w.unanswered, op)
	}
}

func (w *worker) repeatUnanswered() {
	for range 4 {
		w.mu.Lock()
		if len(w.unanswered) == 0 {
			w.mu.Unlock()
			return
		}
		op := w.unanswered[0]
		w.unanswered = w.unanswered[1:]
		w.mu.Unlock()
		done := w.send(op)
		if w.followUp(op, done); done.Err != "" {
			return
		}
	}
}
