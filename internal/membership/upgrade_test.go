package membership

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
)

// The other store may have been given its old build back, just as the operator spoke.
func TestVersionIsUsedOnlyOnceEveryFolderHasIt(t *testing.T) {
	id := &Identity{Cluster: "c"}
	saved := &Saved{identity: id, records: &Records{Cluster: "c", Version: 2, ClusterVersion: 2}}
	s := NewProtocol(Self{Store: 1, Versions: Versions{2, 3}}, saved, time.Minute, time.Time{})
	s.Enter(s.Prepare(id, 0))
	other := &Facts{NewestVersion: 3, FolderVersion: 2, ClusterVersion: 2}
	view := &View{Members: []Member{
		{Store: 1, Status: placement.Live, Facts: &Facts{NewestVersion: 3}},
		{Store: 2, Status: placement.Live, Facts: other},
	}}
	if to, err := s.BeginUpgrade(view); to != 3 || err != nil {
		t.Fatal(to, err)
	}
	for _, folder := range []uint32{2, 2, 3} {
		other.FolderVersion = folder
		s.Upgrade(view)
		records, done := s.Unsaved()
		done()
		if used := s.View(time.Time{}).Version; records.Version != 3 || used != folder {
			t.Fatalf("beside a folder at %d, this one is at %d and uses %d", folder, records.Version, used)
		}
	}
}
