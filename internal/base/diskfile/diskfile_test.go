package diskfile

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func read(t *testing.T, disk vfs.FS) string {
	t.Helper()
	f, err := disk.Open("/file")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	content, err := io.ReadAll(f)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// Each step fails in turn, and then the power.
func TestReplaceLeavesOneWholeVersionAndSaysWhich(t *testing.T) {
	for step := int32(0); ; step++ {
		disk := vfs.NewCrashableMem()
		if err := Replace(disk, "/file", "/file.new", []byte("old")); err != nil {
			t.Fatal(err)
		}
		err := Replace(errorfs.Wrap(disk, errorfs.ErrInjected.If(errorfs.OnIndex(step))), "/file", "/file.new", []byte("new"))
		now, later := read(t, disk), read(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		switch {
		case err == nil && (later != "new" || step < 5):
			t.Fatalf("it succeeded in %d steps, and a power cut leaves %q", step, later)
		case err == nil:
			return
		case errors.Is(err, ErrUnsynced) != (now == "new"), later != "old":
			t.Errorf("step %d fails with %v, and leaves %q, or %q after a power cut", step, err, now, later)
		}
	}
}
