package membership

import (
	"fmt"
	"time"
)

// When one cluster's --join leads to another, the second may have been founded on the first one's wiped seeds, or the
// first may be a remnant that its operator has given up. Nothing shows which, so neither stops, and neither takes
// anything from the other. Both say so, in their logs and their status, for as long as they go on meeting.

const (
	// otherClusterLasts is how long they must have gone on meeting. A node on the wrong folder has exited by then.
	otherClusterLasts = 5 * time.Second
	// otherClusterShows is how long status tells of a meeting, and how often the log does.
	otherClusterShows = time.Minute
)

// otherCluster is the last run of such meetings.
type otherCluster struct {
	how          string
	metAt, logAt time.Time
}

func (o *otherCluster) shownAt(now time.Time) string {
	if now.Sub(o.metAt) > otherClusterShows {
		return ""
	}
	return o.how
}

// foreign reports whether the process and a peer are in two clusters.
func (s *Protocol) foreign(p Peer) bool {
	return s.identity != nil && p.Cluster != "" && p.Cluster != s.identity.Cluster
}

// noteOtherCluster takes either end of a greeting. format is given this node's address,
// the peer's, and the peer's cluster. The caller holds mu.
func (m *Membership) noteOtherCluster(p Peer, g *Greeting, format string) {
	if !m.protocol.foreign(p) || g.Dialed == "" {
		return
	}
	now := time.Now()
	if now.Sub(m.other.metAt) > otherClusterShows {
		m.other = otherCluster{logAt: now.Add(otherClusterLasts)}
	} else if now.After(m.other.logAt) {
		m.other.how, m.other.logAt = fmt.Sprintf(format, m.self.addr, p.Addr, p.Cluster), now.Add(otherClusterShows)
		m.cfg.Logger.Error(`two clusters have met; if "seam init" was run on wiped nodes, each may have writes that the other lacks: `+
			`empty no data folder before you have read "Two clusters meet" in docs/runbooks.md`, "how", m.other.how)
	}
	m.other.metAt = now
}
