package transfer

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/snapshot/staging"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// link is two senders and a receiver, whose chunks queue for one wire. Snapshots
// are offered again until they are installed, as a leader's are.
type link struct {
	t              *testing.T
	bytesPerSecond int64
	now, clearAt   time.Duration
	events         []event
	// staging is how long each of the receiver's steps takes.
	staging time.Duration

	from     *mvcc.Engine
	area     *staging.Area
	senders  [2]*Sender
	receiver *Receiver

	offered, sent, peak int64
	installed           []uint64
}

type event struct {
	at time.Duration
	do func()
}

const receiverStore = 9

func newLink(t *testing.T, bytesPerSecond, budget int64) *link {
	t.Parallel()
	l, fs := &link{t: t, bytesPerSecond: bytesPerSecond, now: time.Second}, vfs.NewMem()
	l.from = must(mvcc.Open(fs, "from", mvcc.Options{MemTableBytes: 16 << 20}))
	to := must(mvcc.Open(fs, "to", mvcc.Options{MemTableBytes: 16 << 20}))
	l.area = must(staging.Open(fs, "staging", to, budget))
	l.receiver = NewReceiver(end{l, receiverStore}, l.area, l)
	for i := range l.senders {
		options := SenderOptions{ChunkBytes: 512 << 10, BytesPerSecond: 128 << 20, Logger: slog.New(slog.DiscardHandler)}
		l.senders[i] = NewSender(end{l, uint64(i)}, options)
	}
	t.Cleanup(func() {
		l.senders[0].Close()
		l.senders[1].Close()
		l.receiver.Close()
		l.from.Close()
		to.Close()
	})
	return l
}

func (l *link) at(at time.Duration, do func()) {
	i := slices.IndexFunc(l.events, func(e event) bool { return e.at > at })
	if i < 0 {
		i = len(l.events)
	}
	l.events = slices.Insert(l.events, i, event{at, do})
}

func (l *link) Check(_ *wire.SnapshotHeader, done func(error)) { l.at(l.now, func() { done(nil) }) }

func (*link) Compares(*wire.SnapshotHeader) bool { return false }

func (*link) Witness(*wire.SnapshotHeader, func(Witness)) { panic("no comparison was asked for") }

func (l *link) Install(h *wire.SnapshotHeader, staged *staging.Snapshot, done func(error)) {
	l.peak, l.installed = max(l.peak, l.area.Bytes()), append(l.installed, h.RangeState.Range.Id)
	staged.Discard()
	done(nil)
}

// end is one store's Host.
type end struct {
	*link
	store uint64
}

func (e end) Now() time.Duration { return e.now }
func (e end) Post(fn func())     { e.at(e.now, fn) }

func (e end) Go(work, then func()) {
	if work(); e.store == receiverStore {
		e.at(e.now+e.staging, then)
	} else {
		e.Post(then)
	}
}

func (e end) Send(to uint64, m *wire.Transfer) {
	at := e.now
	if size := int64(len(m.Chunk)); size > 0 {
		e.sent += size
		e.clearAt = max(e.clearAt, e.now) + time.Duration(size*int64(time.Second)/e.bytesPerSecond)
		at = e.clearAt
	}
	e.at(at+time.Millisecond, func() {
		if to == receiverStore {
			e.receiver.Step(e.store, m)
		} else {
			e.senders[to].Step(receiverStore, m)
		}
	})
}

// offer makes a range of 4 KiB values, and calls then each time that it is installed.
func (l *link) offer(id uint64, kib int, p Priority, then func(again func())) {
	span, b := keys.Span{Start: fmt.Appendf(nil, "%03d/", id), End: fmt.Appendf(nil, "%03d0", id)}, l.from.NewBatch()
	for i := range kib / 4 {
		b.Put(fmt.Appendf(nil, "%03d/%d", id, i), mvcc.Version{Timestamp: 1, Created: 1, Count: 1, Value: make([]byte, 4<<10)})
	}
	l.offered += b.Grown()
	if err := b.Commit(); err != nil {
		l.t.Fatal(err)
	}
	members := []*seampb.Member{{Store: 1, Replica: 1}, {Store: receiverStore, Replica: 2, Learner: p == ForLearner}}
	var again func()
	again = func() {
		l.senders[id%2].Offer(Offer{To: receiverStore, Priority: p, Bytes: b.Grown(), Pin: func(pinned func(*wire.SnapshotHeader, *mvcc.View)) {
			pinned(&wire.SnapshotHeader{
				To: 2, Needed: p == ForMajority, Progress: &wire.Progress{Index: 1, Term: 1, StoredBytes: b.Grown()},
				RangeState: &wire.RangeState{Incarnations: &wire.Incarnations{}, Range: &seampb.Descriptor{Id: id, Start: span.Start, End: span.End, NextReplica: 3, Members: members}},
			}, must(l.from.Pin(span, mvcc.Tombstones{})))
		}, Ended: func(installed bool) {
			if !installed {
				l.at(l.now+100*time.Millisecond, again)
			} else if then != nil {
				then(again)
			}
		}})
	}
	again()
}

