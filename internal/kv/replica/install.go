package replica

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// An installation is a whole new state for a replica, from a snapshot, a split or a founding.
type installation struct {
	state rangestate.State
	data  eval.State
	at    rangestate.Position
	// leaderTerm is that of a snapshot's sender.
	leaderTerm uint64
}

// Bootstrap makes a new replica the only one of the range that holds every key.
// Call it exclusively, and commit the batch.
//
// The range records the store's first incarnation, in which every founding begins. A later one
// that finishes it may run on a copy from before the cluster went on, so it counts as any restart does (R19).
func (r *Replica) Bootstrap(b *mvcc.Batch, cluster string, system ...*seampb.SystemRecord) {
	state := rangestate.First(cluster, r.env.Store, r.env.Store) // its first incarnation, even if it has rebooted since
	state.System = system
	r.beginInstall(b, installation{state: state, data: eval.State{Closed: seampb.Round(r.env.Peers.Guess())}, at: rangestate.Origin})
	r.host.Post(func() { r.host.AfterSync(func() { r.finishInstall(0) }) })
}

// beginInstall stops Raft and closes the gate, and then writes the new state's records.
func (r *Replica) beginInstall(w apply.MetaWriter, in installation) {
	r.raft.BeginInstall(in.at, in.leaderTerm)
	r.become(lifecycle.Installing)
	r.machine.Install(in.state, in.data)
	r.raft.Config().SetState(in.state)
	r.gc.collectedTo = 0
	r.meter.NoteMarks(r.env.Peers.Witnessed())
	r.restrict()
	r.saveAll(w)
	r.requests.Release()
}

// finishInstall runs once the state is durable (R18).
func (r *Replica) finishInstall(campaignDelay time.Duration) {
	r.raft.FinishInstall()
	r.host.AfterLog(func() {
		r.become(r.settledState())
		r.meter.Weigh(r.host.Now(), r.machine.Data.LiveBytes, r.env.Settings())
		r.raft.Resume(campaignDelay)
		r.reportFrozen(r.env.Store)
		if campaignDelay > 0 {
			r.raft.Elector().FindLeader()
		}
	})
}

func (r *Replica) saveAll(w apply.MetaWriter) {
	r.machine.SaveAll(w, r.host.Scratch(), r.raft.Applied())
	r.checker.Save(w)
}
