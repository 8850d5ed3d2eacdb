package client

import (
	"fmt"
	"strconv"
	"strings"
)

// ErrOtherCluster means that a feed's position is from another cluster, such as the one whose backup this one was restored
// from. The two have different histories, so a copy must be made anew. It is also an ErrInvalid.
var ErrOtherCluster = fmt.Errorf("%w: the position is from another cluster", ErrInvalid)

// A Position is a feed's checkpoint with its cluster. Two clusters can use the same timestamps, so one alone cannot say where to resume.
type Position struct {
	Checkpoint int64
	Cluster    string
}

// String returns the text that readers save, which is empty if there is no checkpoint.
func (p Position) String() string {
	if p.Checkpoint == 0 {
		return ""
	}
	return strconv.FormatInt(p.Checkpoint, 10) + "@" + p.Cluster
}

// ParsePosition is the reverse of [Position.String], for text that is not empty.
func ParsePosition(text string) (Position, error) {
	digits, cluster, _ := strings.Cut(strings.TrimSpace(text), "@")
	checkpoint, err := strconv.ParseInt(digits, 10, 64)
	if err != nil || checkpoint <= 0 || cluster == "" {
		return Position{}, invalid("%.80q is not a feed's position, which is like TIMESTAMP@CLUSTER", text)
	}
	return Position{checkpoint, cluster}, nil
}

// PositionAt returns the position of a checkpoint in the client's cluster.
func PositionAt(c *Client, checkpoint int64) string {
	return Position{checkpoint, c.identity.cluster()}.String()
}
