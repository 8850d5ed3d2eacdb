package membership

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/cluster/placement"
)

// roster is all that a node has heard about stores. It is pure, and Membership's
// lock guards it. Merging records is commutative and idempotent, and a record is
// never changed once it is in the roster.
type roster struct {
	self      place
	deadAfter time.Duration
	entries   map[uint64]*entry
	// alive is the failure detector's opinion. A store that has moved can be
	// there under both addresses for a while.
	alive map[place]bool
	// position counts the changes to records.
	position uint64
	// saved is the position up to which they are on disk.
	saved uint64
	// version is the cluster's, as the folder has it.
	version version.Version
	// rival is the highest version of any facts about our store or our address.
	rival int64
}

// place is a store at an address.
type place struct {
	store uint64
	addr  string
}

type entry struct {
	*Record
	position uint64
	// goneAt is the position at which the store was heard to be gone, and
	// succeededAt the last at which one of its incarnations was heard to have ended.
	goneAt, succeededAt uint64
	// silentSince is zero while the store is live, and not missed.
	silentSince time.Time
	// rumored is set for its first moments of silence, while only the failure detector says so.
	rumored bool
	// met is set once the store has been live since this node started.
	met bool
	// absent is set while it is lost or missed, by anyone's account. Its own account
	// of others counts again from credibleAt.
	absent     bool
	credibleAt time.Time
}

// Stores that were cut off return with the news that all others are lost.
const (
	// credibleAfter is long enough for one to have found its peers again, and said so.
	credibleAfter = 5 * time.Second
	// refutedWithin is long enough for a live store to answer a rumor of its death.
	refutedWithin = 2 * time.Second
)

// urgency says how soon a change must spread.
type urgency int

const (
	unchanged urgency = iota
	atLeisure
	urgent
)

func newRoster(self place, deadAfter time.Duration) *roster {
	return &roster{self: self, deadAfter: deadAfter, entries: map[uint64]*entry{}, alive: map[place]bool{}}
}

// mention makes sure that a store has an entry, so that one known only by its ID
// still turns silent and then dead, and all rosters come to agree. It reports whether the store was new.
func (r *roster) mention(store uint64) bool {
	if r.entries[store] != nil {
		return false
	}
	r.position++
	r.entries[store] = &entry{Record: &Record{Store: store}, position: r.position}
	return true
}

// merge keeps the newer parts of a record.
func (r *roster) merge(heard *Record) urgency {
	if heard.Store == 0 {
		return unchanged
	}
	change := unchanged
	if r.mention(heard.Store) {
		change = urgent
	}
	e := r.entries[heard.Store]
	merged := &Record{Store: e.Store, Facts: e.Facts, Mark: e.Mark, Tenure: e.Tenure, WriteOff: e.WriteOff, Trusts: mergeTrusts(e.Trusts, heard.Trusts)}
	if !slices.EqualFunc(merged.Trusts, e.Trusts, (*Trust).EqualVT) {
		change = urgent
	}
	if heard.Facts.GetVersion() > e.Facts.GetVersion() {
		merged.Facts, change = heard.Facts, max(change, atLeisure)
		if !sameButForUsage(heard.Facts, e.Facts) {
			change = urgent
		}
		if e.Store == r.self.store || heard.Facts.Addr == r.self.addr {
			r.rival = max(r.rival, heard.Facts.Version)
		}
	}
	if merged.WriteOff = mergeWriteOffs(e.WriteOff, heard.WriteOff); !merged.WriteOff.EqualVT(e.WriteOff) {
		change = urgent
	}
	if merged.WriteOff.voids(e.Mark) {
		merged.Mark = nil
	}
	if heard.Mark.overrides(merged.Mark) && !merged.WriteOff.voids(heard.Mark) {
		merged.Mark, change = heard.Mark, urgent
	}
	if heard.Tenure.supersedes(e.Tenure) {
		merged.Tenure, change = heard.Tenure, urgent
	}
	if merged.Lost = merged.Tenure.shortOf(e.Record, heard); !slices.EqualFunc(merged.Lost, e.Lost, (*Ended).EqualVT) {
		change = urgent
	}
	if change != unchanged {
		r.position++
		if merged.gone() && !e.gone() {
			e.goneAt = r.position
		}
		e.Record, e.position = merged, r.position
	}
	return change
}

func sameButForUsage(a, b *Facts) bool {
	return b != nil && a.Addr == b.Addr && a.Moved == b.Moved && a.Http == b.Http && a.Zone == b.Zone &&
		a.Machine == b.Machine && a.Incarnation == b.Incarnation && a.Draining == b.Draining && a.Full == b.Full && a.Shut == b.Shut && a.Ended == b.Ended &&
		a.NewestVersion == b.NewestVersion && a.ClusterVersion == b.ClusterVersion && a.FolderVersion == b.FolderVersion && a.Build == b.Build &&
		a.Kernel == b.Kernel && a.JoinIncomplete == b.JoinIncomplete && slices.Equal(a.SetAside, b.SetAside)
}

