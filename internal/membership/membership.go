// Package membership tells a node which cluster it is in, and what is known of
// the other stores. It has three layers, none of which costs a node more as the
// cluster grows:
//
//   - Greetings find the cluster, or found it (join.go, found.go, promise.go).
//   - memberlist's SWIM says which stores answer, and nothing else (detector.go).
//   - News spreads routes and stores' records between a few neighbors (news.go).
//
// All of that is hints. The decisions that cannot be undone are Protocol's: which
// cluster a node is in, which process speaks for a store, and which stores are gone
// (protocol.go, lobby.go, tenure.go, vet.go, leftout.go).
package membership

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/net/transport"
)

// tick is how often a node looks at itself and at who is missing.
const tick = 200 * time.Millisecond

// saveEvery bounds the age of the peers' counts of syncs that a restarted node has to tell old copies by.
const saveEvery = 10 * time.Second

// Config is what a Membership needs.
type Config struct {
	// FS and Dir are the data folder, and Saved is what Load found there.
	FS    vfs.FS
	Dir   string
	Saved *Saved

	Endpoint  *transport.Endpoint
	Directory *directory.Table
	// Self's store and address are the Endpoint's.
	Self      Self
	DeadAfter time.Duration
	// Facts describes this store as it is now, with its Usage. Membership fills in
	// the version, the address, and what it knows of UDP.
	Facts  func() *Facts
	Store  Store
	Logger *slog.Logger
}

// Membership is one store's part in its cluster.
type Membership struct {
	cfg     Config
	self    place
	started time.Time

	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup

	view     atomic.Pointer[View]
	identity atomic.Pointer[Identity] // nil outside a cluster
	detector atomic.Pointer[detector] // likewise
	joined   chan struct{}
	fenced   chan error
	fence    sync.Once
	// These are warnings that would otherwise be logged at every greeting.
	declined, estranged, forked, otherRelease sync.Once
	// review asks for the open connections to be checked again.
	review  chan struct{}
	poke    chan struct{} // asks for a refresh ahead of the tick
	unsaved chan struct{}
	lodger  *lodger
	news    *newsroom

	// These each make one job exclusive, and are taken before mu.
	founding, promising, adopting, refreshing, saving sync.Mutex
	// adopted is whether an identity is on disk. adopting guards it.
	adopted bool

	mu       sync.Mutex
	protocol *Protocol
	roster   *roster           // the protocol's
	own      *Facts            // as last published
	pending  urgency           // of the changes that are not in the view yet
	spread   chan struct{}     // closed when records should go out
	seeds    map[string]uint64 // the store found at each, or 0
	searches map[string]*search
	// unanswered are the contested addresses whose last call got no answer.
	unanswered map[place]silence
	// aliveHash sums up roster.alive, which was last changed or mended at stirredAt.
	aliveHash uint64
	stirredAt time.Time
	other     otherCluster

	// These belong to refresh.
	publishedAt, contestedAt, spreadAt time.Time
	routesSeen                         uint64
}

// newMembership returns one that can greet others, and does nothing by itself.
func newMembership(cfg Config) *Membership {
	self := place{cfg.Endpoint.Store(), cfg.Endpoint.Addr()}
	cfg.Self.Store, cfg.Self.Addr = self.store, self.addr
	m := &Membership{
		cfg: cfg, self: self, started: time.Now(),
		joined: make(chan struct{}), fenced: make(chan error, 1), spread: make(chan struct{}),
		poke: make(chan struct{}, 1), unsaved: make(chan struct{}, 1), review: make(chan struct{}, 1),
		protocol: NewProtocol(cfg.Self, cfg.Saved, cfg.DeadAfter, time.Now()),
		adopted:  cfg.Saved.identity != nil,
		seeds:    map[string]uint64{}, searches: map[string]*search{}, unanswered: map[place]silence{},
	}
	m.roster, m.lodger, m.news = m.protocol.roster, newLodger(m), newNewsroom(m)
	m.ctx, m.cancel = context.WithCancel(context.Background())
	for _, addr := range cfg.Self.Seeds {
		m.seeds[addr] = 0
	}
	m.view.Store(m.roster.view(time.Now()))
	cfg.Endpoint.SetGate(gate{m})
	return m
}

