package archive_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/archive"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

type fixture struct {
	*testing.T
	c     *client.Client
	dir   string
	place backup.Bucket
}

func start(t *testing.T, change func(*settings.Settings)) fixture {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 1, Settings: change})
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
	f := fixture{T: t, c: c, dir: t.TempDir()}
	f.must(err)
	t.Cleanup(func() { c.Close() })
	f.place, err = backup.Open(f.dir)
	f.must(err)
	return f
}

func (f fixture) must(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

// put takes KEY=VALUE.
func (f fixture) put(rows ...string) {
	for some := range slices.Chunk(rows, 100) {
		txn := client.NewTxn()
		for _, row := range some {
			key, value, _ := strings.Cut(row, "=")
			txn.Put([]byte(key), []byte(value))
		}
		if _, err := f.c.Commit(f.Context(), txn); err != nil {
			f.Error(err)
		}
	}
}

func numbered(format string, n int) (rows []string) {
	for i := range n {
		rows = append(rows, fmt.Sprintf(format, i))
	}
	return rows
}

func (f fixture) live() (rows []string) {
	for item, err := range f.c.Iterate(f.Context(), nil, nil) {
		f.must(err)
		rows = append(rows, fmt.Sprintf("%s=%s", item.Key, item.Value))
	}
	return rows
}

func (f fixture) cat(prefix string) (rows []string, _ error) {
	err := archive.Read(f.Context(), f.place, []byte(prefix), func(item client.Item) error {
		rows = append(rows, fmt.Sprintf("%s=%s", item.Key, item.Value))
		return nil
	})
	return rows, err
}

func (f fixture) holds(prefix string, archived, live []string) {
	f.Helper()
	got, err := f.cat(prefix)
	if f.must(err); !slices.Equal(got, archived) {
		f.Fatalf("the archive has %d rows, not %d: %.300v", len(got), len(archived), got)
	} else if got := f.live(); !slices.Equal(got, live) {
		f.Fatalf("the cluster has %d rows, not %d: %.300v", len(got), len(live), got)
	}
}

func (f fixture) run(prefix string, place backup.Bucket) (archive.Result, error) {
	return archive.Run{Client: f.c, Place: place, Prefix: []byte(prefix), PartBytes: 8 << 10}.Do(f.Context())
}

// hooked calls after with each file that it has created.
type hooked struct {
	backup.Bucket
	after func(name string) error
}

func (h hooked) Create(ctx context.Context, name string, write func(io.Writer) error) error {
	if err := h.Bucket.Create(ctx, name, write); err != nil || name == "archive" {
		return err
	}
	return h.after(name)
}

func TestLateWritesStayAndFeedsMarkTheRest(t *testing.T) {
	f := start(t, nil)
	rows := numbered("j/%03d=old", 600)
	f.put(append(rows, "j=before", "j0=after", "j/gone=x")...)
	deleted, err := f.c.Delete(f.Context(), []byte("j/gone"))
	f.must(err)
	f.must(f.c.Split(f.Context(), []byte("j/300")))
	late := []string{"j/000=new", "j/0005=new", "j/007=new", "j/008=new", "j/299=new", "j/599=new", "j/6=new"}
	late = append(late, numbered("j/4%02d+=new", 100)...) // more runs than one transaction takes
	var once sync.Once
	result, err := f.run("j/", hooked{f.place, func(string) error {
		once.Do(func() { f.put(late...) })
		return nil
	}})
	if f.must(err); result.Keys != 600 {
		t.Error(result)
	}
	byKey := func(a, b string) int { return strings.Compare(strings.Split(a, "=")[0], strings.Split(b, "=")[0]) }
	f.holds("j/", rows, slices.SortedFunc(slices.Values(append(late, "j=before", "j0=after")), byKey))

	span, marked := keys.Prefix([]byte("j/")), 0
	for batch, err := range f.c.Watch(t.Context(), span.Start, span.End, client.WatchOptions{After: deleted.Timestamp - 1}) {
		f.must(err)
		for _, c := range batch.Changes {
			if c.Archived != (c.Deleted && string(c.Key) != "j/gone") {
				t.Fatalf("the feed has %+v", c)
			} else if c.Archived {
				marked++
			}
		}
		if marked == 595 {
			break
		}
	}

	// A key that was only overwritten has its last value. One that was archived and then created again has both.
	f.put("j/001=again")
	_, err = f.run("j/00", f.place)
	f.must(err)
	got, err := f.cat("j/00")
	if want := "j/000=new j/0005=new j/001=old j/001=again j/002=old"; err != nil || len(got) != 12 || strings.Join(got[:5], " ") != want {
		t.Error(got, err)
	}
}

func TestRunThatStopsAfterAnyFileLosesNothing(t *testing.T) {
	f := start(t, nil)
	rows := numbered("j/%03d=v", 500)
	f.put(rows...)
	killed := errors.New("killed")
	for last, err := int32(1), killed; err != nil; last++ {
		var files atomic.Int32
		if _, err = f.run("j/", hooked{f.place, func(string) error {
			if files.Add(1) >= last {
				return killed
			}
			return nil
		}}); !errors.Is(err, killed) {
			f.must(err)
		}
		saved, unreadable := f.cat("j/")
		if f.must(unreadable); !slices.Equal(slices.Compact(slices.Sorted(slices.Values(append(saved, f.live()...)))), rows) {
			t.Fatalf("after %d files, some key is nowhere", last)
		}
	}
	f.holds("j", rows, nil)
}

func TestNothingIsDeletedUnlessItIsReadBack(t *testing.T) {
	f := start(t, nil)
	rows := numbered("j/%03d=v", 50)
	f.put(rows...)
	damage := func(name string) error {
		data, err := os.ReadFile(filepath.Join(f.dir, name))
		if err != nil || len(data) == 0 {
			return err
		}
		data[10] ^= 1
		return os.WriteFile(filepath.Join(f.dir, name), data, 0o600)
	}
	if _, err := f.cat(""); !errors.Is(err, archive.ErrNoArchive) {
		t.Error(err)
	} else if _, err := f.run("j/", hooked{f.place, damage}); !errors.Is(err, backup.ErrDamaged) {
		t.Error(err)
	}
	f.holds("j/", nil, rows)
	_, err := f.run("j/", f.place)
	f.must(err)
	f.holds("", rows, nil)

	receipts, _ := filepath.Glob(filepath.Join(f.dir, "*.saved"))
	file := strings.TrimSuffix(receipts[0], ".saved")
	f.must(os.Rename(receipts[0], file+".aside"))
	f.holds("", rows, nil)
	f.must(errors.Join(os.Rename(file+".aside", receipts[0]), damage(filepath.Base(file))))
	if _, err := f.cat("j/"); !errors.Is(err, backup.ErrDamaged) {
		t.Error(err)
	}
	f.must(os.Remove(file))
	if _, err := f.cat("j/"); err == nil || !strings.Contains(err.Error(), "missing") {
		t.Error(err)
	}
	f.holds("k/", nil, nil)
}

func TestRunOutlastsTheHistory(t *testing.T) {
	f := start(t, func(s *settings.Settings) { s.HistoryKeep = time.Second })
	rows := numbered("j/%03d=v", 999)
	f.put(rows...)
	var once sync.Once
	result, err := f.run("j/", hooked{f.place, func(string) error {
		once.Do(func() {
			// The deletion has the range collect, and the later reads then find the run's timestamp gone.
			f.put("j/998=new", "j/z=new", "k="+strings.Repeat("x", 1<<20))
			gone, _ := f.c.Delete(f.Context(), []byte("k"))
			for err := error(nil); !errors.Is(err, client.ErrTooOld) && f.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, _, err = f.c.Count(f.Context(), []byte("j/"), []byte("j0"), client.AtConfirmed(gone.Timestamp-1))
			}
		})
		return nil
	}})
	if f.must(err); result.Keys != 998 {
		t.Error(result)
	}
	f.holds("j/", rows[:998], []string{"j/998=new", "j/z=new"})
}