func (m *Mark) overrides(old *Mark) bool {
	for _, final := range []Mark_Kind{Mark_GONE, Mark_RETIRED} {
		if is, was := m.GetKind() == final, old.GetKind() == final; is != was {
			return is
		}
	}
	return cmp.Or(cmp.Compare(m.outlasts(), old.outlasts()), cmp.Compare(m.GetVersion(), old.GetVersion()), cmp.Compare(m.GetKind(), old.GetKind())) > 0
}

// outlasts is how many call-offs leave the mark standing.
func (m *Mark) outlasts() uint64 {
	if m.GetKind() != Mark_GONE || m.Disowned {
		return math.MaxUint64
	}
	return m.CallOffs
}

// voids reports whether a forced removal was called off at nodes that had not heard of its mark. No quorum has relied on
// such a mark, since each that does without a store needs a survey in which every other store counts it as gone (R19).
func (w *WriteOff) voids(m *Mark) bool { return w.GetCallOffs() > m.outlasts() }

func mergeWriteOffs(a, b *WriteOff) *WriteOff {
	if b.overrides(a) {
		a, b = b, a
	}
	if a.GetCallOffs() < b.GetCallOffs() {
		return &WriteOff{Version: a.GetVersion(), Stands: a.GetStands(), CallOffs: b.CallOffs}
	}
	return a
}

func (w *WriteOff) overrides(old *WriteOff) bool {
	return w.GetVersion() > old.GetVersion() || w.GetVersion() == old.GetVersion() && w.GetStands() && !old.GetStands()
}

func (r *Record) gone() bool { return r.Mark.GetKind() == Mark_GONE }

// changes returns the records that changed after a position.
func (r *roster) changes(since uint64) (records []*Record) {
	if since == r.position {
		return nil
	}
	for _, e := range r.entries {
		if e.position > since {
			records = append(records, e.Record)
		}
	}
	return records
}

// Member is one store in a View.
type Member struct {
	Store uint64
	// Facts is nil for a store that is known only by its ID.
	Facts   *Facts
	Status  placement.Status
	Leaving bool
	// Excluded is set if it was declared gone. One that has retired is Gone too, but may go on running.
	Excluded bool
	// WrittenOff is set if some node may have recorded it as gone.
	WrittenOff bool
	// CalledOff is set if its last forced removal was called off.
	CalledOff bool
	// Unusable is set if the failure detector hears the store, and its peers miss it.
	Unusable bool
	// Displaced is a hint that the store was wiped: a new one has its address.
	Displaced bool
}

// Address says where clients find the store.
func (m Member) Address() *seampb.Address {
	return &seampb.Address{Store: m.Store, Addr: m.Facts.GetAddr(), Zone: m.Facts.GetZone(), Live: m.Status == placement.Live, Incarnation: m.Facts.GetIncarnation()}
}

// View is an immutable picture of the cluster.
type View struct {
	// Members are in order of ID.
	Members []Member
	Cluster *placement.Cluster
	// Version says which formats this node may use.
	Version version.Version
	// Outdated are the stores that ranges took for sound, and that ran on old copies of their disks. The node
	// answers no client while there are any.
	Outdated []uint64
	// Ended are the running peers that a salvage has ended. The node answers no client while there are any, either.
	Ended []uint64
	// expires is when time alone will next change it, or zero.
	expires time.Time
}

// Member returns a store's entry, if it has one.
func (v *View) Member(store uint64) (Member, bool) {
	i, ok := slices.BinarySearchFunc(v.Members, store, func(m Member, id uint64) int { return cmp.Compare(m.Store, id) })
	if !ok {
		return Member{}, false
	}
	return v.Members[i], true
}

func (r *roster) live(e *entry) bool {
	return e.Store == r.self.store || e.Facts != nil && r.alive[place{e.Store, e.Facts.Addr}]
}

// missed returns the stores that cannot be used, by this store's own
// account or by that of two other stores. One alone may itself be the one cut off.
func (r *roster) missed(observer func(*entry) bool) map[uint64]bool {
	once, missed := map[uint64]bool{}, map[uint64]bool{}
	for _, e := range r.entries {
		own := e.Store == r.self.store
		for _, store := range e.Facts.GetUsage().GetMissed() {
			if store != r.self.store && (own || observer(e)) {
				missed[store], once[store] = once[store] || own, true
			}
		}
	}
	return missed
}

// credible returns a test for the observers that have not lately been absent themselves.
func (r *roster) credible(now time.Time, v *View) func(*entry) bool {
	accused := r.missed(r.live)
	for _, e := range r.entries {
		absent := !r.live(e) || accused[e.Store]
		if e.absent && !absent {
			e.credibleAt = now.Add(credibleAfter)
		}
		if e.absent = absent; now.Before(e.credibleAt) && len(e.Facts.GetUsage().GetMissed()) > 0 {
			v.expireBy(e.credibleAt)
		}
	}
	return func(e *entry) bool { return !e.absent && !now.Before(e.credibleAt) }
}

