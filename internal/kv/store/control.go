package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/snapshot/transfer"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

const (
	// Slower upkeep is done once in this many heartbeats.
	checkpointTicks = 5
	maintainTicks   = 10
)

// control is the loop for what belongs to no range: heartbeats, snapshot
// transfers and housekeeping. It never touches the disk or waits for a worker.
type control struct {
	store *Store

	mu    sync.Mutex
	posts []func()

	now, tickAt time.Duration
	damagedAt   time.Duration
	slack       time.Duration // by which the disk was last judged
	ticks       int
	calm        bool
	shed        float64
	maintaining atomic.Bool
	tidying     atomic.Bool
	hung        atomic.Bool
	stalled     atomic.Bool
	slow        atomic.Bool
	pressure    pressure
	resting     []resting
	rested      atomic.Int64 // the sum of all rests
	sender      *transfer.Sender
	receiver    *transfer.Receiver
}

func newControl(s *Store, firstTransfer uint64) *control {
	c := &control{store: s}
	c.sender = transfer.NewSender(c, s.senderOptions(firstTransfer))
	c.receiver = transfer.NewReceiver(c, s.staging, installer{s})
	return c
}

func (s *Store) senderOptions(firstTransfer uint64) transfer.SenderOptions {
	budget, largestChunk := s.env.Settings().SnapshotBudget, min(s.env.Settings().SnapshotRate, 512<<10)
	return transfer.SenderOptions{
		FirstID: firstTransfer, ChunkBytes: int(min(budget/16, largestChunk)), NeededChunkBytes: int(min(budget, largestChunk)),
		BytesPerSecond: s.env.Settings().SnapshotRate, Fail: s.readFailed, Logger: s.env.Logger,
	}
}

func (c *control) Post(fn func()) {
	c.mu.Lock()
	c.posts = append(c.posts, fn)
	c.mu.Unlock()
	c.wake()
}

func (c *control) wake() { c.store.runtime.Wake(len(c.store.workers)) }

func (c *control) run() (next time.Duration) {
	c.now = c.store.runtime.Mono()
	c.mu.Lock()
	posts := c.posts
	c.posts = nil
	c.mu.Unlock()
	for _, post := range posts {
		post()
	}
	if c.now >= c.tickAt {
		if c.tickAt != 0 {
			c.pressure.note(c.now - c.tickAt)
		}
		c.tickAt = (c.now + peers.Interval).Round(peers.Interval) // when the replicas' timers ring too
		c.tick()
	}
	changes, next := c.store.env.Peers.Expire(c.now)
	for _, change := range changes {
		c.store.announce(change)
	}
	return c.sender.Tick(c.endRests(c.store.confirmer.Chase(c.now, min(next, c.tickAt))))
}

func (c *control) tick() {
	s := c.store
	s.env.Peers.NoteDelay(c.pressure.tick())
	if since := time.Duration(s.logWriter.busySince.Load()); since != 0 && c.now-since > peers.Interval {
		s.env.Peers.NoteSync(c.now - since) // it may not end within the window
	}
	s.env.Peers.RaiseFloor(s.env.Cluster().ClockFloor())
	s.env.WatchFellows()
	s.env.NoteRanges(s.env.Directory.Len())
	s.env.NoteReplicas(s.index.len())
	s.env.Peers.SetSpanDeletesFull(s.env.SpanDeletesFull(s.env.Settings().NodeMemory))
	heartbeats, changes := s.env.Peers.Tick(c.health())
	own, _ := s.env.Cluster().Store(s.env.Store)
	s.env.Peers.SetLeading(own.Leaders > 0 && !own.Draining)
	for _, b := range heartbeats {
		s.network.Send(b)
	}
	for _, change := range changes {
		s.announce(change)
	}
	c.watchUnusable()
	wasShed := c.shed
	if c.shed = s.env.Peers.Pace(s.env.Store).Shed; c.shed != wasShed {
		c.announceShed(wasShed)
	}
	wasCalm := c.calm
	if c.calm = s.env.Cluster().Calm(); wasCalm && !c.calm {
		s.visitAll((*replica.Replica).Unquiesce)
	}
	s.confirmer.Expire(c.now)
	c.receiver.Tick()
	s.syncer.relieveLog()
	c.compareInherited()
	if c.ticks++; c.ticks%checkpointTicks == 0 {
		s.syncer.syncEngine(true)
	}
	if c.ticks%maintainTicks == 0 {
		c.stopIfSpared()
		if s.env.Log.Congested() { // quiet ranges may have the room that writes are waiting for
			s.syncer.beginRelief()
		}
		if s.env.Peers.ShortOfVotes() { // as with no replica; its callers still take the time from it
			c.watchClocks()
		}
		c.unlessRunning(&c.maintaining, func() {
			if err := s.env.Log.Maintain(); err != nil {
				s.fail(err)
			}
		})
		// Until it is tidied the engine keeps every table and memtable that it has
		// replaced, so this must not wait for the log.
		c.unlessRunning(&c.tidying, s.env.Engine.Tidy)
	}
}