// The part has two pieces. The rate puts 17 s between them, which the shortest history does not last.
func TestRunSlowerThanTheHistoryEnds(t *testing.T) {
	f := start(t, func(s *settings.Settings) { s.HistoryKeep = time.Second })
	rows := numbered("j/%04d=v", 4100)
	f.put(rows...)
	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for value := make([]byte, 1<<20); sleep.For(ctx, 500*time.Millisecond); {
			_, _ = f.c.Put(ctx, []byte("k"), value) // the last are cut off
			_, _ = f.c.Delete(ctx, []byte("k"))
		}
	})
	_, err := archive.Run{Client: f.c, Place: f.place, Prefix: []byte("j/"), Rate: 240}.Do(ctx)
	stop()
	writer.Wait()
	f.must(err)
	if saved, err := f.cat("j/"); err != nil || !slices.Equal(saved, rows) {
		t.Error(len(saved), err)
	}
}

func TestCopyThatIsCutShortDoesNotPassForTheArchive(t *testing.T) {
	f := start(t, nil)
	f.put(numbered("j/%03d=v", 300)...)
	_, err := f.run("j/", f.place)
	f.must(err)
	parts, _ := filepath.Glob(filepath.Join(f.dir, "archive-*"))
	for _, file := range slices.Backward(parts) {
		f.must(os.Remove(file))
		if rows, err := f.cat("j/"); err == nil && len(rows) != 300 {
			t.Fatalf("without the files from %s on, it has %d keys", file, len(rows))
		}
	}
}
