package systemapi

// A store that has held data serves the past while it is cut off. So a restore into its cluster must reach it first (R39).

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
)

// mark makes a record exist.
func (s *Service) mark(ctx context.Context, key string) error {
	_, err := s.settle(ctx, func(c *system.Copy) (*seampb.SystemUpdate, error) {
		if c.Records.Get(key) != nil {
			return nil, nil
		}
		puts := []*seampb.SystemUpdate_Put{c.Records.Replace(key, []byte{1})}
		if key == system.RestoredKey { // the history that a pin or a cursor has kept so far is gone
			puts = append(puts, c.DropHistory())
		}
		return &seampb.SystemUpdate{Puts: puts}, nil
	}, key, system.PinsKey)
	return err
}

// noteUse comes before a poll, without which the store collects no history. It does not slow polls that fail.
func (s *Service) noteUse(ctx context.Context, st Store) {
	if !s.useNoted && st.Used() && !s.PollFailed() {
		ctx, cancel := context.WithTimeout(ctx, pollWithin)
		defer cancel()
		s.useNoted = s.mark(ctx, system.UsedKey) == nil
	}
}

// Used reports whether this store holds or held data, or any has said that it did.
func (s *Service) Used(ctx context.Context) (bool, error) {
	if st, err := s.cfg.Store(); err == nil && st.Used() {
		return true, nil
	}
	c, err := s.ask(ctx, nil, system.UsedKey)
	return err == nil && c.Records.Get(system.UsedKey) != nil, err
}

// HearOfRestore returns once the store has saved that every range has been cleared.
func (s *Service) HearOfRestore(ctx context.Context) error {
	st, err := s.cfg.Store()
	if err != nil || st.System().Restored {
		return err
	} else if err := s.mark(ctx, system.RestoredKey); err != nil {
		return err
	}
	if s.poll(ctx, st); !st.System().Restored {
		return status.Error(codes.Unavailable, "it cannot read the first range")
	}
	return nil
}
