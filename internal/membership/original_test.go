package membership

import (
	"errors"
	"log/slog"
	"testing"
	"time"
)

// The look that a start takes is brief, and changes nothing. So it is taken until the others answer in time.
func TestCopyAsksThePeersWhereItsOriginalIs(t *testing.T) {
	t.Parallel()
	hosts := form(newHosts(t, 2))
	original, peer, elsewhere := hosts[0], hosts[1], newHosts(t, 1)[0]
	backup := &Saved{identity: original.identity.Load(), records: &Records{Store: original.store, Records: []*Record{
		{Store: original.store, Tenure: &Tenure{Incarnation: original.incarnation}, Facts: &Facts{Addr: "127.0.0.1:1"}},
		{Store: peer.store, Facts: &Facts{Addr: peer.addr}},
	}}}
	copied := newMembership(Config{
		Saved: backup, Endpoint: elsewhere.port.Attach(original.store, elsewhere.addr), Self: Self{Incarnation: elsewhere.incarnation, Boot: 2},
		DeadAfter: time.Second, Logger: slog.New(slog.DiscardHandler),
	})
	defer copied.Close()
	eventually(t, "the original to be found", func() bool { return errors.Is(copied.checkOriginal(), ErrCopy) })
}
