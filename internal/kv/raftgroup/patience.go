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
func (g *Group) holdCampaign() {
	since := g.clock.Now()
	g.unsyncedSteps++
	g.log.afterSync(func() {
		if g.unsyncedSteps--; g.lead == 0 {
			g.noteStep(since)
			g.clock.WakeAt(max(g.campaignAt, g.heldUntil))
		}
	})
}

// noteStep believes a slow step only as far as the one before it, or another member's disk, bears it out.
// A disk that hung once is not slow.
func (g *Group) noteStep(since time.Duration) {
	now := g.clock.Now()
	if since >= g.stepEnded {
		g.stepEnded, g.stepsTook = now, [2]time.Duration{g.stepsTook[1], now - since}
	}
	borneOut := g.stepsTook[0]
	for _, m := range g.config.members.Members {
		if m.Store != g.env.Store {
			borneOut = max(borneOut, g.env.Peers.Disk(m.Store).Sync())
		}
	}
	if wait := min(syncsPerElection*min(borneOut, g.stepsTook[1]), longestPatience); wait > campaignStagger {
		g.heldUntil = max(g.heldUntil, now+g.clock.Jitter(wait))
	}
}

func (g *Group) campaignDue() bool {
	return g.unsyncedSteps == 0 && g.clock.Due(max(g.campaignAt, g.heldUntil))
}
