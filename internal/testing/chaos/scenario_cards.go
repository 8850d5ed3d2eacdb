package chaos

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
)

const cardCount, employees = 4, 4095

// cardsScript runs the manual's recipe for holds, over gRPC and HTTP, with amounts beyond 64 bits. Captures race voids and
// releases, some are not balanced, and payrolls of 8,192 keys run beside them. Every request is repeated until it has an answer.
// In the end a feed over HTTP, whose history a cursor has kept, must have just what the answers say at each timestamp.
func cardsScript(full bool) Script {
	duration := sized(full, 90*time.Second, 10*time.Second)
	names := sized(full, []string{"kill", "kill-majority", "kill-all", "flap", "stop", "pause", "wipe", "partition", "mute", "deafen"}, []string{"kill", "pause"})
	return Script{nodes: 4, settings: override(StormSettings, []string{"range.max-bytes=128KiB"}), play: func(r *run) error {
		c, err := r.dialInternal()
		if err != nil {
			return err
		}
		defer c.Close()
		b := &cardLedger{r: r, c: c, prefix: "cards/" + r.prefix, vias: r.publicAPIs(), counts: map[string]int{}}
		if err := b.open(); err != nil {
			return err
		}
		storm, calm := context.WithCancel(r.ctx)
		defer calm()
		var workers errgroup.Group
		for i := range uint64(8) {
			workers.Go(func() error { return b.shop(storm, i) })
		}
		workers.Go(func() error { return b.payWages(storm) })
		r.startWorkload()
		r.startReshaping()
		err = errors.Join(r.dealNamed(names, duration), r.heal(), await(r.ctx, 3*settleLimit, b.hadEachOutcome))
		calm()
		if err := errors.Join(workers.Wait(), err); err != nil {
			return err
		}
		r.measure("%v", b.counts)
		return b.audit()
	}}
}

type cardLedger struct {
	r      *run
	c      *client.Client
	prefix string
	vias   []api

	mu        sync.Mutex
	committed []posting
	counts    map[string]int
}

// A posting is a transaction that has committed.
type posting struct {
	*apipb.Transaction
	at int64
}

func (b *cardLedger) hadEachOutcome(context.Context) (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, kind := range []string{"capture", "void", "release", "payroll", "capture CONDITION_FAILED", "bent INVALID"} {
		err = cmp.Or(err, expect(b.counts[kind] > 0, "there was no %s", kind))
	}
	return err
}

// units are each beyond 64 bits.
func units(n int) *big.Int { return new(big.Int).Lsh(big.NewInt(int64(n)), 70) }

func wideAdd(key string, amount *big.Int, guarded bool) *apipb.Operation {
	add := &apipb.Operation_Add{Key: key, Wide: &apipb.Operation_Wide{Amount: amount.String()}}
	if guarded {
		add.MustExist, add.Wide.Min = true, new("0")
	}
	return &apipb.Operation{Kind: &apipb.Operation_Add_{Add: add}}
}

func move(from, to string, amount *big.Int, guarded bool, conditions ...*apipb.Condition) *apipb.Transaction {
	return &apipb.Transaction{Balanced: true, Conditions: conditions, Operations: []*apipb.Operation{wideAdd(from, new(big.Int).Neg(amount), guarded), wideAdd(to, amount, false)}}
}

func (b *cardLedger) card(i int) string { return fmt.Sprint(b.prefix, "card/", i) }

func (b *cardLedger) open() error {
	span := keys.Prefix([]byte(b.prefix))
	_, err := b.c.CreateCursor(b.r.ctx, "cards", span.Start, span.End, time.Hour)
	for i := 0; i < cardCount && err == nil; i++ {
		_, err = b.commit("deposit", fmt.Sprint(i), move(b.prefix+"bank", b.card(i), units(1<<20), false))
	}
	return err
}

