package membership

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/version"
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

func atVersion(store uint64, v Versions, cluster version.Version) *Protocol {
	id := &Identity{Cluster: "c"}
	saved := &Saved{identity: id, records: &Records{Cluster: "c", Version: cluster, ClusterVersion: cluster}}
	s := NewProtocol(Self{Store: store, Versions: v}, saved, time.Minute, time.Time{})
	s.Enter(s.Prepare(id, 0))
	return s
}

func TestPeersThatShareAVersion(t *testing.T) {
	for _, c := range []struct {
		theirs         Versions
		ourAt, theirAt version.Version
		refusal        string
	}{
		{Versions{2, 2}, 2, 2, "cannot run beside the earlier release"},
		{Versions{2, 2}, 0, 0, "cannot run beside the earlier release"},
		{Versions{2, 2}, 3, 2, "runs at 3 to 4"},
		{Versions{2, 3}, 2, 2, "cannot run beside the earlier release"},
		{Versions{2, 3}, 3, 2, ""},
		{Versions{2, 3}, 2, 3, ""},
		{Versions{2, 3}, 4, 3, "runs at 3 to 4"},
		{Versions{3, 4}, 1, 2, ""},
		{Versions{3, 4}, 3, 4, ""},
		{Versions{4, 5}, 3, 3, "runs at 3 to 4"},
		{Versions{4, 5}, 4, 4, ""},
		{Versions{4, 5}, 4, 5, "runs at 3 to 4"},
	} {
		err := atVersion(1, Versions{3, 4}, c.ourAt).sharesVersion(atVersion(2, c.theirs, c.theirAt).Peer())
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

// A node of release 0.2 stops once a peer says that the cluster is at version 3.
func TestClusterReachesTheOldestVersionOnceEveryStoreCan(t *testing.T) {
	s, other := atVersion(1, Versions{3, 4}, 2), &Facts{FolderVersion: 2, ClusterVersion: 2}
	view := &View{Members: []Member{{Store: 1}, {Store: 2, Status: placement.Dead, Facts: other}}}
	for _, newest := range []version.Version{2, 3} {
		other.NewestVersion = newest
		s.Upgrade(view)
		records, done := s.Unsaved()
		if done(); records.Version != 3 || s.Peer().Credentials.ClusterVersion != newest {
			t.Errorf("beside a store that can run at %d, the folder is at %d and the cluster at %d", newest, records.Version, records.ClusterVersion)
		}
	}
}

func TestEarlierFolderIsRaisedAndStillCountsAsACopy(t *testing.T) {
	original, copied := Folder{vfs.Default, t.TempDir()}, Folder{vfs.Default, t.TempDir()}
	err := errors.Join(
		original.Bind(&Identity{Cluster: "c", Key: make([]byte, keySize)}),
		original.Save(&Records{Cluster: "c", Version: version.Salvage, Records: []*Record{{Store: 1}, {Store: 2}}}),
		os.CopyFS(copied.Dir, os.DirFS(original.Dir)),
	)
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range []Folder{original, copied} {
		load := func() *Saved {
			saved, err := Load(f.FS, f.Dir)
			if err != nil {
				t.Fatal(err)
			}
			return saved
		}
		opensWithItsRelease := func() bool { return load().CheckVersion(Versions{Newest: version.Salvage}) == nil }
		if err := f.RaiseFormat(load(), int64(version.Salvage)); !errors.Is(err, ErrVersion) || !opensWithItsRelease() {
			t.Errorf("with node.max-version, the error is %v", err)
		}
		if err := f.RaiseFormat(load(), 0); err != nil || opensWithItsRelease() {
			t.Errorf("the folder was not raised: %v", err)
		}
		if is := load().Copied(nil); is != (f == copied) {
			t.Errorf("%s counts as a copy: %v", f.Dir, is)
		}
	}
}
