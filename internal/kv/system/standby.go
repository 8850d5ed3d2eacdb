package system

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// StandbyKey is polled for too.
	StandbyKey = "standby"
	// FollowedKey has a SystemStatus with the settings and policies that a standby last took from its backup.
	FollowedKey = "followed"
)

// SwapStandby returns the put that replaces the record, or nil if there is no need or it has left the point of was.
func (c *Copy) SwapStandby(was, next *seampb.Standby) *seampb.SystemUpdate_Put {
	if next == nil || !c.Standby.At(was) || c.Standby.EqualVT(next) {
		return nil
	}
	return c.Records.Replace(StandbyKey, wire.Encode(next))
}

// Own returns the settings and policies that a standby has been given itself, and the put which notes that it now follows others.
func (c *Copy) Own(next *Copy) (settings []string, policies Policies, _ *seampb.SystemUpdate_Put, _ error) {
	var followed seampb.SystemStatus
	if err := followed.UnmarshalVT(c.Records.Get(FollowedKey)); err != nil {
		return nil, nil, nil, err
	}
	settings = slices.DeleteFunc(slices.Clone(c.Settings), func(s string) bool { return slices.Contains(followed.Settings, s) })
	policies = c.Policies
	for _, theirs := range followed.Policies {
		policies = policies.Edit(theirs.Span(), func(p *seampb.Policy) {
			p.Replicas, p.LeaderZone, p.ExpireAfter = unless(p.Replicas, theirs.Replicas), unless(p.LeaderZone, theirs.LeaderZone), unless(p.ExpireAfter, theirs.ExpireAfter)
		})
	}
	return settings, policies, c.Records.Replace(FollowedKey, wire.Encode(&seampb.SystemStatus{Settings: next.Settings, Policies: next.Policies})), nil
}

func unless[T comparable](own, theirs T) (none T) {
	if own == theirs {
		return none
	}
	return own
}
