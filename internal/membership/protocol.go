package membership

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The reasons why a store may never take part again.
var (
	ErrGone    = errors.New("this store was declared gone")
	ErrOusted  = errors.New("another process, started on a copy of this data folder, has taken this store's place")
	ErrOldCopy = errors.New("this data folder is an old copy, from before its cluster had other nodes")
)

// Fences reports whether an error means that a store, though it may be intact, can have
// no part in the cluster.
func Fences(err error) bool {
	return errors.Is(err, ErrGone) || errors.Is(err, ErrOusted) || errors.Is(err, ErrOldCopy) || errors.Is(err, store.ErrOrphaned)
}

// Bars reports whether an error is one of those that leave the store running, apart from its cluster, for as long as a range may need it.
func Bars(err error) bool { return errors.Is(err, ErrGone) || errors.Is(err, ErrOusted) }

// Self is one process, as its store and its command line describe it.
type Self struct {
	Store, Incarnation, Boot uint64
	// Syncs is how often the store's log had been synced when it opened.
	Syncs uint64
	// Rewound is set if the machine's sync counter showed more than that.
	Rewound bool
	// PastFounding is set if the store made its cluster's first range, and is no longer alone with it.
	PastFounding bool
	// Past and RewoundAt are the store's own account of its disk, which outlasts the list of peers.
	Past      []*wire.Reach
	RewoundAt uint64
	Addr      string
	// Seeds is the --join list, and Company those of them that may name another node.
	Seeds, Company []string
	// Cluster, if set, is the only one that it may join.
	Cluster  string
	Versions Versions
}

// Peer is another process, as it introduces itself.
type Peer struct {
	Store uint64
	// Cluster is empty if it is in none.
	Addr, Cluster string
	Credentials   *Credentials
}

// Protocol makes every decision about who is in a cluster: which one a node joins, when
// it may found one, and which processes it listens to. It has no clock, network or
// lock, so the simulator runs it as Membership does.
type Protocol struct {
	self     Self
	saved    *Saved
	identity *Identity // nil outside a cluster
	roster   *roster
	tenure   *Tenure
	lobby    lobby
	fenced   error
	// found is the store of this cluster that last answered at each of self.Company.
	found map[string]uint64
	// overheard is how far peers had heard each store get (descent.go).
	overheard map[uint64][]*Ended
	// left is where the disk ended, if this process began the incarnation, until the ranges have recorded that.
	left *Ended
	// copied is Records.Copied (alone.go).
	copied bool
	// filling, unheard and connected are those of Records.
	filling, unheard bool
	connected        uint64
	// savedUnheard is set while the folder may say that nobody has heard of this incarnation.
	savedUnheard bool
	// agreed is the cluster's version. The roster has it once it is on disk.
	agreed version.Version
	// required is the folder's version, which is never lower, and savedRequired is that as it is on disk.
	required, savedRequired version.Version
	// vital is the roster's position at the last change that a restart must not forget.
	vital uint64
}

// NewProtocol returns the state of a process which is in no cluster yet, even if its folder is.
func NewProtocol(self Self, saved *Saved, deadAfter time.Duration, now time.Time) *Protocol {
	self.Seeds = slices.Compact(slices.Sorted(slices.Values(self.Seeds)))
	return &Protocol{
		self: self, saved: saved, roster: newRoster(place{self.Store, self.Addr}, deadAfter),
		tenure: &Tenure{Boot: self.Boot, Incarnation: self.Incarnation, Memory: self.Boot, RewoundAt: self.RewoundAt},
		lobby:  lobby{opened: now, visitors: map[string]time.Time{}},
		found:  map[string]uint64{}, overheard: map[uint64][]*Ended{},
		copied:  saved.identity != nil && (saved.records.Copied || self.Rewound),
		filling: saved.records.GetFilling() || saved.records.GetStore() != self.Store,
	}
}