func (v *View) expireBy(at time.Time) {
	if v.expires.IsZero() || at.Before(v.expires) {
		v.expires = at
	}
}

// view judges every store as of now. One that is missed is silent, and in time dead,
// whatever the failure detector says.
//
// A store is Gone only once its mark is on disk: what ranges do without it must not
// outlive the knowledge that keeps it out.
//
// Being displaced is worked out afresh each time, never recorded: only a running
// store raises its version, so it wins in the end, even when it is an old disk that
// has come back. And only a store that this run has met displaces another: the saved
// records may be from an old copy of the disk.
//
// A silent store is dead at once if a live one says that their node has set it aside. That only
// hastens its replacement, so it needs no proof.
func (r *roster) view(now time.Time) *View {
	holders, setAside := make(map[string]int64, len(r.entries)), map[uint64]bool{}
	for _, e := range r.entries {
		e.met = e.met || r.live(e)
		if f := e.Facts; f != nil && !f.Moved && e.met {
			holders[f.Addr] = max(holders[f.Addr], f.Version)
		}
		for _, store := range e.Facts.GetSetAside() {
			setAside[store] = setAside[store] || r.live(e)
		}
	}
	v := &View{Members: make([]Member, 0, len(r.entries)), Version: r.version, Outdated: r.outdated(), Ended: r.ended()}
	missed, silentFor := r.missed(r.credible(now, v)), map[uint64]time.Duration{}
	for _, e := range r.entries {
		m := Member{Store: e.Store, Facts: e.Facts, Excluded: e.gone(), Leaving: e.Mark.GetKind() == Mark_LEAVING}
		m.WrittenOff, m.CalledOff = e.WriteOff.GetStands(), !e.WriteOff.GetStands() && e.WriteOff.GetCallOffs() > 0
		m.Unusable = r.live(e) && missed[e.Store]
		if r.live(e) && !missed[e.Store] {
			e.silentSince = time.Time{}
		} else if e.silentSince.IsZero() {
			e.silentSince, e.rumored = now, e.met
		}
		e.rumored = e.rumored && !missed[e.Store] && now.Before(e.silentSince.Add(min(refutedWithin, r.deadAfter)))
		switch death := e.silentSince.Add(r.deadAfter); {
		case e.gone() && e.goneAt <= r.saved:
			m.Status = placement.Gone
		case e.Mark.GetKind() == Mark_RETIRED:
			m.Status, m.Leaving = placement.Gone, true
		case e.gone(), e.Store != r.self.store && e.Facts != nil && holders[e.Facts.Addr] > e.Facts.Version:
			m.Status, m.Displaced = placement.Dead, true
		case e.silentSince.IsZero():
			m.Status = placement.Live
		case e.rumored:
			m.Status = placement.Live
			v.expireBy(e.silentSince.Add(min(refutedWithin, r.deadAfter)))
		case now.Before(death) && !setAside[e.Store]:
			m.Status = placement.Silent
			v.expireBy(death)
		default:
			m.Status = placement.Dead
		}
		if m.Status != placement.Live && !m.Displaced && !setAside[e.Store] {
			silentFor[e.Store] = max(now.Sub(e.silentSince), 1)
		}
		v.Members = append(v.Members, m)
	}
	slices.SortFunc(v.Members, func(a, b Member) int { return cmp.Compare(a.Store, b.Store) })
	stores := make([]placement.Store, len(v.Members))
	for i, m := range v.Members {
		f, u := m.Facts, m.Facts.GetUsage()
		stores[i] = placement.Store{
			ID: m.Store, Incarnation: f.GetIncarnation(), Zone: f.GetZone(), Machine: f.GetMachine(),
			Status: m.Status, SilentFor: silentFor[m.Store], Draining: f.GetDraining() || f.GetShut(), Leaving: m.Leaving, WrittenOff: m.WrittenOff, Full: f.GetFull(),
			Unusable: m.Unusable, Replicas: int(u.GetReplicas()), Leaders: int(u.GetLeaders()), Load: float64(u.GetLoad()),
			ReplicasOfFive: int(u.GetReplicasOfFive()), LeadersOfFive: int(u.GetLeadersOfFive()), ZonedLeaders: int(u.GetZonedLeaders()),
			Shed: u.GetSlowness().GetShed(), ClockFloor: u.GetClockFloor(),
			Bytes: u.GetDataBytes(), DiskBytes: u.GetDiskBytes(), FreeBytes: u.GetFreeBytes(),
		}
	}
	placement.SpareZones(stores, r.deadAfter)
	for i, s := range stores {
		if v.Members[i].Status != s.Status {
			v.Members[i].Status = s.Status
			v.expireBy(now.Add(placement.ZoneDeadAfter(r.deadAfter) - s.SilentFor))
		}
	}
	v.Cluster = placement.NewCluster(stores)
	return v
}
