package quarantine

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/membership/inquiry"
)

func create(t *testing.T, disk vfs.FS, path, content string) {
	t.Helper()
	err := disk.MkdirAll(disk.PathDir(path), 0o700)
	f, created := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err = errors.Join(err, created); err == nil {
		_, err = f.Write([]byte(content))
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyThisDisksDamageCondemnsAStore(t *testing.T) {
	const table = "data/store/table"
	unread := &store.ReadError{Path: table, Length: 4, Err: syscall.EIO}
	reads := func(path string, err error) errorfs.InjectorFunc {
		return func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && (path == "" || op.Path == path) {
				return err
			}
			return nil
		}
	}
	for name, test := range map[string]struct {
		cause     error
		disk      errorfs.InjectorFunc
		condemned bool
	}{
		"damage":        {fmt.Errorf("%w: a hole", store.ErrCorrupt), reads("", nil), true},
		"a lost sector": {unread, reads(table, syscall.EIO), true},
		"a lost folder": {&store.ReadError{Path: "data/store", Err: syscall.EIO}, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpList {
				return syscall.EIO
			}
			return nil
		}, true},
		"a passing error":       {unread, reads("", nil), false},
		"a volume that is away": {unread, reads("", syscall.EIO), false},
		"a lack of memory":      {unread, reads(table, syscall.ENOMEM), false},
		"a full disk":           {syscall.ENOSPC, reads("", nil), false},
		"a bug":                 {store.ErrUndecodable, reads("", nil), false},
		"another format":        {store.ErrOtherFormat, reads("", nil), false},
		"no error":              {nil, reads("", nil), false},
	} {
		disk := vfs.NewMem()
		create(t, disk, table, "content")
		if v := (Folder{FS: errorfs.Wrap(disk, test.disk), Store: "data/store"}).Diagnose(test.cause); (v != nil) != test.condemned {
			t.Errorf("%s: the verdict is %v", name, v)
		}
	}
}

// The store that takes its place must fit beside it.
func TestStoreThatIsSetAsideHoldsNoBallast(t *testing.T) {
	f := Folder{FS: vfs.NewMem(), Store: "data/store"}
	create(t, f.FS, "data/store/state/BALLAST-3", "room")
	create(t, f.FS, "data/store/state/000001.sst", "keys")
	path, err := f.SetAside(Disowned(store.ErrCorrupt))
	if names, _ := f.FS.List(path + "/state"); err != nil || !slices.Equal(names, []string{"000001.sst"}) {
		t.Errorf("it keeps %v: %v", names, err)
	}
}