// Prepare takes in what the folder remembers of a cluster, and returns the identity to
// install. from is the store that told of the cluster, or 0.
//
// A founder that has let nobody in cannot tell whether it is an old copy of one that
// has. So each of its incarnations is a history of its own, until a second node joins.
func (s *Protocol) Prepare(id *Identity, from uint64) *Identity {
	if s.saved.records.Cluster == id.Cluster {
		own := s.saved.record(s.self.Store)
		last := s.inherit(own.GetTenure())
		for _, r := range s.saved.recordsFor(s.self.Store) {
			if r == own {
				r = &Record{Store: r.Store, Facts: r.Facts, Mark: r.Mark, Tenure: last, Lost: r.Lost, Trusts: r.Trusts, WriteOff: r.WriteOff}
			}
			s.hear(r)
		}
		s.roster.saved = s.roster.position
		s.recallVersions(s.saved.records)
	} else {
		s.inherit(nil)
	}
	if s.tenure.Epoch == 0 && s.fenced == nil {
		s.succeed(nil)
	}
	s.meetStore(from)
	// Only the store that began a founding may finish it, and only once. Otherwise the file is an earlier version.
	if id.Founding && (id.Founder != s.self.Store || s.self.PastFounding) {
		id, s.copied = id.CloneVT(), true
		id.Founding = false
	} else if id.Founding || from == 0 && s.saved.alone() {
		id = id.CloneVT()
		id.History, id.Founder = s.self.Incarnation, s.self.Store
	}
	if id.Founding {
		s.raise(s.self.Versions.Newest, s.self.Versions.Newest)
	}
	return id
}

// inherit begins the process's tenure from the last that the folder holds, which may be nil.
// It returns as much of that as a peer can have heard of.
func (s *Protocol) inherit(last *Tenure) *Tenure {
	records, past := s.saved.records, s.self.Past
	same := last.GetIncarnation() == s.self.Incarnation
	syncs, astray := s.self.Syncs, false
	if len(past) > 0 {
		syncs, astray = past[0].Syncs, !same && last.GetIncarnation() != past[0].Incarnation
	}
	if last != nil {
		s.connected, s.tenure.Memory = records.Connected, last.Memory
		s.unheard = s.self.Incarnation != s.self.Store && (records.Unheard || !same)
		s.savedUnheard = records.Unheard && same
	}
	if last != nil && records.Unheard && !same {
		last = last.CloneVT()
		last.Incarnation, last.Boot = 0, 0 // if a peer does know of it, this disk is a copy, and must be told
	}
	if s.tenure.descend(last, syncs); astray {
		s.tenure.recall(past)
	}
	if last != nil && !same && !astray && len(s.tenure.Ended) > 0 {
		s.left = slices.MaxFunc(s.tenure.Ended, func(a, b *Ended) int { return cmp.Compare(a.Syncs, b.Syncs) })
	}
	return last
}

// Enter puts the process in the cluster whose identity has been installed.
func (s *Protocol) Enter(id *Identity) { s.identity, s.vital = id, s.roster.position }

// Identity returns that of the process's cluster, or nil.
func (s *Protocol) Identity() *Identity { return s.identity }

// Fenced returns why the store may never take part again, or nil.
func (s *Protocol) Fenced() error { return s.fenced }

// Peer is how the process introduces itself.
func (s *Protocol) Peer() Peer {
	credentials := &Credentials{History: s.identity.GetHistory(), Lineage: s.identity.GetLineage(), Tenure: s.tenure, Terms: s.terms(),
		OldestVersion: s.self.Versions.Oldest, NewestVersion: s.self.Versions.Newest, ClusterVersion: s.agreed}
	return Peer{s.self.Store, s.self.Addr, s.identity.GetCluster(), credentials}
}

// Hear takes in records from the process's own cluster.
func (s *Protocol) Hear(records ...*Record) {
	for _, r := range records {
		s.hear(r)
	}
}

func (s *Protocol) hear(r *Record) urgency {
	was := s.record(r.Store)
	change := s.roster.merge(r)
	now := s.record(r.Store)
	if now.gone() != was.gone() {
		s.vital = s.roster.position
	}
	if len(now.Tenure.GetEnded()) > 0 && now.Tenure.Incarnation != was.Tenure.GetIncarnation() {
		s.vital, s.roster.entries[r.Store].succeededAt = s.roster.position, s.roster.position
		s.weighOverheard(r.Store)
	}
	switch holder := now.Tenure; {
	case r.Store != s.self.Store || s.fenced != nil:
	case now.gone():
		s.fenced = ErrGone
	case holder.ends(s.tenure):
		s.fenced = ErrOusted
	case holder != nil && holder.Boot != s.self.Boot:
		s.succeed(holder)
	case !s.tenure.accountsFor(r.Tenure):
		s.succeed(r.Tenure)
		return urgent
	}
	return change
}

