package place

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestMountIsLostOnlyToTheFoldersBeneathIt(t *testing.T) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	link, now := filepath.Join(t.TempDir(), "link"), Mount(dir)
	if err != nil || now == "" {
		t.Skip("mounts are not known here")
	} else if err := os.Symlink(dir, link); err != nil {
		t.Fatal(err)
	}
	share := dir + "/share (type 6969)"
	earlier := []*seampb.UsedFolder{{}, {Mount: "/ (type 1)"}, {Mount: now}, Used(dir+"/share/meant/1", now, false), {Mount: share}}
	for name, want := range map[string]string{
		dir + "/share": share, dir + "/share/2030/01": share, link + "/share/new": share, dir + "/share/meant/2": "", dir + "/shared": "", dir: "", "s3://bucket/share": "",
	} {
		if got := LostMount(name, earlier); got != want {
			t.Errorf("%s has lost %q, not %q", name, got, want)
		}
	}
}
