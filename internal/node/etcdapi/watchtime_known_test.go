//go:build knownbugs

package etcdapi

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The range serves out of this node's reach, on machines whose time is a minute behind.
func TestWatchOfASilentRangeGetsEveryWriteAfterItsConfirmation(t *testing.T) {
	if knownbug.Shows(t, "watch-starts-by-the-clock") { // every time
		return
	}
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s := f.dial()
		f.lost.Store("z")
		s.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watchOf("z", "", 0)}}
		if resp := s.within(4 * askWithin); resp == nil || resp.Canceled {
			return // it has promised nothing
		}
		written := f.Now() - int64(time.Minute)
		f.mu.Lock()
		f.changes = append(f.changes, client.Change{Item: client.Item{Key: []byte("z"), Modified: written}})
		f.mu.Unlock()
		f.lost.Store("")
		later := f.write(1, "z")
		if resp := s.next(); !resp.Canceled && resp.Header.Revision != written {
			t.Errorf("of the writes at %d and %d, the watch first got %v", written, later, resp)
		}
	})
}