// Start looks for the cluster, or rejoins the one that the folder is in. If the folder shows the store to be barred, it
// returns one that is closed, and only tells what the folder knows.
func Start(cfg Config) (*Membership, error) {
	m := newMembership(cfg)
	cfg.Directory.Sums() // it keeps them from now on, and would take seconds to begin once it is large
	cfg.Endpoint.Handle(transport.Lane_NEWS, func(c *transport.Conn) { m.news.exchange(m.ctx, c) })
	if id := cfg.Saved.identity; id != nil {
		err := m.checkOriginal()
		if err == nil {
			err = m.enter(id, 0)
		}
		if Bars(err) {
			m.identity.Store(id)
			m.Refresh()
			m.Close()
			m.fence.Do(func() { m.fenced <- err })
			return m, nil
		} else if err != nil {
			m.Close()
			return nil, err
		}
	} else {
		promise := m.folder().loadPromise()
		m.mu.Lock() // hellos are answered already
		m.protocol.lobby.promise, m.protocol.lobby.roundsLeft = promise, noticeRounds
		m.mu.Unlock()
		m.Refresh()
		m.wg.Go(m.giveNotice)
		for _, addr := range cfg.Self.Seeds {
			m.wg.Go(func() { m.awaitCluster(addr) })
		}
	}
	cfg.Endpoint.Handle(transport.Lane_GREETING, m.welcome)
	m.wg.Go(m.maintain)
	m.wg.Go(m.keepSaved)
	m.wg.Go(m.lodger.run)
	m.wg.Go(m.keepReviewed)
	return m, nil
}

// Close stops without a word to the others, and closes the endpoint. The last
// view stays readable.
func (m *Membership) Close() {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	m.cfg.Endpoint.Close()
	m.wg.Wait()
	m.adopting.Lock() // an adoption under way may yet start a detector
	defer m.adopting.Unlock()
	if d := m.detector.Load(); d != nil {
		d.close()
	}
}

// Leave tells the others that this node is about to stop, to save them finding out.
func (m *Membership) Leave() {
	if d := m.detector.Load(); d != nil {
		d.leave()
	}
}

// View returns the latest picture of the cluster.
func (m *Membership) View() *View { return m.view.Load() }

// ClusterID names the cluster, or is "" while the node is in none.
func (m *Membership) ClusterID() string { return m.identity.Load().GetCluster() }

// Process names this one to clients.
func (m *Membership) Process() *seampb.Process {
	return &seampb.Process{Store: m.self.store, Incarnation: m.cfg.Self.Incarnation}
}

// Fenced delivers the reason if this store turns out to be gone, ousted or an old copy. Its
// ranges may have gone on without it, so it must never take part again. It also delivers ErrCopy, ErrVersion,
// ErrWrongFolder and ErrLeftBehind, for which nothing is set aside.
func (m *Membership) Fenced() <-chan error { return m.fenced }

// Barred reports whether the store is known to be gone or ousted.
func (m *Membership) Barred() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return Bars(m.protocol.Fenced())
}

// Filling reports whether the store has yet to be Filled, in this run or an earlier one.
func (m *Membership) Filling() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.protocol.filling
}

// Filled notes that every range has been seen whole since the store was made.
func (m *Membership) Filled() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.protocol.filling {
		m.protocol.filling = false
		m.roster.position++
		signal(m.unsaved)
	}
}

// Mark records an operator's word about a store, durably, and spreads it.
//
// A survey asks only the stores in the roster, so no node may hear that a store has left
// without hearing of those that took its place. News carries both in one message. A mark
// that comes another way must bring the stores that were known to whoever decided on it.
func (m *Membership) Mark(store uint64, kind Mark_Kind, known ...uint64) error {
	for _, other := range known {
		m.hear([]*Record{{Store: other}})
	}
	m.mu.Lock()
	old := m.protocol.record(store)
	m.mu.Unlock()
	if old.Mark.GetKind() != kind {
		mark := &Mark{Kind: kind, Version: after(old.Mark.GetVersion()), By: m.self.store, ByIncarnation: m.cfg.Self.Incarnation, CallOffs: old.WriteOff.GetCallOffs()}
		m.hear([]*Record{{Store: store, Mark: mark}})
	}
	defer m.Refresh()
	return m.save()
}

