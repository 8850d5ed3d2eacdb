package controller

import (
	"time"

	"github.com/seamkv/seam/internal/kv/peers"
)

const (
	// transferTimeout bounds the pause of writes if a new leader fails to take over.
	transferTimeout = 400 * time.Millisecond
	// syncsPerTransfer is for the follower to log what it lacks, and for it and a voter to log their votes.
	// Each may have to wait for a sync that is under way.
	syncsPerTransfer = 6
	// maxTransferShift bounds the doubling of the wait before a follower is tried again.
	maxTransferShift = 7
)

// transfer is the state of a leadership transfer.
type transfer struct {
	// to is the replica on a store that is being made leader, until the deadline and a few syncs.
	to, store uint64
	deadline  time.Duration
	// failures spaces out the attempts on a replica that is too slow to take over.
	// Each pauses writes, so one after another would stop the range.
	failures map[uint64]failures
}

type failures struct {
	count   int
	retryAt time.Duration
}

// Transferring reports whether a leadership transfer is under way. Writes wait meanwhile.
func (ctl *Controller) Transferring() bool { return ctl.transfer.to != 0 }

// TransferTo begins a leadership transfer to a store's replica, and reports whether it could.
func (ctl *Controller) TransferTo(store uint64) bool {
	replica := ctl.desc().OnStore(store).Replica
	if ctl.changing() || !ctl.replicator.CaughtUp(replica) || ctl.state().Merge != nil {
		return false
	}
	ctl.replica.FlushWrites()
	// The follower must first acknowledge the whole log, which takes a round trip. A leader
	// that is far from all its peers could otherwise never leave a busy range.
	timeout := transferTimeout + 2*ctl.env.Peers.Pace(ctl.env.Store).Waits[peers.Network]
	ctl.transfer.to, ctl.transfer.store, ctl.transfer.deadline = replica, store, ctl.clock.Now()+timeout
	ctl.replicator.TransferLeadership(replica)
	ctl.ReconcileIn(timeout)
	return true
}

func (ctl *Controller) checkTransfer() {
	switch t, now := &ctl.transfer, ctl.clock.Now(); {
	case t.to == 0:
	case now < t.deadline:
		ctl.ReconcileIn(t.deadline - now)
	case now < t.deadline+syncsPerTransfer*min(ctl.env.Peers.Disk(ctl.env.Store).Sync(), ctl.env.Peers.Disk(t.store).Sync()):
		// Where both disks are slow, a write that came now would cost the follower its election, and the range its leader.
		ctl.ReconcileIn(transferTimeout / 4)
	default:
		ctl.logger().Info("the leadership transfer timed out", "replica", t.to)
		if t.failures == nil {
			t.failures = map[uint64]failures{}
		}
		count := t.failures[t.to].count
		t.failures[t.to] = failures{count + 1, now + transferTimeout<<min(count, maxTransferShift)}
		t.to = 0
		ctl.replicator.CancelTransfer()
		ctl.replica.RetryCalls()
	}
}
