package etcdapi

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// agrees reports whether a decoder took some bytes, and fails unless etcd's own makes the same of them.
func agrees[M any, P interface {
	*M
	proto.Message
}](t *testing.T, data []byte, decode func([]byte, P) bool) bool {
	got, want := P(new(M)), P(new(M))
	if !decode(data, got) {
		return false
	}
	if err := proto.Unmarshal(data, want); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %v, want %v, %v", got, want, err)
	}
	return true
}

func usualCalls() []proto.Message {
	key := []byte("key")
	get := &pb.RangeRequest{Key: key, RangeEnd: key, Limit: 1, Revision: -2, SortOrder: 1, SortTarget: 2, Serializable: true, KeysOnly: true, CountOnly: true}
	put, remove := &pb.PutRequest{Key: key, Value: []byte("value"), PrevKv: true}, &pb.DeleteRangeRequest{Key: key, RangeEnd: key, PrevKv: true}
	return []proto.Message{get, put, remove, &pb.TxnRequest{
		Compare: []*pb.Compare{
			{Key: key, TargetUnion: &pb.Compare_Version{}},
			{Key: key, Result: pb.Compare_LESS, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: 3}},
			{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: 4}},
			{Key: key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte("old")}},
		},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: get}}, {Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: remove}}},
	}}
}

func takenBy(t *testing.T, data []byte) [4]bool {
	return [...]bool{agrees(t, data, decodeRange), agrees(t, data, decodePut), agrees(t, data, decodeDelete), agrees(t, data, decodeTxn)}
}

func TestUsualCallsAreDecodedInline(t *testing.T) {
	for i, call := range usualCalls() {
		data, _ := proto.Marshal(call)
		if !takenBy(t, data)[i] {
			t.Errorf("%v is left to its handler", call)
		}
		for end := range data {
			takenBy(t, data[:end])
		}
	}
	for i, call := range map[int]proto.Message{0: &pb.RangeRequest{MinModRevision: 1}, 1: &pb.PutRequest{Lease: 1}, 3: &pb.TxnRequest{Compare: []*pb.Compare{{RangeEnd: []byte("z")}}}} {
		if data, _ := proto.Marshal(call); takenBy(t, data)[i] {
			t.Errorf("a field of %v was passed over", call)
		}
	}
}

func FuzzInlineDecodersAgreeWithEtcds(f *testing.F) {
	for _, call := range usualCalls() {
		data, _ := proto.Marshal(call)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) { takenBy(t, data) })
}
