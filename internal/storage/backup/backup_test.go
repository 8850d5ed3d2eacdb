package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

var record = flag.Bool("record", false, "write the present format's sample to testdata")

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func item(key, value string) *seampb.Item {
	return &seampb.Item{Key: []byte(key), Value: []byte(value), Created: 3, Modified: 7, Version: 2}
}

// writeSample writes two spans in one file, and an empty one in none.
func writeSample(t *testing.T, b Bucket, value string) {
	t.Helper()
	spans, err := WriteFile(t.Context(), b, "data", func(w *Writer) error {
		w.Begin(&Span{Start: []byte("m"), End: []byte("x"), Timestamp: 8, Doubtful: true})
		w.Put(item("m\xff", ""))
		w.Begin(&Span{End: []byte("m"), Timestamp: 9, RequestThreshold: 1, CallThreshold: 2, DatedThreshold: 3, Doubt: 4})
		w.PutRecord(mvcc.Record{Key: []byte("b"), ID: mvcc.RecordID{Kind: mvcc.NamedRecord, ID: [16]byte{15: 1}}, Timestamp: 11, Data: []byte("paid")})
		return w.Put(item("a", value))
	})
	must(t, err)
	spans = append(spans, &Span{Start: []byte("x")})
	must(t, WriteManifest(t.Context(), b, &Manifest{Cluster: "old", Spans: spans, Salvage: &Salvage{Report: []byte("{}")}}))
}

const sample = `old {}
"" "m" 9 false 1 2 3 4
 "a"="one" 3 7 2
 "b" 00000000000000000000000000000001 11 paid
"m" "x" 8 true 0 0 0 0
 "m\xff"="" 3 7 2
"x" "" 0 false 0 0 0 0
`

func describe(t *testing.T, b Bucket) (string, error) {
	m, err := ReadManifest(t.Context(), b)
	if err != nil {
		return "", err
	}
	out := fmt.Sprintf("%s %s\n", m.Cluster, m.Salvage.GetReport())
	for _, s := range m.Spans {
		out += fmt.Sprintf("%q %q %d %t %d %d %d %d\n", s.Start, s.End, s.Timestamp, s.Doubtful, s.RequestThreshold, s.CallThreshold, s.DatedThreshold, s.Doubt)
		err = errors.Join(err, Verify(t.Context(), b, s), ReadSpan(t.Context(), b, s, func(c *Chunk) error {
			for _, v := range c.Versions {
				out += fmt.Sprintf(" %q=%q %d %d %d\n", v.Key, v.Value, v.Created, v.Modified, v.Version)
			}
			for _, r := range c.Records {
				out += fmt.Sprintf(" %q %x %d %s\n", r.Key, r.Id, r.Timestamp, r.Data)
			}
			return nil
		}))
	}
	return out, err
}

func wantSample(t *testing.T, b Bucket) {
	t.Helper()
	if got, err := describe(t, b); err != nil || got != sample {
		t.Fatalf("got %v and\n%s", err, got)
	}
}

func TestFilesOfEveryFormatAreRead(t *testing.T) {
	if *record {
		writeSample(t, folder{vfs.Default, fmt.Sprint("testdata/format-", Version)}, "one")
	}
	for v := 1; v <= Version; v++ {
		wantSample(t, folder{vfs.Default, fmt.Sprint("testdata/format-", v)})
	}
}

func TestFilesOutlastAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	writeSample(t, folder{disk, "/new/folder"}, "one")
	wantSample(t, folder{disk.CrashClone(vfs.CrashCloneCfg{}), "/new/folder"})
}

func TestAnyChangeToAFileIsFound(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	b := folder{vfs.Default, dir}
	writeSample(t, b, "one")
	writeSample(t, folder{vfs.Default, other}, "two")
	for _, name := range []string{"data", "manifest-salvage"} {
		path := filepath.Join(dir, name)
		sound, err := os.ReadFile(path)
		must(t, err)
		foreign, err := os.ReadFile(filepath.Join(other, name))
		must(t, err)
		changes := [][]byte{foreign, append(slices.Clone(sound), 0), slices.Concat(sound, sound)}
		for i := range sound {
			flipped := slices.Clone(sound)
			flipped[i] ^= 1
			changes = append(changes, flipped, sound[:i])
		}
		for i, changed := range changes {
			must(t, os.WriteFile(path, changed, 0o600))
			if _, err := describe(t, b); !errors.Is(err, ErrDamaged) {
				t.Fatalf("change %d to %s: %v", i, name, err)
			}
		}
		must(t, os.Remove(path))
		if _, err := describe(t, b); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("without %s: %v", name, err)
		}
		must(t, os.WriteFile(path, sound, 0o600))
	}
}

