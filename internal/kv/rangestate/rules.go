package rangestate

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/base/keys"
)

// assertMayBecome holds what one entry has done to the rules, whichever change it had.
func (s State) assertMayBecome(next State) {
	was, is := s.Range, next.Range
	sameMembers, widening := slices.EqualFunc(was.Members, is.Members, (*seampb.Member).EqualVT), keys.CompareEnds(is.End, was.End)
	invariant.Check(is.Id == was.Id && bytes.Equal(is.Start, was.Start), "a range gets another ID or start key (R6)")
	invariant.Check(is.NextReplica >= was.NextReplica, "a replica's ID could be used again (R6)")
	invariant.Check(is.Generation > was.Generation || is.Generation == was.Generation && sameMembers && widening == 0, "a descriptor changes, and its generation does not rise (R6)")
	invariant.Check(was.Joint() || is.Joint() || slices.Equal(was.Voters(), is.Voters()), "voters change with no joint configuration (R20)")
	invariant.Check(len(s.Splits) == 0 || sameMembers && (next.Frozen == nil || s.Frozen != nil), "a range with an open split changes its members, or freezes (R12)")
	invariant.Check(widening <= 0 || s.Merge != nil && !s.Merge.Aborted, "a range widens by a merge that is not open, or was aborted (R10)")
	invariant.Check(s.Frozen == nil || sameMembers && widening == 0, "a frozen range changes its members or its keys (R10)")
}
