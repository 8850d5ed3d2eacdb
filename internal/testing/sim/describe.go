package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/wire"
)

// String describes a packet in words that a script can match, such as
//
//	A>B r2 MsgApp term=3 index=17 commit=17 [ 18:writes 19:freeze ]
//	A>B r1 snapshot OFFER id=5 r1 [-,m) g4 A,B,C index=20
func (p Packet) String() string {
	b, text := p.Batch, "heartbeat"
	switch {
	case len(b.Messages) > 0:
		text = describeMessage(b.Messages[0])
	case b.Transfer != nil:
		text = describeTransfer(b.Transfer)
	case b.ReadIndexRequest != nil:
		text = "readindex" + fields(b.ReadIndexRequest)
	case b.ReadIndexResponse != nil:
		text = "readindex-answer" + fields(b.ReadIndexResponse)
	case b.IdGrant != nil:
		text = "ids" + fields(b.IdGrant, "boot")
	}
	return p.From.c.Named(p.From.Name + ">" + p.To.Name + " " + text)
}

// raftNames are the names that readers of other Raft logs know.
var raftNames = map[wire.Message_Kind]string{
	wire.Message_APPEND: "MsgApp", wire.Message_APPEND_RESPONSE: "MsgAppResp",
	wire.Message_HEARTBEAT: "MsgHeartbeat", wire.Message_HEARTBEAT_RESPONSE: "MsgHeartbeatResp",
	wire.Message_PRE_VOTE: "MsgPreVote", wire.Message_PRE_VOTE_RESPONSE: "MsgPreVoteResp",
	wire.Message_VOTE: "MsgVote", wire.Message_VOTE_RESPONSE: "MsgVoteResp",
	wire.Message_TIMEOUT_NOW: "MsgTimeoutNow",
}

func describeMessage(m *wire.Message) string {
	text := fmt.Sprintf("r%d ", m.Range)
	if m.Kind == wire.Message_CONTROL {
		return text + "control" + fields(m.Control)
	}
	text += cmp.Or(raftNames[m.Kind], m.Kind.String())
	omit := []string{"kind", "range", "from", "to", "entries", "entries_term", "introduction", "to_incarnation", "commit_term", "number"}
	if m.CommitTerm != 0 { // between replicas with no leader, it is an aside
		return text + fields(m, append(omit, "commit")...) + fmt.Sprintf(" (commit=%d)", m.Commit)
	}
	text += fields(m, omit...)
	if len(m.Entries) == 0 {
		return text
	}
	text += " ["
	for i, e := range m.Entries {
		text += fmt.Sprintf(" %d: %s", m.Index+1+uint64(i), describeEntry(e))
	}
	return text + " ]"
}

func describeEntry(e []byte) string {
	switch change, err := raftgroup.ChangeIn(e); {
	case err != nil:
		return err.Error()
	case change != nil:
		return "change" + fields(change)
	case len(e) == 0:
		return "empty"
	}
	return "writes"
}

func describeTransfer(t *wire.Transfer) string {
	text := "snapshot " + t.Kind.String() + fields(t, "kind", "header", "chunk")
	if h := t.Header; h != nil {
		text += fmt.Sprintf(" %s index=%d", Describe(h.RangeState.GetRange()), h.Progress.GetIndex())
	}
	return text
}

// fields lists the fields of a message that are set, but for those named.
func fields(m proto.Message, omit ...string) string {
	var b strings.Builder
	r := m.ProtoReflect()
	all := r.Descriptor().Fields()
	for i := range all.Len() {
		f := all.Get(i)
		if !r.Has(f) || slices.Contains(omit, string(f.Name())) {
			continue
		}
		if !f.IsList() {
			b.WriteString(field(f, r.Get(f)))
			continue
		}
		for list, j := r.Get(f).List(), 0; j < list.Len(); j++ {
			b.WriteString(field(f, list.Get(j)))
		}
	}
	return b.String()
}

func field(f protoreflect.FieldDescriptor, v protoreflect.Value) string {
	switch f.Kind() {
	case protoreflect.MessageKind:
		if d, ok := v.Message().Interface().(*seampb.Descriptor); ok {
			return fmt.Sprintf(" %s (%s)", f.Name(), Describe(d))
		}
		return fmt.Sprintf(" %s {%s }", f.Name(), fields(v.Message().Interface()))
	case protoreflect.BoolKind:
		return " " + string(f.Name())
	case protoreflect.BytesKind:
		return fmt.Sprintf(" %s=%.24q", f.Name(), strings.TrimLeft(string(v.Bytes()), "0"))
	case protoreflect.EnumKind:
		return fmt.Sprintf(" %s=%s", f.Name(), f.Enum().Values().ByNumber(v.Enum()).Name())
	}
	return fmt.Sprintf(" %s=%v", f.Name(), v)
}

// Describe gives a descriptor as "r2 [g,m) g4 A,B,C,D?", where D is a learner, and would have "??" as a reserve. A member
// that is joining the voters has a "+", and one that is leaving them a "-".
// The stores are IDs until the text has been through Cluster.Named.
func Describe(d *seampb.Descriptor) string {
	var members []string
	for _, m := range d.GetMembers() {
		member := fmt.Sprint(m.Store)
		if m.Learner {
			member += "?"
		}
		if m.Reserve {
			member += "?"
		}
		if m.Joining {
			member += "+"
		}
		if m.Leaving {
			member += "-"
		}
		members = append(members, member)
	}
	return fmt.Sprintf("%s g%d %s", Bounds(d), d.GetGeneration(), strings.Join(members, ","))
}

// Bounds gives a descriptor as "r2 [g,m)".
func Bounds(d *seampb.Descriptor) string {
	return fmt.Sprintf("r%d [%s,%s)", d.GetId(), cmp.Or(string(d.GetStart()), "-"), cmp.Or(string(d.GetEnd()), "-"))
}
