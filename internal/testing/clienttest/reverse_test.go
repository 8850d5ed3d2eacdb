package clienttest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestReverseScans(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Config{Nodes: 1}), t.Context()
	writer, stale := clientOf(t, cluster.Endpoints()...), clientOf(t, cluster.Endpoints()...)
	key := func(i int) []byte { return fmt.Appendf(nil, "k%02d", i) }
	_, err := stale.Get(ctx, key(0))
	check(t, err)
	for _, i := range []int{5, 6, 20, 45} {
		check(t, writer.Split(ctx, key(i)))
	}
	var all []string
	for i := 39; i >= 0; i-- { // so that the last range has the earliest timestamp
		_, err := writer.Put(ctx, key(i), make([]byte, 40<<10))
		check(t, err)
		all = append(all, string(key(i)))
	}
	for _, c := range []*client.Client{writer, stale, clientOf(t, cluster.Endpoints()...)} {
		for _, limit := range []int{40, 0, 1, 7, 25} {
			var got []string
			var end []byte
			for when, more := (client.ReadOption{}), true; more; {
				page, err := c.Scan(ctx, []byte("k"), end, client.Reverse(), client.Limit(limit), when)
				check(t, err)
				for _, item := range page.Items {
					got = append(got, string(item.Key))
				}
				when, end, more = client.AtConfirmed(page.Timestamp), page.Next, page.More
			}
			if !slices.Equal(got, all) {
				t.Fatalf("in pages of %d there was %v", limit, got)
			}
		}
		var got []string
		for item, err := range c.Iterate(ctx, key(5), key(20), client.Reverse(), client.KeysOnly()) {
			check(t, err)
			got = append(got, string(item.Key))
		}
		if !slices.Equal(got, all[20:35]) {
			t.Errorf("from one boundary to another there was %v", got)
		}
	}
}
