package transactions

import (
	"context"
	"net"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/txn/steps"
)

func TestStatusThatCannotBeProvedUntilAnUpgradeIsUnknown(t *testing.T) {
	c, err := client.New(client.Config{Endpoints: []string{"none:1"}, Insecure: true, Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }})
	if err != nil {
		t.Fatal(err)
	}
	c.Close() // so every question fails
	effects := steps.AppendEffect(nil, steps.Effect{Extent: steps.Extent{Key: []byte("k")}, Did: steps.Wrote})
	for v, unknown := range map[version.Version]bool{0: false, version.Strict - 1: true, version.Strict: false} {
		s := New(Config{
			Client: c, Now: func() int64 { return 2 }, Route: func([]byte) *seampb.Route { return nil },
			Home: func([]byte, bool) (uint64, []byte) { return 0, nil }, Outranked: func() bool { return false },
			Versions: storeenv.Versions{Newest: version.Strict, Cluster: func() version.Version { return v }},
		})
		go s.Run(t.Context())
		answer := make(chan *seampb.Response)
		s.Prove(&seampb.RequestStatus{State: seampb.RequestStatus_APPLIED, Timestamp: 1, Effects: effects}, false, func(r *seampb.Response) { answer <- r })
		if r := <-answer; (r.Request.GetState() == seampb.RequestStatus_UNKNOWN) != unknown || (r.Error == nil) != unknown {
			t.Errorf("at version %d it got %v", v, r)
		}
	}
}
