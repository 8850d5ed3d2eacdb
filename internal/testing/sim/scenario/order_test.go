package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// A candidate is killed with entries, and a term, that it has only in memory. It comes back in the same incarnation,
// and campaigns for the same term. No vote that was given for the longer log may count for it (R34, R35).
//
// No disk loses anything that it had synced. Two processes are killed, and syncs and packets are late.
func TestVoteForAnUnsyncedLogLosesNoWrite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed", seed+1), func(t *testing.T) {
			config := Config()
			config.Seed = seed + 1
			s := start(t, config)
			do(t, s, `
				transfer a C
				put a 1
				run 200ms

				# B and C sync a=2, which is acknowledged. A has it in memory only.
				stall logA A log
				on C put a 2

				# The leader restarts. The answers to A's first pre-vote are late, so it asks again.
				hold rivals ^[BC]>. r1 MsgPreVote term
				hold answers ^[BC]>A r1 MsgPreVoteResp
				crash C kill
				start C
				until-held answers 2
				watch asked ^A>B r1 MsgPreVote
				stall logB B log
				stall logC C log
				until-held asked 1
				run 10ms

				# The first answers arrive. If A asked for votes now, they would be granted, and wait for a sync.
				release answers
				run 10ms

				# A restarts without a=2 and without its new term, and campaigns again.
				crash A kill
				release logA
				watch again ^A>B r1 MsgPreVote
				start A
				until-held again 1
				run 10ms
				release logB
				run 100ms
				release logC rivals
				run 2s`)
			if got := do(t, s, "get a"); got != "a=2\n" {
				t.Fatalf("a=2 was acknowledged, and now %s", got)
			}
		})
	}
}

// The same, with no packet held and no sync placed by hand. A's log stalls and its links are slow, the other two
// disks are slow, the leader restarts, and A restarts once it has asked for votes, or has had time to.
func TestSlowDisksAndTwoKillsLoseNoWrite(t *testing.T) {
	const runs = 400
	t.Parallel()
	var lost []uint64
	var first string
	for seed := uint64(1); seed <= runs; seed++ {
		config := Config()
		config.Seed = seed
		s := open(config)
		do(t, s, "transfer a C", "put a 1", "run 200ms", "stall logA A log", "on C put a 2", "crash C kill", "start C", "run 20ms")
		mends := []func(){
			s.SlowDisk(s.Nodes[1], 900*time.Millisecond), s.SlowDisk(s.Nodes[2], 900*time.Millisecond), s.Slow(s.Nodes[0], 80*time.Millisecond),
		}
		do(t, s, `watch votes ^A>. r1 MsgVote\b`)
		s.RunUntil(3*time.Second, func() bool { return s.holds["votes"].taken() > 0 })
		do(t, s, "run 2ms", "crash A kill", "release logA", "start A", "run 2s")
		for _, mend := range mends {
			mend()
		}
		if got, err := s.Run("get a"); err != nil || got != "a=2\n" {
			if lost = append(lost, seed); first == "" {
				first = strings.TrimSpace(fmt.Sprint(got, err))
			}
		}
		s.Close()
	}
	if len(lost) > 0 {
		t.Fatalf("a=2 was acknowledged, and is lost in %d of %d runs: seeds %v\n%s", len(lost), runs, lost, first)
	}
}

// An answer that waits for the log may outlast the process that asked for it (R35).
func TestAnswerIsNotSentToTheNextProcess(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, `
		transfer a C
		run 200ms
		stall log B log
		put a 1
		crash C kill
		hold others ^[AC]>B r1
		start C
		run 300ms
		watch answers ^B>C r1 MsgAppResp
		release log
		run 10ms`)
	if sent := do(t, s, "show answers"); sent != "" {
		t.Errorf("C has asked nothing since it restarted, and is sent %s", sent)
	}
}
