package raftgroup

import (
	"math"
	"slices"
	"testing"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Two copies of one disk may both be running. The record of the second can be committed
// without this replica hearing so, and the first must not elect it behind the second's back (R19).
func TestIncarnationCountsOnlyWhileNoOtherIsLogged(t *testing.T) {
	g, _ := runningGroup(t)
	const first, second = 1, 2
	record := &wire.Incarnations{}
	record.Set(g.id, second)
	logAtTwo := func(data []byte) {
		g.heed(g.log.noteAppended(2, 2, [][]byte{data}))
	}
	expect := func(when string, firstCounts, secondCounts bool) {
		if c := g.config.Summarize().Members; c.Full(g.id, first) != firstCounts || c.Full(g.id, second) != secondCounts {
			t.Errorf("%s, the members are %+v", when, c.Members)
		}
	}
	expect("at first", true, false)
	logAtTwo(wire.EncodeAfter(changeTag, &wire.Change{Record: record}))
	expect("with the record logged", false, false)
	logAtTwo(nil)
	expect("with the record overwritten", true, false)
	g.config.SetState(g.config.state.Apply(&wire.Change{Record: record}, g.log.applied))
	expect("with the record applied", false, true)
}

// A vote is for the log that the candidate had when it asked, which a restored disk may lack (R19).
func TestVoteCountsOnlyForTheIncarnationThatAsked(t *testing.T) {
	g, host := ofThree(t)
	g.elector.seekVotes()
	host.sync(math.MaxInt)
	voteFor := func(incarnation uint64) {
		g.Step(Sender{Store: 2, Incarnation: 1}, &wire.Message{Kind: wire.Message_VOTE_RESPONSE, From: 2, Term: 6, ToIncarnation: incarnation})
	}
	if voteFor(g.env.Incarnation + 1); g.Leads() {
		t.Fatal("a vote for another incarnation has elected it")
	}
	if voteFor(g.env.Incarnation); !g.Leads() {
		t.Fatal("a vote for its own has not")
	}
}

// heardOf is how far each store's recorded incarnation was heard to get. Every later one began at one sync.
type heardOf map[uint64]uint64

func (h heardOf) Reached(store, _ uint64) uint64             { return h[store] }
func (h heardOf) Witness(store, _, syncs uint64)             { h[store] = max(h[store], syncs) }
func (heardOf) Trust(_, _, _ uint64, _ quorum.Reliance) bool { return true }

func (h heardOf) Descent(store, _, _ uint64) quorum.Descent {
	if h[store] > 1 {
		return quorum.Forgetful
	}
	return quorum.Unproven
}

// A voter may hear that two disks are old after the candidate has vetted it, and vote before it passes that on (R19).
func TestCandidateWeighsWhatItsVotersHaveHeardOfOldDisks(t *testing.T) {
	for _, syncs := range []uint64{1, 2} {
		g, host := ofThree(t)
		g.env.Disks, g.env.Incarnation = heardOf{}, 2
		g.elector.seekVotes()
		host.sync(math.MaxInt)
		vote := func(from Sender, reach ...*wire.Reach) {
			g.Step(from, &wire.Message{Kind: wire.Message_VOTE_RESPONSE, From: from.Store, Term: 6, Commit: 1, ToIncarnation: 2, Reach: reach})
		}
		vote(Sender{Store: 2, Incarnation: 2})
		vote(Sender{Store: 3, Incarnation: 1}, &wire.Reach{Store: 1, Incarnation: 1, Syncs: syncs}, &wire.Reach{Store: 2, Incarnation: 11, Syncs: syncs})
		if g.Leads() != (syncs == 1) {
			t.Errorf("two disks hold one sync of the %d that were heard of, and it leads: %v", syncs, g.Leads())
		}
	}
}

// lacking says which incarnations' disks are known to lack some of which others.
type lacking map[uint64][]uint64

func (lacking) Reached(_, _ uint64) uint64                   { return 0 }
func (lacking) Witness(_, _, _ uint64)                       {}
func (lacking) Trust(_, _, _ uint64, _ quorum.Reliance) bool { return true }

func (l lacking) Descent(_, incarnation, recorded uint64) quorum.Descent {
	if slices.Contains(l[incarnation], recorded) {
		return quorum.Forgetful
	}
	return quorum.Unproven
}

// The record may have committed unheard of, and the two that it names may then have committed more by themselves (R19).
func TestDisksAreJudgedByARecordThatIsOnlyLogged(t *testing.T) {
	const logged, present = 2, 3
	g, _ := ofThree(t)
	g.env.Disks = lacking{present: {logged}}
	words := []quorum.Word{{Replica: 1, Incarnation: 1}, {Replica: 2, Incarnation: present}, {Replica: 3, Incarnation: present}}
	if enough, _ := g.tally.enough(words, 0); !enough {
		t.Fatal("disks that hold all of the applied incarnations make no quorum")
	}
	record, at := &wire.Incarnations{}, g.log.applied
	record.Set(2, logged)
	record.Set(3, logged)
	entry := wire.EncodeAfter(changeTag, &wire.Change{Record: record})
	hear(g, &wire.Message{From: 2, Term: 5, Index: at.Index, LogTerm: at.Term, EntriesTerm: 5, Entries: [][]byte{entry}})
	if enough, _ := g.tally.enough(words, 0); enough {
		t.Error("two disks that hold nothing of the logged incarnations make a quorum")
	}
}

// The two may have been the only ones with a committed write (R19).
func TestOldDiskMakesNoQuorumBesideAVoterThatIsGone(t *testing.T) {
	for status, want := range map[placement.Status]int{placement.Silent: 2, placement.Gone: 1} {
		g, _ := ofThree(t)
		cluster := placement.NewCluster([]placement.Store{{ID: 1}, {ID: 2}, {ID: 3, Status: status}})
		g.env.Disks, g.env.Cluster = heardOf{2: 2}, func() *placement.Cluster { return cluster }
		if got := g.tally.credible([]quorum.Word{{Replica: 1, Incarnation: 1}, {Replica: 2, Incarnation: 2}}); len(got) != want {
			t.Errorf("beside a voter that is %v, these words count: %v", status, got)
		}
	}
}

func TestStoreIsToldOfItsOwnRecordAsThatIsLogged(t *testing.T) {
	for _, own := range []bool{false, true} {
		g, _ := ofThree(t)
		told, record, at := false, &wire.Incarnations{}, g.log.applied
		g.env.Incarnation, g.env.OnRecord = 77, func() { told = true }
		if record.Set(3, 78); own {
			record.Set(g.id, 77)
		}
		entry := wire.EncodeAfter(changeTag, &wire.Change{Record: record})
		hear(g, &wire.Message{From: 2, Term: 5, Index: at.Index, LogTerm: at.Term, EntriesTerm: 5, Entries: [][]byte{entry}})
		if told != own {
			t.Errorf("the record is its own: %v; it was told: %v", own, told)
		}
	}
}
