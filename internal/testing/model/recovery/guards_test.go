package recovery

import (
	"slices"
	"strings"
	"testing"
)

// guard names a clause of the rules that a scenario may take out.
type guard uint64

func (m *model) has(g guard) bool { return m.removed&g == 0 }

const (
	weighVotes        guard = 1 << iota // a vote from an unrecorded incarnation is not full
	weighAcks                           // nor is its acknowledgement
	weighSelf                           // nor is what it tells itself
	weighOutgoing                       // that holds among the outgoing voters of a joint configuration
	weighIncoming                       // and among the incoming ones
	recordApplied                       // an incarnation counts once its record is applied, not once it is logged
	loggedReplacement                   // it stops counting once another's record is logged
	wideQuorums                         // a wide quorum needs no full word
	wideIsAll                           // but every voter that is not gone
	voteOnce                            // a vote is never repeated, even to the same candidate
	grantNamed                          // a vote counts only for the incarnation that asked
	heartbeatOwnAcks                    // a heartbeat commits only what one incarnation acknowledged
	heartbeatNamed                      // and any other incarnation ignores it
	tombstones                          // a replica that was destroyed is not created again

	jointChanges         // voters change only through a joint configuration
	demoteFirst          // a voter leaves as a learner
	promoteRecorded      // a learner is promoted only once it is recorded
	applyBeforeCampaign  // a replica applies the changes that it knows to be committed before it campaigns
	commitWithAppend     // an append makes the commit index durable
	learnFromVotes       // votes and pre-votes carry the sender's committed position
	learnFromDescriptors // a descriptor commits the entry that made it
	stepDown             // a leader that cannot commit steps down

	excuseGone          // a voter that is gone is not waited for
	restAreWide         // if the rest are a wide quorum
	surveyFirst         // and only after a survey
	surveyAfresh        // that began after the incarnations it covers
	surveySeesCommitted // counts a change that is committed but not yet applied
	surveyByKey         // and asks about any range that covers the start key

	readOwnTerm // a leader reads once it has applied an entry of its term
	readApplied // and all that it knows to be committed
	readFull    // only full words confirm a read
	readSelf    // the leader's own is no exception
	readHalves  // both halves confirm it

	readInBounds   // a leader answers only for a key within the bounds that it has applied
	readUnfrozen   // and not while it is frozen
	claimVoters    // a witness must make a majority with the leader
	claimOwnVoters // by the leader's descriptor, not the caller's
	wordAfterBegin // its word is given after the read began
	wordHasPromise // and has the term in which it may have voted, not that of its log
	wordNotLater   // which is no later than the leader's
	wordOfRange    // the word is about the leader's range
	wordOfReplica  // and from the replica that the leader lists

	splitCopiesRecords   // a split copies the incarnations to the right half
	splitKeepsVote       // a right half keeps its term and vote (R11)
	splitHeedsTombstone  // and is not created if it was removed (R11)
	splitBeforeSnapshot  // a store that holds an open split applies it rather than skip it (R12)
	settleBeforeSnapshot // a right half sends no snapshot before the split is settled (R12)
	membersFixedInSplit  // L changes no members while a split is open (R12)
	splitOutsideJoint    // no split begins in a joint configuration

	admitWhenFrozen         // a store logs a Commit only while its R is frozen (R8)
	commitProvesFreeze      // a Commit that it refuses commits the Freeze in its R
	pinRightHalf            // an R that a logged Commit needs is not collected (R9)
	mergeKeepsRecords       // a merge keeps L's incarnations
	recordWhileFrozen       // a record applies in a frozen range
	recordKeepsGeneration   // and leaves the generation alone
	mergeOnSameStores       // the two ranges have the same voters
	mergeOutsideJoint       // are not in a joint configuration
	mergeWithoutLearners    // and have no learners
	membersFixedInMerge     // L changes no members while a merge is open
	membersFixedWhileFrozen // nor does a frozen R
	subsumeOlder            // a snapshot subsumes only a replica of a lower generation (R15)
	subsumeByStartKey       // whose start key it covers (R15)

	endOfGuards
)

var (
	swap   = plan(joint("ABD"), leave, drop('C'))
	shrink = plan(joint("AB"), leave, drop('C'))
)

// removal is a scenario that must break once a guard is out.
type removal struct {
	name  string
	guard guard
	scenario
}

