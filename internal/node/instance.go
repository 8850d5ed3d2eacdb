package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/membership/farewell"
	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/serve/meter"
	"github.com/seamkv/seam/internal/serve/server"
	"github.com/seamkv/seam/internal/storage/synccounter"
)

const (
	reclaimEvery = 2 * time.Second
	disownEvery  = time.Second
	// maxWaitingFor bounds the stores that a node gossips about waiting for.
	maxWaitingFor = 16
)

// instance is one opening of a store, with all that depends on its ID.
type instance struct {
	n           *Node
	id          uint64
	store       *store.Running
	syncCounter *synccounter.File
	keeper      *farewell.Keeper
	// folderID tells the store's folder from its copies. copied is set if it started as one.
	folderID string
	copied   bool
	// beforeRelease, if set, runs once the store has closed cleanly, while its folder and its counter are still held.
	beforeRelease atomic.Pointer[func()]
	logLock       io.Closer // nil unless the log is elsewhere
	space         spaceVerdict
	troubles      troubles
	census        census
	// lag is why the node is not ready, once its ranges have been asked (ready.go).
	lag atomic.Pointer[error]
	// sparedAt is when the ranges last confirmed that they can do without the store, which is damaged (spare.go).
	sparedAt atomic.Pointer[time.Time]
	// haltedSince belongs to giveUpIfHalted.
	haltedSince time.Time
	// doubt and oldDisks are the last that were logged. They belong to facts.
	doubt    string
	oldDisks []uint64
	// links is nil for the store's first moments, as it needs the store's ID.
	links atomic.Pointer[links]

	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup
	// inUse is held for reading by whoever may use the store as it stops.
	inUse sync.RWMutex
	stop  func() error
}

type links struct {
	network *transport.Network
	members *membership.Membership
}

func (n *Node) startInstance() (_ *instance, err error) {
	saved, err := membership.Load(n.cfg.FS, n.cfg.Dir)
	if err != nil {
		return nil, err
	}
	cfg := &n.cfg
	if err := saved.CheckVersion(cfg.versions()); err != nil {
		return nil, err
	}
	in := &instance{n: n}
	in.ctx, in.cancel = context.WithCancel(context.Background())
	in.stop = sync.OnceValue(in.shutDown)
	defer func() {
		if err != nil {
			in.stop()
		}
	}()
	if id := saved.Identity(); id != nil && cfg.Cluster != "" && id.Cluster != cfg.Cluster {
		return nil, fmt.Errorf("it is from another cluster: it belongs to %s, and --cluster is %s", id.Cluster, cfg.Cluster)
	}
	if err := (membership.Folder{FS: cfg.FS, Dir: cfg.Dir}).RaiseFormat(saved, cfg.Settings.NodeMaxVersion); err != nil {
		return nil, err
	}
	if in.logLock, err = n.placeLog(saved.Copied(n.company())); err != nil {
		return nil, err
	}
	in.store, err = store.Start(store.Config{
		FS: cfg.FS, Dir: n.path(storeFolder), Settings: cfg.Settings, SystemPolled: true, Workers: cfg.Workers, Seed: rand.Uint64(), Epoch: sleep.LastPoint(),
		Network: in, Cluster: in.cluster, Directory: n.directory, SyncCounter: in.openSyncCounter, Counted: n.countedSyncs, Logger: cfg.Logger,
		Loading: func(replicas int) { allowBookkeeping(replicas, replicas) },
		Halted:  n.attempts.Halted, LostSector: n.attempts.LostSector, BadPage: n.attempts.BadPage, Spared: in.spared, OnSlowWrite: (&meter.SlowWrites{Logger: cfg.Logger}).Note,
		Unproven: n.attempts.TakingOver || saved.Copied(n.company()), Farewell: n.claimant.proof(), Recoverer: n.transactions.Recoverer(),
		DiskBytes: int64(n.diskUsage().TotalBytes), Affiliation: saved.Affiliation(), Doubtful: in.doubtful, Disks: disks{in},
		Versions: storeenv.Versions{Newest: cfg.versions().Newest, Cluster: in.version},
	})
	if err != nil {
		return nil, err
	}
	in.id, in.keeper = in.store.ID(), farewell.NewKeeper(in.store.Store)
	in.folderID, in.copied = membership.Folder{FS: cfg.FS, Dir: n.path(storeFolder)}.ID(), saved.Moved()
	n.claimant.opened(in.store.Incarnation())
	if saved.Identity() == nil && in.store.Restarted() && len(in.store.Replicas()) == 0 {
		n.undeclared.Add(&membership.Record{Store: in.id}) // a founder may have let it in as the power failed
		return nil, errUnused
	}
	in.checkSpace()

	endpoint := n.port.Attach(in.id, n.addr)
	l := &links{network: transport.NewNetwork(endpoint, in.store)}
	l.members, err = membership.Start(membership.Config{
		FS: cfg.FS, Dir: cfg.Dir, Saved: saved, Endpoint: endpoint, Directory: n.directory,
		Self: membership.Self{
			Incarnation: in.store.Incarnation(), Boot: in.store.Boot(), Syncs: in.store.SyncsAtOpen(), Rewound: in.store.Rewound(),
			Past: in.store.Past(), RewoundAt: in.store.RewoundAt(), PastFounding: in.store.PastFounding(),
			Seeds: cfg.Join, Company: n.company(), Cluster: cfg.Cluster, Versions: cfg.versions(),
		},
		DeadAfter: in.store.Settings().NodeDeadAfter, Facts: in.facts, Store: founder{in.store, n}, Logger: cfg.Logger,
	})
	if err != nil {
		return nil, err
	}
	in.links.Store(l)
	if n.server.SetEnded(in.store.Ended()); in.store.Ended() {
		cfg.Logger.Warn("refusing all requests", "why", seampb.ErrEnded)
	} else if l.members.Barred() {
		return in, nil // for supervise to hold
	} else {
		in.startUpkeep()
	}
	n.server.Attach(served{in.store}, l.members)
	return in, nil
}

