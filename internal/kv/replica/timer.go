package replica

import (
	"time"

	"github.com/seamkv/seam/internal/kv/peers"
)

// wakeAt makes sure that tick runs no later than at. A replica has one timer:
// tick looks at every concern, and each one that is still open sets it again.
func (r *Replica) wakeAt(at time.Duration) {
	if r.timer != 0 && r.timer <= at {
		return
	}
	// Distant timers fall on a grid, so that an idle worker wakes seldom.
	switch ahead := at - r.host.Now(); {
	case ahead >= 500*time.Millisecond:
		at = roundUp(at, 100*time.Millisecond)
	case ahead >= 50*time.Millisecond:
		at = roundUp(at, 5*time.Millisecond)
	}
	if r.timer == 0 || at < r.timer {
		r.timer = at
		r.host.SetTimer(r, at)
	}
}

func roundUp(t, grid time.Duration) time.Duration { return (t + grid - 1) / grid * grid }

func (r *Replica) wakeIn(d time.Duration) { r.wakeAt(r.host.Now() + d) }

// due reports whether a time has come, and otherwise sets the timer for it.
func (r *Replica) due(at time.Duration) bool {
	if r.host.Now() >= at {
		return true
	}
	r.wakeAt(at)
	return false
}

// jitter returns a random time from d to one and a half times d.
func (r *Replica) jitter(d time.Duration) time.Duration {
	return d + time.Duration(r.host.Rand().Int64N(int64(d)/2+1))
}

// Ring reports that the timer set for at has expired. Call it on the worker.
func (r *Replica) Ring(at time.Duration) {
	if at == r.timer {
		r.timer = 0
		r.tick()
	}
}

func (r *Replica) tick() {
	if r.state >= Destroyed {
		return
	}
	r.meter.sample(r.host.Now(), r.env)
	r.expireCalls()
	r.maybeSweep()
	if r.raft != nil {
		r.tickSurvey()
	}
	switch {
	case r.halted != "":
		r.tickHalted()
	case r.raft == nil:
	case r.raft.leader != nil:
		r.tickFollowers()
		r.tend()
	default:
		r.tickElection()
	}
	if g := r.raft; g != nil && (len(g.queue) > 0 || len(r.writes) > 0 || g.node.HasReady()) {
		r.host.Schedule(r)
	}
}

// PeerChanged tells the replica of a change in a store's health. Call it on the worker.
func (r *Replica) PeerChanged(c peers.Change) {
	g := r.raft
	switch {
	case g == nil:
		return
	case g.leader != nil:
		if r.desc().OnStore(c.Store) == nil {
			return
		}
		r.followerChanged(c)
	case g.lead == 0:
		if c.Health != peers.Silent && r.desc().OnStore(c.Store) != nil {
			g.campaigns, g.campaignAt = 0, r.host.Now()+r.stagger()
		}
	case r.storeOf(g.lead) != c.Store:
		return
	case c.Restarted:
		r.forgetLeader()
	}
	r.tick()
}