// WriteOff records that a store is about to be declared gone, or an operator's word that it was not, durably, and spreads it.
func (m *Membership) WriteOff(store uint64, stands bool) error {
	m.mu.Lock()
	old := m.protocol.record(store).WriteOff
	next := &WriteOff{Version: after(old.GetVersion()), Stands: stands, CallOffs: old.GetCallOffs()}
	if old.GetStands() && !stands {
		next.CallOffs++
	}
	m.hearLocked([]*Record{{Store: store, WriteOff: next}})
	m.mu.Unlock()
	defer m.Refresh()
	return m.save()
}

// after returns a version above old. The clock only makes it likely that no other is higher.
func after(old int64) int64 { return max(old+1, time.Now().UnixNano()) }

// hear takes in records from any source.
func (m *Membership) hear(records []*Record) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hearLocked(records)
}

func (m *Membership) hearLocked(records []*Record) {
	for _, r := range records {
		change := m.protocol.hear(r)
		if change == unchanged {
			continue
		}
		known := m.roster.entries[r.Store]
		if known.Facts != nil && r.Store != m.self.store {
			m.cfg.Endpoint.SetAddrOf(r.Store, known.Facts.Addr)
		}
		if change == urgent {
			m.spreadRecords()
			m.noteMembership()
		}
		if r.Facts.GetAddr() == m.self.addr && r.Facts != m.own {
			change = urgent // to be contradicted
		}
		m.changed(change)
	}
}

// followUp spreads whatever the roster has learned since a position, and reports whether
// there was anything. The caller holds mu.
func (m *Membership) followUp(position uint64) bool {
	news := m.roster.position != position
	if news {
		m.spreadRecords()
		m.noteMembership()
		m.changed(urgent)
	}
	return news
}

// noteMembership follows a change to who is in the cluster. The caller holds mu.
func (m *Membership) noteMembership() {
	signal(m.unsaved)
	signal(m.review)
	if err := m.protocol.Fenced(); err != nil && m.identity.Load() != nil && !errors.Is(err, ErrOldCopy) {
		m.fence.Do(func() { m.fenced <- err })
	}
}

// changed notes that the view is out of date. The caller holds mu.
func (m *Membership) changed(change urgency) {
	if m.pending = max(m.pending, change); change == urgent {
		signal(m.poke)
	}
}

// spreadRecords wakes the senders of news. The caller holds mu.
func (m *Membership) spreadRecords() {
	close(m.spread)
	m.spread = make(chan struct{})
}

// keepSaved saves a change of members at once, and other news now and then.
func (m *Membership) keepSaved() {
	for {
		select {
		case <-m.unsaved:
		case <-time.After(saveEvery):
			m.mu.Lock()
			idle := m.roster.saved == m.roster.position
			m.mu.Unlock()
			if idle {
				continue
			}
		case <-m.ctx.Done():
			return
		}
		pause := tick + time.Duration(len(m.View().Members))*5*time.Millisecond
		if err := m.save(); err != nil {
			m.cfg.Logger.Warn("cannot save the list of peers", "err", err)
			signal(m.unsaved)
			pause = 5 * time.Second
		}
		sleep.For(m.ctx, pause)
	}
}

func (m *Membership) save() error { return m.saveIf(func() bool { return true }) }

// saveVital returns once the folder holds what others are about to rely on.
func (m *Membership) saveVital() error {
	m.mu.Lock()
	needed := m.protocol.MustSave()
	m.mu.Unlock()
	if !needed {
		return nil
	}
	return m.saveIf(m.protocol.MustSave)
}

func (m *Membership) saveIf(needed func() bool) error {
	m.saving.Lock()
	defer m.saving.Unlock()
	m.mu.Lock()
	records, saved := m.protocol.Unsaved()
	wanted, vital := records != nil && needed(), m.protocol.MustSave()
	m.mu.Unlock()
	if !wanted {
		return nil
	}
	err := m.folder().Save(records)
	m.mu.Lock()
	defer m.mu.Unlock()
	if errors.Is(err, diskfile.ErrUnsynced) && records.Unheard {
		m.protocol.savedUnheard = true
	}
	if err != nil {
		return err
	}
	if saved(); vital {
		m.changed(urgent)
	}
	return nil
}

func (m *Membership) folder() Folder { return Folder{m.cfg.FS, m.cfg.Dir} }

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
