package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/testing/frames"
)

type responder func(*seampb.Response)

func (f responder) Respond(r *seampb.Response) { f(r) }

type network func(*wire.Batch)

func (f network) Send(b *wire.Batch) { f(b) }

// gossip tells every store that all of them are live.
type gossip struct {
	cluster atomic.Pointer[placement.Cluster]
}

func (g *gossip) announce(stores ...*Store) {
	var facts []placement.Store
	for _, s := range stores {
		facts = append(facts, placement.Store{ID: s.ID(), Incarnation: s.Incarnation()})
	}
	g.cluster.Store(placement.NewCluster(facts))
}

// config is for a store so small that it soon needs snapshots.
func (g *gossip) config(seed uint64, net Network) Config {
	g.cluster.CompareAndSwap(nil, placement.NewCluster(nil))
	small := settings.Default()
	small.NodeMemory, small.LogMaxBytes, small.LogMaxEntries = 4<<20, 1<<20, 8
	return Config{
		FS: vfs.NewMem(), Dir: "store", Settings: small, Workers: 3, Seed: seed,
		Network: net, Cluster: g.cluster.Load, Directory: directory.New(),
	}
}

// overTheWire returns a batch as its receiver would decode it.
func overTheWire(b *wire.Batch) *wire.Batch {
	data, _ := b.MarshalVT()
	decoded := new(wire.Batch)
	if err := decoded.UnmarshalVT(data); err != nil {
		panic(err)
	}
	return decoded
}

func put(key, value string) *seampb.Request {
	mutation := &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte(value)}
	return &seampb.Request{Write: &seampb.Write{Key: []byte(key), Mutation: mutation, RequestId: []byte(value)}}
}

func split(key string) *seampb.Request {
	return &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte(key)}}
}

// merge removes a boundary from the range that holds key.
func merge(key, boundary string) *seampb.Request {
	return &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_MERGE, Key: []byte(key), Boundary: []byte(boundary)}}
}

// replicated reports whether a store has a replica of a range with three voters.
func replicated(s *Store) bool {
	infos := s.Replicas()
	return len(infos) > 0 && len(infos[0].Route.Range.Voters()) == placement.Replication
}

// stepped is three stores on the test's own goroutine and clock.
type stepped struct {
	t      testing.TB
	gossip gossip
	now    time.Duration
	stores []*steppedStore
	tasks  []func()
	// tap sees each batch on its way, and may change it.
	tap      func(*wire.Batch)
	frames   frames.Book
	restarts uint64
	// tune changes each store's settings.
	tune []func(*settings.Settings)
	// halted is for each store that is opened.
	halted []*ReplicaError
}

type steppedStore struct {
	*Store
	c      *stepped
	fs     vfs.FS
	due    [4]time.Duration
	paused bool
	failed atomic.Pointer[error]
	wakes  [4]int
	// stalled, if it is set, takes the log's tasks.
	stalled *[]func()
	// engineStalled does so for the engine's flushes and syncs.
	engineStalled *[]func()
	// onClock, if it is set, runs whenever the store reads its clock, and may advance that.
	onClock func()
}

func (s *steppedStore) Wall() int64    { return int64(1000*time.Hour + s.c.now) }
func (s *steppedStore) Wake(loop int)  { s.due[loop], s.wakes[loop] = 0, s.wakes[loop]+1 }
func (s *steppedStore) Fail(err error) { s.failed.Store(&err) }

func (s *steppedStore) Mono() time.Duration {
	if on := s.onClock; on != nil {
		s.onClock = nil
		on()
		s.onClock = on
	}
	return s.c.now
}

func (s *steppedStore) Go(task Task, fn func()) {
	if task == TaskLog && s.stalled != nil {
		*s.stalled = append(*s.stalled, fn)
	} else if (task == TaskDrain || task == TaskSync) && s.engineStalled != nil {
		*s.engineStalled = append(*s.engineStalled, fn)
	} else {
		s.c.tasks = append(s.c.tasks, fn)
	}
}

// failure may be set by one of the engine's own goroutines.
func (s *steppedStore) failure() error {
	if err := s.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// newStepped returns once all three hold the first range.
func newStepped(t testing.TB, tune ...func(*settings.Settings)) *stepped {
	c := bootstrapStepped(t, tune...)
	c.replicate()
	return c
}

// bootstrapStepped returns when the first store holds it, and has not yet run.
func bootstrapStepped(t testing.TB, tune ...func(*settings.Settings)) *stepped {
	c := &stepped{t: t, now: time.Second, tap: func(*wire.Batch) {}, tune: tune}
	t.Cleanup(c.close)
	for seed := range uint64(3) {
		c.stores = append(c.stores, c.open(seed, vfs.NewMem()))
	}
	c.gossip.announce(c.stores[0].Store, c.stores[1].Store, c.stores[2].Store)
	if err := c.stores[0].Bootstrap(); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *stepped) open(seed uint64, fs vfs.FS) *steppedStore {
	s, cfg := &steppedStore{c: c, fs: fs}, c.gossip.config(seed, network(c.send))
	cfg.Runtime, cfg.FS, cfg.Halted = s, fs, c.halted
	for _, tune := range c.tune {
		tune(&cfg.Settings)
	}
	var err error
	if s.Store, err = Open(cfg); err != nil {
		c.t.Fatal(err)
	}
	return s
}

func (c *stepped) replicate() {
	if !c.runUntil(time.Minute, func() bool { return replicated(c.stores[1].Store) && replicated(c.stores[2].Store) }) {
		c.t.Fatal("the first range was not replicated")
	}
}

func (c *stepped) close() {
	for _, s := range c.stores {
		s.stopped.Store(true)
	}
	c.runTasks()
	for _, s := range c.stores {
		if err := s.Close(); err != nil {
			c.t.Error(err)
		}
	}
	c.stores = nil
}

func (c *stepped) send(b *wire.Batch) {
	b, _ = c.frames.Unpack(b) // a store that was misled may answer an append that was never sent
	b = overTheWire(b)
	c.tap(b)
	b = c.frames.Pack(b)
	for _, s := range c.stores {
		if s.ID() == b.To {
			c.tasks = append(c.tasks, func() { s.Receive(b) })
		}
	}
}

func (c *stepped) runTasks() {
	for len(c.tasks) > 0 {
		task := c.tasks[0]
		c.tasks = c.tasks[1:]
		task()
	}
}

func (c *stepped) run(d time.Duration) { c.runUntil(d, func() bool { return false }) }

// runUntil gives every loop that is due one round for each millisecond.
func (c *stepped) runUntil(limit time.Duration, done func() bool) bool {
	for end := c.now + limit; !done(); c.now += time.Millisecond {
		if c.now >= end {
			return false
		}
		for _, s := range c.stores {
			for loop, due := range s.due {
				if due <= c.now && !s.paused {
					s.due[loop] = c.now + time.Hour
					next := s.Run(loop)
					s.due[loop] = min(s.due[loop], next)
				}
			}
		}
		c.runTasks()
	}
	return true
}

// ask puts a request to every store, and reports whether one of them served it.
func (c *stepped) ask(request *seampb.Request) (served bool) {
	answers := 0
	for _, s := range c.stores {
		s.Submit([]*seampb.Request{request}, responder(func(r *seampb.Response) {
			answers, served = answers+1, served || r.Error == nil
		}))
	}
	c.runUntil(2*time.Second, func() bool { return answers == len(c.stores) })
	return served
}
