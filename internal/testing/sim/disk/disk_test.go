package disk

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// create makes an empty file whose name is durable.
func create(d *Disk, name string) vfs.File {
	f := must(d.Create(name, vfs.WriteCategoryUnspecified))
	must(0, must(d.OpenDir(d.PathDir(name))).Sync())
	return f
}

func appendTo(f vfs.File, s string, sync bool) {
	must(f.Write([]byte(s)))
	if sync {
		must(0, f.Sync())
	}
}

func expect(t *testing.T, d *Disk, name, want string) {
	t.Helper()
	got := "no file"
	if f, err := d.Open(name); err == nil {
		got = string(must(io.ReadAll(f)))
	}
	if got != want {
		t.Errorf("%s holds %q, want %q", name, got, want)
	}
}

func TestOnlyPowerLossDropsUnsyncedWrites(t *testing.T) {
	d := New()
	f := create(d, "f")
	appendTo(f, "safe", true)
	appendTo(f, " exposed", false)
	appendTo(must(d.Create("unlisted", vfs.WriteCategoryUnspecified)), "x", true)

	killed := d.Crash(Loss{})
	expect(t, killed, "f", "safe exposed")
	expect(t, killed, "unlisted", "x")
	for _, from := range []*Disk{d, killed} {
		after := from.Crash(Loss{Power: true})
		expect(t, after, "f", "safe")
		expect(t, after, "unlisted", "no file")
	}
}

func TestTornWritesFollowTheSeed(t *testing.T) {
	d := New()
	whole := bytes.Repeat([]byte{1}, 64*sectorSize)
	appendTo(create(d, "f"), string(whole), false)
	read := func(seed uint64) []byte {
		return must(io.ReadAll(must(d.Crash(Loss{Power: true, Luck: 0.5, Seed: seed}).Open("f"))))
	}
	if a := read(1); !bytes.Equal(a, read(1)) || bytes.Equal(a, read(2)) || bytes.Equal(a, whole) {
		t.Error("a torn write should depend on the seed, and only on it")
	}
}

func TestRenameIsAtomic(t *testing.T) {
	d := New()
	create(d, "old")
	must(0, d.Rename("old", "new"))
	for seed := range uint64(20) {
		if names := must(d.Crash(Loss{Power: true, Luck: 0.5, Seed: seed}).List("")); len(names) != 1 {
			t.Fatalf("found %q", names)
		}
	}
}

func TestUntimedFolderRewindsToTheBarrier(t *testing.T) {
	d := New()
	must(0, d.MkdirAll("engine", 0o755))
	must(0, must(d.OpenDir("")).Sync())
	var barriers uint64
	d.Untimed("engine", func() uint64 { return barriers })
	f := create(d, "engine/wal")
	appendTo(f, "asked for", true)
	barriers++
	appendTo(f, ", by chance", true)
	expect(t, d.Crash(Loss{}), "engine/wal", "asked for")
	barriers++
	expect(t, d.Crash(Loss{Power: true}), "engine/wal", "asked for, by chance")
}

func TestTraps(t *testing.T) {
	for after, want := range []string{"", "a", "a", "ab"} {
		d := New()
		f := create(d, "f")
		d.Set(&Trap{After: after, Loss: Loss{Power: true}})
		appendTo(f, "a", true)
		appendTo(f, "b", true)
		expect(t, d.Wreck(), "f", want)
	}
	d := New()
	f := create(d, "f")
	d.Set(&Trap{Fail: true})
	if err := f.Sync(); !errors.Is(err, ErrInjected) {
		t.Errorf("got %v", err)
	}
}

// Or the many value files would draw the damage away from the logs and the manifest.
func TestValueFilesAreOfOneKind(t *testing.T) {
	if kind := KindOf("state/VALUES-000001-6dc2.sst"); kind != KindOf("state/VALUES-000012-a5.sst") || kind == KindOf("state/000001.sst") {
		t.Errorf("the first is of kind %s", kind)
	}
}