// HearOfSelf takes in what a known or vetted peer knows of the process's store, if they share a history.
// A retirement is left for the news to bring, with the store's successors: the store
// would pass it on without them. A peer that is gone has no say, though it is known.
func (s *Protocol) HearOfSelf(p Peer, own *Record) {
	if !s.kin(p) || own.GetStore() != s.self.Store || s.record(p.Store).gone() {
		return
	}
	if own.Mark.GetKind() == Mark_RETIRED {
		own = &Record{Store: own.Store, Facts: own.Facts, Tenure: own.Tenure, Lost: own.Lost}
	}
	s.hear(own)
}

// locate fills in where the store is, and its versions.
func (s *Protocol) locate(facts *Facts) {
	facts.NewestVersion, facts.ClusterVersion, facts.FolderVersion = s.self.Versions.Newest, s.agreed, s.savedRequired
	last := s.record(s.self.Store).Facts
	facts.Addr, facts.Moved = s.self.Addr, last != nil && (last.Moved || last.Addr != s.self.Addr)
}

// Publish makes facts the store's own, with a version above any that rivals them.
func (s *Protocol) Publish(facts *Facts, wall int64) {
	s.locate(facts)
	facts.Version = max(s.roster.rival+1, wall)
	s.hear(&Record{Store: s.self.Store, Facts: facts})
}

// Notice adds the stores that routes name to the roster, and reports whether any was new.
func (s *Protocol) Notice(routes []*seampb.Route) (news bool) {
	for _, route := range routes {
		for _, member := range route.Range.Members {
			news = s.roster.mention(member.Store) || news
		}
	}
	return news
}

// succeed takes the tenure that follows another.
func (s *Protocol) succeed(last *Tenure) {
	s.tenure = s.tenure.succeed(last)
	s.roster.merge(&Record{Store: s.self.Store, Tenure: s.tenure})
}

// record returns what is known of a store, which may be nothing.
func (s *Protocol) record(store uint64) *Record {
	if e := s.roster.entries[store]; e != nil {
		return e.Record
	}
	return &Record{Store: store}
}

// meetStore notes that a store is in the cluster, though nothing else is known of it yet.
func (s *Protocol) meetStore(store uint64) {
	if store != 0 && s.roster.mention(store) {
		s.vital = s.roster.position
	}
}

// kin reports whether a peer shares the process's cluster, its history and its lineage.
func (s *Protocol) kin(p Peer) bool {
	return s.sharesHistory(p) && slices.Equal(p.Credentials.GetLineage(), s.identity.Lineage)
}

func (s *Protocol) sharesHistory(p Peer) bool {
	return s.identity != nil && p.Cluster == s.identity.Cluster && p.Credentials.GetHistory() == s.identity.History
}

// Admit returns an error unless the two processes may exchange more than greetings. The peer must be known, or vetted.
func (s *Protocol) Admit(p Peer) error {
	if tenure := p.Credentials.GetTenure(); s.kin(p) && p.Store != s.self.Store && tenure.accountsFor(s.record(p.Store).Tenure) {
		s.hear(&Record{Store: p.Store, Tenure: tenure})
	}
	err := s.Check(p)
	if theirs := p.Credentials.GetClusterVersion(); err == nil {
		s.raise(theirs, theirs) // before the peer sends anything of that version
	}
	if err == nil && s.connected != s.self.Incarnation {
		s.connected, s.unheard = s.self.Incarnation, false
		s.mustSave()
	}
	return err
}

// Introduce comes before the process tells a peer its records, by which that may admit it.
// Its successors must then name its incarnation.
func (s *Protocol) Introduce() {
	if s.unheard {
		s.unheard = false
		s.mustSave()
	}
}

// mustSave follows a vital change to what the folder holds beside the roster.
func (s *Protocol) mustSave() {
	s.roster.position++
	s.vital = s.roster.position
}