// announceShed has the leaders of a store that has grown slower look for successors.
func (c *control) announceShed(was float64) {
	s := c.store
	switch c.slow.Store(c.shed == 1); {
	case c.shed == 0:
		s.env.Logger.Info("this node is no longer avoided")
		return
	case was == 0:
		s.env.Logger.Info("this node is avoided", "why", s.Slowness().Reason())
	}
	s.visitAll((*replica.Replica).Hurry)
}

// watchUnusable keeps trying the stores that this one misses though gossip hears them. If it
// forgot them along with their last replica, they would pass for live and be given new ones.
func (c *control) watchUnusable() {
	env := &c.store.env
	missed := env.Peers.Missed()
	for _, id := range missed {
		if store, _ := env.Cluster().Store(id); store.Unusable {
			env.Peers.Health(id)
		}
	}
	// One store that could relay to them. The third store of their ranges may be gone,
	// and its successor shares none with this one yet.
	if len(missed) > 0 {
		c.watchLive(1, func(s placement.Store) bool { return !slices.Contains(missed, s.ID) })
	}
}

// watchLive keeps in touch with the next few live stores that suit, and returns how many more were wanted.
func (c *control) watchLive(wanted int, suits func(placement.Store) bool) int {
	env := &c.store.env
	cluster := env.Cluster()
	ids := cluster.IDs()
	own, _ := slices.BinarySearch(ids, env.Store)
	for i := 0; i < len(ids) && wanted > 0; i++ {
		id := ids[(own+i)%len(ids)]
		if store, _ := cluster.Store(id); id != env.Store && store.Status == placement.Live && suits(store) {
			env.Peers.Health(id)
			wanted--
		}
	}
	return wanted
}

func (c *control) unlessRunning(running *atomic.Bool, work func()) {
	if !running.Swap(true) {
		c.store.runtime.Go(TaskGC, func() {
			defer running.Store(false)
			work()
		})
	}
}

func (c *control) lost(store uint64) {
	c.sender.Lost(store)
	c.receiver.Lost(store)
}

func (c *control) close() {
	c.sender.Close()
	c.receiver.Close()
	for i := range c.store.jobs {
		c.store.jobs[i].close()
	}
}

func (c *control) stepTransfer(from uint64, t *wire.Transfer) {
	switch t.Kind {
	case wire.Transfer_OFFER, wire.Transfer_CHUNK, wire.Transfer_CANCEL:
		c.receiver.Step(from, t)
	default:
		c.sender.Step(from, t)
	}
}

// Now, Post, Go and Send make the loop a transfer.Host.
func (c *control) Now() time.Duration { return c.now }

func (c *control) Go(work, then func()) { c.paced(TaskSnapshot, snapshotPace, work, then) }

func (c *control) Send(store uint64, t *wire.Transfer) {
	size := len(t.Chunk) + len(t.Header.GetAttachment()) + system.Records(t.Header.GetRangeState().GetSystem()).Bytes()
	c.store.send(&wire.Batch{To: store, Transfer: t, Bulk: size > 16<<10})
}

func (w *worker) OfferSnapshot(r *replica.Replica, store uint64) {
	c, member := w.store.control, r.View().RangeState.Range.OnStore(store)
	offer := transfer.Offer{
		To: store, Priority: transfer.PriorityOf(member, r.Raft().Replicator().Needs(store)), Bytes: r.View().Sizes().Stored,
		Pin: func(pinned func(*wire.SnapshotHeader, *mvcc.View)) {
			w.Post(func() { pinned(r.PinSnapshot(store)) })
		},
		NoRoom:  func() { w.Post(func() { r.Raft().Replicator().SnapshotFoundNoRoom(store) }) },
		Differs: func() { w.Post(func() { r.SnapshotContradicted(store) }) },
		Ended:   func(installed bool) { w.Post(func() { r.Raft().Replicator().SnapshotEnded(store, installed) }) },
	}
	c.Post(func() { c.sender.Offer(offer) })
}

func (w *worker) SnapshotBacklog() int { return int(w.store.control.sender.Backlog.Load()) }