func TestALaterFormatIsNamedAndIsNoDamage(t *testing.T) {
	b, _ := encode(manifestMagic, &Manifest{})
	b = b[:headerSize]
	b[headerSize-1] = EncryptedVersion + 1
	sum := sha256.Sum256(b)
	if err := decode("f", manifestMagic, append(b, sum[:]...), &Manifest{}); errors.Is(err, ErrDamaged) || !strings.Contains(fmt.Sprint(err), "format 3") {
		t.Fatal(err)
	}
}

func TestNothingIsReplacedOrLeftHalfWritten(t *testing.T) {
	for _, b := range []Bucket{InMemory(), folder{vfs.Default, t.TempDir()}} {
		if _, err := ReadManifest(t.Context(), b); !errors.Is(err, fs.ErrNotExist) {
			t.Fatal(err)
		}
		writeSample(t, b, "one")
		if _, err := WriteFile(t.Context(), b, "data", func(*Writer) error { return nil }); !errors.Is(err, fs.ErrExist) {
			t.Fatal(err)
		}
		if err := WriteManifest(t.Context(), b, &Manifest{Cluster: "new", Spans: []*Span{{}}, Salvage: &Salvage{}}); !errors.Is(err, fs.ErrExist) {
			t.Fatal(err)
		}
		if _, err := WriteFile(t.Context(), b, "failed", func(*Writer) error { return fs.ErrClosed }); !errors.Is(err, fs.ErrClosed) {
			t.Fatal(err)
		}
		if _, err := ReadIndex(t.Context(), b, "failed"); !errors.Is(err, fs.ErrNotExist) {
			t.Fatal(err)
		}
		if names, _ := b.List(t.Context(), ""); len(names) != 2 {
			t.Fatal(names)
		}
		wantSample(t, b)
	}
}

func TestALargeSpanComesBackInChunks(t *testing.T) {
	b, value := InMemory(), strings.Repeat("v", 1<<20)
	written, err := WriteFile(t.Context(), b, "data", func(w *Writer) error {
		w.Begin(&Span{Timestamp: 7})
		for i := range 5 {
			w.Put(item(fmt.Sprint(i), value))
		}
		return nil
	})
	must(t, err)
	spans, err := ReadIndex(t.Context(), b, "data")
	if err != nil || len(spans) != 1 || !spans[0].EqualVT(written[0]) || len(spans[0].Chunks) != 3 || spans[0].FileBytes() > 1<<16 {
		t.Fatal(spans, err)
	}
	var got []byte
	must(t, ReadSpan(t.Context(), b, spans[0], func(c *Chunk) error {
		for _, v := range c.Versions {
			if string(v.Value) == value {
				got = append(got, v.Key...)
			}
		}
		return nil
	}))
	if !bytes.Equal(got, []byte("01234")) {
		t.Fatalf("%q", got)
	}
}

func TestWhatCouldNotBeRestoredIsNotWritten(t *testing.T) {
	late := item("c", "")
	late.Modified = 10
	for name, items := range map[string][]*seampb.Item{
		"twice": {item("c", ""), item("c", "")}, "backwards": {item("d", ""), item("c", "")}, "outside": {item("z", ""), item("c", "")},
		"late": {late}, "no time": {{Key: []byte("c")}},
	} {
		_, err := WriteFile(t.Context(), InMemory(), "data", func(w *Writer) error {
			w.Begin(&Span{End: []byte("m"), Timestamp: 9})
			for _, i := range items {
				w.Put(i) // the error must not be lost for being ignored
			}
			return nil
		})
		if err == nil {
			t.Error(name)
		}
	}
	a, b := []byte("a"), []byte("b")
	for name, spans := range map[string][]*Span{
		"none": nil, "gap": {{End: a}, {Start: b}}, "overlap": {{End: b}, {Start: a}}, "no start": {{Start: a}}, "no end": {{End: a}},
		"twice": {{}, {}}, "elsewhere": {{File: "../data"}},
	} {
		if WriteManifest(t.Context(), InMemory(), &Manifest{Cluster: "old", Spans: spans, Salvage: &Salvage{}}) == nil {
			t.Error(name)
		}
	}
}