// commit reports whether the transaction applied. An answer must agree with its conditions on the commit time.
func (b *cardLedger) commit(kind, id string, t *apipb.Transaction) (applied bool, err error) {
	t.RequestId = new(b.prefix + kind + "/" + id)
	resp, refusal := new(apipb.CommitResponse), (*apipb.Error)(nil)
	if err := await(b.r.ctx, 3*settleLimit, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(len(t.Operations))*3*time.Millisecond)
		defer cancel()
		refusal, err = b.vias[rand.N(len(b.vias))].(*publicAPI).call(ctx, "Commit", t, resp)
		return cmp.Or(err, expect(refusal == nil || refusal.Reason > apipb.Error_REFUSED, "%v", refusal))
	}); err != nil {
		return false, fmt.Errorf("%s: %w", *t.RequestId, err)
	}
	for i, c := range t.Conditions {
		at, period := cmp.Or(refusal.GetTimestamp(), resp.Timestamp), c.CommitTime
		inTime := (period.GetBefore() == 0 || at < period.GetBefore()) && at >= period.GetNotBefore()
		blamed := refusal.GetReason() == apipb.Error_CONDITION_FAILED && refusal.GetIndex() == int32(i)
		if period != nil && (refusal == nil && !inTime || blamed && inTime) {
			return false, fmt.Errorf("%s had to commit in %v, and got %v%v", *t.RequestId, period, resp, refusal)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if refusal != nil {
		b.counts[kind+" "+refusal.Reason.String()]++
		return false, expect((kind == "bent") == (refusal.Reason == apipb.Error_INVALID), "%s: %v", *t.RequestId, refusal)
	}
	b.counts[kind]++
	b.committed = append(b.committed, posting{t, resp.Timestamp})
	return true, expect(kind != "bent", "%s was not balanced, and has committed", *t.RequestId)
}

// shop takes one hold after another through its life.
func (b *cardLedger) shop(ctx context.Context, shopper uint64) error {
	random := b.r.random(70 + shopper)
	for n, took := 0, time.Duration(0); ctx.Err() == nil; n++ {
		// A hold lasts for a few commits, so that captures race its end however slow the machine is.
		began, lasts := time.Now(), time.Duration(random.Int64N(int64(max(8*min(took, time.Second), 300*time.Millisecond))))
		id, payer, expires := fmt.Sprint(shopper, "-", n), b.card(random.IntN(cardCount)), b.c.Now()+int64(lasts)
		hold := fmt.Sprint(b.prefix, "hold/", expires, "/", id)
		early := &apipb.Condition{CommitTime: &apipb.Period{Before: &expires}}
		if held, err := b.commit("authorize", id, move(payer, hold, units(10), true, early)); err != nil {
			return err
		} else if took = time.Since(began); !held {
			continue
		}
		var racers errgroup.Group
		for try := range 4 {
			wait, kind := time.Duration(random.Int64N(int64(lasts+1))), "capture"
			capture := move(hold, b.prefix+"shop", units(1+random.IntN(6)), true, early)
			if random.IntN(10) == 0 {
				kind, capture.Operations[1] = "bent", wideAdd(b.prefix+"shop", units(7), false)
			}
			racers.Go(func() error {
				time.Sleep(wait)
				_, err := b.commit(kind, fmt.Sprint(id, "-", try), capture)
				return err
			})
		}
		time.Sleep(lasts / 2)
		if random.IntN(2) == 0 {
			racers.Go(func() error { return b.giveBack("void", id, hold, payer) })
		}
		late := &apipb.Condition{CommitTime: &apipb.Period{NotBefore: &expires}}
		if err := errors.Join(b.giveBack("release", id, hold, payer, late), racers.Wait()); err != nil {
			return err
		}
	}
	return nil
}

// giveBack returns what is left of a hold, and ends once that is gone.
func (b *cardLedger) giveBack(kind, id, hold, payer string, conditions ...*apipb.Condition) error {
	for try := 0; ; try++ {
		var item client.Result
		if err := await(b.r.ctx, 3*settleLimit, func(ctx context.Context) (err error) {
			item, err = b.c.Get(ctx, []byte(hold))
			return err
		}); err != nil || !item.Found {
			return err
		}
		left, _ := new(big.Int).SetString(string(item.Value), 10)
		unchanged := &apipb.Condition{Key: hold, Is: &apipb.Comparison{Operand: &apipb.Comparison_Value{Value: left.String()}}}
		t := &apipb.Transaction{
			Conditions: append([]*apipb.Condition{unchanged}, conditions...),
			Operations: []*apipb.Operation{wideAdd(payer, left, false), {Kind: &apipb.Operation_Delete_{Delete: &apipb.Operation_Delete{Key: hold}}}},
		}
		if applied, err := b.commit(kind, fmt.Sprint(id, "-", try), t); applied || err != nil {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// payWages takes them from a card and the bank, which makes 8,192 keys.
func (b *cardLedger) payWages(ctx context.Context) error {
	for month := 0; ctx.Err() == nil; month++ {
		t := move(b.card(month%cardCount), b.prefix+"bank", big.NewInt(employees), true)
		t.Operations[1] = wideAdd(b.prefix+"bank", new(big.Int), false)
		for i := range employees {
			t.Operations = append(t.Operations,
				&apipb.Operation{Kind: &apipb.Operation_Add_{Add: &apipb.Operation_Add{Key: fmt.Sprint(b.prefix, "wage/", i), Amount: new(int64(1))}}},
				&apipb.Operation{Kind: &apipb.Operation_Put_{Put: &apipb.Operation_Put{Key: fmt.Sprint(b.prefix, "slip/", i), Value: new(fmt.Sprint(month))}}})
		}
		if applied, err := b.commit("payroll", fmt.Sprint(month), t); !applied {
			return cmp.Or(err, errors.New("a payroll was declined"))
		}
		_ = sleep(ctx, 3*time.Second)
	}
	return nil
}

// expected replays the answers, and returns each key's new value at each timestamp. A deleted key's is empty.
func (b *cardLedger) expected() (map[fedVersion]string, error) {
	slices.SortStableFunc(b.committed, func(x, y posting) int { return cmp.Compare(x.at, y.at) })
	changes, held, money := map[fedVersion]string{}, map[string]*big.Int{}, new(big.Int)
	for _, p := range b.committed {
		for _, op := range p.Operations {
			if put := op.GetPut(); put != nil {
				changes[fedVersion{put.Key, p.at}] = put.GetValue()
			} else if gone := op.GetDelete(); gone != nil {
				changes[fedVersion{gone.Key, p.at}] = ""
				delete(held, gone.Key)
			} else if add := op.GetAdd(); add.MustExist && held[add.Key] == nil {
				return nil, fmt.Errorf("%s took from %s, which was absent", p.GetRequestId(), add.Key)
			} else {
				total, _ := new(big.Int).SetString(cmp.Or(add.Wide.GetAmount(), fmt.Sprint(add.GetAmount())), 10)
				if total.Add(total, cmp.Or(held[add.Key], new(big.Int))); add.MustExist && total.Sign() < 0 {
					return nil, fmt.Errorf("%s overdrew %s", p.GetRequestId(), add.Key)
				}
				held[add.Key], changes[fedVersion{add.Key, p.at}] = total, total.String()
			}
		}
	}
	for key, total := range held {
		if money.Add(money, total); strings.Contains(key, "hold/") {
			return nil, fmt.Errorf("%s is gone, though no answer says so", key)
		}
	}
	return changes, expect(money.Sign() == 0, "the books sum to %v", money)
}

// audit reads the feed in pieces, each from any node.
func (b *cardLedger) audit() error {
	changes, err := b.expected()
	if err != nil {
		return err
	}
	end, err := b.c.Put(b.r.ctx, []byte(b.prefix+"end"), nil)
	if err != nil {
		return err
	}
	changes[fedVersion{b.prefix + "end", end.Timestamp}] = ""
	fed, query := map[fedVersion]string{}, url.Values{"cursor": {"cards"}}
	if err := await(b.r.ctx, 3*settleLimit, func(ctx context.Context) error { return b.follow(ctx, query, end.Timestamp, fed) }); err != nil {
		return fmt.Errorf("the feed over HTTP: %w", err)
	}
	for version := range changes {
		if got, ok := fed[version]; !ok || got != changes[version] {
			return fmt.Errorf("the answers make %v %q, and the feed has %q (%v)", version, changes[version], got, ok)
		}
		delete(fed, version)
	}
	for version, value := range fed {
		return fmt.Errorf("the feed has %v as %q, which no answer explains", version, value)
	}
	return nil
}

// follow hangs up after some positions, and leaves the last in the query.
func (b *cardLedger) follow(ctx context.Context, query url.Values, through int64, fed map[fedVersion]string) error {
	node := b.r.meters[rand.N(len(b.r.meters))]
	get, err := http.NewRequestWithContext(ctx, http.MethodGet, node.url+"/v1/watch?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	got, err := (&http.Client{Transport: node.web}).Do(get)
	if err != nil {
		return err
	}
	defer got.Body.Close()
	var staged []*apipb.Change
	for lines, positions := bufio.NewReader(got.Body), 0; positions < 8; {
		line, err := lines.ReadBytes('\n')
		var batch apipb.WatchResponse
		if err := cmp.Or(err, protojson.Unmarshal(line, &batch)); err != nil {
			return fmt.Errorf("%.200s: %w", line, err)
		} else if staged = append(staged, batch.Changes...); batch.Position == "" {
			continue
		}
		for _, change := range staged {
			fed[fedVersion{change.Item.GetKey(), change.Item.Modified}] += change.Item.GetValue() // so that a repeat shows
		}
		if query.Set("position", batch.Position); batch.Checkpoint >= through {
			return nil
		}
		staged, positions = nil, positions+1
	}
	return errors.New("it has not reached the end")
}
