package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/controller"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/readindex"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/snapshot/staging"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// An opening is a store until Open returns. Nothing else runs yet, so its steps take no locks.
type opening struct {
	*Store
	// mendedEnd is kept from when the log opens until it is known whether the machine has rebooted.
	mendedEnd error
}

// Open opens the store in a folder. An empty folder becomes a new store with a
// new ID, so that nobody counts on what an earlier one held.
func Open(cfg Config) (*Store, error) {
	s := &Store{ownSettings: cfg.Settings, runtime: cfg.Runtime, network: cfg.Network, alwaysLate: cfg.AlwaysLate}
	s.env.SetSettings(&cfg.Settings)
	s.env.Directory, s.env.Cluster, s.env.Logger, s.env.OnEarlyDrop = cfg.Directory, cfg.Cluster, cfg.Logger, cfg.OnEarlyDrop
	s.env.OnSlowWrite = cfg.OnSlowWrite
	s.env.Doubtful, s.env.Disks, s.env.Versions = cfg.Doubtful, cfg.Disks, cfg.Versions
	s.env.FeignedReplicas = cfg.FeignedReplicas
	s.env.Pacing = controller.NewPacing(s.env.Settings(), cmp.Or(cfg.ReconcileShare, time.Millisecond))
	if s.env.Logger == nil {
		s.env.Logger = slog.New(slog.DiscardHandler)
	}
	s.scans.store, s.callFetches.store, s.replicaFetches.store, s.syncer.store, s.logWriter.store = s, s, s, s, s
	s.jobs = [...]jobQueue{
		storeenv.Idle: {pace: idlePace, slots: 1}, storeenv.Checking: {pace: idlePace, slots: 1},
		storeenv.Vouching: {pace: urgentPace, slots: 2}, storeenv.Reclaiming: {pace: reclaimPace, slots: 1}, storeenv.Urgent: {pace: urgentPace, slots: 2},
	}
	random := rand.New(rand.NewPCG(cfg.Seed, 0))
	s.env.Boot = random.Uint64() | 1
	s.confirmer = readindex.New(&s.env.Env, forReads{s}, random.Uint64()>>32)

	if cfg.LostSector != nil {
		s.noteDamage(cfg.LostSector.asDamage())
	} else if cfg.BadPage != nil {
		s.noteDamage(cfg.BadPage)
	}
	s.disks = layDisks(cfg.FS, cfg.Dir, func(disk vfs.FS) vfs.FS {
		if disk = (watchedFS{disk, s.fail, cfg.LostSector != nil}); cfg.watchReads {
			return s.reads.Wrap(disk)
		}
		return disk
	}, s.noteDamage)
	s.spared, cfg.FS = cfg.Spared, s.disks.guarded
	s.keeper = keeper{cfg.FS, cfg.FS.PathJoin(cfg.Dir, DivergedFolder)}
	s.env.Keep, s.env.Recoverer = s.keeper.keep, cfg.Recoverer
	o := &opening{Store: s}
	err := o.openFiles(cfg, random)
	if err == nil && cfg.SystemPolled {
		err = o.loadSystem()
	}
	if err == nil {
		err = o.openReplicas(cfg, random)
	}
	if first := s.failure.Load(); first != nil && errors.Is(err, mvcc.ErrWedged) {
		err = fmt.Errorf("%w (%w)", *first, mvcc.ErrWedged)
	} else if first != nil { // err is then only its consequence
		err = *first
	}
	if err != nil {
		s.stopped.Store(true)
		_ = s.closeFiles() // likewise
		return nil, classify(err)
	}
	return s, nil
}

// memTableBytes is so small a part of the disk that, when that counts as exhausted,
// the unflushed memtables still fit. A store that could not flush them would not reopen.
func (cfg *Config) memTableBytes() int64 {
	size := memory.PlanFor(cfg.Settings.NodeMemory).MemTable
	if cfg.DiskBytes > 0 {
		size = min(size, cfg.DiskBytes/128)
	}
	return size
}

func (cfg *Config) logUncached() func() bool {
	if cfg.Uncached == nil {
		return nil
	}
	return func() bool { return cfg.Uncached(nil) }
}

