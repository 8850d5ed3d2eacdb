package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/socket"
)

// FuzzLink checks that no frame from a node can crash or block the reader, and that it decodes as protobuf does.
func FuzzLink(f *testing.F) {
	batch, _ := (&seampb.ResponseBatch{Responses: []*seampb.Response{{Tag: 1, Item: &seampb.Item{Value: []byte("v")}}}, Now: 1}).MarshalVT()
	f.Add(byte(frame.Batch), batch)
	item := &seampb.Item{Value: []byte("v"), Modified: 2, Created: 1, Version: 300}
	batch, _ = (&seampb.ResponseBatch{Responses: []*seampb.Response{
		{Tag: 1 << 50, Timestamp: 3, Item: item, Skipped: 1, Total: -4, ByFollower: true}, {Item: &seampb.Item{}}, {},
		{Item: item, Claim: &seampb.Claim{Term: 1}}, {Item: &seampb.Item{Key: []byte("k")}}, {Error: &seampb.Error{}}, {BelowFloor: true},
	}}).MarshalVT()
	f.Add(byte(frame.Batch), batch)
	f.Add(byte(frame.Routes), []byte{})
	f.Fuzz(func(t *testing.T, kind byte, data []byte) {
		l := &link{socket: new(socket.Conn), in: bufio.NewReader(bytes.NewReader(frame.Kind(kind).Append(nil, frame.Bytes(data))))}
		in, want := new(arrival), new(seampb.ResponseBatch)
		if l.receive(in) != nil {
			return
		}
		got := &in.ResponseBatch
		for _, a := range in.answers {
			got.Responses = append(got.Responses, a.response())
		}
		if frame.Kind(kind) != frame.Batch || want.UnmarshalVT(data) != nil || !proto.Equal(got, want) {
			t.Errorf("a frame of kind %d gave %v, not %v", kind, got, want)
		}
		for _, resp := range got.Responses {
			recycleResponse(resp)
		}
	})
}

// FuzzRoutes checks that no answer from a node can crash the routing.
func FuzzRoutes(f *testing.F) {
	members := []*seampb.Member{{Store: 1}, {Store: 2, Learner: true}, {Store: 3}}
	seed, _ := (&seampb.RoutesResponse{
		Routes: []*seampb.Route{
			{Range: &seampb.Descriptor{Generation: 1, Members: members}, Leader: 1},
			{Range: &seampb.Descriptor{Start: []byte("b"), End: []byte("m"), Generation: 2}, Leader: 4},
			{},
		},
		Addresses: []*seampb.Address{{Store: 1, Addr: "a:1"}, {Store: 2}},
	}).MarshalVT()
	f.Add(seed, []byte("k"))
	f.Fuzz(func(t *testing.T, data, key []byte) {
		var resp seampb.RoutesResponse
		if resp.UnmarshalVT(data) != nil {
			return
		}
		c, _ := New(Config{Endpoints: []string{"a:1"}, Insecure: true})
		defer c.Close()
		c.connect = func(context.Context, string) (net.Conn, error) { return nil, errors.New("no network") }
		c.finder.learn(&resp)
		for _, options := range []readOptions{readOptionsOf(nil), readOptionsOf([]ReadOption{Recent()})} {
			k := c.newCall(t.Context())
			k.setRead(key, seampb.Read_GET, options)
			if n, failure := k.pick(); (n == nil) == (failure == nil) || k.route != nil && !k.route.Range.Span().Contains(key) {
				t.Fatalf("picked %v by %v: %v", n, k.route, failure)
			}
		}
		for cut := (cutter{c: c, rest: keys.Span{Start: key}}); !cut.done; {
			if piece := cut.next(t.Context()); piece.Empty() {
				t.Fatalf("cut an empty piece, %v", piece)
			}
		}
	})
}
