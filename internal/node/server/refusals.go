package server

import (
	"sync"
	"time"

	"github.com/seamkv/seam/internal/kv/room"
)

// A request is read and decoded before it is refused, and no budget bounds that work or its garbage.
// So a limited caller's stream pauses after a refusal, and its flood waits in the network.
const (
	refusedBytesPerSecond = 16 << 20
	// maxRefusalPause is well within a Go client's patience with a silent node.
	maxRefusalPause = 250 * time.Millisecond
)

// refusals paces one caller's refused requests, over all of its streams.
type refusals struct {
	mu    sync.Mutex
	until time.Time
}

// add returns when the stream that sent reqs may be read again.
func (r *refusals) add(now time.Time, reqs []room.Request) time.Time {
	var bytes time.Duration
	for _, req := range reqs {
		bytes += time.Duration(req.Footprint())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.until = now.Add(min(max(r.until.Sub(now), 0)+bytes*time.Second/refusedBytesPerSecond, maxRefusalPause))
	return r.until
}
