package node

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// lagStep is the least lag that gossip tells of, and the least change in one.
const lagStep = int64(5 * time.Second)

func (n *Node) slowestFeed() *seampb.Feed { return n.server.SlowestFeed(n.client.SlowestFeed()) }

func (n *Node) laggingFeed() *seampb.Feed {
	f := n.slowestFeed().CloneVT()
	if f.GetLag() < lagStep {
		return nil
	}
	f.Lag -= f.Lag % lagStep
	return f
}
