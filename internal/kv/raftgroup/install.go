package raftgroup

import (
	"errors"
	"fmt"
	"time"

	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// WantsSnapshot says why the replica should not install a snapshot, or nil. Every
// check comes before anything is installed, so none is ever installed and then ignored (R14).
func (g *Group) WantsSnapshot(h *wire.SnapshotHeader) error {
	at := &wire.Position{Index: h.Progress.Index, Term: h.Progress.Term}
	switch {
	case h.To != g.id:
		return errors.New("it is for another replica")
	case g.haltedBy != "":
		return errors.New("the replica has halted")
	case !g.Running():
		return fmt.Errorf("the replica is %s, and not running", g.phase)
	case h.Term < g.log.meta.Term || h.Term == g.log.meta.Term && g.Leads():
		return errors.New("its sender no longer leads")
	case !g.env.TakesData(h.Pressing):
		return errors.New("the disk is full")
	case g.log.holds(at):
		g.elector.LearnCommitted(at)
		return errors.New("the log already reaches that far")
	}
	g.noteLag()
	for _, split := range h.RangeState.Splits {
		if split.At.GetIndex() > g.log.applied.Index && g.log.holds(split.At) {
			// This store may be one of the few that can give the right half its state (R12).
			g.elector.LearnCommitted(split.At)
			return errors.New("a split in the log must be applied first")
		}
	}
	return nil
}

// BeginInstall stops the group, whose replica is being given a whole new state as of a
// position, by a leader of that term or by a split. It keeps a later term, and its vote (R11).
func (g *Group) BeginInstall(at rangestate.Position, term uint64) {
	g.stop()
	g.become(installing)
	g.log.beginInstall(at, term)
}

// FinishInstall is called once the new state is durable. Only now may the old log go, and with it the
// pins that it held (R18). Call Resume once the log is durable too.
func (g *Group) FinishInstall() {
	g.log.finishInstall()
	g.config.recount()
}

// Resume runs the group again, unless it had halted.
// A campaign follows after the delay, if no leader has spoken.
func (g *Group) Resume(campaignDelay time.Duration) {
	if g.haltedBy == "" {
		g.become(stopped)
	} else {
		g.become(halted)
	}
	g.start(campaignDelay)
}

// AcknowledgeSnapshot tells the sender of an installed snapshot how far the log now reaches.
func (g *Group) AcknowledgeSnapshot(h *wire.SnapshotHeader) {
	if store := g.config.memberStore(h.From); store != 0 && g.Running() && g.log.meta.Term == h.Term {
		g.answer(Sender{Store: store, Boot: h.FromBoot}, &wire.Message{Kind: wire.Message_APPEND_RESPONSE, To: h.From, Term: h.Term, Index: h.Progress.Index})
	}
}
