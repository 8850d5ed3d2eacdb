package salvage

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/internal/store"
)

func create(t *testing.T, disk vfs.FS, path string) {
	t.Helper()
	err := disk.MkdirAll(disk.PathDir(path), 0o700)
	f, created := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err = errors.Join(err, created); err == nil {
		_, err = f.Write([]byte("content"))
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
		"damage":                {fmt.Errorf("%w: a hole", store.ErrCorrupt), reads("", nil), true},
		"a lost sector":         {unread, reads(table, syscall.EIO), true},
		"a passing error":       {unread, reads("", nil), false},
		"a volume that is away": {unread, reads("", syscall.EIO), false},
		"a lack of memory":      {unread, reads(table, syscall.ENOMEM), false},
		"a full disk":           {syscall.ENOSPC, reads("", nil), false},
		"a bug":                 {store.ErrSenseless, reads("", nil), false},
		"another format":        {store.ErrOtherFormat, reads("", nil), false},
		"no error":              {nil, reads("", nil), false},
	} {
		disk := vfs.NewMem()
		create(t, disk, table)
		if v := (Folder{errorfs.Wrap(disk, test.disk), "data/store"}).Diagnose(test.cause); (v != nil) != test.condemned {
			t.Errorf("%s: the verdict is %v", name, v)
		}
	}
}

func TestSettingAsideOverwritesNothing(t *testing.T) {
	f := Folder{vfs.NewMem(), "data/store"}
	var paths []string
	for range 3 {
		create(t, f.FS, "data/store/table")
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
