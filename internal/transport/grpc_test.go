//go:build unix

package transport

import (
	"encoding/binary"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
)

// A link over a gRPC stream, to compare with plain frames: the same queue and
// writer, with each backlog sent as one message and no encoding on top.

// The default pool has no size between 32 KiB and 1 MiB, and clears whole buffers.
var finePool, _ = mem.NewBinaryTieredBufferPool(8, 10, 12, 13, 14, 15, 16, 17, 18, 19, 20)

type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }
func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.Copy(v.([]byte), finePool)}, nil
}
func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	buf := data.MaterializeToBuffer(finePool)
	defer buf.Free()
	v.(func([]byte))(buf.ReadOnlyData())
	return nil
}

func grpcLink(b *testing.B, from, to *Endpoint, receive func(uint64, []byte) error) func(Message) {
	const window = 16 << 20
	server := grpc.NewServer(grpc.ForceServerCodecV2(rawCodec{}), grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			split := func(frames []byte) {
				for len(frames) > 0 {
					end := headerSize + binary.BigEndian.Uint32(frames)
					receive(from.store, frames[headerSize:end])
					frames = frames[end:]
				}
			}
			for stream.RecvMsg(split) == nil {
			}
			return nil
		}))
	go server.Serve(to.port.Clients())
	b.Cleanup(server.Stop)
	conn, err := grpc.NewClient(to.Addr(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window))
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { conn.Close() })
	stream, err := conn.NewStream(b.Context(), &grpc.StreamDesc{ClientStreams: true}, "/peer/link", grpc.ForceCodecV2(rawCodec{}))
	if err != nil {
		b.Fatal(err)
	}
	l := &link{Links: &Links{e: from}, wake: make(chan struct{}, 1), running: true}
	go func() {
		var buf []byte
		for range l.wake {
			if buf = l.take(buf); len(buf) > 0 && stream.SendMsg(buf) != nil {
				return
			}
		}
	}()
	return l.enqueue
}