var removals = []removal{
	{"weigh votes", weighVotes, scenario{voters: abc, victims: "B", budget: budget{restores: 1, campaigns: 1, writes: 1}}},
	{"weigh acks", weighAcks, scenario{voters: abc, victims: "B", budget: budget{restores: 1, campaigns: 1, writes: 1}}},
	{"weigh self", weighSelf, scenario{voters: abc, victims: "B", budget: budget{restores: 1, campaigns: 1, writes: 1}}},
	{"weigh outgoing", weighOutgoing, scenario{voters: abc, learners: "D", plan: swap[:1], victims: "B", budget: budget{restores: 1, campaigns: 1, writes: 1},
		opening: opening("A logs joint(ABD); A sends B up to 1; A commits 1", "A logs a write; A sends D up to 2; B campaigns in term 2")}},
	{"weigh incoming", weighIncoming, scenario{voters: abc, learners: "D", plan: swap[:2], victims: "B", budget: budget{restores: 1, campaigns: 1, writes: 1},
		opening: opening(agree("joint(ABD)", 1, "BCD"), "A logs leave; A sends B up to 2; A commits 2; A sends B up to 2; A logs a write; A sends C up to 3; B campaigns in term 2")}},
	{"record applied", recordApplied, scenario{voters: abc, victims: "B", budget: budget{restores: 1, campaigns: 1, records: 1}}},
	{"logged replacement", loggedReplacement, scenario{voters: abc, cloned: "B", budget: budget{campaigns: 1, records: 1, writes: 1}}},
	{"wide quorums", wideQuorums, scenario{voters: abc, live: true}},
	{"vote once", voteOnce, scenario{voters: abc, victims: "B", budget: budget{restores: 1, campaigns: 2}}},
	{"grant named", grantNamed, scenario{voters: abc, victims: "B", budget: budget{restores: 1, campaigns: 2, writes: 1, holds: 1},
		opening: opening(agree("a write", 1, "B"), "B campaigns in term 2")}},
	{"heartbeat own acks", heartbeatOwnAcks, scenario{voters: abc, victims: "B", fine: true, budget: budget{restores: 1, writes: 2}}},
	{"heartbeat named", heartbeatNamed, scenario{voters: abc, victims: "B", fine: true, budget: budget{restores: 1, writes: 1}}},
	{"tombstones", tombstones, scenario{voters: abc, learners: "D", plan: swap, budget: budget{campaigns: 1},
		opening: opening("B campaigns in term 2; B asks C for its vote; B wins")}},

	{"joint changes", jointChanges, scenario{voters: "AB", learners: "C", plan: plan(joint(abc)), victims: "A", budget: budget{restores: 1, campaigns: 1, writes: 1}}},
	{"demote first", demoteFirst, scenario{voters: abc, learners: "D", plan: plan(joint("BCD"), leave), live: true, budget: budget{writes: 1}}},
	{"promote recorded", promoteRecorded, scenario{voters: abc, spare: "D", plan: plan(add('D'), joint("ABD")), live: true, oneAway: true, budget: budget{records: 1}}},
	{"apply before campaign", applyBeforeCampaign, scenario{voters: abc, learners: "D", plan: swap[:2], budget: budget{campaigns: 1, writes: 1},
		opening: opening(agree("joint(ABD)", 1, "B"), agree("leave", 2, "B"))}},
	{"commit with append", commitWithAppend, scenario{voters: abc, learners: "D", plan: swap[:2], fine: true, budget: budget{campaigns: 1, writes: 1, restarts: 1},
		opening: opening(agree("joint(ABD)", 1, "B"), agree("leave", 2, "B"), agree("a write", 3, "D"))}},
	{"learn from votes", learnFromVotes, scenario{voters: abc, fine: true, live: true, oneAway: true, budget: budget{writes: 1, reboots: 1, records: 1}}},
	{"step down for a record", stepDown, scenario{voters: abc, live: true, oneAway: true, budget: budget{reboots: 1, campaigns: 2, records: 1},
		opening: opening("A reboots; A campaigns in term 2; A asks B for its vote; A asks C for its vote; A wins")}},
	{"step down for a merge", stepDown, scenario{voters: abc, twoRanges: true, victims: "C", live: true, budget: budget{merges: 1, campaigns: 1, restores: 1, reboots: 1},
		opening: opening(merged, "B campaigns in term 2; B asks C for its vote; B wins")}},

	{"wide is all", wideIsAll, scenario{voters: abcde, victims: "AB", budget: budget{restores: 2, campaigns: 1, writes: 1}, opening: opening(agree("a write", 1, "BC"))}},
	{"excuse gone", excuseGone, scenario{voters: abcde, losable: "A", live: true, budget: budget{gone: 1}}},
	{"rest are wide", restAreWide, scenario{voters: abc, victims: "A", losable: "B", budget: budget{restores: 1, gone: 1, campaigns: 1, writes: 1}}},
	{"survey first", surveyFirst, scenario{voters: "A", learners: "B", plan: plan(joint("AB"), leave), victims: "A", budget: budget{restores: 1, campaigns: 1}}},
	{"survey sees committed", surveySeesCommitted, scenario{voters: "A", learners: "B", plan: plan(joint("AB"), leave), victims: "A", budget: budget{restores: 1, campaigns: 2, writes: 1}}},
	{"survey by key", surveyByKey, scenario{voters: "A", spare: "B", twoRanges: true, plan: plan(add('B'), joint("AB"), leave),
		victims: "A", budget: budget{merges: 1, records: 1, restores: 1, campaigns: 1, snapshots: 1}}},

	{"read own term", readOwnTerm, scenario{voters: abc, budget: budget{campaigns: 1, writes: 1}}},
	{"read applied", readApplied, scenario{voters: abc, learners: "D", plan: swap}},
	{"read full", readFull, scenario{voters: abc, victims: "B", budget: budget{restores: 1, campaigns: 1}}},
	{"read self", readSelf, scenario{voters: abc, cloned: "B", budget: budget{campaigns: 2}, opening: opening("B is cloned; B' campaigns in term 2")}},
	{"read halves", readHalves, scenario{voters: abc, learners: "D", plan: swap[:1], budget: budget{campaigns: 1}}},

	{"split copies records", splitCopiesRecords, scenario{voters: abc, live: true, oneAway: true, budget: budget{splits: 1}}},
	{"split keeps vote", splitKeepsVote, scenario{voters: abc, budget: budget{splits: 1, campaigns: 2}}},
	{"split before snapshot", splitBeforeSnapshot, scenario{voters: abc, losable: "A", live: true, budget: budget{splits: 1, gone: 1, snapshots: 2}}},
	{"settle before snapshot", settleBeforeSnapshot, scenario{voters: abc, empty: "C", losable: "A", live: true, budget: budget{splits: 1, campaigns: 1, gone: 1}}},
	{"members fixed in split", membersFixedInSplit, scenario{voters: abc, learners: "D", plan: plan(joint("ACD"), leave, drop('B')), losable: "A", live: true, budget: budget{splits: 1, gone: 1, snapshots: 2},
		opening: opening(agree("Split", 1, "B"))}},

	{"admit when frozen", admitWhenFrozen, scenario{voters: abc, twoRanges: true, budget: budget{merges: 1}}},
	{"pin right half", pinRightHalf, scenario{voters: abc, twoRanges: true, plan: plan(joint("AC"), leave, drop('B')), budget: budget{merges: 1, snapshots: 1}, opening: opening(merged)}},
	{"merge keeps records", mergeKeepsRecords, scenario{voters: abc, twoRanges: true, cloned: "B", budget: budget{merges: 1, records: 1, snapshots: 1, campaigns: 1, writes: 1},
		opening: opening("B is cloned", agree("R: record(B8)", 1, "C"), agree("Begin", 1, "C"), agree("R: Freeze", 2, "C"), "R: A sends C up to 2", agree("Commit", 2, "C"))}},
	{"record keeps generation", recordKeepsGeneration, scenario{voters: abc, twoRanges: true, budget: budget{merges: 1, reboots: 1, records: 1}}},
	{"merge on same stores", mergeOnSameStores, scenario{voters: abc, learners: "D", twoRanges: true, plan: swap, planRight: true, live: true, opening: opening(agree("R: joint(ABD)", 1, "BD"), agree("R: leave", 2, "BD"), agree("R: drop(C)", 3, "BD")), removed: mergeWithoutLearners, budget: budget{merges: 1}}},
	{"members fixed in merge", membersFixedInMerge, scenario{voters: abc, spare: "D", twoRanges: true, plan: plan(add('D'), joint("ABD"), leave), live: true, budget: budget{merges: 1, records: 1}}},
	{"members fixed while frozen", membersFixedWhileFrozen, scenario{voters: abc, twoRanges: true, plan: plan(joint("AB"), leave, drop('C')), planRight: true, budget: budget{merges: 1}}},
	{"subsume older", subsumeOlder, scenario{voters: abc, empty: "C", losable: "A", live: true, budget: budget{splits: 1, campaigns: 1, holds: 1, gone: 1}}},
	{"subsume by start key", subsumeByStartKey, scenario{voters: abc, losable: "A", live: true, budget: budget{splits: 1, campaigns: 1, writes: 1, gone: 1}}},
}

