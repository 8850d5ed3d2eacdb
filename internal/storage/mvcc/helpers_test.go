package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

var everything keys.Span

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T comparable](t testing.TB, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got  %.2000s\nwant %.2000s", fmt.Sprint(got), fmt.Sprint(want))
	}
}

func span(start, end string) keys.Span { return keys.Span{Start: []byte(start), End: []byte(end)} }

func openEngine(t testing.TB, fs vfs.FS) *Engine {
	e := must(Open(fs, "db", Options{}))
	t.Cleanup(func() { check(t, e.Close()) })
	return e
}

// inTables is for the tests that aim at a table's pages, or at its size, and so need the values there.
func inTables() bool { return true }

// A layout is Options.ValuesInTables.
type layout func() bool

// eachLayout runs a test with the values in the tables, and with them in value files.
func eachLayout(t *testing.T, test func(t *testing.T, l layout)) {
	for name, l := range map[string]layout{"in tables": inTables, "apart": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, l)
		})
	}
}

func inBackground(work func()) { go work() }

// flush puts all that is committed in tables.
func flush(e *Engine) error { return errors.Join(e.flush(), e.db.Flush()) }

// drain gives Pebble all that is committed, and does not sync it.
func (e *Engine) drain() error {
	e.packs.hasten(e.opts.MemTableBytes / 2)
	_, err := e.packs.packDue()
	return errors.Join(err, e.flushSealed())
}

func numbered(prefix string, i int) []byte { return fmt.Appendf(nil, "%s%06d", prefix, i) }

// fill writes n keys with 100 bytes that do not compress.
func fill(t testing.TB, e *Engine, prefix string, n int, ts int64) {
	b, rnd, value := e.NewBatch(), rand.NewChaCha8([32]byte{byte(ts)}), make([]byte, 100)
	for i := range n {
		_, _ = rnd.Read(value)
		b.Put(numbered(prefix, i), Version{Timestamp: ts, Created: ts, Count: 1, Value: value})
		if i%100 == 0 {
			check(t, b.Commit())
		}
	}
	check(t, b.Commit())
}

func scan(t testing.TB, v *View, at int64) (items []string) {
	check(t, v.Scan(at, func(item *seampb.Item) bool {
		items = append(items, describe(item.Key, item))
		return true
	}))
	return items
}

// contents describes the newest data under a span.
func contents(t testing.TB, e *Engine, s keys.Span) string {
	v := must(e.PinForScan(s, Tombstones{}))
	defer v.Close()
	return fmt.Sprint(scan(t, v, never))
}

func metadata(t testing.TB, e *Engine, prefix string) (all string) {
	check(t, e.ScanMeta([]byte(prefix), func(k, v []byte) error {
		all += fmt.Sprintf("%s=%s ", k, v)
		return nil
	}))
	return all
}

func exportAll(t testing.TB, v *View, maxBytes int) (chunks [][]byte) {
	for {
		chunk, done, err := v.Export(maxBytes)
		check(t, err)
		if chunks = append(chunks, chunk); done {
			return chunks
		}
	}
}

func receive(t testing.TB, e *Engine, from *View, s keys.Span, maxBytes int) *Import {
	i := e.NewImport(s, "staged"+string(s.Start))
	for _, chunk := range exportAll(t, from, maxBytes) {
		check(t, i.Add(chunk))
	}
	check(t, i.Finish())
	return i
}

// collect runs a whole sweep.
func collect(t testing.TB, e *Engine, s keys.Span, tombstones Tombstones, opts GCOptions) Tally {
	v := must(e.PinForScan(s, tombstones))
	defer v.Close()
	for {
		g, done, err := v.FindGarbage(opts)
		check(t, err)
		check(t, e.Collect(g, nil))
		if done {
			return v.Tally()
		}
	}
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }
