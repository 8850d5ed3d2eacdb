package node_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestBatchGetReadsEveryKeyAtOneTimestamp(t *testing.T) {
	t.Parallel()
	c, err := client.New(client.Config{Endpoints: testcluster.Start(t, testcluster.Config{Nodes: 1}).Endpoints(), Insecure: true})
	must(t, err)
	defer c.Close()
	ctx, list := t.Context(), [][]byte{[]byte("z")}
	for i := range 300 {
		list = append(list, fmt.Append(nil, "absent/", i))
	}
	list = append(list, []byte("b"), []byte("z"))
	must(t, c.Split(ctx, []byte("m")))
	var paid []int64
	for range 2 {
		result, err := c.Commit(ctx, client.NewTxn().Add([]byte("b"), 1).Add([]byte("z"), -1))
		must(t, err)
		paid = append(paid, result.Timestamp)
	}
	read := func(options ...client.ReadOption) (payments int) {
		results, err := c.BatchGet(ctx, list, options...)
		must(t, err)
		at, want := results[0].Timestamp, map[string]string{}
		for ; payments < len(paid) && paid[payments] <= at; payments++ {
			want["b"], want["z"] = fmt.Sprint(payments+1), fmt.Sprint(-payments-1)
		}
		for i, key := range list {
			if value, found := want[string(key)]; results[i].Timestamp != at || results[i].Found != found || string(results[i].Value) != value {
				t.Fatalf("at %d, %s is %+v, want %q", at, key, results[i], value)
			}
		}
		return payments
	}
	if read(client.Recent()); read() != 2 || read(client.Covering()) != 2 || read(client.AtConfirmed(paid[0])) != 1 {
		t.Error("a batch was read at the wrong time")
	}
	if results, err := c.BatchGet(ctx, nil); len(results) != 0 || err != nil {
		t.Errorf("no keys got %v, %v", results, err)
	}
	if _, err := c.BatchGet(ctx, append(list, nil)); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("an empty key got %v", err)
	}
}