// spares are the guards that nothing here breaks without. They save work or time, or keep the code simple.
var spares = []removal{
	{"learn from descriptors", learnFromDescriptors, scenario{voters: abc, learners: "D", plan: swap, losable: abc, live: true, oneAway: true, budget: budget{gone: 1, writes: 1}}},
	{"survey afresh", surveyAfresh, scenario{voters: "A", learners: "B", plan: plan(joint("AB"), leave), victims: "AB", budget: budget{restores: 1, campaigns: 2, writes: 1}}},
	{"split heeds tombstone", splitHeedsTombstone, scenario{voters: abc, learners: "D", plan: swap, planRight: true, live: true, budget: budget{splits: 1, campaigns: 2},
		opening: opening(agree("Split", 1, "B"), "A sends B up to 1; R: A campaigns in term 2; R: A asks C for its vote; R: A wins; R: A sends B up to 1; R: A commits 1",
			agree("R: joint(ABD)", 2, "B"), agree("R: leave", 3, "B"))}},
	{"split outside joint", splitOutsideJoint, scenario{voters: abc, learners: "D", plan: swap[:2], losable: "A", live: true, oneAway: true, budget: budget{splits: 1, gone: 1, campaigns: 1},
		opening: opening(agree("joint(ABD)", 1, "B"))}},
	{"commit proves freeze", commitProvesFreeze, scenario{voters: abc, twoRanges: true, losable: "A", victims: "AB", live: true, oneAway: true, budget: budget{merges: 1, gone: 1, restores: 1, campaigns: 1}}},
	{"record while frozen", recordWhileFrozen, scenario{voters: abc, twoRanges: true, victims: abc, live: true, budget: budget{merges: 1, aborts: 1, restores: 1, records: 1}}},
	{"merge outside joint", mergeOutsideJoint, scenario{voters: abc, twoRanges: true, plan: plan(joint("AB"), leave), planRight: true, victims: abc, live: true, budget: budget{merges: 1, restores: 1, campaigns: 1},
		opening: opening(agree("R: joint(AB)", 1, "B"))}},
	{"word has promise", wordHasPromise, scenario{witnessed: true, voters: abc, learners: "D", plan: swap[:2], budget: budget{campaigns: 1}}},
	{"merge without learners", mergeWithoutLearners, scenario{voters: abc, learners: "D", twoRanges: true, losable: abc, victims: "B", live: true, oneAway: true, budget: budget{merges: 1, gone: 1, restores: 1}}},
}

// merged is an opening in which A and B commit a merge while C is away.
var merged = strings.Join([]string{agree("Begin", 1, "B"), agree("R: Freeze", 1, "B"), "R: A sends B up to 1", agree("Commit", 2, "B")}, "; ")

func TestEachGuardIsNeeded(t *testing.T) {
	for _, r := range slices.Concat(removals, witnessRemovals) {
		t.Run(r.name, func(t *testing.T) {
			sc := r.scenario
			sc.removed |= r.guard
			schedule := mustBreak(t, sc)
			// The guard must be what stops that schedule.
			whole := newModel(r.scenario)
			if s, _ := whole.play(whole.first, schedule); whole.judge(&s) != none {
				t.Errorf("with the guard in, the schedule still gives %v", whole.judge(&s))
			}
		})
	}
}

func TestSpareGuardsAreNotNeeded(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	for _, r := range spares {
		t.Run(r.name, func(t *testing.T) {
			r.removed |= r.guard
			mustHold(t, r.scenario)
		})
	}
}

func TestEveryGuardIsTried(t *testing.T) {
	var tried guard
	for _, r := range slices.Concat(removals, witnessRemovals, spares) {
		tried |= r.guard
	}
	if missing := (endOfGuards - 1) &^ tried; missing != 0 {
		t.Errorf("no scenario takes out the guards %b", missing)
	}
}
