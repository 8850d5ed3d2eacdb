// Package systemapi is a node's part in the system keyspace. It keeps the store's copy fresh, answers
// "seam config", "seam policy", "seam pin" and "seam audit", and adds to the audit trail. Package system has the rules.
package systemapi

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	pollWithin = 2 * time.Second
	// callWithin outlasts a change of leader, and ends before a command stops listening.
	callWithin = 8 * time.Second
)

// Cluster is the node's own client.
type Cluster interface {
	System(context.Context, *seampb.SystemOp) ([]*seampb.SystemRecord, error)
	// CoveringTimestamp is no earlier than any acknowledged write.
	CoveringTimestamp(context.Context) (int64, error)
	// ReadBounds has every range answer at a timestamp, after which none commits a write at or before it.
	ReadBounds(ctx context.Context, at int64) error
	AskLeader(context.Context, *seampb.Request) (*seampb.Response, error)
}

// Store is the node's store, as package store describes it.
type Store interface {
	Time() (now int64, sure bool)
	Nodes() int
	Used() bool
	Cluster() *placement.Cluster
	Settings() *settings.Settings
	System() *system.Copy
	SystemPoll() *seampb.SystemOp
	AdoptSystem(records system.Records, askedAt int64) error
}

// Config is what a Service works with.
type Config struct {
	Addr    string
	Cluster Cluster
	// Store fails unless the store is running, and in a cluster.
	Store func() (Store, error)
	// Version is the cluster's.
	Version func() uint32
	// These find the nodes that keep copies of its audit entries.
	ClusterID func() string
	Nodes     func() []*seampb.Address
	Connect   func(addr string) (*grpc.ClientConn, error)
	// Actor says who has made a call.
	Actor  func(context.Context) *seampb.Actor
	Logger *slog.Logger
	// Dir is the node's data folder.
	FS  vfs.FS
	Dir string
}

// Service is safe for concurrent use.
type Service struct {
	// refusals has a *refusals for each name of a certificate, and kind.
	refusals sync.Map
	seampb.UnimplementedSystemServer
	UnimplementedKeeperServer

	cfg               Config
	polling, flushing *semaphore.Weighted
	unwritten         unwritten
	pollFailed        atomic.Bool
	noRoom            rate.Sometimes
	// process is as in KeepRequest, and keepers has a *keeper for each address.
	process uint64
	keepers sync.Map
	// useNoted belongs to Run.
	useNoted bool
}

// New returns a service, whose Run must be called.
func New(cfg Config) *Service {
	s := &Service{cfg: cfg, process: rand.Uint64(), polling: semaphore.NewWeighted(1), flushing: semaphore.NewWeighted(1)}
	s.unwritten.init()
	s.noRoom.Interval = time.Minute
	saved, err := ReadSpool(cfg.FS, cfg.Dir)
	if s.unwritten.take(saved); err != nil {
		cfg.Logger.Warn("the audit trail may lack this node's last entries, whose file cannot be read", "err", err)
	}
	return s
}

// Run polls, and writes the audit trail, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.writeTrail(ctx)
	}()
	spooled := make(chan struct{})
	go func() {
		defer close(spooled)
		s.keepSpool(ctx)
	}()
	for pause := time.Duration(0); sleep.For(ctx, sleep.OnGrid(pause)); {
		pause = 100 * time.Millisecond
		if st, err := s.cfg.Store(); err == nil {
			s.unwritten.adoptOrphans()
			s.noteUse(ctx, st)
			s.poll(ctx, st)
			pause = system.PollEvery(st.Nodes(), st.Settings().HistoryKeep)
			pause -= rand.N(pause / 8) // or nodes that started together would ask together
		}
	}
	<-done
	select {
	case <-spooled:
	case <-time.After(spoolWithin): // the disk hangs
	}
}

// poll renews the store's copy if it can. Backups move their pins more often than a node polls,
// so upkeep that is still due is sent again at once, by the copy that has just come.
func (s *Service) poll(ctx context.Context, st Store) {
	ctx, cancel := context.WithTimeout(ctx, pollWithin)
	defer cancel()
	if s.polling.Acquire(ctx, 1) != nil {
		return
	}
	defer s.polling.Release(1)
	for op, first := st.SystemPoll(), true; first || op.Update != nil; op, first = st.SystemPoll(), false {
		askedAt, _ := st.Time() // if that is behind, the copy only counts as stale sooner
		records, err := s.cfg.Cluster.System(ctx, op)
		if first {
			s.pollFailed.Store(err != nil)
		}
		if err != nil {
			s.cfg.Logger.Debug("cannot read the system keyspace", "err", err)
			return
		} else if err := st.AdoptSystem(records, askedAt); err != nil {
			s.cfg.Logger.Warn("cannot take the cluster's settings and pins", "err", err)
			return
		}
	}
}

