// Package cursorapi answers the calls about cursors. Package system has their rules.
package cursorapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/serve/systemapi"
)

const (
	defaultTTL        = 48 * time.Hour
	maxName, maxBound = 128, 256
	// holderBytes is the share of a certificate that is not an admin's.
	holderBytes = system.MaxCursorBytes / 3
	// Each change rewrites the record of the pins, and whoever else changes that must try again. So a node makes few for each caller.
	changesPerSecond, changesAtOnce = 10, 100
	// A new cursor splits ranges, which only an admin may do at will.
	createEvery, createsAtOnce = 10 * time.Second, 60
	// A checkpoint may be so far ahead of the node's clock.
	ahead = 5 * time.Second
	// beginWithin bounds the wait for the ranges of a new cursor.
	beginWithin = 8 * time.Second
)

// Config is what a Service works with.
type Config struct {
	System  *systemapi.Service
	Cluster *client.Client
	// Store fails unless the store is running, and in a cluster.
	Store     func() (systemapi.Store, error)
	ClusterID func() string
	Version   func() version.Version
	// Kept returns how many bytes of history each cursor keeps on this node, and Free how many its disk has left.
	Kept   func() map[*seampb.Cursor]int64
	Free   func() int64
	Logger *slog.Logger
}

// Service takes calls whose contexts have a certs.Grant. It is safe for concurrent use.
type Service struct {
	seampb.UnimplementedCursorsServer
	cfg Config
	// paces has a *pace for the name of each certificate.
	paces sync.Map
	// used has the bits of BytesUsed.
	used atomic.Uint64
}

type pace struct{ changes, creates *rate.Limiter }

// New returns a service.
func New(cfg Config) *Service { return &Service{cfg: cfg} }

// Do answers one call.
func (s *Service) Do(ctx context.Context, req *seampb.CursorRequest) (*seampb.CursorResponse, error) {
	grant := certs.GrantIn(ctx)
	st, err := s.cfg.Store()
	if err = cmp.Or(err, grant.AwaitJudgment(ctx)); err != nil {
		return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
	} else if own := s.cfg.ClusterID(); own != req.Cluster {
		return nil, status.Errorf(codes.Unavailable, "the node is in cluster %s, not %.64s", own, req.Cluster)
	}
	own, _ := s.paces.LoadOrStore(grant.Name, &pace{rate.NewLimiter(changesPerSecond, changesAtOnce), rate.NewLimiter(rate.Every(createEvery), createsAtOnce)})
	c, asked := call{s, own.(*pace), st, grant, req.AsOf}, req.Cursor
	if req.Kind == seampb.CursorRequest_LIST {
		all, err := s.cfg.System.Read(ctx, system.PinsKey)
		if err != nil {
			return nil, err
		}
		return &seampb.CursorResponse{
			Cursors: slices.DeleteFunc(all.Cursors, func(cursor *seampb.Cursor) bool { return c.mayRead(cursor) != nil }), AsOf: s.logged(all).NextChange(),
		}, nil
	}
	do := map[seampb.CursorRequest_Kind]func(context.Context, *seampb.Cursor) (*seampb.Cursor, error){
		seampb.CursorRequest_GET: c.get, seampb.CursorRequest_CREATE: c.create, seampb.CursorRequest_ADVANCE: c.advance, seampb.CursorRequest_DROP: c.drop,
	}[req.Kind]
	if do == nil {
		return nil, status.Error(codes.InvalidArgument, "the call is of an unknown kind")
	} else if name := asked.GetName(); name == "" || len(name) > maxName || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) || r == unicode.ReplacementChar }) {
		return nil, status.Errorf(codes.InvalidArgument, "a cursor's name is 1 to %d bytes of printable text", maxName)
	}
	cursor, err := do(ctx, asked)
	if status.Code(err) == codes.PermissionDenied {
		grant.RefusedAction(func() string { return fmt.Sprintf("%s cursor %q", strings.ToLower(req.Kind.String()), asked.Name) })
	}
	if err != nil {
		return nil, status.Errorf(status.Code(err), "cursor %q: %s", asked.Name, status.Convert(err).Message())
	}
	return &seampb.CursorResponse{Cursors: []*seampb.Cursor{cursor}}, nil
}

type call struct {
	*Service
	*pace
	store systemapi.Store
	grant *certs.Grant
	asOf  int64
}

// logged returns the copy by which to change cursors at the cluster's version.
func (s *Service) logged(c *system.Copy) *system.Copy {
	if s.cfg.Version() < version.Five {
		return c
	}
	return c.WithCursorLog()
}

