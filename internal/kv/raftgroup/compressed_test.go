package raftgroup

import (
	"fmt"
	"math"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/txn/steps"
)

// locking returns a step that locks many like keys, for writes that add data.
func locking(keys int) *wire.Writes {
	step := new(seampb.SessionStep)
	for i := range keys {
		step.Locks = steps.AppendLock(step.Locks, steps.Lock{Extent: steps.Extent{Key: fmt.Appendf(nil, "ledger/account/%09d", i)}, Flags: steps.Grows})
	}
	return &wire.Writes{Writes: []*seampb.Write{{Key: []byte("ledger/"), Step: step}}}
}

func compressed(writes *wire.Writes) []byte {
	return wire.CompressIn(nil, wire.EncodeChecked(writesTag, writes))
}

func leadingAt(t *testing.T, v version.Version) *Group {
	g, host := ofThree(t)
	g.env.Versions = storeenv.Versions{Newest: version.Newest, Cluster: func() version.Version { return v }}
	g.elector.seekVotes()
	host.sync(math.MaxInt)
	hear(g, &wire.Message{Kind: wire.Message_VOTE_RESPONSE, From: 2, Term: 6})
	return g
}

func TestStepsAreCompressedOnceEveryNodeCanReadThat(t *testing.T) {
	for v, want := range map[version.Version]bool{version.Four: false, version.Five: true} {
		g, writes := leadingAt(t, v), locking(1000)
		index, _ := g.ProposeWrites(writes)
		if logged := len(g.log.read(nil, index, index+1, 0)[0]); logged < writes.SizeVT()/2 != want {
			t.Errorf("at version %d, a step of %d bytes is logged in %d", v, writes.SizeVT(), logged)
		}
	}
}

func TestLeaderCountsACompressedEntryInFull(t *testing.T) {
	g, writes := leadingAt(t, version.Five), locking(1000)
	index, _ := g.ProposeWrites(writes)
	if g.replicator.unapplied < writes.SizeVT() {
		t.Errorf("a step of %d bytes counts as %d", writes.SizeVT(), g.replicator.unapplied)
	}
	entries, _ := g.log.Unapplied()
	if g.replicator.noteApplied(entries[len(entries)-1]); g.replicator.unapplied != 0 {
		t.Errorf("%d bytes are left of entry %d", g.replicator.unapplied, index)
	}
}

func TestTurnAtApplyingCountsCompressedEntriesInFull(t *testing.T) {
	g, host := ofThree(t)
	large := compressed(locking(maxTakenBytes / 20))
	numbered(g, 0, large, large)
	host.sync(math.MaxInt)
	g.log.meta.Commit = g.log.lastIndex()
	if applyAll(g); g.log.Backlog() != 1 {
		t.Errorf("%d of two entries are left, though each fills a turn", g.log.Backlog())
	}
}

func TestExhaustedFollowerSeesTheDataInACompressedEntry(t *testing.T) {
	g, _ := ofThree(t)
	last := g.log.lastIndex()
	g.env.SetSpace(storeenv.Exhausted)
	if numbered(g, 0, compressed(locking(100))); g.log.lastIndex() > last {
		t.Error("it took the entry")
	}
	g.env.SetSpace(storeenv.Ample)
	if numbered(g, 0, compressed(locking(100))); g.log.lastIndex() == last {
		t.Error("it takes none though it has room")
	}
}
