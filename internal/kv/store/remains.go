package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/kv/store/remains"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// endedFile stands for the record of its end in a store that cannot open.
const endedFile = "ENDED"

// Remains is what a salvage can read of a store that cannot open: its replicas in some earlier state, if
// the engine gives them, and the stretches of its log. It is safe for concurrent use until it is closed.
type Remains struct {
	// Cluster is empty if nothing says whose the store is.
	Cluster string

	disk     vfs.FS
	dir      string
	log      *remains.Log
	engine   *mvcc.Engine
	rebuilt  int64
	drafts   map[uint64]*remains.Draft
	survivor *salvage.Survivor
}

// OpenRemains reads the store that cause keeps from opening. id is the one that its folder last ran, or 0.
// founder is the cluster's, or 0 if its first entries may have an older format.
func OpenRemains(cfg Config, id, founder uint64, cause error) (*Remains, error) {
	r := &Remains{
		Cluster: cfg.Affiliation.Cluster, disk: cfg.FS, dir: cfg.Dir,
		log: &remains.Log{FS: cfg.FS, Dir: cfg.FS.PathJoin(cfg.Dir, LogFolder)}, drafts: map[uint64]*remains.Draft{},
		survivor: &salvage.Survivor{Store: id, Damaged: true, Borrows: true, Broken: cause.Error()},
	}
	writers, err := r.log.Writers()
	if err != nil {
		return nil, err
	} else if err = r.readEngine(cfg); isDamage(err) {
		r.survivor.Broken += fmt.Sprintf("; only its log can be read: %v", err)
		r.survivor.Replicas = nil
	} else if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	if r.survivor.Store == 0 && len(writers) == 1 {
		r.survivor.Store = writers[0]
	}
	r.log.Store = r.survivor.Store
	if err != nil && founder != 0 && founder == r.survivor.Store {
		if err := r.refound(); err != nil {
			return nil, errors.Join(err, r.Close())
		}
	}
	return r, nil
}

// refound gives a founder that has lost its engine the empty range that it began with, if its log goes back to that.
func (r *Remains) refound() (err error) {
	id, origin := r.survivor.Store, rangestate.Origin
	if !r.log.BeginsAt(rangestate.FirstRange, origin.Index+1) {
		return nil
	}
	_ = r.Close() // it was only read
	if r.engine, err = mvcc.EmptyRemains(); err != nil {
		return err
	}
	state, m := rangestate.First(r.Cluster, id, id), apply.New(rangestate.FirstRange)
	m.Install(state, eval.State{})
	described := &salvage.Replica{Id: state.Range.Members[0].Replica, Last: origin.Wire()}
	described.Follow(state, origin, nil)
	r.survivor.Replicas, r.drafts = []*salvage.Replica{described}, map[uint64]*remains.Draft{rangestate.FirstRange: {Machine: &m, Applied: origin.Index}}
	return nil
}

func (r *Remains) readEngine(cfg Config) (err error) {
	r.engine, err = mvcc.OpenRemains(layDisks(cfg.FS, cfg.Dir, remains.Lenient, nil).engine, cfg.FS.PathJoin(cfg.Dir, StateFolder), mvcc.Options{
		CacheBytes: memory.PlanFor(cfg.Settings.NodeMemory).EngineCache, MemTableBytes: cfg.memTableBytes(),
	})
	if err != nil {
		return err
	}
	identity, err := readIdentity(r.engine)
	if err != nil {
		return err
	}
	want := cfg.Affiliation
	if want.Cluster == "" {
		want = Affiliation{Cluster: identity.Cluster, Lineage: identity.Lineage}
	}
	if err := affiliated(identity, want); err != nil || identity.Format != format {
		return fmt.Errorf("%w: its state is not one of this cluster and format", ErrCorrupt)
	}
	r.Cluster, r.rebuilt, r.survivor.Store = want.Cluster, identity.Rebuilt, identity.Store
	r.survivor.Past, r.survivor.RewoundAt = identity.Past, identity.RewoundAt
	r.survivor.System, _ = savedSystem(r.engine) // another store's copy will do
	// Either may be the one sign that a range went on beyond the replicas that are left.
	if err := errors.Join(readEnd(r.engine, new(uint64), r.survivor), apply.EachReplicaTombstone(r.engine, r.survivor.AddTombstone)); err != nil {
		return err
	}
	states, err := apply.LoadStates(r.engine)
	if err != nil {
		return err
	}
	// A snapshot can outlast the earlier step that took its keys from another replica.
	slices.SortStableFunc(states, func(a, b rangestate.State) int { return cmp.Compare(b.Range.Generation, a.Range.Generation) })
	var taken []keys.Span
	for _, state := range states {
		span, member := state.Range.Span(), state.Range.OnStore(identity.Store)
		if member != nil && !slices.ContainsFunc(taken, span.Overlaps) {
			if err := r.load(state, member.Replica); err != nil {
				return err
			}
		}
		taken = append(taken, span)
	}
	return nil
}

func (r *Remains) load(state rangestate.State, replica uint64) error {
	m := apply.New(state.Range.Id)
	applied, err := m.Load(r.engine, state, 0)
	if err != nil {
		return err
	}
	described := &salvage.Replica{
		Id: replica, Last: applied.Wire(), LiveBytes: m.Data.LiveBytes,
		Complete: m.Data.Locks.Resolved(m.Data.Closed), InDoubt: m.Data.InDoubt(), Intact: m.Data.Intact,
	}
	described.Follow(state, applied, nil)
	r.survivor.Replicas, r.drafts[state.Range.Id] = append(r.survivor.Replicas, described), &remains.Draft{Machine: &m, Applied: applied.Index}
	return nil
}

// Survivor describes the remains.
func (r *Remains) Survivor() *salvage.Survivor {
	v := proto.CloneOf(r.survivor)
	v.Ended = RemainsEnded(r.disk, r.dir)
	return v
}

// RemainsEnded reports whether a salvage has ended the store in dir while it could not open.
func RemainsEnded(disk vfs.FS, dir string) bool {
	_, err := disk.Stat(disk.PathJoin(dir, endedFile))
	return err == nil
}

// End records that the cluster has ended, so that the store serves nobody even if it is mended (R36).
func (r *Remains) End() error {
	disk, dir := r.disk, r.dir
	if !RemainsEnded(disk, dir) {
		file, err := disk.Create(disk.PathJoin(dir, endedFile), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		} else if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return diskfile.SyncDir(disk, dir)
}

// Salvage is as for a Store.
func (r *Remains) Salvage(req *salvage.Request, read func(salvage.Disk) (*salvage.Response, error)) (*salvage.Response, error) {
	if req.Store != r.survivor.Store || req.Incarnation != 0 || !RemainsEnded(r.disk, r.dir) {
		return nil, errNotPlanned
	}
	return read(remains.Store{Engine: r.engine, Log: r.log, Load: r.draft, Rebuilt: r.rebuilt, IsDamage: isDamage}.Disk(req.Lent))
}

func (r *Remains) draft(rangeID uint64) *remains.Draft {
	if d := r.drafts[rangeID]; d != nil {
		return &remains.Draft{Machine: d.Clone(), Applied: d.Applied}
	}
	return nil
}

// Close closes the files.
func (r *Remains) Close() error {
	if r.engine == nil {
		return nil
	}
	return r.engine.CloseRemains()
}
