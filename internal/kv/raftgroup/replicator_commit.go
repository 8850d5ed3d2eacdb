package raftgroup

import (
	"time"

	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// countAcks has a leader commit what a quorum has stored. An entry of an earlier term is
// committed only with one of its own, since a later leader could still replace it.
//
// It waits for its own disk too. It could not apply the entry sooner, and current reads wait for
// whatever is committed (R2).
func (r *Replicator) countAcks() {
	words := append(make([]quorum.Word, 0, 8), quorum.Word{Replica: r.id, Incarnation: r.env.Incarnation, Index: r.log.stable})
	for _, f := range r.followers {
		words = append(words, quorum.Word{Replica: f.replica, Incarnation: f.incarnation, Index: f.match})
		if f.match > r.log.stable {
			r.host.AwaitLog()
		}
	}
	r.awaitLogIfAlone()
	for _, w := range words {
		if w.Index > r.log.meta.Commit && w.Index >= r.firstIndex && w.Index <= r.log.stable && r.mayCommit(words, w.Index) {
			r.log.commit(w.Index)
		}
	}
}

// trustRetry is how often a leader asks whether the notes of its trust are safe.
const trustRetry = 20 * time.Millisecond

// mayCommit reports whether acknowledgements are a quorum for an index. If they only wait for a note, it counts again later.
func (r *Replicator) mayCommit(words []quorum.Word, index uint64) bool {
	enough, noted := r.tally.enough(words, index)
	if enough && !noted {
		r.recountAt = r.clock.Now() + trustRetry
		r.clock.WakeAt(r.recountAt)
	}
	return enough && noted
}

// awaitLogIfAlone is for a leader that needs no acknowledgement, and so would have no other reason to count.
func (r *Replicator) awaitLogIfAlone() {
	if r.config.members.Voters().Len() == 1 && r.log.stable < r.log.lastIndex() {
		r.host.AwaitLog()
	}
}

func (r *Replicator) notify(f *follower) {
	if min(f.match, r.log.meta.Commit) > f.told || f.flowing && r.log.kept > f.toldKept {
		r.config.send(r.commitNotice(f))
	}
}

func (r *Replicator) commitNotice(f *follower) *wire.Message {
	f.told, f.toldKept = min(f.match, r.log.meta.Commit), r.log.kept
	return &wire.Message{Kind: wire.Message_NOTICE, To: f.replica, Term: r.log.meta.Term, Commit: f.told, Kept: f.toldKept, ToIncarnation: f.incarnation}
}

// HurryNotices sends commit notices without delay, until the followers know that everything
// proposed so far is committed.
func (r *Replicator) HurryNotices() {
	r.hurry = r.log.lastIndex()
	for _, f := range r.followers {
		if f.told < min(f.match, r.log.meta.Commit) {
			r.notify(f)
		}
	}
}

// toldCommitted notes that a follower's link has told it of a commit that another follower still lacks.
func (r *Replicator) toldCommitted(f *follower, index uint64) {
	f.told, r.keptUntold = max(f.told, index), true
}

// toldKept is the same for a commit that they all have.
func (r *Replicator) toldKept(f *follower, index uint64) {
	f.told, f.toldKept = max(f.told, index), max(f.toldKept, index)
	if r.truncate(); r.keptUntold {
		r.watchFollowers()
	}
}
