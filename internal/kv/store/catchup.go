package store

import (
	"time"

	"github.com/seamkv/seam/internal/kv/raftgroup"
)

const (
	// A round reads only so many old entries for followers that are behind. Each takes about replayCost.
	maxReplayed = 96
	replayCost  = 3 * time.Microsecond
	// A worker that rests gives one leader up to so many turns in a row. A follower that has caught up
	// needs no more reads, so they all get there although fewer entries are read than written.
	maxReplayTurns = 64
	// hurryFor outlasts the time between two calls of HurryReplay.
	hurryFor = 300 * time.Millisecond
)

// replays is a worker's part in sending followers what they have missed. It gives way to requests,
// since the stores that are left may only just be carrying the load.
type replays struct {
	line []*raftgroup.Replicator
	// turns counts those that the first in line has had.
	turns int
	// The round that began at grantedAt was granted so many entries, and has the allowance left.
	granted, allowance int
	grantedAt          time.Duration
	restUntil          time.Duration
	hurryUntil         time.Duration
}

func (w *worker) ReplayAllowance() *int { return &w.replays.allowance }

func (w *worker) AwaitReplay(g *raftgroup.Replicator) { w.replays.line = append(w.replays.line, g) }

func (w *worker) HurryReplay() { w.replays.restUntil, w.replays.hurryUntil = 0, w.now+hurryFor }

// resume gives a round's allowance to those who have waited for it first.
func (r *replays) resume(now, pressure time.Duration, busy bool) {
	if now < r.hurryUntil {
		pressure = 0
	}
	if worked := time.Duration(r.granted-r.allowance) * replayCost; worked > 0 {
		r.restUntil = r.grantedAt + replayPace.rest(worked, pressure)
		if busy {
			r.restUntil = max(r.restUntil, r.grantedAt+busyReplayPace.rest(worked, pressure))
		}
	}
	if r.granted, r.allowance = 0, 0; now < r.restUntil {
		return
	}
	r.granted, r.allowance, r.grantedAt = maxReplayed, maxReplayed, now
	for ; len(r.line) > 0 && r.allowance > 0; r.allowance-- {
		waiting := len(r.line)
		r.line[0].ResumeReplay()
		if r.turns++; len(r.line) > waiting && pressure > replayPace.easy && r.turns < maxReplayTurns {
			r.line[waiting], r.line = nil, r.line[:waiting] // it has queued again, and stays first
		} else {
			r.line[0], r.line, r.turns = nil, r.line[1:], 0
		}
	}
}
