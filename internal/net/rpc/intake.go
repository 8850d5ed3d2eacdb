package rpc

import (
	"net"
	"time"

	"github.com/seamkv/seam/internal/net/socket"
)

// A read of busyRead bytes suggests that more is waiting. Up to maxAhead is fetched.
const (
	busyRead = 8 << 10
	maxAhead = 4 << 20
	maxFetch = 256 << 10
)

// intake reads a connection, and knows when the bytes came. gRPC counts a timeout
// from its arrival, and the queue of a reader that is behind would lie mostly in the
// client's socket, where its age cannot be seen. So it is fetched into memory.
type intake struct {
	nc      net.Conn
	arrived time.Time // of what Read last returned
	ahead   []chunk
	size    int
	// Read has returned taken bytes since ahead was last empty, at fellBehind.
	fellBehind time.Time
	taken      int
}

// remaining returns how long what has been fetched will take, at the pace so far.
func (in *intake) remaining(now time.Time) time.Duration {
	if in.size == 0 || in.fellBehind.IsZero() {
		return 0
	}
	return time.Duration(float64(now.Sub(in.fellBehind)) * float64(in.size) / float64(in.taken))
}

type chunk struct {
	data    []byte
	arrived time.Time
}

func (in *intake) Read(p []byte) (n int, err error) {
	if len(in.ahead) == 0 {
		n, err = in.nc.Read(p)
		if in.arrived = time.Now(); n >= busyRead {
			in.fellBehind, in.taken = in.arrived, n
			in.fetch()
		}
		return n, err
	}
	first := &in.ahead[0]
	n = copy(p, first.data)
	in.arrived, in.size, in.taken = first.arrived, in.size-n, in.taken+n
	if first.data = first.data[n:]; len(first.data) == 0 {
		*first, in.ahead = chunk{}, in.ahead[1:]
	}
	in.fetch()
	return n, nil
}

// fetch leaves an error for Read to meet again.
func (in *intake) fetch() {
	for in.size < maxAhead {
		unread := socket.Unread(in.nc)
		if unread < busyRead {
			return
		}
		data := make([]byte, min(unread, maxFetch))
		n, err := in.nc.Read(data)
		if in.keep(data[:n], time.Now()); err != nil {
			return
		}
	}
}

// keep puts bytes that have been read from the connection ahead of any more.
func (in *intake) keep(data []byte, arrived time.Time) {
	if len(data) > 0 {
		in.ahead, in.size = append(in.ahead, chunk{data, arrived}), in.size+len(data)
	}
}
