package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/wire"
)

// ErrCorrupt means that a store's records or logs contradict each other.
var ErrCorrupt = errors.New("replica state is corrupt")

// ErrSenseless means that something replicated cannot be decoded or applied.
var ErrSenseless = errors.New("senseless entry or record")

// The first byte of an entry names its format. An entry with no bytes is Raft's own.
const (
	writesTag = 1
	changeTag = 2
)

type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func encode(prefix int, m encodable) []byte {
	data := make([]byte, prefix+m.SizeVT())
	if _, err := m.MarshalToSizedBufferVT(data[prefix:]); err != nil {
		panic(err) // generated code has no way to fail
	}
	return data
}

func encodeEntry(tag byte, m encodable) []byte {
	data := encode(1, m)
	data[0] = tag
	return data
}

// DecodeChange returns the change in an entry, or nil if it holds none. A change
// of members is wrapped in Raft's own kind of entry, which Raft needs to see.
func DecodeChange(kind raftpb.EntryType, data []byte) (*wire.Change, error) {
	if kind == raftpb.EntryConfChangeV2 {
		var wrapper raftpb.ConfChangeV2
		if err := proto.Unmarshal(data, &wrapper); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrSenseless, err)
		}
		data = wrapper.Context
	}
	if len(data) == 0 || data[0] == writesTag {
		return nil, nil
	}
	change := &wire.Change{}
	if data[0] != changeTag || change.UnmarshalVT(data[1:]) != nil || !change.WellFormed() {
		return nil, fmt.Errorf("%w: undecodable log entry", ErrSenseless)
	}
	return change, nil
}

// loggedChange is a change that is in the log and not yet applied.
type loggedChange struct {
	index uint64
	*wire.Change
}

// noteAppended keeps r.changes in step with the log, whose tail entries replace.
func (r *Replica) noteAppended(entries []*raftpb.Entry) error {
	first := entries[0].GetIndex()
	isRecord := func(c loggedChange) bool { return c.index >= first && c.Record != nil }
	replaced := slices.ContainsFunc(r.changes, isRecord)
	defer func() {
		if replaced || slices.ContainsFunc(r.changes, isRecord) {
			r.config = nil
		}
	}()
	r.changes = slices.DeleteFunc(r.changes, func(c loggedChange) bool { return c.index >= first })
	for _, e := range entries {
		change, err := DecodeChange(e.GetType(), e.Data)
		if err != nil {
			return err
		}
		if change != nil {
			r.changes = append(r.changes, loggedChange{e.GetIndex(), change})
		}
	}
	return nil
}

// holds reports whether the log has the entry, or has applied past it.
func (r *Replica) holds(at *wire.Position) bool {
	term, err := r.log.Term(at.Index)
	return at.Index <= r.meta.Commit || err == nil && term == at.Term
}

func (r *Replica) lastEntry() *wire.Position {
	last := r.log.LastIndex()
	term, err := r.log.Term(last)
	r.assert(err == nil, "the log's last entry has no term")
	return &wire.Position{Index: last, Term: term}
}
