package raftgroup

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The first byte of an entry names its format. An entry with no bytes is Raft's own.
const (
	writesTag = 1
	changeTag = 2
)

// Entry is a log entry. It has a change, an encoded wire.Writes, or neither.
type Entry struct {
	rangestate.Position
	Change *wire.Change
	Writes []byte
}

func newEntry(e *raftpb.Entry, change *wire.Change) Entry {
	entry := Entry{Position: rangestate.Position{Index: e.GetIndex(), Term: e.GetTerm()}, Change: change}
	if change == nil && len(e.Data) > 0 {
		entry.Writes = e.Data[1:]
	}
	return entry
}

// ProposeWrites appends an entry, if the replica leads and Raft has room for it.
func (g *Group) ProposeWrites(writes *wire.Writes) (index uint64, ok bool) {
	return g.propose(wire.EncodeAfter(writesTag, writes))
}

// ProposeChange is ProposeWrites for a change. A change of members must be one that the
// applied state Allows.
func (g *Group) ProposeChange(c *wire.Change) (index uint64, ok bool) {
	data := wire.EncodeAfter(changeTag, c)
	if c.Members == nil {
		return g.propose(data)
	}
	conf := confChange(g.desc(), c.Members)
	if conf.Context = data; g.node.ProposeConfChange(conf) != nil {
		return 0, false
	}
	return g.noteProposed(), true
}

func (g *Group) propose(data []byte) (index uint64, ok bool) {
	if !g.Leads() || g.node.Propose(data) != nil {
		return 0, false
	}
	return g.noteProposed(), true
}

func (g *Group) noteProposed() uint64 {
	g.owner.Schedule()
	g.watchFollowers()
	g.leader.lastIndex++
	return g.leader.lastIndex
}

// confChange puts a change to a descriptor's members in Raft's terms.
func confChange(desc *seampb.Descriptor, c *wire.MemberChange) *raftpb.ConfChangeV2 {
	conf := &raftpb.ConfChangeV2{}
	add := func(kind raftpb.ConfChangeType, replica uint64) {
		if replica != 0 {
			conf.Changes = append(conf.Changes, &raftpb.ConfChangeSingle{Type: &kind, NodeId: &replica})
		}
	}
	switch member := desc.OnStore(c.Store).GetReplica(); c.Kind {
	case wire.MemberChange_ADD_LEARNER:
		add(raftpb.ConfChangeAddLearnerNode, desc.NextReplica)
	case wire.MemberChange_REMOVE_LEARNER:
		add(raftpb.ConfChangeRemoveNode, member)
	case wire.MemberChange_ENTER_JOINT:
		conf.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		add(raftpb.ConfChangeAddNode, member)
		add(raftpb.ConfChangeAddLearnerNode, desc.OnStore(c.Outgoing).GetReplica())
	}
	return conf
}

// ChangeIn returns the change in an entry, or nil if it holds none.
func ChangeIn(e *wire.Entry) (*wire.Change, error) {
	return decodeChange(raftpb.EntryType(e.Type), e.Data)
}

// decodeChange finds a change of members wrapped in Raft's own kind of entry, which Raft needs to see.
func decodeChange(kind raftpb.EntryType, data []byte) (*wire.Change, error) {
	wrapped := kind == raftpb.EntryConfChangeV2
	switch {
	case wrapped:
		var wrapper raftpb.ConfChangeV2
		if err := proto.Unmarshal(data, &wrapper); err != nil {
			return nil, err
		}
		data = wrapper.Context
	case kind != raftpb.EntryNormal:
		return nil, fmt.Errorf("unknown type of entry %d", kind)
	case len(data) == 0 || data[0] == writesTag:
		return nil, nil
	}
	if len(data) == 0 || data[0] != changeTag {
		return nil, errors.New("unknown format of entry")
	}
	change := &wire.Change{}
	if err := change.UnmarshalVT(data[1:]); err != nil {
		return nil, err
	}
	if !change.WellFormed() || wrapped != (change.Members != nil) {
		return nil, errors.New("a change that this version of Seam does not know")
	}
	return change, nil
}
