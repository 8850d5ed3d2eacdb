package directory

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/seamkv/seam/api/seampb"
)

func fullRoute(start, end []byte) *seampb.Route {
	return &seampb.Route{Leader: 1, Term: 2, Range: &seampb.Descriptor{
		Id: 3, Start: start, End: end, Generation: 4, NextReplica: 5, ChangeIndex: 6, ChangeTerm: 7, Heading: []uint64{8}, Unheard: 9,
		Replicas: 5, LeaderZone: "z", Cluster: "c", Members: []*seampb.Member{{Store: 1, Replica: 1}, {Store: 2, Replica: 2, Learner: true}},
	}}
}

func TestPackedRouteSaysTheSame(t *testing.T) {
	table, sample := New(), fullRoute([]byte("a"), []byte("b"))
	for _, m := range []protoreflect.Message{sample.ProtoReflect(), sample.Range.ProtoReflect()} {
		for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
			if !m.Has(fields.Get(i)) {
				t.Errorf("the sample lacks %s, so Pack may too", fields.Get(i).FullName())
			}
		}
	}
	for _, startLen := range []int{0, 1, 32, 64, 65} {
		for _, endLen := range []int{0, 1, 32, 33, 200} {
			route := fullRoute(bytes.Repeat([]byte("a"), startLen), bytes.Repeat([]byte("b"), endLen))
			route.Range.Members[1].Learner = endLen%2 == 0
			got := table.Pack(route)
			if _ = append(got.Range.Start, 'x'); got == route || !proto.Equal(got, route) {
				t.Errorf("%v was packed as %v", route, got)
			}
		}
	}
}

func TestPackKeepsALaterReleasesFields(t *testing.T) {
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	for part := range 3 {
		table, route := New(), fullRoute([]byte("a"), []byte("b"))
		table.Pack(route.CloneVT())
		[]proto.Message{route, route.Range, route.Range.Members[0]}[part].ProtoReflect().SetUnknown(unknown)
		if got := table.Pack(route); !proto.Equal(got, route) {
			t.Errorf("%v was packed as %v", route, got)
		}
	}
}
