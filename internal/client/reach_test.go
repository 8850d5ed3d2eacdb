package client

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestEndpointsStandInForAddressesThatCannotBeReached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		for _, n := range f.nodes {
			f.locked(func() { n.advertised = listen(t, func(net.Conn) {}) })
		}
		c := f.client(Config{})
		for _, n := range f.nodes {
			f.locked(func() { f.elect("k", n.store) })
			if _, err := c.Put(briefly(t, 10*time.Second), []byte("k"), nil); err != nil {
				t.Fatal(err)
			}
		}
		_, err := f.client(Config{Endpoints: []string{f.nodes[0].addr}}).Get(briefly(t, 2*time.Second), []byte("k"))
		if !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), f.nodes[2].advertised) {
			t.Errorf("with a way to only a follower: %v", err)
		}
	})
}

func TestConnectNamesAnHTTPProxy(t *testing.T) {
	for name, answer := range map[string]string{"answers": "HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\n", "waits": ""} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				proxy := listen(t, func(conn net.Conn) {
					io.WriteString(conn, answer)
					io.Copy(io.Discard, conn)
				})
				err := newFake(t, 0).client(Config{Endpoints: []string{proxy}}).Connect(testContext(t))
				if err == nil || !strings.Contains(err.Error(), "must pass plain TCP") {
					t.Error(err)
				}
			})
		})
	}
}

func TestIdleClientOutlivesEveryNodeThatItKnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		c, old, next := f.warm(Config{}), f.nodes[0], &fakeNode{f: f, store: 2}
		next.serve(listenAt(t, newAddress()), next.answerBatch)
		f.locked(func() { f.nodes = append(f.nodes, next) })
		for ctx := testContext(t); len(c.nodes.stores()) < 2 && ctx.Err() == nil; {
			time.Sleep(10 * time.Millisecond)
		}
		f.locked(func() {
			moved := &seampb.Descriptor{Id: 1, Generation: 2, Members: []*seampb.Member{{Store: 2}}}
			f.ranges[0].route = &seampb.Route{Range: moved, Leader: 2, Term: 2}
		})
		old.stop()
		if _, err := c.Put(briefly(t, 10*time.Second), []byte("k"), nil); err != nil {
			t.Fatal(err)
		}
	})
}