// since reports whether a change was made after the call began. An attempt that arrives late must not undo that.
func (c call) since(change int64) bool { return c.asOf != 0 && change >= c.asOf }

var errNoCursor = status.Error(codes.NotFound, "it may have been dropped, have expired, or have kept too much history")

func (c call) mayRead(cursor *seampb.Cursor) error {
	if cursor == nil {
		return errNoCursor
	} else if err := c.grant.Allows(cursor.Span(), false); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}

// mayChange keeps one reader from giving up the history that another needs.
func (c call) mayChange(cursor *seampb.Cursor) error {
	if err := c.mayRead(cursor); err != nil || cursor.By == c.grant.Name || c.grant.Role == certs.Admin {
		return err
	}
	return status.Errorf(codes.PermissionDenied, "it belongs to the certificate of %q, and only that or an admin's may change it", cursor.By)
}

func (c call) get(ctx context.Context, asked *seampb.Cursor) (*seampb.Cursor, error) {
	all, err := c.cfg.System.Read(ctx, system.PinsKey)
	if err != nil {
		return nil, err
	}
	cursor := all.Cursors.Named(asked.Name)
	return cursor, c.mayRead(cursor)
}

// update is System.Update at the caller's pace.
func (c call) update(ctx context.Context, puts systemapi.Puts) error {
	if c.changes.Wait(ctx) != nil {
		return status.Error(codes.Unavailable, "cursors are being changed too often; advance each only every few seconds")
	}
	return c.cfg.System.Update(ctx, func(now *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
		now = c.logged(now)
		if c.asOf != 0 && now.CursorLog == nil {
			return nil, status.Error(codes.Unavailable, "as_of needs cluster version 5")
		} else if c.asOf < 0 || c.asOf > now.NextChange() {
			return nil, status.Error(codes.InvalidArgument, "as_of is not from a list of this cluster's cursors")
		}
		return puts(now)
	})
}

// change makes a cursor what next says, given what it is, which may be nil. next is called until they are equal.
func (c call) change(ctx context.Context, name string, next func(old *seampb.Cursor, now *system.Copy) (*seampb.Cursor, error)) (cursor *seampb.Cursor, _ error) {
	err := c.update(ctx, func(now *system.Copy) (_ []*seampb.SystemUpdate_Put, err error) {
		old := now.Cursors.Named(name)
		cursor, err = next(old, now)
		if err != nil || cursor.EqualVT(old) {
			return nil, err
		}
		put, err := now.PutCursor(cursor)
		if errors.Is(err, system.ErrCollected) { // the call was held up
			return nil, status.Error(codes.Unavailable, err.Error())
		} else if err != nil {
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		}
		return []*seampb.SystemUpdate_Put{put}, nil
	})
	return cursor, err
}

