package wire

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/seamkv/seam/api/seampb"
)

// Peers are trusted not to lie. These checks keep what no store would send, such
// as a message with a part missing, from crashing the one that gets it.

// maxNumber leaves room for any term, index or ID to count on.
const maxNumber = 1 << 62

// maxMembers is far more than a range has, and no more than a quorum.Set holds.
const maxMembers = 32

// WellFormed reports whether a store could have sent the message.
func (m *Message) WellFormed() bool {
	return (m.Range != 0 || m.Control.GetCustodyAnswer() != nil) && (m.Kind == Message_CONTROL) == (m.Control != nil) &&
		max(m.From, m.To, m.Term, m.Index) < maxNumber &&
		(len(m.Entries) == 0 || m.Index > 0 && m.EntriesTerm > 0 && m.LogTerm <= m.EntriesTerm && m.EntriesTerm <= m.Term) // a range's first entry is in no log
}

// WellFormed reports whether the header describes a range that could exist.
func (h *SnapshotHeader) WellFormed() bool {
	state, at := h.GetRangeState(), h.GetProgress()
	return wellFormedRange(state.GetRange()) && state.Incarnations != nil && at.GetIndex() > 0 && at.Term > 0 && max(h.Term, at.Index, at.Term) < maxNumber &&
		understood(state) && understood(at) &&
		(state.Frozen == nil || state.Frozen.wellFormed()) && (state.Merge == nil || state.Merge.Attempt != nil) &&
		!slices.ContainsFunc(state.Splits, func(s *OpenSplit) bool { return s.Right == nil || s.At == nil })
}

// WellFormed reports whether the change has one part, all that applying it needs, and
// nothing that this version does not know.
func (c *Change) WellFormed() bool {
	if c.onlyRecords() {
		return true
	}
	parts := 0
	c.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		if name := field.Name(); name != "generation" && (name != "convert" || c.Thaw == nil) && name != "parties" && name != "only_keys_differ" && name != "urgent" && name != "suspect" {
			parts++
		}
		return true
	})
	return parts == 1 && understood(c) &&
		(c.Restore == nil || c.Restore.Next != nil && c.Restore.Thresholds != nil) &&
		(c.Split == nil || c.Split.Right != 0) && (c.Commit == nil || c.Commit.Right != nil && c.Commit.Freeze.wellFormed())
}

// onlyRecords knows, without reflection, the change that a reboot brings to every range of its store.
func (c *Change) onlyRecords() bool {
	if c.Record == nil {
		return false
	}
	bare := Change{Generation: c.Generation, Record: new(Incarnations)}
	for _, m := range c.Record.Members {
		bare.Record.Members = append(bare.Record.Members, &Incarnations_Member{Replica: m.GetReplica(), Incarnation: m.GetIncarnation()})
	}
	return bare.SizeVT() == c.SizeVT()
}

// understood reports whether this version knows every field and every enum's value in a message.
func understood(m proto.Message) bool {
	return protorange.Range(m.ProtoReflect(), func(path protopath.Values) error {
		last := path.Index(-1)
		field := last.Step.FieldDescriptor()
		if last.Step.Kind() == protopath.UnknownAccessStep ||
			field != nil && field.Enum() != nil && !field.IsList() && field.Enum().Values().ByNumber(last.Value.Enum()) == nil {
			return errUnknown
		}
		return nil
	}) == nil
}

var errUnknown = errors.New("unknown")

func (f *Freeze) wellFormed() bool { return f.GetAttempt() != nil && f.At != nil }

func wellFormedRange(d *seampb.Descriptor) bool {
	if d == nil || d.Span().Empty() || d.NextReplica >= maxNumber || len(d.Members) > maxMembers {
		return false
	}
	for _, m := range d.Members {
		if m.Replica == 0 || m.Replica >= d.NextReplica || d.Replica(m.Replica) != m || d.OnStore(m.Store) != m ||
			m.Joining && (m.Learner || m.Leaving) || m.Reserve && (!m.Learner || m.Leaving) {
			return false
		}
	}
	return slices.ContainsFunc(d.Members, (*seampb.Member).VotedBefore) && slices.ContainsFunc(d.Members, (*seampb.Member).VotesAfter)
}
