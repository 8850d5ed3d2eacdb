package raftgroup

import (
	"time"

	"github.com/seamkv/seam/internal/kv/peers"
)

// When a leader's store fails, a range that somebody asks for, or that has a write under way, campaigns at once. The others
// go on naming that leader until their turns come. Those that are in use take theirs within the store's Rush. The idle
// ones among many first wait for the store to return, which saves an election and a transfer back.
// See journal/decisions/a-lost-zone-among-idle-ranges.md.

// A turn that comes lateTurn after its time shows that the worker has a backlog, which a wanted range would wait behind.
const lateTurn = 200 * time.Millisecond

func (e *Elector) putOff() bool { return e.turnsTake != 0 }

func (e *Elector) leaderFailed() bool {
	store := e.config.storeOf(e.lead)
	return e.leaderEnded || store != 0 && e.env.Peers.Health(store) == peers.Silent
}

// awaitsTurn reports whether to keep, for now, a leader that the replica no longer trusts.
func (e *Elector) awaitsTurn() bool {
	if !e.leaderFailed() || e.asked || e.log.lastIndex() > e.log.meta.Commit {
		return false
	}
	switch {
	case e.putOff():
	case e.env.HasManyReplicas() && e.owner.Idle() && e.leaderIsWorthAwaiting():
		e.drawLeisurelyTurn()
	case e.env.Rush() > 0:
		e.turnsTake = e.env.Rush()
		e.drawTurn(0, e.turnsTake)
	default:
		return false
	}
	e.probedAt = 0
	return !e.hasTurn(e.turnsTake)
}

// leaderIsWorthAwaiting is false of one that was only kept because its range is idle.
func (e *Elector) leaderIsWorthAwaiting() bool {
	store, _ := e.env.Cluster().Store(e.config.storeOf(e.lead))
	return store.Shed == 0
}

func (e *Elector) drawLeisurelyTurn() {
	wait, spread := e.env.Leisure()
	e.turnsTake = spread
	e.drawTurn(wait, spread)
	e.atLeisure.Store(true)
	e.env.LeisureEnds.Store(int64(e.clock.Now() + wait + 2*spread)) // a late turn is drawn again
}

func (e *Elector) endWaitForTurn() {
	e.turnsTake = 0
	e.atLeisure.Store(false)
}

// AtLeisure reports whether Hasten has anything to do. It may be called from anywhere.
func (e *Elector) AtLeisure() bool { return e.atLeisure.Load() }

// Hasten is for an idle range whose leader is needed along with those of many others. It takes its turn as soon as the store can manage.
func (e *Elector) Hasten() {
	if e.atLeisure.Swap(false) {
		e.turnsTake = e.env.BriskPace()
		e.drawTurn(0, e.turnsTake)
	}
}

func (e *Elector) expectRush() { e.rush = e.env.Rush() }

func (e *Elector) drawTurn(wait, spread time.Duration) {
	e.campaignAt = e.clock.Now() + wait + time.Duration(e.clock.Rand().Int64N(int64(spread)+1))
	e.clock.WakeAt(e.campaignAt)
}

// hasTurn draws another if this one is late. So idle ranges go as fast as the store can, and no faster.
func (e *Elector) hasTurn(spread time.Duration) bool {
	if spread > lateTurn && e.clock.Now() > e.campaignAt+lateTurn {
		e.drawTurn(0, spread)
	}
	return e.clock.Due(e.campaignAt)
}
