package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/seamkv/seam/client"
)

const (
	paymentLanes, payers       = 40, 32
	paymentsStart, paymentsEnd = "k/", "k0"
)

type paymentKind int

const (
	namedTransfer paymentKind = iota
	datedTransfer
	etcdPuts
	namedAdd
	// A namedSweep deletes the span of its one receipt, which is put only after a salvage. So a repeat must leave that alone.
	namedSweep
	paymentKinds
)

// A payment adds 1 to some receipts, which are keys of its own, and so shows where it has applied and how often.
// The first is also its request ID. A transfer moves money between the accounts of their lanes as well.
type payment struct {
	kind     paymentKind
	receipts []string
	date     int64
	// at is set if it was acknowledged, and refused if it is known to have changed nothing.
	at      int64
	refused bool
	// firstLoss is the first of the losses that may have touched it.
	firstLoss int
}

// books are the payments of a cluster and its successors, and what their salvages have said.
type books struct {
	*run
	mu       sync.Mutex
	payments []*payment
	losses   []loss
	wrong    []error
}

// A loss is a salvage, and how much it may have lost.
type loss struct {
	*salvageReport
	// lossy are the kinds of support under which writes may be missing.
	lossy []string
}

func laneStart(lane int) []byte { return fmt.Appendf(nil, "k/%02d/", lane) }

func accountOf(receipt string) string { return receipt[:len("k/00/")] + "account" }

func (b *books) fail(format string, args ...any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wrong = append(b.wrong, fmt.Errorf(format, args...))
}

// startPaying also splits, merges and moves ranges. Each caller's last request is cut short by stop.
func (b *books) startPaying() (stop func()) {
	return b.startCallers(payers, func(ctx context.Context, rng *rand.Rand, caller, n int) {
		if caller < 3 {
			b.reshape(ctx, rng)
		} else {
			b.pay(ctx, paymentKind(rng.IntN(int(paymentKinds))), rng.Perm(paymentLanes), caller, n)
		}
	})
}

// startInEachLane has two callers for each. One pays there. The other writes to its first key, which is before all the receipts.
func (b *books) startInEachLane() (stop func()) {
	return b.startCallers(2*paymentLanes, func(ctx context.Context, _ *rand.Rand, caller, n int) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if lane := caller / 2; caller%2 == 0 {
			b.pay(ctx, namedTransfer, []int{lane}, lane, n)
		} else {
			b.goClients[0].Put(ctx, laneStart(lane), []byte("0"))
		}
	})
}

// startCallers has each make one call after another, which are numbered.
func (b *books) startCallers(count int, call func(ctx context.Context, rng *rand.Rand, caller, n int)) (stop func()) {
	var wg sync.WaitGroup
	ctx, cancel := context.WithCancel(b.ctx)
	for caller := range count {
		wg.Go(func() {
			rng := b.random(uint64(100*len(b.losses) + caller))
			for n := 0; sleep(ctx, 20*time.Millisecond) == nil; n++ {
				call(ctx, rng, caller, n)
			}
		})
	}
	return func() {
		cancel()
		wg.Wait()
	}
}

func (b *books) reshape(ctx context.Context, rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if key := fmt.Appendf(nil, "k/%02d/%d", rng.IntN(paymentLanes), rng.IntN(4)); rng.IntN(2) == 0 {
		b.goClients[0].Split(ctx, key)
	} else {
		b.goClients[0].Merge(ctx, key)
	}
}

