package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/socket"
)

const (
	maxResponseBytes = 256 << 20
	// A fixed window also spares both ends gRPC's bandwidth probes.
	windowBytes = 8 << 20
)

// buffers has every power of two. gRPC's own pool has no size between 32 KiB and
// 1 MiB, which is where full batches lie.
var buffers, _ = mem.NewBinaryTieredBufferPool(8, 10, 12, 13, 14, 15, 16, 17, 18, 19, 20)

// grpcLink is a link over one KV.Stream. It has a channel of its own, so that
// closing it also gets rid of a dead TCP connection.
type grpcLink struct {
	kv     seampb.KVClient
	stream seampb.KV_StreamClient
}

func grpcDialer(config *tls.Config) dialer {
	creds := insecure.NewCredentials()
	if config != nil {
		creds = credentials.NewTLS(config)
	}
	return func(ctx context.Context, addr string) (link, error) {
		channel, err := grpc.NewClient("passthrough:///"+addr,
			grpc.WithTransportCredentials(creds),
			grpc.WithContextDialer(socket.Dial),
			grpc.WithDisableRetry(),
			grpc.WithStaticStreamWindowSize(windowBytes),
			grpc.WithStaticConnWindowSize(windowBytes),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(maxResponseBytes)))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = channel.Close() })
		l := &grpcLink{kv: seampb.NewKVClient(channel)}
		l.stream, err = l.kv.Stream(ctx)
		return l, plain(err)
	}
}

func (l *grpcLink) send(batch []byte) error { return l.stream.SendMsg(batch) }

func (l *grpcLink) receive() (*seampb.ResponseBatch, error) {
	batch, err := l.stream.Recv()
	return batch, plain(err)
}

func (l *grpcLink) routes(ctx context.Context, req *seampb.RoutesRequest) (*seampb.RoutesResponse, error) {
	resp, err := l.kv.Routes(ctx, req)
	return resp, plain(err)
}

// plain strips an error of its gRPC status, which means nothing to callers.
func plain(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, io.EOF):
		return errors.New("the node closed the connection")
	}
	return errors.New(status.Convert(err).Message())
}

// codec is protobuf without reflection, and passes encoded messages through.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	switch v := v.(type) {
	case []byte:
		return mem.BufferSlice{mem.Copy(v, buffers)}, nil
	case interface{ MarshalVT() ([]byte, error) }:
		data, err := v.MarshalVT()
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	return nil, fmt.Errorf("cannot encode a %T", v)
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	message, ok := v.(interface{ UnmarshalVT([]byte) error })
	if !ok {
		return fmt.Errorf("cannot decode a %T", v)
	}
	buf := data.MaterializeToBuffer(buffers)
	defer buf.Free()
	return message.UnmarshalVT(buf.ReadOnlyData())
}