// PollFailed reports whether the last poll got no answer.
func (s *Service) PollFailed() bool { return s.pollFailed.Load() }

func (s *Service) ask(ctx context.Context, update *seampb.SystemUpdate, prefixes ...string) (*system.Copy, error) {
	if _, err := s.cfg.Store(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	records, err := s.cfg.Cluster.System(ctx, &seampb.SystemOp{Update: update, Prefixes: prefixes})
	switch {
	case err != nil && update != nil:
		return nil, status.Errorf(codes.Unavailable, "the change may or may not have been made, as the first range stopped answering: %v", err)
	case err != nil:
		return nil, status.Errorf(codes.Unavailable, "the first range, which holds the settings, pins and audit trail, does not answer: %v", err)
	}
	return system.Decode(records)
}

// checkRoom follows an update that has come to nothing, and returns an error if that was for its size.
// It also logs that, since many updates have no caller who could be told.
func (s *Service) checkRoom(ctx context.Context, sent *seampb.SystemUpdate) error {
	all, err := s.ask(ctx, nil, "")
	room := system.Room(s.cfg.Version())
	if err != nil || !all.Records.Overflows(sent, room) {
		return err
	}
	text := fmt.Sprintf("the settings, policies, pins, backups and audit trail would take over %d KiB: drop a policy, a pin or a cursor, or stop a backup", room>>10)
	if room < system.MaxBytes {
		text += `, or make room with "seam upgrade"`
	}
	s.noRoom.Do(func() {
		s.cfg.Logger.Error("the system keyspace is full, so backups stand still and the audit trail waits", "record", sent.Puts[0].Key, "err", text)
	})
	return status.Error(codes.FailedPrecondition, text)
}

// writeEntries adds entries to the audit trail, or fails.
func (s *Service) writeEntries(ctx context.Context, entries system.Records) error {
	update, keys := &seampb.SystemUpdate{Trims: trims}, []string(nil)
	for _, r := range entries {
		update.Puts, keys = append(update.Puts, &seampb.SystemUpdate_Put{Key: r.Key, Value: r.Value, IfAbsent: true}), append(keys, r.Key)
	}
	for {
		c, err := s.ask(ctx, update, keys...)
		if err != nil || !slices.ContainsFunc(keys, func(key string) bool { return c.Records.Get(key) == nil }) {
			return err
		} else if err := s.checkRoom(ctx, update); err != nil {
			return err
		} else if !sleep.For(ctx, 50*time.Millisecond) { // there is room by now, or the leader has yet to hear of an upgrade
			return ctx.Err()
		}
	}
}

// settle reads the records under some prefixes, and sends the update that next makes of them, until that is nil.
// An update that another has overtaken comes to nothing, and so does one that is too large, which is an error.
func (s *Service) settle(ctx context.Context, next func(*system.Copy) (*seampb.SystemUpdate, error), prefixes ...string) (*system.Copy, error) {
	for sent := (*seampb.SystemUpdate)(nil); ; {
		c, err := s.ask(ctx, sent, prefixes...)
		if err != nil {
			return nil, err
		}
		update, err := next(c)
		if update == nil || err != nil {
			return c, err
		}
		if sent != nil && c.Records.Meets(sent) { // nothing has overtaken it
			if err := s.checkRoom(ctx, sent); err != nil {
				return nil, err
			}
		}
		sent = update
	}
}

// A change is what an administrator has asked for.
type change struct {
	nonce          uint64
	action, detail string
	// puts is called again whenever another change has come first.
	puts func(*system.Copy) ([]*seampb.SystemUpdate_Put, error)
}

// commit makes a change together with its entry in the audit trail, which is also how a repeat is recognized.
// It returns the state after it, which is then in force on this node.
func (s *Service) commit(ctx context.Context, ch change) (*system.Copy, error) {
	st, err := s.cfg.Store()
	if err != nil {
		return nil, err
	} else if ch.nonce == 0 {
		return nil, status.Error(codes.InvalidArgument, "a change needs a random nonce")
	}
	entry := s.entry(s.cfg.Actor(ctx), ch.action, ch.detail)
	key := fmt.Sprintf("%s%016x", Admin, ch.nonce)
	c, err := s.settle(ctx, func(c *system.Copy) (*seampb.SystemUpdate, error) {
		if c.Records.Get(key) != nil {
			return nil, nil
		}
		puts, err := ch.puts(c)
		return &seampb.SystemUpdate{Puts: append(puts, c.Records.Replace(key, wire.Encode(entry))), Trims: append(slices.Clip(trims), undoTrim)}, err
	}, system.SettingsKey, system.PoliciesKey, system.PinsKey, system.BackupsKey, system.AuthorsKey, system.EarlierJobsKey, system.StandbyKey, system.FollowedKey, string(Admin))
	if err != nil {
		return nil, err
	}
	s.log("admin action", entry)
	s.poll(ctx, st)
	return c, nil
}
