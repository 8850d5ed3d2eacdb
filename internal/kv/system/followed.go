package system

// A restore gives a cluster another's settings and policies, and a standby goes on taking them. What its operator sets or ends
// prevails. An end leaves no value to show that, and nor does a value that both have, so a record says what is the cluster's own.

import (
	"slices"
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/wire"
)

// FollowedKey is that record. What reads it also needs StandbyKey.
const FollowedKey = "followed"

// Fields chooses some of what a policy says.
type Fields struct{ Replicas, LeaderZone, ExpireAfter bool }

// AllFields are those that the drop of a policy ends.
var AllFields = Fields{true, true, true}

// FieldsOf returns those that a policy has a value for.
func FieldsOf(p *seampb.Policy) Fields {
	return Fields{p.GetReplicas() != 0, p.GetLeaderZone() != "", p.GetExpireAfter() != 0}
}

// copy gives one policy those fields of another, which may be nil.
func (f Fields) copy(to, from *seampb.Policy) {
	if f.Replicas {
		to.Replicas = from.GetReplicas()
	}
	if f.LeaderZone {
		to.LeaderZone = from.GetLeaderZone()
	}
	if f.ExpireAfter {
		to.ExpireAfter = from.GetExpireAfter()
	}
}

// owned is what the record's policies say of a field that is the cluster's own.
var owned = &seampb.Policy{Replicas: 1, LeaderZone: "1", ExpireAfter: 1}

// set returns the policies after some fields of a span have been taken from another policy.
func (ps Policies) set(span keys.Span, fields Fields, from *seampb.Policy) Policies {
	return ps.Edit(span, func(p *seampb.Policy) { fields.copy(p, from) })
}

func (c *Copy) followed() (*seampb.Followed, error) {
	f := new(seampb.Followed)
	err := f.UnmarshalVT(c.Records.Get(FollowedKey))
	if c.Standby != nil {
		f.Follows = c.Standby.Closed()
	}
	return f, err
}

// OwnSettings returns the put which notes that an operator has set or reset some settings.
func (c *Copy) OwnSettings(changes []string) (*seampb.SystemUpdate_Put, error) {
	f, err := c.followed()
	if f.Follows {
		ownSettings(f, changes)
	}
	return c.Records.Replace(FollowedKey, wire.Encode(f)), err
}

func ownSettings(f *seampb.Followed, changes []string) {
	for _, change := range changes {
		f.OwnSettings = append(f.OwnSettings, nameIn(change))
	}
	slices.Sort(f.OwnSettings)
	f.OwnSettings = slices.Compact(f.OwnSettings)
}

func nameIn(assignment string) string {
	name, _, _ := strings.Cut(assignment, "=")
	return strings.TrimSpace(name)
}

// OwnPolicy returns the put which notes that an operator has changed some fields of a span's policies. A cluster that follows
// none notes only those that were set to nothing, for a restore that may come. It forgets the earlier ones if they do not fit.
func (c *Copy) OwnPolicy(span keys.Span, changed, toNothing Fields) (*seampb.SystemUpdate_Put, error) {
	f, err := c.followed()
	if err != nil {
		return nil, err
	}
	if f.Follows {
		f.OwnPolicies = Policies(f.OwnPolicies).set(span, changed, owned)
	} else {
		f.OwnPolicies = Policies(f.OwnPolicies).set(span, changed, nil).set(span, toNothing, owned)
	}
	switch fits := Policies(f.OwnPolicies).WellFormed(); {
	case !fits && f.Follows:
		return nil, ErrTooManyPolicies
	case !fits:
		f.OwnPolicies = Policies{}.set(span, toNothing, owned)
	}
	return c.Records.Replace(FollowedKey, wire.Encode(f)), nil
}

// Taken is what a cluster is to have, once it has taken another's settings and policies beneath its own.
type Taken struct {
	// Own has its own settings, and Others has those that it takes.
	Own, Others []string
	Policies    Policies
	// Followed goes with them.
	Followed *seampb.SystemUpdate_Put
}

// Import takes a backup's. With follows, the cluster is to be a standby.
func (c *Copy) Import(other *Copy, follows bool) (Taken, error) {
	f, err := c.followed()
	if err != nil {
		return Taken{}, err
	}
	taken := c.take(f, other)
	if !follows {
		taken.Followed.Value = nil
	}
	return taken, nil
}

// Follow takes those of a standby's round.
func (c *Copy) Follow(other *Copy) (Taken, error) {
	f, err := c.followed()
	if err != nil {
		return Taken{}, err
	}
	if !f.Follows { // release 0.4 has imported them, and noted nothing
		f.Settings, f.Policies = other.Settings, other.Policies
	}
	return c.take(f, other), nil
}

// take also counts as the cluster's own each value that it has not taken.
func (c *Copy) take(f *seampb.Followed, other *Copy) (t Taken) {
	ownSettings(f, slices.DeleteFunc(slices.Clone(c.Settings), func(s string) bool { return slices.Contains(f.Settings, s) }))
	isOwn := func(s string) bool { return slices.Contains(f.OwnSettings, nameIn(s)) }
	t.Own = slices.DeleteFunc(slices.Clone(c.Settings), func(s string) bool { return !isOwn(s) })
	t.Others = slices.DeleteFunc(slices.Clone(other.Settings), isOwn)

	untaken := c.Policies
	for _, theirs := range f.Policies {
		untaken = untaken.Edit(theirs.Span(), func(p *seampb.Policy) {
			Fields{p.Replicas == theirs.Replicas, p.LeaderZone == theirs.LeaderZone, p.ExpireAfter == theirs.ExpireAfter}.copy(p, nil)
		})
	}
	for _, p := range untaken {
		f.OwnPolicies = Policies(f.OwnPolicies).set(p.Span(), FieldsOf(p), owned)
	}
	t.Policies = other.Policies
	for _, own := range f.OwnPolicies {
		t.Policies = t.Policies.set(own.Span(), FieldsOf(own), nil)
		for _, p := range c.Policies.within(own.Span()) {
			t.Policies = t.Policies.set(own.Span().Intersect(p.Span()), FieldsOf(own), p)
		}
	}
	f.Follows, f.Settings, f.Policies = true, other.Settings, other.Policies
	t.Followed = c.Records.Replace(FollowedKey, wire.Encode(f))
	return t
}
