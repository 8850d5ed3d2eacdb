package systemapi

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
	"unicode"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client/scan"
	"github.com/seamkv/seam/internal/kv/system"
)

const maxPinName = 128

var pinCodes = map[error]codes.Code{
	system.ErrPinExists: codes.AlreadyExists, system.ErrNoPin: codes.NotFound,
	system.ErrTooManyPins: codes.FailedPrecondition, system.ErrCollected: codes.OutOfRange,
}

func pinError(name string, err error) error {
	if err == nil {
		return nil
	}
	return status.Errorf(pinCodes[err], "pin %q: %v", name, err)
}

// CreatePin returns once every range can be read at the pin's timestamp.
func (s *Service) CreatePin(ctx context.Context, req *seampb.CreatePinRequest) (*seampb.Pin, error) {
	st, err := s.cfg.Store()
	if err != nil {
		return nil, err
	}
	pin, err := s.newPin(ctx, st, req)
	if err == nil {
		err = s.requireHistory(ctx)
	}
	if err != nil {
		return nil, err
	}
	detail := fmt.Sprintf("%q at %d for %v", pin.Name, pin.Timestamp, time.Duration(req.Ttl))
	c, err := s.commit(ctx, change{req.Nonce, "pin create", detail, func(c *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
		if c.Standby.Closed() {
			return nil, errNoHistory
		}
		put, err := c.AddPin(pin)
		return []*seampb.SystemUpdate_Put{put}, pinError(pin.Name, err)
	}})
	if err != nil {
		return nil, err
	}
	if pin = c.Pin(req.Name); pin == nil { // this is a repeat, and an earlier call chose the timestamp
		return nil, pinError(req.Name, system.ErrNoPin)
	}
	now, sure := st.Time()
	if !sure {
		now = math.MaxInt64
	}
	announced := time.Now().Add(system.AnnounceAfter(pin, now, st.Nodes()))
	if err := s.verify(ctx, pin, req); err != nil {
		_, _ = s.DropPin(ctx, &seampb.DropPinRequest{Nonce: ^req.Nonce, Name: pin.Name}) // or else it expires
		return nil, err
	}
	if !sleep.For(ctx, time.Until(announced)) {
		return nil, ctx.Err()
	}
	return pin, nil
}

func (s *Service) newPin(ctx context.Context, st Store, req *seampb.CreatePinRequest) (*seampb.Pin, error) {
	if err := checkPinName(req.Name); err != nil {
		return nil, err
	}
	if ttl := time.Duration(req.Ttl); ttl < time.Second || ttl > system.MaxPinAge {
		return nil, status.Errorf(codes.InvalidArgument, "a pin lasts from 1s to %.0fh, not %v", system.MaxPinAge.Hours(), ttl)
	}
	pin := &seampb.Pin{Name: req.Name, Timestamp: req.At, By: s.cfg.Actor(ctx).Name}
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	var covering int64
	if req.At == 0 {
		var err error
		if covering, err = s.cfg.Cluster.CoveringTimestamp(ctx); err != nil {
			return nil, notEveryRange(err)
		}
	}
	now, err := awaitTime(ctx, st)
	if err != nil {
		return nil, err
	}
	if pin.Created, pin.Expires = now, now+req.Ttl; req.At <= 0 {
		pin.Timestamp = seampb.Round(max(covering, now+req.At))
	}
	switch {
	case req.At > now+int64(system.PinDelay):
		return nil, status.Error(codes.InvalidArgument, "a pin cannot be in the future")
	case pin.Expires-pin.Timestamp > int64(system.MaxPinAge):
		return nil, status.Errorf(codes.InvalidArgument, "a pin must end within %.0fh of its timestamp", system.MaxPinAge.Hours())
	}
	return pin, nil
}

var errNoHistory = status.Error(codes.FailedPrecondition, "the cluster is a standby, or is being restored, and has no history to pin until that has ended")

// requireHistory fails while a restore loads. It ends that for the first range once it has for all.
func (s *Service) requireHistory(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	first, err := s.cfg.Cluster.AskLeader(ctx, &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE}})
	if err != nil {
		return status.Errorf(codes.Unavailable, "the first range, which holds the pins, does not answer: %v", err)
	} else if phase := first.Restore.Phase(); phase.Closed() && phase < seampb.Restoration_REVIEW {
		return errNoHistory
	}
	return nil
}

func checkPinName(name string) error {
	if name == "" || len(name) > maxPinName || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) || r == unicode.ReplacementChar }) {
		return status.Errorf(codes.InvalidArgument, "a pin's name is 1 to %d bytes of printable text", maxPinName)
	}
	return nil
}

// verify reads every range at a new pin. That keeps later writes out of a pin of the present. It also finds history
// that went without the horizon, before an upgrade or a restore. A range that is down does not stop a pin of the past.
func (s *Service) verify(ctx context.Context, pin *seampb.Pin, req *seampb.CreatePinRequest) error {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	switch err := s.cfg.Cluster.ReadBounds(ctx, pin.Timestamp); {
	case errors.Is(err, scan.ErrTooOld):
		return pinError(pin.Name, system.ErrCollected)
	case err != nil && req.At == 0:
		return notEveryRange(err)
	}
	return nil
}

func notEveryRange(err error) error {
	return status.Errorf(codes.FailedPrecondition, "to pin the present every range must answer, but --at can pin the past: %v", err)
}

// ListPins returns the pins, oldest first.
func (s *Service) ListPins(ctx context.Context, _ *seampb.ListPinsRequest) (*seampb.Pins, error) {
	return pinsIn(s.ask(ctx, nil, system.PinsKey))
}

// DropPin returns the pins that are left.
func (s *Service) DropPin(ctx context.Context, req *seampb.DropPinRequest) (*seampb.Pins, error) {
	if err := checkPinName(req.Name); err != nil {
		return nil, err
	}
	return pinsIn(s.commit(ctx, change{req.Nonce, "pin drop", fmt.Sprintf("%q", req.Name), func(c *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
		put, err := c.DropPin(req.Name)
		return []*seampb.SystemUpdate_Put{put}, pinError(req.Name, err)
	}}))
}

func pinsIn(c *system.Copy, err error) (*seampb.Pins, error) {
	if err != nil {
		return nil, err
	}
	return &seampb.Pins{Pins: c.Pins, Horizon: c.Horizon}, nil
}