func (c call) create(ctx context.Context, asked *seampb.Cursor) (*seampb.Cursor, error) {
	switch ttl := time.Duration(asked.Ttl); {
	case ttl != 0 && (ttl < time.Second || ttl > system.MaxCursorAge):
		return nil, status.Errorf(codes.InvalidArgument, "its ttl may be from 1s to %.0fh, not %v", system.MaxCursorAge.Hours(), ttl)
	case asked.Span().Empty() || max(len(asked.Start), len(asked.End)) > maxBound:
		return nil, status.Errorf(codes.InvalidArgument, "its span must have keys, and bounds of at most %d bytes", maxBound)
	case c.mayRead(asked) != nil:
		return nil, c.mayRead(asked)
	}
	begins, err := c.begin(ctx, asked)
	if err != nil {
		return nil, err
	}
	mayCreate := sync.OnceValue(func() bool { return c.grant.Role == certs.Admin || c.creates.Allow() })
	cursor, err := c.change(ctx, asked.Name, func(old *seampb.Cursor, now *system.Copy) (*seampb.Cursor, error) {
		if old == nil {
			if err := c.mayBeginAnew(asked.Name, now); err != nil {
				return nil, err
			}
			made := &seampb.Cursor{Name: asked.Name, Start: asked.Start, End: asked.End, Timestamp: begins, Created: begins, Ttl: cmp.Or(asked.Ttl, int64(defaultTTL)), By: c.grant.Name}
			made.Made, made.Changed = now.NextChange(), now.NextChange()
			own := slices.DeleteFunc(append(slices.Clone(now.Cursors), made), func(other *seampb.Cursor) bool { return other.By != made.By })
			if own.Bytes() > holderBytes && c.grant.Role != certs.Admin {
				return nil, status.Errorf(codes.FailedPrecondition, "the cursors of %q would take more than %d KiB: drop some", made.By, holderBytes>>10)
			} else if !mayCreate() {
				return nil, status.Errorf(codes.FailedPrecondition, "%q has made too many cursors lately, and may make one every %v", made.By, createEvery)
			}
			return made, nil
		} else if err := c.mayChange(old); err != nil {
			return nil, err
		} else if !bytes.Equal(old.Start, asked.Start) || !bytes.Equal(old.End, asked.End) {
			return nil, status.Error(codes.InvalidArgument, "it exists, and has other keys")
		}
		kept := old.CloneVT()
		if asked.Ttl != 0 && asked.Ttl != old.Ttl && !c.since(old.Changed) {
			kept.Ttl, kept.Changed = asked.Ttl, now.NextChange()
		}
		return kept, nil
	})
	if err != nil || cursor.Timestamp != begins {
		return cursor, err
	}
	c.cfg.System.Poll(ctx)
	now, sure := c.store.Time()
	if !sure {
		now = math.MaxInt64
	}
	if !sleep.For(ctx, system.AnnounceAfter(&seampb.Pin{Timestamp: begins}, now, c.store.Nodes())) {
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return cursor, nil
}

// mayBeginAnew returns why a name that has no cursor may not get one.
func (c call) mayBeginAnew(name string, now *system.Copy) error {
	switch ended := now.Ended(name); {
	case ended.GetLapsed() && c.asOf == 0: // a Go client of release 0.4, which could not drop it
		return c.mayChange(ended)
	case ended.GetLapsed():
		return cmp.Or(c.mayChange(ended), status.Error(codes.NotFound,
			"it has expired, has kept too much history, or is from before a restore, so its changes are gone: drop it, create it again, and begin with a new copy"))
	case c.since(ended.GetChanged()):
		return status.Error(codes.NotFound, "it has been dropped since this call began")
	case c.since(now.CursorLog.GetForgotten()):
		return status.Error(codes.NotFound, "so many have been dropped since this call began that it may be among them: repeat the call")
	}
	return nil
}

// begin returns a timestamp that follows every acknowledged write to a span, and that every later one follows.
func (c call) begin(ctx context.Context, asked *seampb.Cursor) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, beginWithin)
	defer cancel()
	var first client.ChangeBatch
	var err error
	for first, err = range c.cfg.Cluster.Watch(ctx, asked.Start, asked.End, client.WatchOptions{}) {
		break
	}
	if err != nil {
		return 0, status.Errorf(codes.Unavailable, "every range of its span must answer: %v", err)
	}
	return first.Checkpoint, nil
}

func (c call) advance(ctx context.Context, asked *seampb.Cursor) (*seampb.Cursor, error) {
	if now, _ := c.store.Time(); asked.Timestamp-int64(ahead) > now { // a clock that was wrong may have left the ranges ahead
		if covering, err := c.cfg.Cluster.CoveringTimestamp(ctx); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		} else if asked.Timestamp-int64(ahead) > covering {
			return nil, status.Errorf(codes.InvalidArgument, "%d is in the future", asked.Timestamp)
		}
	}
	reached := false
	return c.change(ctx, asked.Name, func(old *seampb.Cursor, _ *system.Copy) (*seampb.Cursor, error) {
		if err := c.mayChange(old); err != nil {
			return nil, err
		} else if old.Timestamp > asked.Timestamp && !reached {
			return nil, status.Errorf(codes.InvalidArgument, "it is at %d, and cannot go back to %d", old.Timestamp, asked.Timestamp)
		}
		moved := old.CloneVT()
		moved.Timestamp, reached = max(old.Timestamp, asked.Timestamp), true
		return moved, nil
	})
}

func (c call) drop(ctx context.Context, asked *seampb.Cursor) (*seampb.Cursor, error) {
	return asked, c.update(ctx, func(now *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
		old, ended := now.Cursors.Named(asked.Name), now.Ended(asked.Name)
		if ended.GetLapsed() && c.asOf != 0 {
			old = ended
		}
		switch {
		case c.asOf == 0 && (old == nil || old.Created != asked.Created):
			return nil, nil
		case c.since(old.GetMade()), old == nil && c.since(max(ended.GetChanged(), now.CursorLog.GetForgotten())):
			return nil, nil
		}
		if err := c.mayChange(old); err != nil {
			return nil, err
		}
		return []*seampb.SystemUpdate_Put{now.DropCursor(asked.Name)}, nil
	})
}
