package recovery

import "testing"

// An entry, a term or a vote is written first, and synced later. While a node's disk keeps up
// the two are one step. Once it has stalled, the node runs ahead of it until the next sync, and
// a restart takes the node back, in the same incarnation (R34). One disk is stalled at a time,
// in scenarios of one range.

// wait names something that waits for a sync. A scenario may have one of them go early.
type wait uint8

const (
	requestAfterSync wait = iota + 1 // a request for votes
	voteAfterSync
	ackAfterSync
	ownVoteAfterSync // a candidate's vote for itself
	ownAckAfterSync  // a leader's own copy of an entry
)

func (m *model) stall(s *state, n uint8) {
	s.spent.stalls++
	s.stalled, s.synced = only(n), s.node[n].copyOfDisk()[left]
}

func (m *model) sync(s *state, n uint8) {
	s.stalled, s.synced = 0, replica{}
	m.applyCommitted(s, n, left)
}

// loseUnsynced is what a restart does to a node whose disk has stalled.
func (s *state) loseUnsynced(n uint8) {
	if s.stalled.has(n) {
		s.node[n].replica[left] = s.synced
		s.stalled, s.synced = 0, replica{}
	}
}

// waitsForSync reports whether a node may not say something just now.
func (m *model) waitsForSync(s *state, n uint8, w wait) bool { return s.stalled.has(n) && m.early != w }

// hasSynced reports whether an entry of a node's log would outlast a restart.
func (s *state) hasSynced(n, index uint8) bool {
	return !s.stalled.has(n) || s.synced.holds(s.node[n].replica[left].position(index))
}

func TestEachWaitForASyncIsNeeded(t *testing.T) {
	twoElections := budget{stalls: 1, restarts: 1, campaigns: 2, holds: 1, writes: 1}
	for _, trial := range []trial{
		{"request", scenario{early: requestAfterSync, voters: abc, budget: twoElections, opening: opening("B stalls", agree("a write", 1, "BC"))}},
		{"vote", scenario{early: voteAfterSync, voters: abc, budget: budget{stalls: 1, restarts: 1, campaigns: 2}}},
		{"ack", scenario{early: ackAfterSync, voters: abc, budget: budget{stalls: 1, restarts: 1, campaigns: 1, writes: 1}}},
		{"own vote", scenario{early: ownVoteAfterSync, voters: "A", budget: budget{stalls: 1, restarts: 2, campaigns: 2}}},
		{"own ack", scenario{early: ownAckAfterSync, voters: abc, budget: budget{stalls: 1, restarts: 1, campaigns: 1, writes: 1}}},
	} {
		t.Run(trial.name, func(t *testing.T) {
			schedule := mustBreak(t, trial.scenario)
			trial.early = 0
			whole := newModel(trial.scenario)
			if s, _ := whole.play(whole.first, schedule); whole.judge(&s) != none {
				t.Errorf("with the wait in, the schedule still gives %v", whole.judge(&s))
			}
		})
	}
}
