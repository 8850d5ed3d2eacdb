package systemapi

import (
	"context"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
)

// SwapStandby replaces a standby's record if it is at the point of was, and returns it as it is then.
// With it, the cluster takes the other one's records, if there are any.
func (s *Service) SwapStandby(ctx context.Context, was, next *seampb.Standby, records system.Records) (*seampb.Standby, error) {
	other, entries, err := imported(records)
	if err != nil {
		return nil, err
	}
	c, err := s.settle(ctx, func(c *system.Copy) (*seampb.SystemUpdate, error) {
		put := c.SwapStandby(was, next)
		if put == nil {
			return nil, nil
		}
		update := &seampb.SystemUpdate{Puts: []*seampb.SystemUpdate_Put{put}}
		if !next.Closed() {
			update.Puts = append(update.Puts, c.Records.Replace(system.FollowedKey, nil))
		}
		if next.Through == was.GetThrough() {
			return update, nil
		}
		taken, err := c.Follow(other)
		if err != nil {
			return nil, err
		}
		puts, err := putTaken(c, taken)
		update.Puts, update.Trims = slices.Concat(append(puts, put), entries, s.inheritCursors(c, other)), trims
		return update, err
	}, system.StandbyKey, system.FollowedKey, system.SettingsKey, system.PoliciesKey, system.PinsKey)
	if err != nil {
		return nil, err
	}
	return c.Standby, nil
}
