package system

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A policy says how many replicas the ranges of a span have, where they are led from, and when their keys expire. A range's leader
// copies the first two into its descriptor, by which all else goes (R20).

// PoliciesKey is their record, which every node polls for.
const PoliciesKey = "policies"

// MaxPolicyBytes keeps the record small, since every poll brings it.
const MaxPolicyBytes = 16 << 10

// MaxExpiries bounds the policies that have an expiry, and so the record of their marks.
const MaxExpiries = 64

// The reasons for which policies are not set or dropped.
var (
	ErrNoPolicy        = errors.New("no policy has any key of that span")
	ErrTooManyPolicies = fmt.Errorf("the policies would take more than %d KiB: drop some, or give them shorter bounds", MaxPolicyBytes>>10)
	ErrTooManyExpiries = fmt.Errorf("keys can expire in %d spans at most, and neighbors count as one only once both have had their expiry for its whole time", MaxExpiries)
)

// Policies are in key order, and do not overlap. They are never modified.
type Policies []*seampb.Policy

// within returns those that have a key of a span.
func (ps Policies) within(span keys.Span) Policies {
	ps = ps[sort.Search(len(ps), func(i int) bool { return keys.Before(span.Start, ps[i].End) }):]
	return ps[:sort.Search(len(ps), func(i int) bool { return !keys.Before(ps[i].Start, span.End) })]
}

// Cuts returns the keys inside a span at which a range must begin.
func (ps Policies) Cuts(span keys.Span) (cuts [][]byte) {
	for _, p := range ps.within(span) {
		for _, bound := range [...][]byte{p.Start, p.End} {
			if span.Contains(bound) && !bytes.Equal(bound, span.Start) && len(bound) > 0 {
				cuts = append(cuts, bound)
			}
		}
	}
	return slices.CompactFunc(cuts, bytes.Equal)
}

// CutAt reports whether a range must begin at a key.
func (ps Policies) CutAt(key []byte) bool {
	return len(key) > 0 && slices.ContainsFunc(ps, func(p *seampb.Policy) bool { return bytes.Equal(p.Start, key) || bytes.Equal(p.End, key) })
}

// For returns the policy of the range that holds a span, as its descriptor should have it. usual is the cluster's number of replicas.
// A range that is yet to be cut gets the most that any of its keys should have. The first gets the most that any range
// does, since it holds the system records and hands out range IDs.
func (ps Policies) For(span keys.Span, usual int) *seampb.Policy {
	policy, own := new(seampb.Policy), ps.within(span)
	if len(own) == 1 && own[0].Span().Covers(span) {
		policy.LeaderZone = own[0].LeaderZone
		if own[0].Replicas != 0 && len(span.Start) > 0 {
			usual = 0
		}
	}
	if len(span.Start) == 0 {
		own = ps
	}
	if usual == placement.MostReplicas || slices.ContainsFunc(own, func(p *seampb.Policy) bool { return p.Replicas == placement.MostReplicas }) {
		policy.Replicas = placement.MostReplicas
	}
	return policy
}

// Edit returns the policies after a change to every key of a span, whether or not it had one. Keys
// whose policy then says nothing have none, and neighbors that say the same are joined.
func (ps Policies) Edit(span keys.Span, change func(*seampb.Policy)) (edited Policies) {
	starts := [][]byte{nil, span.Start, span.End}
	for _, p := range ps {
		starts = append(starts, p.Start, p.End)
	}
	slices.SortFunc(starts, bytes.Compare)
	starts = append(slices.CompactFunc(starts, bytes.Equal), nil) // the last is the end of the keyspace
	for i, start := range starts[:len(starts)-1] {
		piece := &seampb.Policy{Start: start, End: starts[i+1]}
		for _, old := range ps.within(piece.Span()) {
			piece.Replicas, piece.LeaderZone, piece.ExpireAfter = old.Replicas, old.LeaderZone, old.ExpireAfter
		}
		if span.Contains(start) {
			change(piece)
		}
		switch last := len(edited) - 1; {
		case sayTheSame(piece, nil):
		case last >= 0 && bytes.Equal(edited[last].End, start) && sayTheSame(edited[last], piece):
			edited[last].End = piece.End
		default:
			edited = append(edited, piece)
		}
	}
	return edited
}

