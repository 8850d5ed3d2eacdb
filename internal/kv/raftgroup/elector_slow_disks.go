package raftgroup

import "time"

// An election takes several syncs, one after another, and a campaign that begins meanwhile spoils
// it. So a replica that has taken a step in one waits until that is durable, and then for as long
// as the other steps would take on a disk like its own. On a quick disk that adds nothing.
const (
	// syncsPerElection is how many syncs an election may yet need, after one of its steps.
	syncsPerElection = 4
	longestPatience  = 15 * time.Second
)

type patience struct {
	// No campaign begins before heldUntil.
	heldUntil time.Duration
	// stepsTook is how long the last two steps waited for the log, and stepEnded is when the second ended.
	stepsTook [2]time.Duration
	stepEnded time.Duration
}

// holdCampaign follows a step of an election: asking for votes, or granting a vote or a pre-vote.
func (e *Elector) holdCampaign() {
	since := e.clock.Now()
	e.unsyncedSteps++
	e.log.afterSync(func() {
		if e.unsyncedSteps--; e.lead == 0 {
			e.noteStep(since)
			e.clock.WakeAt(max(e.campaignAt, e.heldUntil))
		}
	})
}

// noteStep believes a slow step only as far as the one before it, or another member's disk, bears it out.
// A disk that hung once is not slow.
func (e *Elector) noteStep(since time.Duration) {
	now := e.clock.Now()
	if since >= e.stepEnded {
		e.stepEnded, e.stepsTook = now, [2]time.Duration{e.stepsTook[1], now - since}
	}
	borneOut := e.stepsTook[0]
	for _, m := range e.config.members.Members {
		if m.Store != e.env.Store {
			borneOut = max(borneOut, e.env.Peers.Disk(m.Store).Sync())
		}
	}
	if wait := min(syncsPerElection*min(borneOut, e.stepsTook[1]), longestPatience); wait > campaignStagger {
		e.heldUntil = max(e.heldUntil, now+e.clock.Jitter(wait))
	}
}

func (e *Elector) campaignDue() bool {
	return e.unsyncedSteps == 0 && e.clock.Due(max(e.campaignAt, e.heldUntil))
}