// run reports whether done came true in time.
func (l *link) run(limit time.Duration, done func() bool) bool {
	for until := l.now + limit; !done() && l.now < until; {
		if l.receiver.Tick(); len(l.events) == 0 || l.events[0].at > l.now+10*time.Millisecond {
			l.now += 10 * time.Millisecond
		} else {
			e := l.events[0]
			l.now, l.events = max(l.now, e.at), l.events[1:]
			e.do()
		}
		l.senders[0].Tick(0)
		l.senders[1].Tick(0)
	}
	return done()
}

func (l *link) has(id uint64) func() bool {
	return func() bool { return slices.Contains(l.installed, id) }
}

func TestSnapshotsFinishOnASlowLink(t *testing.T) {
	for _, c := range []struct {
		bytesPerSecond int64
		ranges, kib    int
	}{{1250 << 10, 40, 900}, {125 << 10, 12, 1500}, {12 << 10, 20, 300}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			l := newLink(t, c.bytesPerSecond, 1<<30)
			for id := range c.ranges {
				l.offer(uint64(id+1), c.kib, ForLearner, nil)
			}
			needed := time.Duration(l.offered/c.bytesPerSecond) * time.Second
			if !l.run(2*needed, func() bool { return len(l.installed) == c.ranges }) {
				t.Errorf("after twice the %v needed, %d are installed and %d of %d bytes sent", needed, len(l.installed), l.sent, l.offered)
			}
			t.Logf("%v for %v, and %d bytes for %d", l.now, needed, l.sent, l.offered)
		})
	}
}

func TestVotersGoBeforeLearners(t *testing.T) {
	l := newLink(t, 1<<20, 1<<30)
	for id := range uint64(40) {
		l.offer(id+1, 500+int(id%4/2)*1000, ForLearner, nil)
	}
	l.run(5*time.Second, func() bool { return false })
	l.offer(100, 2000, ForVoter, nil)
	l.offer(101, 1000, ForVoter, nil)
	if !l.run(8*time.Second, func() bool { return l.has(100)() && l.has(101)() }) {
		t.Errorf("the voters, who need 3 s of the link, wait behind %v", l.installed)
	}
	if !l.run(time.Minute, func() bool { return len(l.installed) == 42 }) {
		t.Errorf("only %v were installed", l.installed)
	}
}

func TestSnapshotThatItsRangeNeedsGoesBeforeOtherVoters(t *testing.T) {
	l := newLink(t, 256<<10, 256<<10) // room for one at a time
	for id := range uint64(60) {
		l.offer(id+1, 200, ForVoter, nil)
	}
	for id := range uint64(4) {
		l.run(2*time.Second, func() bool { return false })
		if l.offer(100+id, 200, ForMajority, nil); !l.run(2*time.Second, l.has(100+id)) {
			t.Fatalf("it and the one under way need 1.6 s of the link, and it waits behind %v", l.installed)
		}
	}
	if !l.run(2*time.Minute, func() bool { return len(l.installed) == 64 }) {
		t.Errorf("only %v were installed", l.installed)
	}
}

func TestSmallSnapshotsDoNotStarveALargeOne(t *testing.T) {
	for _, large := range []Priority{ForVoter, ForLearner} {
		t.Run(fmt.Sprint(large), func(t *testing.T) {
			l := newLink(t, 1<<20, 256<<10)
			for id := range uint64(6) {
				l.offer(id+1, 32+int(id)*4, ForVoter, func(again func()) { again() })
			}
			l.run(time.Second, l.has(100))
			l.offer(100, 400, large, nil)
			if !l.run(time.Duration(large-ForVoter)*yieldsFor+3*time.Second, l.has(100)) || l.peak > 410<<10 {
				t.Errorf("%d others were installed, and up to %d bytes staged", len(l.installed), l.peak)
			}
		})
	}
}