// startUpkeep is not for an ended store, whose folder must stay as it is.
func (in *instance) startUpkeep() {
	in.wg.Go(in.watchSpace)
	in.every(reclaimEvery, in.reclaim)
	in.every(parityEvery, in.saveParity)
	in.every(keptEvery, in.reviewKept)
	in.every(retireEvery, in.retire)
	in.every(disownEvery, in.disown)
	in.every(spareEvery, in.askToBeSpared)
	in.every(haltedEvery, in.giveUpIfHalted)
	in.wg.Go(in.watchCatchUp)
}

// shutDown stops all that calls the store, and then the store.
func (in *instance) shutDown() (err error) {
	if in.logLock != nil {
		defer in.logLock.Close()
	}
	if in.store != nil {
		in.store.Engine().Interrupt() // or some of them might wait for compactions that keep failing
	}
	in.inUse.Lock()
	in.cancel()
	in.inUse.Unlock()
	in.n.server.Detach()
	if l := in.links.Load(); l != nil {
		l.members.Close()
	}
	in.wg.Wait()
	if in.store != nil {
		err = in.store.Stop()
		in.saveParity()
	}
	if last := in.beforeRelease.Load(); last != nil && err == nil && in.store.Sound() {
		(*last)()
	}
	if in.syncCounter != nil {
		err = errors.Join(err, in.syncCounter.Close())
	}
	return err
}

// whileRunning calls fn unless the store has stopped, and keeps it from stopping.
func (in *instance) whileRunning(fn func()) {
	in.inUse.RLock()
	defer in.inUse.RUnlock()
	if in.ctx.Err() == nil {
		fn()
	}
}

func (in *instance) every(period time.Duration, fn func()) {
	in.wg.Go(func() {
		for sleep.About(in.ctx, period) {
			fn()
		}
	})
}

func (in *instance) members() *membership.Membership { return in.links.Load().members }

// Send makes the instance its store's network.
func (in *instance) Send(b *wire.Batch) {
	if l := in.links.Load(); l != nil {
		l.network.Send(b)
	}
}

func (in *instance) cluster() *placement.Cluster {
	if l := in.links.Load(); l != nil {
		return l.members.View().Cluster
	}
	return placement.NewCluster(nil)
}

func (in *instance) version() version.Version {
	if l := in.links.Load(); l != nil {
		return l.members.View().Version
	}
	return 0
}

