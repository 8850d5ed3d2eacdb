package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/wire"
)

// ErrCorrupt means that a store's records or logs contradict each other.
var ErrCorrupt = errors.New("replica state is corrupt")

// ErrUndecodable means that one of a replica's records cannot be decoded.
var ErrUndecodable = errors.New("senseless record")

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

// decodeWrites returns the writes of an entry that holds no change, until it is next called.
func (r *Replica) decodeWrites(data []byte) (*wire.Writes, error) {
	writes, err := r.host.Scratch().decoder.Decode(data[1:])
	if err != nil {
		return nil, err
	}
	for _, w := range writes.Writes {
		if invalid := eval.ValidateWrite(w); invalid != nil {
			return nil, errors.New(invalid.Message)
		}
	}
	return writes, nil
}

// loggedChange is a change that is in the log and not yet applied.
type loggedChange struct {
	index uint64
	*wire.Change
}

// noteAppended keeps r.changes in step with the log, whose tail entries replace.
func (r *Replica) noteAppended(entries []*raftpb.Entry) {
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
			r.halt(e.GetIndex(), err)
		} else if change != nil {
			r.changes = append(r.changes, loggedChange{e.GetIndex(), change})
		}
	}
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
