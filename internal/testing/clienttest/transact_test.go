package clienttest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func parseTxn(t *testing.T, text string) *seampb.Txn {
	txn := new(seampb.Txn)
	check(t, prototext.Unmarshal([]byte(text), txn))
	return txn
}

// withoutTimes clears what differs from run to run.
func withoutTimes(b *seampb.Branch) {
	for _, s := range b.GetSteps() {
		if withoutTimes(s.Nested); s.Before != nil {
			s.Before.Modified, s.Before.Created = 0, 0
		}
	}
}

func TestTransactionsOnACluster(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Config{}), t.Context()
	c := clientOf(t, cluster.Endpoints()[0])
	for _, key := range []string{"b", "c", "d"} {
		check(t, clientOf(t, cluster.Endpoints()...).Split(ctx, []byte(key)))
	}
	const pay = `request_id: "pay" then {kind: ADD key: "a" delta: -7 floor: 0 want_value: true} then {kind: ADD key: "b" delta: 7}`
	const paid = `branch {succeeded: true steps {before {value: "10" version: 1} total: 3} steps {}}`
	for _, step := range []struct {
		txn, result string
		err         error
	}{
		{``, `branch {succeeded: true}`, nil},
		{`then {kind: PUT key: "a" value: "10"} then {kind: PUT key: "c" value: "x"}`, `branch {succeeded: true steps {} steps {}}`, nil},
		{pay, paid, nil},
		{pay, "replayed: true " + paid, nil},
		{`request_id: "pay" then {kind: ADD key: "d" delta: 1}`, "", client.ErrRequestIDReused},
		{`then {kind: ADD key: "b" delta: 4} then {kind: ADD key: "a" delta: -4 floor: 0}`, `branch {succeeded: true} decline {reason: BELOW_FLOOR key: "a" step: 1 counter: 3}`, nil},
		{`then {kind: ADD key: "a" delta: 1} then {kind: ADD key: "c" delta: 1}`, `branch {succeeded: true} decline {reason: NOT_A_COUNTER key: "c" step: 1}`, nil},
		{`then {kind: ADD key: "b" delta: 9223372036854775807}`, `branch {succeeded: true} decline {reason: OVERFLOW key: "b" counter: 7}`, nil},
		{`then {kind: PUT key: "a"} then {kind: FAIL key: "why"}`, `branch {succeeded: true} decline {reason: FAILED key: "why" step: 1}`, nil},
		{`then {kind: PUT key: "a"} then {kind: DELETE key: "" end: "c"}`, "", client.ErrInvalid},
		{
			`checks {key: "d" end: "" condition {target: VERSION}} checks {key: "a" end: "d" condition {target: VERSION number: 1}}
			 then {kind: PUT key: "a"} otherwise {key: "b" want_value: true}
			 otherwise {kind: NESTED nested {checks {key: "c" condition {value: "x"}} then {kind: DELETE key: "a" end: "c0"}}}`,
			`branch {failed_check: 1 steps {before {value: "7" version: 1}} steps {nested {succeeded: true steps {}}}}`, nil,
		},
		{`checks {key: "" end: "" condition {target: VERSION}}`, `branch {succeeded: true}`, nil},
	} {
		got, err := c.Transact(ctx, parseTxn(t, step.txn))
		want := new(seampb.TxnResult)
		check(t, prototext.Unmarshal([]byte(step.result), want))
		want.Timestamp = got.GetTimestamp()
		if withoutTimes(got.GetBranch()); !errors.Is(err, step.err) || err == nil && !got.EqualVT(want) {
			t.Fatalf("%s\ngot  %v, %v\nwant %v", step.txn, got, err, want)
		}
	}
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		if holds, err := c.Locks(ctx, nil, nil); err == nil && len(holds) == 0 {
			break
		} else if time.Since(began) > 10*time.Second {
			t.Fatalf("left holds %v, %v", holds, err)
		}
	}
}

func TestTransfersKeepTheirTotal(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Config{}), t.Context()
	c, accounts := clientOf(t, cluster.Endpoints()...), strings.Fields("a b c d e")
	for _, key := range accounts {
		check(t, c.Split(ctx, []byte(key)))
		_, err := c.Add(ctx, []byte(key), 20)
		check(t, err)
	}
	var wg sync.WaitGroup
	for range 16 {
		wg.Go(func() {
			for range 20 {
				pair, n := rand.Perm(len(accounts)), rand.IntN(10)
				_, err := c.Transact(ctx, parseTxn(t, fmt.Sprintf(`then {kind: ADD key: %q delta: %d floor: 0} then {kind: ADD key: %q delta: %d}`,
					accounts[pair[0]], -n, accounts[pair[1]], n)))
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	for range 10 {
		page, err := c.Scan(ctx, nil, nil)
		check(t, err)
		total := 0
		for _, item := range page.Items {
			balance, _ := strconv.Atoi(string(item.Value))
			if total += balance; balance < 0 {
				t.Errorf("%s has %d", item.Key, balance)
			}
		}
		if total != 20*len(accounts) {
			t.Errorf("the total at %d is %d", page.Timestamp, total)
		}
	}
	wg.Wait()
}
