package systemapi

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/system"
)

// A Trail is the prefix of one kind of entries. Each has its own room, so that a flood of one kind pushes out no other.
type Trail string

// The trails.
const (
	Admin       Trail = "audit/admin/"
	RangeOps    Trail = "audit/range/"
	SpanDeletes Trail = "audit/delete/"
	Refusals    Trail = "audit/refused/"
)

var rooms = map[Trail]uint32{Admin: 48 << 10, RangeOps: 16 << 10, SpanDeletes: 128 << 10, Refusals: 12 << 10}

var trims = []*seampb.SystemUpdate_Trim{Admin.trim(), RangeOps.trim(), SpanDeletes.trim(), Refusals.trim()}

func (t Trail) trim() *seampb.SystemUpdate_Trim {
	return &seampb.SystemUpdate_Trim{Prefix: string(t), MaxBytes: rooms[t]}
}

// Trimmed cuts each trail down to its room, as a cluster does.
func Trimmed(records system.Records) system.Records { return records.Trimmed(trims) }

const (
	maxDetail = 400
	// maxUnwritten is about how many bytes of span deletes a node holds.
	maxUnwritten = 32 << 10
	// Each write saves the whole keyspace. So after a burst a node writes once in flushEvery, or so that
	// the cluster makes flushesPerSecond.
	flushBurst, flushEvery, flushesPerSecond = 8, 5 * time.Second, 5
	// The trail drops entries in the order of their writing. So more than rangeBacklog bytes do not wait, or they would push out later ones.
	rangeBacklog = 2 << 10
	// Anyone who may write can delete spans, and must not fill the disk with lines about that.
	deletesLoggedPerSecond, deletesLoggedAtOnce = 10, 1000
)

// unwritten is the entries that are yet to be written.
type unwritten struct {
	mu      sync.Mutex
	byTrail map[Trail]system.Records
	// deletes are yet to be made records, and unlogged to be in the node's log.
	deletes, unlogged deletions
	// crowded is set once a caller has been refused for lack of room among them.
	crowded bool
	// underWay and actions have the span deletes and actions that are yet to be answered. settled is set if the copies show one that has been.
	underWay      map[*deletions]bool
	actions       map[*Action]bool
	settled       bool
	added, toSave chan struct{}
	nextSave      *save
	dropped       atomic.Uint64
	// version rises after each change that other nodes must save, and kept has their entries, by process.
	version atomic.Uint64
	kept    map[uint64]*kept
	// occasions has only the subjects that have been canceled.
	occasions map[string]uint64
}

func (u *unwritten) init() {
	u.byTrail, u.underWay, u.kept = map[Trail]system.Records{}, map[*deletions]bool{}, map[uint64]*kept{}
	u.occasions, u.actions = map[string]uint64{}, map[*Action]bool{}
	u.added, u.toSave, u.nextSave = make(chan struct{}, 1), make(chan struct{}, 1), &save{done: make(chan struct{})}
}

func (s *Service) entry(by *seampb.Actor, action, detail string) *seampb.AuditEntry {
	if len(detail) > maxDetail {
		detail = detail[:maxDetail] + "..."
	}
	e := &seampb.AuditEntry{Time: time.Now().UnixNano(), Node: s.cfg.Addr, Action: action, Detail: strings.ToValidUTF8(detail, "?")}
	e.By, e.From = strings.Clone(by.Name), strings.Clone(by.Addr) // they may be part of a request's buffer
	if st, err := s.cfg.Store(); err == nil {
		if now, sure := st.Time(); sure {
			e.Time = now
		}
	}
	return e
}

func (s *Service) log(message string, e *seampb.AuditEntry) {
	s.cfg.Logger.Info(message, "action", e.Action, "request", e.Detail, "by", e.By, "from", e.From)
}

// Occasion counts how often an action on some subject has been called off or asked for again, this request included.
func (s *Service) Occasion(subject string, cancel bool) uint64 {
	u := &s.unwritten
	u.mu.Lock()
	defer u.mu.Unlock()
	if wasCanceled := u.occasions[subject]%2 == 1; wasCanceled != cancel {
		u.occasions[subject]++
	}
	return u.occasions[subject]
}

// Addr is the node's.
func (s *Service) Addr() string { return s.cfg.Addr }

var errCrowded = errors.New("too many callers' entries wait for the audit trail")

// AuditDeletes comes before a request that may delete spans, and returns once no crash or lost disk can leave them out of the trail.
// If it fails, the request must be refused. Either way its answer goes to settle, which never waits.
func (s *Service) AuditDeletes(by *seampb.Actor, asked Deletes) (settle func(done Deletes), _ error) {
	u, list := &s.unwritten, deletions(s.deletionsOf(by, asked))
	if len(list) > mostPieces {
		list = list.byCaller()
	}
	u.mu.Lock()
	if len(list) > 0 && !u.admits(list[0].caller) {
		u.crowded = true
		u.mu.Unlock()
		return func(Deletes) {}, errCrowded
	}
	u.underWay[&list] = true
	u.version.Add(1)
	u.mu.Unlock()
	err := s.Secure()
	return func(done Deletes) {
		found := s.deletionsOf(by, done)
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.underWay, &list)
		for _, d := range found {
			u.unlogged.add(d)
			u.deletes.add(d)
		}
		u.settled = true
		signal(u.added)
	}, err
}

