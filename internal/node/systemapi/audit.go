package systemapi

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A Trail is the prefix of one kind of entries. Each has its own room, so that a flood of one kind pushes out no other.
type Trail string

// The trails.
const (
	Admin       Trail = "audit/admin/"
	RangeOps    Trail = "audit/range/"
	SpanDeletes Trail = "audit/delete/"
)

var trims = []*seampb.SystemUpdate_Trim{
	{Prefix: string(Admin), MaxBytes: 48 << 10}, {Prefix: string(RangeOps), MaxBytes: 16 << 10}, {Prefix: string(SpanDeletes), MaxBytes: 128 << 10},
}

const (
	maxDetail = 400
	// maxUnwritten bounds the bytes of each trail's entries that a node holds.
	maxUnwritten = 32 << 10
	// Each write saves the whole keyspace. So after a burst a node writes once in flushEvery, or so that
	// the cluster makes flushesPerSecond.
	flushBurst, flushEvery, flushesPerSecond = 8, 5 * time.Second, 5
	// Anyone who may write can delete spans, and must not fill the disk with lines about that.
	deletesLoggedPerSecond, deletesLoggedAtOnce = 10, 1000
)

// unwritten is the entries that are yet to be written.
type unwritten struct {
	mu      sync.Mutex
	byTrail map[Trail]system.Records
	// unlogged are span deletes that are yet to be in the node's log.
	unlogged []*seampb.AuditEntry
	added    chan struct{}
	dropped  atomic.Uint64
}

func (s *Service) entry(by *seampb.Actor, action, detail string) *seampb.AuditEntry {
	if len(detail) > maxDetail {
		detail = detail[:maxDetail] + "..."
	}
	e := &seampb.AuditEntry{Time: time.Now().UnixNano(), By: by.Name, From: by.Addr, Node: s.cfg.Addr, Action: action, Detail: strings.ToValidUTF8(detail, "?")}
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

// Audit prepares an entry. The function that it returns has that written soon, and never waits.
// Entries of one minute that agree in all but the port are one, on whichever nodes they are made.
func (s *Service) Audit(trail Trail, id uint64, by *seampb.Actor, action, detail string) (record func()) {
	e := s.entry(by, action, detail)
	e.By, e.From = strings.Clone(e.By), strings.Clone(e.From) // they may be part of a request's buffer
	group := string(trail)
	if trail == SpanDeletes { // so that a caller who archives all day pushes out only its own
		host, _, _ := net.SplitHostPort(e.From)
		group += fmt.Sprintf("%08x/", uint32(xxhash.Sum64String(e.By+"\n"+host)))
	}
	key := fmt.Sprintf("%s%016x", group, xxhash.Sum64(fmt.Appendln(nil, id, e.Time/int64(time.Minute), e.By, action, detail)))
	return func() {
		u := &s.unwritten
		u.mu.Lock()
		defer u.mu.Unlock()
		held := u.byTrail[trail]
		if held.Get(key) != nil {
			return
		}
		if trail == SpanDeletes && len(u.unlogged) < deletesLoggedAtOnce {
			u.unlogged = append(u.unlogged, e)
		}
		if held.Bytes() < maxUnwritten {
			u.byTrail[trail] = append(held, &seampb.SystemRecord{Key: key, Value: wire.Encode(e)})
		} else {
			u.dropped.Add(1)
		}
		select {
		case u.added <- struct{}{}:
		default:
		}
	}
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
			unlogged := u.unlogged
			u.unlogged = nil
			u.mu.Unlock()
			for _, e := range unlogged {
				if lines.Allow() {
					s.log("span delete", e)
				}
			}
			if st, err := s.cfg.Store(); err == nil {
				flushes.SetLimit(min(rate.Every(flushEvery), flushesPerSecond/rate.Limit(st.Nodes())))
				written = flushes.Allow() && s.Flush(ctx) == nil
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
		u.mu.Lock()
		held := u.byTrail[Trail(t.Prefix)]
		u.mu.Unlock()
		if len(held) == 0 {
			continue
		}
		update := &seampb.SystemUpdate{Trims: trims}
		for _, r := range held {
			update.Puts = append(update.Puts, &seampb.SystemUpdate_Put{Key: r.Key, Value: r.Value, IfAbsent: true})
		}
		if _, err := s.ask(ctx, update); err != nil {
			return err
		}
		u.mu.Lock()
		u.byTrail[Trail(t.Prefix)] = slices.Clone(u.byTrail[Trail(t.Prefix)][len(held):])
		u.mu.Unlock()
	}
	return nil
}

// AuditTrail returns the entries of all the trails, oldest first.
func (s *Service) AuditTrail(ctx context.Context, _ *seampb.AuditTrailRequest) (*seampb.AuditTrailResponse, error) {
	if err := s.Flush(ctx); err != nil {
		return nil, err
	}
	c, err := s.ask(ctx, nil, string(Admin), string(RangeOps), string(SpanDeletes))
	if err != nil {
		return nil, err
	}
	entries, err := entriesIn(c.Records)
	slices.SortStableFunc(entries, func(a, b *seampb.AuditEntry) int { return cmp.Compare(a.Time, b.Time) })
	return &seampb.AuditTrailResponse{Entries: entries}, err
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
