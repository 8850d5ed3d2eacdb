package replica

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/wire"
)

func (r *Replica) control(c *wire.Control) {
	switch {
	case c.News != nil: // the store has put it in the directory
		r.Wake()
	case c.SurveyAnswer != nil:
		r.takeSurveyAnswer(c.Origin, c.SurveyAnswer)
	case c.FrozenQuestion != nil:
		r.reportFrozen(c.Origin)
	case c.Frozen != nil:
		r.takeFrozenReport(c.Origin, c.Frozen)
	case c.DigestQuestion != nil:
		r.answerDigest(c.Origin, c.DigestQuestion)
	case c.DigestAgreed != nil:
		r.takeAgreement(c.DigestAgreed)
	case c.KeepCopy != 0:
		r.keepCopy(c.Origin, c.KeepCopy)
	case r.serving():
		r.controlLeader(c)
	}
}

func (r *Replica) controlLeader(c *wire.Control) {
	switch {
	case c.MergeQuestion != nil:
		r.answerMergeQuestion(c.Origin, c.MergeQuestion)
	case c.MergeAnswer != nil:
		r.takeMergeAnswer(c.MergeAnswer)
	case c.MergeInvitation:
		r.takeMergeInvitation()
	case c.Freeze != nil:
		r.proposeFreeze(c.Origin, c.Freeze)
	case c.FreezeRefused != nil:
		r.takeFreezeRefusal(c.FreezeRefused)
	case c.Thaw != nil:
		r.proposeThaw(c.Origin, c.Thaw)
	case c.DigestAnswer != nil:
		r.takeDigest(c.Origin, c.DigestAnswer)
	case c.CopyKept != 0:
		r.takeKept(c.CopyKept)
	case c.IdsWanted != 0:
		r.propose(encodeEntry(changeTag, &wire.Change{GrantIds: &wire.IDRequest{Store: c.Origin, Boot: c.IdsWanted}}))
	}
}

// Wake makes a sleeping replica find out where it stands: it is in a snapshot's
// way, or there is news of its range. Call it on the worker.
func (r *Replica) Wake() {
	r.collectIfObsolete()
	switch {
	case r.leads():
		r.tendIn(0)
	case r.raft != nil:
		r.probeLeader()
	}
}

// tell sends a control message to a store's replica of a range.
func (r *Replica) tell(store, rangeID uint64, c *wire.Control) {
	r.host.Send(store, r.env.Control(rangeID, c))
}

// tellLeader sends a control message to another range's leader: to the store that
// the route names if that answers, and otherwise to all. The caller repeats it
// until it is answered.
func (r *Replica) tellLeader(route *seampb.Route, c *wire.Control) {
	stores := []uint64{route.Leader}
	if route.Leader == 0 || r.env.Peers.Health(route.Leader) == peers.Silent {
		stores = Voters(route.Range)
	}
	for _, store := range stores {
		r.tell(store, route.Range.Id, c)
	}
}

// Control wraps a control message from this store.
func (e *Env) Control(rangeID uint64, c *wire.Control) *wire.Message {
	if c.Origin == 0 { // otherwise it has been sent before, and may be being read
		c.Origin = e.Store
	}
	return &wire.Message{Kind: wire.Message_CONTROL, Range: rangeID, Control: c}
}

// Voters returns the stores of a range's voters.
func Voters(desc *seampb.Descriptor) []uint64 {
	stores := make([]uint64, 0, len(desc.GetMembers()))
	for _, m := range desc.GetMembers() {
		if !m.Learner {
			stores = append(stores, m.Store)
		}
	}
	return stores
}