func (s *opening) openFiles(cfg Config, random *rand.Rand) (err error) {
	plan, reserve := memory.PlanFor(cfg.Settings.NodeMemory), int64(storeenv.Reserve(uint64(cfg.DiskBytes)))
	// The log comes first, since it refuses another format before anything is written.
	s.env.Log, err = raftlog.Open(cfg.FS, cfg.FS.PathJoin(cfg.Dir, LogFolder), raftlog.Options{
		SegmentBytes: min(max(cfg.Settings.LogMaxBytes/16, 16<<10), 16<<20), Seed: random.Uint64(), Synced: s.logWriter.synced, CalledBack: s.logWriter.endWrites, Logger: s.env.Logger,
		MaxBytes: cfg.Settings.LogMaxBytes, KeepFree: reserve, Stamp: s.stamp, Uncached: cfg.logUncached(),
		Alone: s.env.VotesAlone, MarkPath: cfg.FS.PathJoin(cfg.Dir, markFile), Parity: s.disks.logParity, Mended: s.logMended, Counted: cfg.Counted,
		Expected: func() bool { names, _ := cfg.FS.List(cfg.FS.PathJoin(cfg.Dir, StateFolder)); return len(names) > 0 },
	})
	// Staged snapshots and unfinished copies have no owners now (R13), and may hold the room that opening needs.
	if err == nil || errors.Is(err, syscall.ENOSPC) {
		err = errors.Join(err, cfg.FS.RemoveAll(cfg.FS.PathJoin(cfg.Dir, stagingFolder)), s.keeper.dropUnfinished())
	}
	if err != nil {
		if errors.Is(err, syscall.ENOSPC) {
			DropBallast(cfg.FS, cfg.Dir)
		}
		return err
	}
	s.env.Engine, err = mvcc.Open(s.disks.engine, cfg.FS.PathJoin(cfg.Dir, StateFolder), mvcc.Options{
		CacheBytes: plan.EngineCache, MemTableBytes: cfg.memTableBytes(), Logger: s.env.Logger, Fatal: s.fail, Damaged: s.noteDamage,
		Go:       func(work func()) { s.runtime.Go(TaskDrain, work) },
		KeepFree: reserve * 3 / 8, // less than an exhausted disk has
		// A smaller store would free too little to matter, and may be one of many on its disk.
		BallastFrom: min(cfg.DiskBytes/16, 4*reserve),
		Vouched:     s.env.Log.RecoveredStamp().Step, Stamp: s.env.Log.Sequence, Seed: s.env.Boot, Uncached: cfg.Uncached,
		ApartFrom:    cfg.ApartFrom,
		AfterEarlier: s.env.Log.Unmarked(),
		CheckStamp:   func(synced uint64) error { return checkLogEnd(s.env.Log.Sequence(), synced) },
	})
	if err != nil {
		return err
	}
	identity, err := readIdentity(s.env.Engine)
	if err == nil {
		err = s.checkAffiliation(identity, cfg.Affiliation)
	}
	if err != nil {
		return err
	}
	if err := s.readEnded(cfg, identity); err != nil {
		return err
	}
	if err := s.checkHalves(identity.Store); err != nil {
		return err
	}
	if err := s.noteInheritance(cfg); err != nil {
		return err
	}
	if err := s.env.Log.Adopt(); err != nil {
		return err
	}
	if err := s.raiseFormat(identity, cfg.Affiliation.Lineage); err != nil {
		return err
	}
	if err := s.establishIdentity(identity, cfg, random); err != nil {
		return err
	}
	s.staging, err = staging.Open(cfg.FS, cfg.FS.PathJoin(cfg.Dir, stagingFolder), s.env.Engine, cfg.Settings.SnapshotBudget)
	if err != nil {
		return err
	}
	// An earlier start may have made these folders, and died before it synced them.
	return errors.Join(diskfile.SyncDir(cfg.FS, cfg.Dir), diskfile.SyncDir(cfg.FS, cfg.FS.PathDir(cfg.Dir)))
}

// DropBallast gives up the room that the store in dir, which must not be open, holds back for its compactions.
func DropBallast(disk vfs.FS, dir string) { mvcc.DropBallast(disk, disk.PathJoin(dir, StateFolder)) }

func (s *opening) openReplicas(cfg Config, random *rand.Rand) error {
	s.env.Peers = peers.NewTable(s.env.Store, s.env.Incarnation, s.env.Boot, s.runtime)
	s.env.Peers.AvoidWhenSlower(s.env.Settings().NodeSlowFactor)
	s.env.Peers.SetWorkers(max(cfg.Workers, 1))
	s.env.Peers.SetZones(site{Store: s.Store}.zoneOf)
	s.index.init()
	s.floor.load(s.Store)
	s.env.Peers.Place(site{s.Store, s.runtime.Mono()})
	for i := range max(cfg.Workers, 1) {
		s.workers = append(s.workers, newWorker(s.Store, i, random.Uint64()))
	}
	s.control = newControl(s.Store, random.Uint64()>>32)
	hostOf := func(rangeID uint64) replica.Host { return s.workerOf(rangeID) }
	if cfg.Loading != nil {
		cfg.Loading(len(s.env.Log.Ranges()))
	}
	replicas, err := replica.LoadAll(&s.env, hostOf)
	if err != nil {
		return err
	}
	if len(replicas) > 0 {
		s.env.Peers.NoteLag()
	}
	s.unrecorded.remain = s.syncsAtOpen > 0 || s.Restarted() // only a store that is proved to have logged nothing has no vote anywhere
	for _, r := range replicas {
		if err := r.RecallHighWater(); err != nil {
			return err
		}
		s.index.add(r)
		if v := r.View(); v.State.HasData() {
			if len(s.index.overlapping(v.Span)) > 0 {
				return fmt.Errorf("%w: range %d overlaps another", ErrUndecodable, r.RangeID())
			}
			s.index.assign(nil, holding{Span: v.Span, Value: r})
			s.withholdInherited(v.RangeState.Range)
		}
		w := s.workerOf(r.RangeID())
		w.scheduler.inbox.posts = append(w.scheduler.inbox.posts, func() { r.Raft().StartAmong(len(replicas)) })
	}
	s.haltAgain(cfg.Halted)
	return nil
}