// Share returns once the node and enough others have saved all that it holds now. Their disks may stand in for its own.
func (s *Service) Share() error {
	u := &s.unwritten
	u.mu.Lock()
	own := u.saveSoon()
	u.mu.Unlock()
	addrs, needed := s.chooseKeepers()
	if needed == 0 {
		ctx, cancel := context.WithTimeout(context.Background(), aloneWithin)
		defer cancel()
		return own.wait(ctx)
	}
	ctx, cancel := context.WithTimeout(context.Background(), spoolWithin)
	defer cancel()
	err := s.copyToKeepers(addrs, needed)
	_ = own.wait(ctx)
	return err
}

// Dropped counts the entries that came faster than they could be written.
func (s *Service) Dropped() uint64 { return s.unwritten.dropped.Load() }

func (s *Service) writeTrail(ctx context.Context) {
	u := &s.unwritten
	flushes, lines := rate.NewLimiter(rate.Every(flushEvery), flushBurst), rate.NewLimiter(deletesLoggedPerSecond, deletesLoggedAtOnce)
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-u.added:
		}
		for written := false; !written && sleep.For(ctx, 100*time.Millisecond); {
			u.mu.Lock()
			unlogged, settled, urgent := u.unlogged, u.settled, u.crowded || u.byTrail[RangeOps].Bytes() > rangeBacklog
			u.unlogged, u.settled, u.crowded = nil, false, false
			u.mu.Unlock()
			if settled {
				signal(u.toSave)
				s.updateKeepers()
			}
			if !lines.AllowN(time.Now(), len(unlogged)) {
				unlogged = unlogged.byCaller()
			}
			for _, d := range unlogged {
				s.log("span delete", d.entry())
			}
			if st, err := s.cfg.Store(); err == nil {
				flushes.SetLimit(min(rate.Every(flushEvery), flushesPerSecond/rate.Limit(st.Nodes())))
				written = (urgent || flushes.Allow()) && s.Flush(ctx) == nil
			}
		}
	}
}

// Flush writes the entries that the node holds.
func (s *Service) Flush(ctx context.Context) error {
	if err := s.flushing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.flushing.Release(1)
	u := &s.unwritten
	for _, t := range trims {
		if err := s.flush(ctx, Trail(t.Prefix)); err != nil {
			return err
		}
	}
	u.mu.Lock() // these become records only now, so that they go on being folded while the trail cannot be written
	for _, d := range u.deletes {
		u.byTrail[SpanDeletes] = append(u.byTrail[SpanDeletes], d.record())
	}
	u.deletes = nil
	u.mu.Unlock()
	if err := s.flush(ctx, SpanDeletes); err != nil {
		return err
	}
	signal(u.toSave)
	s.updateKeepers()
	return nil
}

// flush writes a trail's records, so few at a time that the system keyspace has room for them.
// A trim spares those of its own update, so more would also push out the entries of other callers.
func (s *Service) flush(ctx context.Context, trail Trail) error {
	u := &s.unwritten
	u.mu.Lock()
	held := u.byTrail[trail]
	u.mu.Unlock()
	for len(held) > 0 {
		var batch system.Records
		written := map[string]bool{}
		for size := 0; len(held) > 0 && size < int(rooms[trail])/4; held = held[1:] {
			batch, written[held[0].Key] = append(batch, held[0]), true
			size += held[:1].Bytes()
		}
		if err := s.writeEntries(ctx, batch); err != nil {
			return err
		}
		u.mu.Lock()
		u.byTrail[trail] = slices.DeleteFunc(slices.Clone(u.byTrail[trail]), func(r *seampb.SystemRecord) bool { return written[r.Key] })
		u.mu.Unlock()
	}
	return nil
}

// AuditTrail returns the entries of all the trails, oldest first.
func (s *Service) AuditTrail(ctx context.Context, _ *seampb.AuditTrailRequest) (*seampb.AuditTrailResponse, error) {
	silent := s.gather(ctx)
	unwritten := s.Flush(ctx)
	if unwritten != nil && status.Code(unwritten) != codes.FailedPrecondition { // a keyspace that is full can still be read
		return nil, unwritten
	}
	c, err := s.ask(ctx, nil, string(Admin), string(RangeOps), string(SpanDeletes), string(Refusals))
	if err != nil {
		return nil, err
	}
	all, err := entriesIn(c.Records)
	if err != nil {
		return nil, err
	}
	var entries []*seampb.AuditEntry
	calls := map[string][]*seampb.AuditEntry{}
	for i, r := range c.Records {
		if strings.HasPrefix(r.Key, string(SpanDeletes)) {
			call := r.Key[:len(r.Key)-8] // the rest tells its pieces apart
			calls[call] = append(calls[call], all[i])
		} else {
			entries = append(entries, all[i])
		}
	}
	entries = withoutSettled(entries)
	for _, call := range slices.Sorted(maps.Keys(calls)) {
		entries = append(entries, joinPieces(calls[call])...)
	}
	slices.SortStableFunc(entries, func(a, b *seampb.AuditEntry) int { return cmp.Compare(a.Time, b.Time) })
	return &seampb.AuditTrailResponse{Entries: entries, Silent: silent, Unwritten: status.Convert(unwritten).Message()}, nil
}

func entriesIn(records system.Records) (entries []*seampb.AuditEntry, _ error) {
	for _, r := range records {
		e := new(seampb.AuditEntry)
		if err := e.UnmarshalVT(r.Value); err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}
