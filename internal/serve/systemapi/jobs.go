package systemapi

import (
	"context"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
)

// This is what the services that keep jobs in the system keyspace need of it.

// Puts says how the records should change. It is called again whenever another change has come first.
type Puts = func(*system.Copy) ([]*seampb.SystemUpdate_Put, error)

// Read returns the records under some prefixes, with every change that has been acknowledged.
func (s *Service) Read(ctx context.Context, prefixes ...string) (*system.Copy, error) {
	return s.ask(ctx, nil, prefixes...)
}

// Commit makes an administrator's change once for its nonce, together with its entry in the audit trail.
func (s *Service) Commit(ctx context.Context, nonce uint64, action, detail string, puts Puts) (*system.Copy, error) {
	return s.commit(ctx, change{nonce, action, detail, puts})
}

// Update changes jobs and pins, until puts sees that its change is there and returns none.
func (s *Service) Update(ctx context.Context, puts Puts) error {
	_, err := s.settle(ctx, func(c *system.Copy) (*seampb.SystemUpdate, error) {
		list, err := puts(c)
		if len(list) == 0 {
			return nil, err
		}
		return &seampb.SystemUpdate{Puts: list}, err
	}, system.PinsKey, system.BackupsKey, system.AuthorsKey, system.EarlierJobsKey, system.ArchiveFoldersKey)
	return err
}

// Poll renews the store's copy ahead of time.
func (s *Service) Poll(ctx context.Context) {
	if st, err := s.cfg.Store(); err == nil {
		s.poll(ctx, st)
	}
}
