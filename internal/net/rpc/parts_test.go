package rpc

import (
	"cmp"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestMessageInPartsComesWholeOrNotAtAll(t *testing.T) {
	for size, want := range map[int]codes.Code{2 * len(large): codes.OK, 2*len(large) + 1: codes.Internal, 2*len(large) - 1: codes.Internal} {
		f, desc := newFixture(t), grpc.StreamDesc{StreamName: "Parts", ServerStreams: true}
		desc.Handler = func(_ any, s grpc.ServerStream) error {
			return SendInParts(s.Context(), size, func(send func(any) error) error { return cmp.Or(send(large), send(large)) })
		}
		f.RegisterService(&grpc.ServiceDesc{ServiceName: "u", Streams: []grpc.StreamDesc{desc}}, nil)
		var got []byte
		err := must(f.client().NewStream(t.Context(), &desc, "/u/Parts")).RecvMsg(&got)
		if status.Code(err) != want || err == nil && len(got) != size {
			t.Errorf("of %d bytes came %d, and %v", size, len(got), err)
		}
	}
}
