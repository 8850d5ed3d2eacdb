package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
)

func TestNodeThatAThousandDialIsDialedOnce(t *testing.T) {
	for line, wantOpen := range map[time.Duration]bool{3500 * time.Millisecond: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFake(t, 1)
			var sought atomic.Bool
			c := f.inside(Host{Detour: func(string) Dialer { sought.Store(true); return nil }}, Config{
				Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					if !sleep.For(ctx, line) {
						return nil, ctx.Err()
					}
					return dialInMemory(ctx, addr)
				},
			})
			var stores []*seampb.Address
			for i := range uint64(1000) {
				stores = append(stores, &seampb.Address{Store: i + 1, Addr: f.nodes[0].addr})
			}
			c.nodes.learn(stores)
			cn := c.nodes.at(f.nodes[0].addr).connection()
			time.Sleep(5 * time.Second)
			if cn.isOpen() != wantOpen || sought.Load() == wantOpen {
				t.Errorf("behind a line of %v: connected %v, sought another way %v", line, cn.isOpen(), sought.Load())
			}
		})
	}
}