func TestNoSnapshotIsTakenThatTheDiskCannotHold(t *testing.T) {
	l := newLink(t, 1<<20, 1<<30)
	l.area.SetFree(1400<<10, 900<<10)
	l.offer(1, 600, ForLearner, nil) // would leave the disk full
	l.offer(2, 600, ForVoter, nil)
	l.offer(4, 600, ForVoter, nil) // not as well
	if l.run(10*time.Second, l.has(1)); !slices.Equal(l.installed, []uint64{2}) || l.sent > 610<<10 {
		t.Errorf("%v were installed, and %d bytes sent", l.installed, l.sent)
	}
	l.area.SetFree(3<<20, 900<<10)
	if !l.run(10*time.Second, func() bool { return len(l.installed) == 3 }) {
		t.Errorf("with room, %v were installed", l.installed)
	}
}

func TestSnapshotKeepsItsPlaceInLine(t *testing.T) {
	l := newLink(t, 500<<10, 5<<20)
	l.offer(1, 4000, ForVoter, nil)
	l.offer(2, 4000, ForVoter, nil)
	if !l.run(time.Minute, func() bool { return len(l.installed) == 2 }) || l.receiver.Refused.Load() > 0 {
		t.Errorf("%v were installed, and %d given up", l.installed, l.receiver.Refused.Load())
	}
}

// The times are simulated. A chunk takes as long to travel as to be staged, so in turn they would take twice that.
func TestChunkTravelsWhileTheLastIsStaged(t *testing.T) {
	l := newLink(t, 5<<20, 1<<30)
	l.staging = 100 * time.Millisecond
	l.offer(1, 10<<10, ForVoter, nil)
	if !l.run(3*time.Second, l.has(1)) || l.receiver.Refused.Load() > 0 {
		t.Errorf("%d of %d bytes were sent, and %d snapshots refused", l.sent, l.offered, l.receiver.Refused.Load())
	}
}

func TestReceiverWithASlowDiskHoldsOneChunkMore(t *testing.T) {
	l := newLink(t, 1<<30, 1<<30)
	l.staging = 2 * time.Second
	l.offer(1, 4<<10, ForVoter, nil)
	if !l.run(time.Minute, func() bool { return l.has(1)() || l.sent-max(l.area.Bytes(), l.peak) > 520<<10 }) || !l.has(1)() || l.receiver.Refused.Load() > 0 {
		t.Errorf("%d bytes were sent and %d staged, and %d snapshots refused", l.sent, l.area.Bytes(), l.receiver.Refused.Load())
	}
}

// R13
func TestNoTimeoutTakesDataThatIsLentOut(t *testing.T) {
	l := newLink(t, 1<<30, 1<<30)
	l.staging = 2 * time.Second
	l.offer(1, 100, ForVoter, nil)
	if !l.run(time.Second, func() bool { return l.area.Bytes() > 0 && l.receiver.active[0].lent && l.sent > 0 }) {
		t.Fatal("no chunk is being staged")
	}
	l.receiver.Lost(1)
	if l.run(time.Second, func() bool { return l.area.Bytes() == 0 }) {
		t.Fatal("the data was discarded while a chunk was being added to it")
	}
	if !l.run(time.Minute, l.has(1)) {
		t.Error("the snapshot was never installed")
	}
}

// At a very low rate the chunks go faster than it allows, or the receiver would give up, so the sender runs into debt.
func TestRaisedRateTakesEffectAtOnce(t *testing.T) {
	l := newLink(t, 1<<30, 1<<30)
	s := l.senders[0]
	fast, slow := s.options, s.options
	slow.BytesPerSecond = 16 << 10
	s.SetOptions(slow)
	l.offer(2, 8000, ForLearner, nil)
	if l.run(10*time.Second, l.has(2)) {
		t.Fatal("the low rate held nothing back")
	}
	s.SetOptions(fast)
	if !l.run(stallTimeout, l.has(2)) {
		t.Errorf("%v after the rate was raised, %d of %d bytes are sent", stallTimeout, l.sent, l.offered)
	}
}
