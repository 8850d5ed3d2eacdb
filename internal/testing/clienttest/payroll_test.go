package clienttest

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	impl "github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/testing/testcluster"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A payroll has a coordinator of its own. The last meets a lock that nobody will release, and so has to join the others.
func TestPayrollsAndSmallPaymentsOnTheSameAccountsAllApplyOnce(t *testing.T) {
	t.Parallel()
	const payees, payrolls, callers = 600, 6, 8
	cluster, ctx := testcluster.Start(t, testcluster.Config{Nodes: 1}), t.Context()
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
	check(t, err)
	defer c.Close()
	payee := func(i int) []byte { return fmt.Appendf(nil, "p/%03d", i%payees) }
	check(t, c.Split(ctx, payee(payees/2)))
	payroll := func() {
		txn := client.NewTxn()
		for i := range payees {
			txn.Add(payee(i), 1)
		}
		if _, err := c.Commit(ctx, txn); err != nil {
			t.Error(err)
		}
	}

	var small, large sync.WaitGroup
	var paid [payees]atomic.Int64
	var over atomic.Bool
	for caller := range callers {
		small.Go(func() {
			for i := caller * 71; !over.Load(); i += 13 {
				if _, err := c.Commit(ctx, client.NewTxn().Add(payee(0), 1).Add(payee(i), 1)); err != nil {
					t.Error(err)
					return
				}
				paid[0].Add(1)
				paid[i%payees].Add(1)
			}
		})
	}
	for range payrolls - 1 {
		large.Go(payroll)
	}
	large.Wait()
	over.Store(true)
	small.Wait()

	locked := make(chan *seampb.Response, 1)
	lock := &seampb.SessionStep{Session: &seampb.Session{Home: payee(7), Nonce: 1}, Locks: steps.AppendLock(nil, steps.Lock{Extent: steps.Extent{Key: payee(7)}})}
	(*impl.Client)(c).GoStep(&seampb.Request{Write: &seampb.Write{Key: payee(7), Step: lock}}, nil, func(r *seampb.Response) { locked <- r })
	if r := <-locked; r.Error != nil {
		t.Fatal(r.Error)
	}
	payroll()

	page, err := c.Scan(ctx, []byte("p/"), []byte("p0"), client.Limit(payees))
	if check(t, err); len(page.Items) != payees {
		t.Fatalf("there are %d accounts", len(page.Items))
	}
	for i, item := range page.Items {
		if want := strconv.FormatInt(payrolls+paid[i].Load(), 10); string(item.Value) != want {
			t.Errorf("%s has %s, and not %s", item.Key, item.Value, want)
		}
	}
}
