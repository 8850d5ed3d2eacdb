//go:build knownbugs

package etcdapi_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestCrowdOfDeletesWhoseSpansOverlapIsServed(t *testing.T) {
	if knownbug.Shows(t, "overlapping-etcd-deletes") {
		return
	}
	c := dial(t, startCluster(t).Endpoints()...)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var crowd errgroup.Group
	for i := range 2000 {
		crowd.Go(func() error {
			_, err := c.Delete(ctx, "o/", clientv3.WithRange(fmt.Sprint("o/", i)))
			return err
		})
	}
	check(t, crowd.Wait())
}