// Check is Admit, but learns nothing from the peer.
func (s *Protocol) Check(p Peer) error {
	switch known, tenure := s.record(p.Store), p.Credentials.GetTenure(); {
	case s.fenced != nil:
		return s.fenced
	case !s.kin(p):
		return fmt.Errorf("%s and %s are in different clusters, or different histories or lineages of one", s.self.Addr, p.Addr)
	case s.sharesVersion(p) != nil:
		return s.sharesVersion(p)
	case known.gone():
		return fmt.Errorf("store %d was declared gone", p.Store)
	case p.Store == s.self.Store, known.Tenure.GetBoot() != tenure.GetBoot() && known.Tenure.supersedes(tenure):
		return fmt.Errorf("another process than the one at %s speaks for store %d", p.Addr, p.Store)
	case !tenure.accountsFor(known.Tenure):
		return fmt.Errorf("the process at %s has yet to learn what it succeeds as store %d", p.Addr, p.Store)
	}
	return nil
}

// Shuns is Check for a process that speaks through a third, which has checked its credentials. It counts only
// once the roster has it as its store's holder, and the end of the incarnation before it is on disk.
func (s *Protocol) Shuns(store, incarnation, boot uint64) bool {
	known := s.roster.entries[store]
	if known == nil || known.gone() || s.fenced != nil {
		return true
	}
	holds := known.Tenure.GetBoot() == boot && known.Tenure.GetIncarnation() == incarnation
	return !holds || known.succeededAt > s.roster.saved
}

// ProvedOldCopy returns the identity to bind the folder to, if a peer proves it to be an old
// copy: somebody let that peer into the cluster, and this disk has let in nobody.
// The caller must then Yield.
func (s *Protocol) ProvedOldCopy(p Peer) *Identity {
	if s.identity == nil || p.Cluster != s.identity.Cluster || s.sharesHistory(p) || p.Store == s.self.Store || len(s.roster.entries) > 1 {
		return nil
	}
	id := s.identity.CloneVT()
	id.History, id.Lineage = p.Credentials.GetHistory(), p.Credentials.GetLineage()
	return id
}

// Yield ends the store's part, and leaves the way to the peer for the store that follows it.
func (s *Protocol) Yield(p Peer) {
	s.hear(&Record{Store: p.Store, Facts: &Facts{Version: 1, Addr: p.Addr}})
	s.fenced, s.vital = ErrOldCopy, s.roster.position
}

// MustSave reports whether the folder lacks something that others are about to rely on:
// that a store is gone, that an incarnation has ended, or that the founder has company.
func (s *Protocol) MustSave() bool { return s.identity != nil && s.roster.saved < s.vital }

// Unsaved returns what the folder should hold, and what to call once it does. Outside a
// cluster there is nothing to save.
func (s *Protocol) Unsaved() (records *Records, saved func()) {
	if s.identity == nil {
		return nil, nil
	}
	position := s.roster.position
	records = &Records{Records: s.Records(), Cluster: s.identity.Cluster, Store: s.self.Store, Copied: s.copied, Unheard: s.unheard, Connected: s.connected}
	records.Version, records.ClusterVersion, records.Filling = s.required, s.agreed, s.filling
	return records, func() {
		s.roster.saved, s.savedUnheard = position, records.Unheard
		s.savedRequired, s.roster.version = records.Version, records.ClusterVersion
	}
}

// News returns the records that have changed since a position. A store that is fenced has
// none: it may have heard that it is gone from a greeting, which names no successors.
func (s *Protocol) News(since uint64) []*Record {
	if s.fenced == nil { // still a member
		return s.roster.changes(since)
	}
	return nil
}

// Records returns all that is known of the stores, in order of ID.
func (s *Protocol) Records() (records []*Record) {
	for _, id := range slices.Sorted(maps.Keys(s.roster.entries)) {
		records = append(records, s.roster.entries[id].Record)
	}
	return records
}

// SetAlive takes the failure detector's word about a store at an address.
func (s *Protocol) SetAlive(store uint64, addr string, alive bool) {
	if alive {
		s.roster.alive[place{store, addr}] = true
	} else {
		delete(s.roster.alive, place{store, addr})
	}
}

// View judges every store as of now.
func (s *Protocol) View(now time.Time) *View { return s.roster.view(now) }
