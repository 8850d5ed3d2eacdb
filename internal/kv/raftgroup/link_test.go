package raftgroup

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
)

// leaderOf returns the leader of so many voters in term 6, to all of whom appends flow. It works on the host, if there is one.
func leaderOf(t *testing.T, n uint64, host *idle) (*Group, *idle) {
	w := newTwins(t, nil, voters(n), nil, 5)
	elect(w.g, w.host, n)
	if host == nil {
		return w.g, w.host
	}
	w.g.host = sharing{w.host, host}
	return w.g, host
}

// sharing is a host that has its own log, and another's links.
type sharing struct {
	*idle
	other *idle
}

func (s sharing) Link(store, rangeID uint64) *Link { return s.other.Link(store, rangeID) }
func (s sharing) Logged(a Appended)                { s.other.Logged(a) }

func elect(g *Group, host *idle, n uint64) {
	g.elector.seekVotes()
	host.sync(math.MaxInt)
	for from := uint64(2); from <= n; from++ {
		hear(g, &wire.Message{Kind: wire.Message_VOTE_RESPONSE, From: from, Term: g.log.meta.Term})
	}
	host.sync(math.MaxInt)
	for from := uint64(2); from <= n; from++ {
		hear(g, &wire.Message{Kind: wire.Message_APPEND_RESPONSE, From: from, Term: g.log.meta.Term, Index: g.log.lastIndex()})
	}
	g.replicator.hurry, g.replicator.checkAt = 0, 0
}

// write returns the index of a new entry, once it is sent and durable, and the number that it has for replica 2.
func write(g *Group, host *idle) (index, number uint64) {
	index, _ = g.ProposeWrites(&wire.Writes{})
	for _, f := range g.replicator.followers {
		g.replicator.replicate(f)
	}
	host.sync(math.MaxInt)
	l := host.Link(2, 0)
	return index, l.first + uint64(len(l.sent)) - 1
}

// flushed returns what a link says after a while.
func flushed(host *idle, l *Link, after time.Duration) *wire.Frame {
	all := new(wire.Frame)
	host.leapt, host.frames = host.leapt+after, nil
	l.Flush()
	host.sync(math.MaxInt)
	for _, f := range host.frames {
		all.Acked, all.Committed, all.Kept = append(all.Acked, f.Acked...), append(all.Committed, f.Committed...), append(all.Kept, f.Kept...)
	}
	return all
}

func TestNumberSaysNothingOfThoseBeforeIt(t *testing.T) {
	a, host := leaderOf(t, 3, nil)
	b, _ := leaderOf(t, 3, host)
	lost, _ := write(a, host)
	taken, number := write(b, host)
	if host.Link(2, 0).Step(&wire.Frame{Acked: []uint64{number, 1}}); a.log.meta.Commit >= lost || b.log.meta.Commit != taken {
		t.Fatalf("one range has committed %d of %d, and the one that was answered %d of %d", a.log.meta.Commit, lost, b.log.meta.Commit, taken)
	}
	if f := flushed(host, host.Link(2, 0), followerCheck); !slices.Equal(f.Committed, []uint64{number, 1}) || a.replicator.checkAt == 0 || b.replicator.checkAt != 0 {
		t.Errorf("the notices are %v, and the ranges are next looked at after %v and %v", f.Committed, a.replicator.checkAt, b.replicator.checkAt)
	}
}

func TestNumberOfAnEarlierTermCommitsNothing(t *testing.T) {
	g, host := leaderOf(t, 3, nil)
	write(g, host)
	write(g, host)
	index, number := write(g, host)
	hear(g, &wire.Message{From: 3, Term: 7, Index: index - 3, LogTerm: 6, EntriesTerm: 7, Entries: [][]byte{nil}})
	elect(g, host, 3)
	if again, _ := write(g, host); again != index {
		t.Fatalf("entry %d does not replace %d", again, index)
	}
	if host.Link(2, 0).Step(&wire.Frame{Acked: []uint64{number, 1}}); g.log.meta.Commit == index {
		t.Error("an acknowledgement of the replaced entry has committed its replacement")
	}
}

func TestNumberOfAnEarlierLinkCommitsNothing(t *testing.T) {
	g, host := leaderOf(t, 3, nil)
	_, number := write(g, host)
	delete(host.links, 2)
	index, _ := write(g, host)
	if host.Link(2, 0).Step(&wire.Frame{Acked: []uint64{number, 1}}); g.log.meta.Commit == index {
		t.Error("an answer to the old link has committed an entry that the new one sent")
	}
}