func sayTheSame(a, b *seampb.Policy) bool {
	return a.GetReplicas() == b.GetReplicas() && a.GetLeaderZone() == b.GetLeaderZone() && a.GetExpireAfter() == b.GetExpireAfter()
}

// Clear is the change that takes keys out of every policy.
func Clear(p *seampb.Policy) { p.Replicas, p.LeaderZone, p.ExpireAfter = 0, "", 0 }

func (ps Policies) expiring() Policies {
	return slices.DeleteFunc(slices.Clone(ps), func(p *seampb.Policy) bool { return p.ExpireAfter <= 0 })
}

// At returns the policy of a key, or nil.
func (ps Policies) At(key []byte) *seampb.Policy {
	if own := ps.within(keys.Only(key)); len(own) > 0 {
		return own[0]
	}
	return nil
}

// Without returns the policies less a span.
func (ps Policies) Without(span keys.Span) (Policies, error) {
	if len(ps.within(span)) == 0 {
		return nil, ErrNoPolicy
	}
	return ps.Edit(span, Clear), nil
}

// SetPolicies returns the put that replaces all the policies.
func (c *Copy) SetPolicies(ps Policies) (*seampb.SystemUpdate_Put, error) {
	next := new(seampb.Policies)
	if err := next.UnmarshalVT(c.Records.Get(PoliciesKey)); err != nil {
		return nil, err
	}
	next.Policies = nil
	for _, p := range ps {
		next.Policies = append(next.Policies, c.byAge(p, &next.LastExpiryId)...)
	}
	record := wire.Encode(next)
	if len(record) > MaxPolicyBytes {
		return nil, ErrTooManyPolicies
	} else if len(Policies(next.Policies).expiring()) > MaxExpiries {
		return nil, ErrTooManyExpiries
	}
	return c.Records.Replace(PoliciesKey, record), nil
}

// byAge divides a policy where its keys differ in how long they have had their expiry, and gives each part its ID (R72).
// Keys keep their ID, and so their ages, if they had an expiry that was no longer. Parts that have both aged in full are joined under the later ID.
func (c *Copy) byAge(p *seampb.Policy, lastID *uint64) (parts Policies) {
	add := func(span keys.Span, id uint64) {
		part := p.CloneVT()
		part.Start, part.End, part.ExpiryId = span.Start, span.End, id
		if last := len(parts) - 1; last >= 0 && (parts[last].ExpiryId == id || c.hasAged(parts[last]) && c.hasAged(part)) {
			parts[last].End, parts[last].ExpiryId = part.End, max(parts[last].ExpiryId, id)
		} else {
			parts = append(parts, part)
		}
	}
	addNew := func(span keys.Span) {
		*lastID++
		add(span, *lastID)
	}
	rest, kept := p.Span(), c.Policies.within(p.Span()).expiring()
	if p.ExpireAfter == 0 {
		add(rest, 0)
		return parts
	} else if c.Standby.Closed() && !(len(kept) == 1 && kept[0].Span().Covers(rest)) { // it has no marks, so its parts would never be joined
		kept = nil
	}
	for _, old := range kept {
		if old.ExpireAfter > p.ExpireAfter {
			continue
		}
		span := old.Span().Intersect(rest)
		if !bytes.Equal(span.Start, rest.Start) {
			addNew(keys.Span{Start: rest.Start, End: span.Start})
		}
		if add(span, old.ExpiryId); bytes.Equal(span.End, rest.End) {
			return parts
		}
		rest.Start = span.End
	}
	addNew(rest)
	return parts
}

// Joined returns them as their users have set them, and not divided by age.
func (ps Policies) Joined() Policies { return ps.Edit(keys.Span{}, func(*seampb.Policy) {}) }

// WellFormed reports whether policies from outside are as Edit and SetPolicies leave them.
func (ps Policies) WellFormed() bool {
	for i, p := range ps {
		if p.Span().Empty() || p.ExpireAfter < 0 || max(len(p.Start), len(p.End)) > keys.MaxKeySize || i > 0 && keys.Before(p.Start, ps[i-1].End) {
			return false
		}
	}
	return (&seampb.Policies{Policies: ps}).SizeVT() <= MaxPolicyBytes
}
