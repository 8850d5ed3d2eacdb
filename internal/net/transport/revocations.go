package transport

import (
	"bytes"

	"github.com/seamkv/seam/internal/net/frame"
)

// Two stores even out their revocations before they say anything else. A node serves no data until it has heard the time from
// a peer, and so it knows by then what that peer has revoked. Connections for news, which join all the nodes, open anew
// at each change, and so spread it (journal/decisions/revocations.md).

func (e *Endpoint) revocationSum(lane Lane) []byte {
	if e.port.certs == nil || lane == Lane_GREETING {
		return nil
	}
	sum, _ := e.port.certs.RevocationSum()
	return sum
}

// shareRevocations follows the hellos, of which own is this side's.
func (e *Endpoint) shareRevocations(c *Conn, own *Hello, dialed bool) error {
	if len(own.RevocationSum) == 0 || len(c.Peer.RevocationSum) == 0 || bytes.Equal(own.RevocationSum, c.Peer.RevocationSum) {
		return nil
	}
	tell := func() error { return c.Send(&Revocations{Certificates: e.port.certs.Revocations()}) }
	learn := func() error {
		var theirs Revocations
		body, err := frame.ReadExactly(c, maxFrame)
		if err != nil {
			return err
		} else if err := theirs.UnmarshalVT(body); err != nil {
			return err
		}
		return e.port.certs.Learn(theirs.Certificates)
	}
	first, second := learn, tell
	if dialed {
		first, second = tell, learn
	}
	if err := first(); err != nil {
		return err
	}
	return second()
}

// renewForRevocations ends a connection for news once the node has a revocation that its hello did not cover.
func (e *Endpoint) renewForRevocations(c *Conn, own *Hello) (stop func()) {
	if own.Lane != Lane_NEWS || len(own.RevocationSum) == 0 {
		return func() {}
	}
	stop = e.port.certs.Watch(nil, c.evict)
	if !bytes.Equal(own.RevocationSum, e.revocationSum(own.Lane)) {
		c.evict()
	}
	return stop
}
