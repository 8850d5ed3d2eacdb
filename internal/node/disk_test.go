package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/replica"
)

func TestSpaceLeftDoesNotFlap(t *testing.T) {
	space := replica.Ample
	for _, step := range []struct {
		free uint64
		want replica.Space
	}{
		{110, replica.Ample}, {99, replica.Full}, {110, replica.Full}, {55, replica.Full},
		{49, replica.Exhausted}, {55, replica.Exhausted}, {70, replica.Full}, {130, replica.Ample},
	} {
		if space = spaceLeft(vfs.DiskUsage{AvailBytes: step.free, TotalBytes: 800}, space); space != step.want {
			t.Fatalf("with %d free: got %v, want %v", step.free, space, step.want)
		}
	}
}