// pay makes a payment in the first few of some lanes.
func (b *books) pay(ctx context.Context, kind paymentKind, lanes []int, caller, n int) {
	p := &payment{kind: kind, firstLoss: len(b.losses)}
	for _, lane := range lanes[:min(len(lanes), sized(p.kind < namedAdd, 3, 1))] {
		p.receipts = append(p.receipts, fmt.Sprintf("k/%02d/%02d-%d-%06d", lane, caller, len(b.losses), n))
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var err error
	if p.kind == datedTransfer {
		p.date = b.goClients[0].Now()
	}
	p.at, err = b.send(ctx, p, caller)
	p.refused = err != nil && p.kind != etcdPuts && !errors.Is(err, client.ErrUnknownOutcome)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.payments = append(b.payments, p)
}

// send returns 0 with an error.
func (b *books) send(ctx context.Context, p *payment, caller int) (at int64, err error) {
	c, key, id := b.goClients[caller%len(b.goClients)], []byte(p.receipts[0]), client.RequestID(p.receipts[0])
	switch p.kind {
	case etcdPuts:
		var puts []clientv3.Op
		for _, receipt := range p.receipts {
			puts = append(puts, clientv3.OpPut(receipt, "1"))
		}
		resp, err := b.etcd[caller%len(b.etcd)].kv.Txn(ctx).Then(puts...).Commit()
		if err != nil {
			return 0, err
		}
		return resp.Header.Revision, nil
	case namedAdd:
		result, err := c.Do(ctx, client.OpAdd(key, 1, id))
		return result.Timestamp, err
	case namedSweep:
		at, err = c.DeleteSpan(ctx, key, append(slices.Clone(key), 0), id)
	default:
		if p.date != 0 {
			id = client.DatedRequestID(p.receipts[0], p.date)
		}
		txn := client.NewTxn()
		for i, receipt := range p.receipts {
			txn.Add([]byte(receipt), 1).Add([]byte(accountOf(receipt)), int64(i-1))
		}
		var result client.TxnResult
		result, err = c.Commit(ctx, txn, id)
		at = result.Timestamp
	}
	return sized(err == nil, at, 0), err
}

func (b *books) read() (values map[string]int64, err error) {
	err = await(b.ctx, settleLimit, func(ctx context.Context) error {
		page, err := b.goClients[0].Scan(ctx, []byte(paymentsStart), []byte(paymentsEnd))
		values = map[string]int64{}
		for _, item := range page.Items {
			values[string(item.Key)], _ = strconv.ParseInt(string(item.Value), 10, 64)
		}
		return err
	})
	return values, err
}

// mayLose reports whether a salvage has said that it may lack a payment's write of a key.
func (b *books) mayLose(p *payment, key string) bool {
	return slices.ContainsFunc(b.losses[p.firstLoss:], func(l loss) bool {
		support, until := l.doubts(key)
		return slices.Contains(l.lossy, support) && (p.at == 0 || until < p.at) || p.at == 0 && len(l.lossy) > 0 && l.lists(p.receipts)
	})
}

// vouched describes what the salvages since a payment have said of a key.
func (b *books) vouched(p *payment, key string) string {
	var said []string
	for _, l := range b.losses[p.firstLoss:] {
		support, until := l.doubts(key)
		if support == "" {
			said = append(said, "a salvage calls its span sound")
			continue
		}
		said = append(said, fmt.Sprintf("a salvage gives its span the support %q and the until %d, which is %v after the payment", support, until, time.Duration(until-p.at)))
	}
	return strings.Join(said, ", and ")
}

// mayBeUnknown reports whether a repeat of a payment may be told that its outcome is unknown.
func (b *books) mayBeUnknown(p *payment) bool {
	return b.mayLose(p, p.receipts[0]) || slices.ContainsFunc(b.losses, func(l loss) bool {
		support, until := l.doubts(p.receipts[0])
		unproven := p.at == 0 || p.kind == namedSweep && until < p.at // a salvage trusts no span delete in a doubtful tail
		return unproven && support != "" || l.lists(p.receipts) && (p.at == 0 || len(l.lossy) > 0) || l.mayHaveTorn(p)
	})
}

// mayHaveTorn reports whether a transfer wrote to an account in a doubtful span after that span's "until".
// Others have written to the account since, so no version shows that the transfer's own write has survived.
func (l loss) mayHaveTorn(p *payment) bool {
	return p.kind < etcdPuts && slices.ContainsFunc(p.receipts, func(receipt string) bool {
		support, until := l.doubts(accountOf(receipt))
		return support != "" && until < p.at
	})
}

// audit holds each payment against the receipts, and returns how many acknowledged writes are missing.
func (b *books) audit(values map[string]int64) (lost int) {
	accounts := map[string]int64{}
	for _, p := range b.payments {
		applied := p.at != 0 || slices.ContainsFunc(p.receipts, func(key string) bool { return values[key] != 0 })
		for i, key := range p.receipts {
			switch n := values[key]; {
			case p.kind == namedSweep:
			case n > 1, n == 1 && p.refused:
				b.fail("%+v was applied to %s %d times", *p, key, n)
			case n == 0 && applied && !b.mayLose(p, key):
				b.fail("%+v lacks %s, though %s", *p, key, b.vouched(p, key))
			case n == 0 && p.at != 0:
				lost++
			case p.kind < etcdPuts:
				accounts[accountOf(key)] += n * int64(i-1)
			}
		}
	}
	for account, want := range accounts {
		if values[account] != want && !slices.ContainsFunc(b.losses, func(l loss) bool { return len(l.lossy) > 0 }) {
			b.fail("%s holds %d, and its receipts add up to %d", account, values[account], want)
		}
	}
	return lost
}

// repeat sends a payment again under its request ID, and says what came of that.
func (b *books) repeat(p *payment, caller int, values map[string]int64) (outcome string) {
	ctx, cancel := context.WithTimeout(b.ctx, settleLimit)
	defer cancel()
	c, key := b.goClients[0], []byte(p.receipts[0])
	if p.kind == namedSweep && p.at != 0 {
		put, err := c.Put(ctx, key, []byte("1"))
		if err != nil || put.Timestamp <= p.at {
			b.fail("a put after %+v is at %d: %v", *p, put.Timestamp, err)
		}
		defer func() {
			if got, err := c.Get(ctx, key); !got.Found {
				b.fail("a repeat of %+v has not spared a later put: %v", *p, err)
			}
			if _, err := c.Get(ctx, key, client.At(p.at)); !errors.Is(err, client.ErrTooOld) {
				b.fail("a read at the time of %+v got %v", *p, err)
			}
		}()
	}
	applied := *p
	if p.at == 0 && p.kind < etcdPuts && values[p.receipts[0]] != 0 { // it was never answered, but its receipt says when
		got, err := c.Get(ctx, key)
		if applied.at = got.Modified; err != nil {
			b.fail("reading the receipt of %+v: %v", *p, err)
		}
	}
	// The audit has failed any such loss that no salvage has announced.
	torn := p.kind < etcdPuts && applied.at != 0 && slices.ContainsFunc(p.receipts, func(key string) bool { return values[key] == 0 })
	switch at, err := b.send(ctx, p, caller); {
	case errors.Is(err, client.ErrForgotten) && (torn || b.mayBeUnknown(p) || b.mayBeUnknown(&applied)):
		return "unknown"
	case err != nil, torn && at == applied.at, p.at != 0 && at != p.at && !b.mayLose(p, p.receipts[0]): // a deposed leader's tail may have an earlier attempt
		b.fail("a repeat of %+v was answered at %d: %v", *p, at, err)
		return "wrong"
	case p.at == 0:
		p.at, p.refused = at, false
		return "first answered"
	}
	return "answered as before"
}

// judge audits the books, repeats every request ID, and audits them again.
func (b *books) judge() error {
	values, err := b.read()
	if err != nil {
		return err
	}
	lost, outcomes := b.audit(values), map[string]int{}
	inParallel(len(b.payments), payers, func(i int) error {
		if p := b.payments[i]; p.kind != etcdPuts {
			outcome := b.repeat(p, i, values)
			b.mu.Lock()
			defer b.mu.Unlock()
			outcomes[outcome]++
		}
		return nil
	})
	if values, err = b.read(); err != nil {
		return err
	}
	b.audit(values)
	b.measure("of %d payments, %d acknowledged writes are lost; their repeats were %v", len(b.payments), lost, outcomes)
	const shown = 20
	return errors.Join(append(b.wrong[:min(len(b.wrong), shown)], expect(outcomes["answered as before"] >= payers, "too few payments were acknowledged"))...)
}