func TestSettingAsideOverwritesNothing(t *testing.T) {
	f := Folder{FS: vfs.NewMem(), Store: "data/store"}
	var paths []string
	for range 3 {
		create(t, f.FS, "data/store/table", "content")
		path, err := f.SetAside(f.Diagnose(store.ErrCorrupt))
		if paths = append(paths, path); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(paths, []string{"data/store.aside", "data/store.aside.2", "data/store.aside.3"}) {
		t.Error(paths)
	}
	if path, err := f.SetAside(Disowned(nil)); path != "" || err != nil {
		t.Errorf("a second try gave %q, %v", path, err)
	}
}

func TestKeptDataGoesOnlyOnTheRangesWord(t *testing.T) {
	confirmed := func(start, end string, change func(*seampb.ReplicaInfo)) *inquiry.Tiling {
		info := &seampb.ReplicaInfo{Route: &seampb.Route{Range: &seampb.Descriptor{
			Id: 1, Generation: 1, Start: []byte(start), End: []byte(end),
			Members: []*seampb.Member{{Store: 1, Replica: 1}, {Store: 2, Replica: 2}, {Store: 3, Replica: 3}},
		}}}
		if change != nil {
			change(info)
		}
		tiling := inquiry.NewTiling()
		tiling.Take(&seampb.Response{Replica: info})
		return tiling
	}
	for name, test := range map[string]struct {
		tiling *inquiry.Tiling
		left   int
	}{
		"everything":          {confirmed("", "", nil), 0},
		"only the copy's":     {confirmed("a", "c", nil), 1},
		"a part of that":      {confirmed("a", "b", nil), 2},
		"nothing":             {inquiry.NewTiling(), 2},
		"a voter behind":      {confirmed("", "", func(r *seampb.ReplicaInfo) { r.Behind = []uint64{2} }), 2},
		"a voter that's gone": {confirmed("", "", func(r *seampb.ReplicaInfo) { r.Route.Range.Members[0].Store = 9 }), 2},
		"a leader that's off": {confirmed("", "", func(r *seampb.ReplicaInfo) { r.Diverged = true }), 2},
		"a dispute":           {confirmed("", "", func(r *seampb.ReplicaInfo) { r.Disputed = true }), 2},
	} {
		f := Folder{FS: vfs.NewMem(), Store: "data/store"}
		create(t, f.FS, "data/store.aside/state/table", "content")
		create(t, f.FS, "data/store.aside/"+releaseFile, "")
		create(t, f.FS, "data/store/diverged/range-1-replica-3.jsonl", `{"start":"YQ==","end":"Yw=="}`)
		all, _ := f.Kept()
		for _, k := range all {
			_ = f.Delete(k, test.tiling, func(store uint64) bool { return store != 9 })
		}
		if left, err := f.Kept(); len(all) != 2 || all[0].Bytes != 7 || len(left) != test.left || err != nil {
			t.Errorf("%s: of %v, %v are left: %v", name, all, left, err)
		}
	}
}

func TestOnlyAReleasedStoreIsDeleted(t *testing.T) {
	tiling := inquiry.NewTiling()
	tiling.Take(&seampb.Response{Replica: &seampb.ReplicaInfo{Route: &seampb.Route{Range: &seampb.Descriptor{
		Cluster: "ours", Id: 1, Generation: 1,
		Members: []*seampb.Member{{Store: 1, Replica: 1}, {Store: 2, Replica: 2}, {Store: 3, Replica: 3}},
	}}}})
	for name, test := range map[string]struct {
		releasedTo string
		disputed   bool
		left       int
	}{
		"released":                    {"ours", false, 0},
		"not released":                {"", false, 1},
		"released to another cluster": {"theirs", false, 1},
		"released after a dispute":    {"ours", true, 1},
	} {
		f := Folder{FS: vfs.NewMem(), Store: "data/store"}
		create(t, f.FS, "data/store/table", "content")
		if test.disputed && f.Hold() != nil {
			t.Fatal("cannot hold it")
		}
		path, err := f.SetAside(f.Diagnose(store.ErrCorrupt))
		if err == nil && test.releasedTo != "" {
			err = f.Release(path, test.releasedTo)
		}
		if err != nil {
			t.Fatal(err)
		}
		all, _ := f.Kept()
		err = f.Delete(all[0], tiling, func(uint64) bool { return true })
		if left, _ := f.Kept(); len(left) != test.left {
			t.Errorf("%s: %v are left: %v", name, left, err)
		}
	}
}

func TestCopyFromADisputeIsTheOperatorsToDelete(t *testing.T) {
	tiling := inquiry.NewTiling()
	tiling.Take(&seampb.Response{Replica: &seampb.ReplicaInfo{Route: &seampb.Route{Range: &seampb.Descriptor{
		Id: 1, Generation: 1,
		Members: []*seampb.Member{{Store: 1, Replica: 1}, {Store: 2, Replica: 2}, {Store: 3, Replica: 3}},
	}}}})
	f := Folder{FS: vfs.NewMem(), Store: "data/store"}
	create(t, f.FS, "data/store/diverged/range-1-replica-3.jsonl", "{}")
	if err := f.Hold(); err != nil {
		t.Fatal(err)
	}
	all, _ := f.Kept()
	if err := f.Delete(all[0], tiling, func(uint64) bool { return true }); err == nil {
		t.Error("it was deleted")
	}
}
