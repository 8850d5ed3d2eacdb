package rpc

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestCrowdedConnectionLosesNoResponseThatWasReserved(t *testing.T) {
	f := newFixture(t)
	cc := f.client()
	const reads = -1
	cases := []struct {
		reserved, size int
		want           codes.Code
	}{{reads, len(large), codes.Unavailable}, {len(large), len(large), codes.OK}, {0, smallAnswer / 2, codes.OK}, {0, len(large), codes.DataLoss}}
	var calls []*Call
	var ends []<-chan error
	for i, c := range cases {
		ends = append(ends, begin(t.Context(), cc, "Hold"))
		if calls = append(calls, <-f.held); c.reserved != reads && !Reserve(calls[i], c.reserved) {
			t.Fatal("there is no room")
		}
	}
	leaveUnread := func(bytes int) {
		c := calls[0].c
		c.mu.Lock()
		defer c.mu.Unlock()
		c.hold(bytes)
	}
	leaveUnread(testLimit + len(large))
	for i, c := range cases {
		calls[i].Reply(large[:c.size], nil)
		if err := <-ends[i]; status.Code(err) != c.want {
			t.Errorf("%+v: got %v", c, err)
		}
	}
	leaveUnread(-testLimit - len(large))
	f.eventually("the room to be given back", func() bool { return f.pool.Used() < settleBytes })
}