func TestNoticesSayOnlyWhatIsSo(t *testing.T) {
	for acks, want := range []struct{ committed, kept bool }{1: {}, 2: {committed: true}, 3: {committed: true}, 4: {kept: true}} {
		g, host := leaderOf(t, 5, nil)
		write(g, host)
		for from := range uint64(acks) {
			l := host.Link(2+from, 0)
			l.Step(&wire.Frame{Acked: []uint64{l.first, 1}})
		}
		if f := flushed(host, host.Link(2, 0), followerCheck); len(f.Committed) > 0 != want.committed || len(f.Kept) > 0 != want.kept {
			t.Errorf("after %d acknowledgements the notices are %v and %v", acks, f.Committed, f.Kept)
		}
	}
}

func TestSlowAcknowledgementStillCounts(t *testing.T) {
	g, host := leaderOf(t, 3, nil)
	index, number := write(g, host)
	l := host.Link(2, 0)
	flushed(host, l, answerWait-time.Second)
	if l.Step(&wire.Frame{Acked: []uint64{number, 1}}); g.log.meta.Commit != index {
		t.Error("it is not committed")
	}
	write(g, host)
	if flushed(host, l, 2*answerWait); l.Flush() != 0 || len(l.sent) > 0 {
		t.Errorf("the link still has %d appends", len(l.sent))
	}
}

// numbered has a follower hear one append of replica 2.
func numbered(g *Group, number uint64, entries ...[]byte) {
	last := g.log.lastEntry()
	hear(g, &wire.Message{From: 2, Term: 5, Index: last.Index, LogTerm: last.Term, EntriesTerm: 5, Entries: entries, Number: number})
}

func TestAppendThatIsCutShortIsAnsweredByAMessage(t *testing.T) {
	g, host := ofThree(t)
	numbered(g, 7, nil, []byte{99})
	if f := flushed(host, host.Link(2, 0), 0); len(f.Acked) > 0 || len(host.sent) != 1 || host.sent[0].Index != g.log.applied.Index+1 {
		t.Errorf("it acknowledges %v, and says %v", f.Acked, host.sent)
	}
}

func TestNoticeCommitsOnlyItsOwnAppend(t *testing.T) {
	g, host := ofThree(t)
	origin, l := g.log.applied.Index, host.Link(2, 0)
	for _, number := range []uint64{7, 8, 10} {
		numbered(g, number, nil)
	}
	if f := flushed(host, l, 0); !slices.Equal(f.Acked, []uint64{7, 2, 10, 1}) || len(host.sent) > 0 {
		t.Fatalf("it acknowledges %v, and says %v", f.Acked, host.sent)
	}
	if l.Step(&wire.Frame{Committed: []uint64{6, 2, 9, 1, 11, math.MaxUint64}}); g.log.meta.Commit != origin+1 {
		t.Errorf("it has committed %d entries", g.log.meta.Commit-origin)
	}
}

func TestEntryThatIsReplacedAndComesBackIsNotDurableByItsFirstSync(t *testing.T) {
	g, host := ofThree(t)
	at := g.log.applied
	hear(g, &wire.Message{From: 2, Term: 5, Index: at.Index, LogTerm: at.Term, EntriesTerm: 5, Entries: [][]byte{nil}})
	hear(g, &wire.Message{From: 3, Term: 6, Index: at.Index, LogTerm: at.Term, EntriesTerm: 6, Entries: [][]byte{nil}})
	hear(g, &wire.Message{From: 2, Term: 7, Index: at.Index, LogTerm: at.Term, EntriesTerm: 5, Entries: [][]byte{nil}, Commit: at.Index + 1})
	if host.sync(1); g.CanApply() {
		t.Error("it may be applied, though the next sync takes it off the disk")
	}
}

// Operators' commands go by the view, and the change may never be applied.
func TestLoggedChangeOfMembersIsPublished(t *testing.T) {
	g, host := ofThree(t)
	numbered(g, 0, nil)
	host.sync(math.MaxInt)
	before := host.published
	numbered(g, 0, wire.EncodeAfter(changeTag, addLearner))
	if host.sync(math.MaxInt); host.published == before || g.config.Summarize().LoggedMemberChanges != 1 {
		t.Error("the view does not show it")
	}
}

func TestFollowerWakesOnlyIfNoNoticeComes(t *testing.T) {
	for _, noticed := range []bool{false, true} {
		g, host := ofThree(t)
		numbered(g, 7, nil)
		*g.clock, host.timers = storeenv.NewAlarm(host, nil), 0
		l := host.Link(2, 0)
		if numbered(g, 8, nil); noticed {
			l.Step(&wire.Frame{Kept: []uint64{7, 2}})
		}
		if flushed(host, l, commitOverdue); host.timers > 0 == noticed {
			t.Errorf("a notice came: %v, and it set %d timers", noticed, host.timers)
		}
	}
}
