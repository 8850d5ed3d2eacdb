package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/readindex"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/snapshot/staging"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/storage/pagecache"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// Store is safe for concurrent use.
type Store struct {
	env         replica.Env
	ownSettings settings.Settings
	runtime     Runtime
	network     Network
	syncCounter SyncCounter
	alwaysLate  bool
	founded     bool
	rewound     bool
	rewoundAt   uint64
	past        []*wire.Reach
	syncsAtOpen uint64
	staging     *staging.Area
	keeper      keeper
	disks       disks
	ending      Ending

	_ prefetch.Gap
	// world is held shared by a worker in a round, and exclusively by one that
	// runs steps involving several replicas. Those steps never wait for a sync.
	world   sync.RWMutex
	_       prefetch.Gap
	workers []*worker
	control *control
	index   index

	unrecorded unrecordedKeys
	// recorded is set once all its ranges have been seen to have recorded its incarnation.
	recorded atomic.Bool

	confirmer *readindex.Confirmer
	floor     floorKeeper
	scans     scanQueue
	// callFetches are for requests, and replicaFetches for what the workers need.
	callFetches, replicaFetches fetchQueue
	syncer                      syncer
	ids                         idPool
	// Scans of whole ranges are queued by their urgency.
	jobs [storeenv.Urgent + 1]jobQueue

	logWriter logWriter
	reads     pagecache.Watch
	_         prefetch.Gap
	// stopped is set once the store has failed or is closing.
	stopped atomic.Bool
	failure atomic.Pointer[error]
	// damage is the first bad page that was met.
	damage atomic.Pointer[error]
	spared func() bool
	_      prefetch.Gap
	// visitors counts the calls of Submit that are under way.
	visitors atomic.Int64

	installed, subsumed, collected atomic.Uint64
	inheritance                    inheritance
}

// classify marks the errors of the parts that mean the same for the whole.
func classify(err error) error {
	switch {
	case errors.Is(err, raftlog.ErrOtherFormat):
		return fmt.Errorf("%w: %w", ErrOtherFormat, err)
	case pebble.IsCorruptionError(err), errors.Is(err, mvcc.ErrDamaged), errors.Is(err, raftlog.ErrCorrupt), errors.Is(err, storeenv.ErrCorrupt):
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	case errors.Is(err, mvcc.ErrCorrupt), errors.Is(err, mvcc.ErrOutOfOrder), errors.Is(err, apply.ErrUndecodable):
		return fmt.Errorf("%w: %w", ErrUndecodable, err)
	}
	return err
}

// fail stops the store for good. Nothing is retried: after a failed sync the
// kernel may have dropped the data, and a second sync would lie.
func (s *Store) fail(err error) {
	if !s.stopped.Swap(true) {
		s.failure.Store(&err)
		s.runtime.Fail(classify(err))
	}
}

// Bootstrap creates the first range, with this store as its only replica.
func (s *Store) Bootstrap() error { return s.BootstrapWith(nil) }

// BootstrapWith also gives it its first system records.
func (s *Store) BootstrapWith(records []*seampb.SystemRecord) error {
	s.world.Lock()
	defer s.world.Unlock()
	if s.index.len() > 0 {
		return errors.New("the store already has replicas")
	}
	identity, err := readIdentity(s.env.Engine)
	if err != nil {
		return err
	}
	w := s.workerOf(rangestate.FirstRange)
	w.now = s.runtime.Mono()
	r := replica.New(&s.env, w, rangestate.FirstRange, 1, &wire.Introduction{})
	identity.Founded = true
	if err := putIdentity(w.batch, identity); err != nil {
		return err
	}
	r.Bootstrap(w.batch, identity.Cluster, records...)
	s.index.add(r)
	s.index.assign(nil, holding{Value: r})
	if err := w.batch.Commit(); err != nil {
		return err
	}
	return s.env.Engine.Sync()
}

// PastFounding reports whether the store had made a cluster's first range before it opened, and has since shared it or given it up.
func (s *Store) PastFounding() bool {
	if !s.founded {
		return false
	}
	replicas := s.Replicas()
	return len(replicas) == 0 || slices.ContainsFunc(replicas, func(r *seampb.ReplicaInfo) bool { return len(r.GetRoute().GetRange().GetMembers()) != 1 })
}

// Loops is how many loops the Runtime must run.
func (s *Store) Loops() int { return len(s.workers) + 1 }

// Run runs one round of a loop. It must be called once after Open, and again when
// Mono reaches next or after a Wake; never twice at once for one loop.
func (s *Store) Run(loop int) (next time.Duration) {
	switch {
	case s.stopped.Load(), s.Ended():
		return s.runtime.Mono() + time.Hour
	case loop < len(s.workers):
		return s.workers[loop].run()
	}
	return s.control.run()
}

// Close answers the calls in flight and closes the files. No loop or task may be running.
func (s *Store) Close() error {
	s.stopped.Store(true)
	for _, w := range s.workers {
		w.abandon()
	}
	for _, r := range s.index.all() {
		r.Requests().Abandon()
	}
	s.confirmer.Abandon()
	s.floor.abandon()
	s.control.close()
	if err := s.closeFiles(); s.failure.Load() == nil { // or it would only repeat what Fail was told
		return err
	}
	return nil
}

func (s *Store) closeFiles() (err error) {
	if s.env.Log != nil {
		err = s.env.Log.Close()
	}
	if s.env.Engine != nil {
		err = errors.Join(err, s.env.Engine.Close())
	}
	return err
}

func (s *Store) workerOf(rangeID uint64) *worker {
	return s.workers[wire.WorkerOf(rangeID, len(s.workers))]
}