func (in *instance) reclaim() {
	if err := in.store.Engine().Reclaim(in.ctx); err != nil && in.ctx.Err() == nil {
		in.n.cfg.Logger.Warn("cannot reclaim disk space", "err", err)
	}
}

// parityEvery bounds the writes that have no parity after a crash.
const parityEvery = 5 * time.Second

func (in *instance) saveParity() {
	if err := in.store.SaveParity(); err != nil { // the store will meet whatever ails the disk
		in.n.cfg.Logger.Debug("cannot save the parity of the logs", "err", err)
	}
}

func (in *instance) facts() *membership.Facts {
	stats := in.census.get(in.store)
	allowBookkeeping(stats.Replicas, in.n.directory.Len())
	usage := &membership.Usage{
		Replicas: uint32(stats.Replicas), Leaders: uint32(stats.Leaders),
		ReplicasOfFive: uint32(stats.ReplicasOfFive), LeadersOfFive: uint32(stats.LeadersOfFive), ZonedLeaders: uint32(stats.ZonedLeaders),
		Load: uint32(math.Round(stats.Load)), Waiting: uint32(stats.Waiting),
		Slowness: in.store.Slowness(), Missed: in.store.Missed(), ClockFloor: in.store.ClockFloor(),
		Troubles: in.troubles.get(in.store, in.version()), Stalled: in.store.Stalled(), Syncs: in.store.Syncs(),
		Overloaded: in.n.server.Overloaded(), OwnSettings: in.n.cfg.Settings.Given(), HistoryBytes: stats.HistoryBytes, LaggingFeed: in.n.laggingFeed(),
	}
	usage.Kept, usage.KeptBytes = in.n.kept().paths, in.n.kept().bytes
	disk := in.n.diskUsage()
	usage.DataBytes, usage.DiskBytes, usage.FreeBytes = stats.DataBytes, int64(disk.TotalBytes), int64(disk.AvailBytes)
	if stats.Waiting > 0 {
		usage.WaitingFor, usage.OldDisks = slices.Clone(in.troubles.waitingFor), in.troubles.oldDisks
	}
	in.explainDoubt(usage, stats.Unrecorded)
	usage.WaitingFor = slices.Clone(usage.WaitingFor[:min(len(usage.WaitingFor), maxWaitingFor)])
	return &membership.Facts{
		Build: in.n.cfg.Version, Http: in.n.httpAddr, Zone: in.n.cfg.Zone, Machine: in.n.cfg.Machine, Incarnation: in.store.Incarnation(),
		Draining: in.n.server.Draining() || in.store.Damaged(), Shut: in.n.server.Shut(), Full: in.store.Space() != storeenv.Ample, Usage: usage,
		Ended: in.store.Ended(), SetAside: in.n.undeclared.Damaged(), Kernel: kernel(),
	}
}

// served is a store as the gRPC services see it.
type served struct{ *store.Running }

func (s served) Submit(reqs []arena.Request, to server.Responder) { s.SubmitIn(reqs, to) }

func (s served) Leaders() int { return s.Stats().Leaders }

func (s served) Inspect(req *seampb.InspectRequest) (resp *seampb.InspectResponse, err error) {
	if !req.Brief { // the caller would take a range with no leader for one that cannot serve
		s.AwaitFailovers()
	}
	stats := s.Stats()
	resp = &seampb.InspectResponse{
		Store: s.ID(), StagedBytes: stats.StagedBytes, SyncSeconds: stats.Pace.Waits[peers.Disk].Seconds(),
		Activity: &seampb.Activity{
			Reads: stats.Reads, FollowerReads: stats.FollowerReads, Writes: stats.Writes,
			Splits: stats.Splits, Merges: stats.Merges,
			SnapshotsApplied: stats.SnapshotsApplied, ReplicasSubsumed: stats.ReplicasSubsumed,
		},
	}
	switch {
	case req.Brief:
	case len(req.Start) > 0 || len(req.End) > 0:
		resp.Replicas = s.ReplicasIn(keys.Span{Start: req.Start, End: req.End})
	default:
		resp.Replicas = s.Replicas()
	}
	if req.Audit {
		resp.Problems, err = s.Audit()
	}
	return resp, err
}
