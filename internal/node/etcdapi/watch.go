package etcdapi

import (
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

type watchServer struct {
	pb.UnimplementedWatchServer
	node Node
}

// Watch refuses each watch within the stream, as etcd does a bad one. Node's client takes the
// end of a stream for a lost connection, whatever its code, and would open another for ever.
func (s *watchServer) Watch(stream pb.Watch_WatchServer) error {
	const noWatch = -1
	for {
		req, err := stream.Recv()
		if err == nil && req.GetCreateRequest() != nil {
			err = stream.Send(&pb.WatchResponse{
				Header: s.node.header(0), WatchId: noWatch, Created: true, Canceled: true, CancelReason: "seam: watches are not supported",
			})
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
