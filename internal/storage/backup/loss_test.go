package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// twoChains has a full backup beside the changes, so the times from 80 on can be restored in two ways.
var twoChains = []Name{{0, 20}, {20, 50}, {50, 80}, {0, 80}, {80, 100}, {100, 120}}

func (c *madeUpCluster) place(t *testing.T, b Bucket, names ...Name) Bucket {
	must(t, Claim(t.Context(), b, "old"))
	for _, n := range names {
		c.backUp(t, b, n)
	}
	return b
}

func dataOf(t *testing.T, b Bucket, n Name) string {
	m, err := ReadNamed(t.Context(), b, n)
	must(t, err)
	return m.Spans[slices.IndexFunc(m.Spans, func(s *Span) bool { return len(s.Chunks) > 0 })].File
}

// harms are what may befall a file. The last leaves its size alone.
var harms = map[string]func(path string) error{
	"removed":   os.Remove,
	"cut short": func(path string) error { return os.Truncate(path, 10) },
	"without its last byte": func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return errors.Join(os.Truncate(path, int64(len(data)-1)), os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	},
	"overwritten": func(path string) error {
		data, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(path, make([]byte, len(data)), 0o600), os.Chtimes(path, time.Time{}, time.Now().Add(time.Hour)))
	},
}

func TestAFileIsDurableEvenIfAnEarlierTryFailedToSync(t *testing.T) {
	for failing := int32(0); ; failing++ {
		disk, syncs := vfs.NewCrashableMem(), int32(0)
		b := folder{errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync {
				if syncs++; syncs == failing+1 {
					return errorfs.ErrInjected
				}
			}
			return nil
		})), "/a/new/folder"}
		create := func() error { return b.Create(t.Context(), "manifest", func(io.Writer) error { return nil }) }
		if create() == nil {
			if failing < 3 {
				t.Fatalf("only %d syncs were failed", failing)
			}
			return
		} else if err := create(); err != nil && !errors.Is(err, fs.ErrExist) {
			t.Fatal(err)
		}
		if _, err := (folder{disk.CrashClone(vfs.CrashCloneCfg{}), b.dir}).Size(t.Context(), "manifest"); err != nil {
			t.Fatalf("after sync %d had failed: %v", failing, err)
		}
	}
}

func TestTheLatestTimeIsNeverAnEarlierOne(t *testing.T) {
	for name, harm := range harms {
		c, dir := makeUpCluster(1, 200), t.TempDir()
		b := c.place(t, folder{vfs.Default, dir}, Name{0, 20}, Name{20, 50}, Name{50, 80}, Name{80, 100})
		must(t, harm(filepath.Join(dir, Name{50, 80}.File())))
		if _, err := Find(t.Context(), b, 0); !strings.Contains(fmt.Sprint(err), "--at 50 ") {
			t.Errorf("with a manifest %s: %v", name, err)
		}
		c.requireImage(t, b, 50)
		if _, err := VerifyPlace(t.Context(), b, func(int, int) {}); !Lost(err) {
			t.Errorf("with a manifest %s, verifying gives %v", name, err)
		}
	}
}

func TestAnOlderChainStandsInForALostFullBackup(t *testing.T) {
	for name, harm := range harms {
		for _, manifest := range []bool{true, false} {
			t.Run(fmt.Sprint(name, manifest), func(t *testing.T) {
				c, dir := makeUpCluster(1, 200), t.TempDir()
				b := c.place(t, folder{vfs.Default, dir}, twoChains...)
				file := Name{0, 80}.File()
				if !manifest {
					file = dataOf(t, b, Name{0, 80})
				}
				must(t, harm(filepath.Join(dir, file)))
				verify := func() error {
					image, err := Find(t.Context(), b, 0)
					if err == nil {
						_, err = image.Verify(t.Context(), keys.Span{})
					}
					return err
				}
				c.requireImage(t, b, 110)
				must(t, verify())
				must(t, harm(filepath.Join(dir, dataOf(t, b, Name{0, 20}))))
				if err := verify(); !Lost(err) {
					t.Error("with both chains harmed:", err)
				}
			})
		}
	}
}

// meddled calls before for each read of data, and each delete.
type meddled struct {
	Bucket
	before func(op, file string) error
}

func (m meddled) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if err := m.before("read", name); err != nil {
		return err
	}
	return m.Bucket.ReadAt(ctx, name, p, offset)
}

func (m meddled) Delete(ctx context.Context, name string) error {
	if err := m.before("delete", name); err != nil {
		return err
	}
	return m.Bucket.Delete(ctx, name)
}

func TestAnAuditFindsEveryHarmAndReadsNoSoundData(t *testing.T) {
	for name, harm := range harms {
		for i := range 6 {
			c, dir, known := makeUpCluster(1, 200), t.TempDir(), new(Auditor)
			b := c.place(t, folder{vfs.Default, dir}, twoChains[3:]...)
			q := Audit{Cluster: "old", From: 80, At: 120, Moved: func() {}}
			_, err := known.Check(t.Context(), b, q)
			must(t, err)
			_, err = known.Check(t.Context(), meddled{b, func(_, file string) error { return fmt.Errorf("%s was read again", file) }}, q)
			must(t, err)
			file := twoChains[3+i/2].File()
			if i%2 == 1 {
				file = dataOf(t, b, twoChains[3+i/2])
			}
			must(t, harm(filepath.Join(dir, file)))
			for _, a := range []*Auditor{known, new(Auditor)} {
				if _, err := a.Check(t.Context(), b, q); !Lost(err) {
					t.Errorf("with %s %s: %v", file, name, err)
				}
			}
		}
	}
}

func TestAnAuditTellsOfANewerFullBackup(t *testing.T) {
	b := makeUpCluster(1, 200).place(t, InMemory(), Name{0, 20}, Name{20, 50}, Name{0, 60}, Name{50, 80}, Name{60, 90})
	for at, want := range map[int64]bool{50: false, 80: false, 90: true} {
		if onNewest, err := new(Auditor).Check(t.Context(), b, Audit{Cluster: "old", From: 20, At: at, Moved: func() {}}); err != nil || onNewest != want {
			t.Error(at, onNewest, err)
		}
	}
}

func TestPruningSparesABackupThatEndsWhileItChecks(t *testing.T) {
	c := makeUpCluster(1, 200)
	b := c.place(t, InMemory(), Name{0, 20}, Name{0, 50})
	_, err := Prune(t.Context(), meddled{b, func(_, file string) error {
		if _, err := b.Size(t.Context(), Name{20, 80}.File()); file == (Name{0, 50}).File() && err != nil {
			c.backUp(t, b, Name{20, 80})
		}
		return nil
	}}, 60)
	must(t, err)
	c.requireImage(t, b, 80)
}

func TestPruningLeavesAWholePlaceAtEveryMoment(t *testing.T) {
	c := makeUpCluster(1, 200)
	b := c.place(t, InMemory(), append([]Name{{20, 90}}, twoChains...)...)
	deleted, err := Prune(t.Context(), meddled{b, func(op, _ string) error {
		if op == "delete" {
			if _, err := VerifyPlace(t.Context(), b, func(int, int) {}); err != nil {
				t.Error(err)
			}
		}
		return nil
	}}, 120)
	must(t, err)
	if left, err := VerifyPlace(t.Context(), b, func(int, int) {}); deleted == 0 || !slices.Equal(left, twoChains[3:]) {
		t.Error(deleted, left, err)
	}
}

func TestVerifyingOutlastsAPrune(t *testing.T) {
	b := makeUpCluster(1, 200).place(t, InMemory(), twoChains...)
	_, err := VerifyPlace(t.Context(), b, func(done, _ int) {
		if done == 1 {
			_, err := Prune(t.Context(), b, 120)
			must(t, err)
		}
	})
	must(t, err)
}

func TestVerifyingReadsTheClaimToo(t *testing.T) {
	dir := t.TempDir()
	b := makeUpCluster(1, 200).place(t, folder{vfs.Default, dir}, Name{0, 20})
	must(t, harms["overwritten"](filepath.Join(dir, OwnerFile)))
	if _, err := VerifyPlace(t.Context(), b, func(int, int) {}); !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
	must(t, b.Delete(t.Context(), OwnerFile))
	_, err := VerifyPlace(t.Context(), b, func(int, int) {})
	must(t, err)
}

func TestPruningWaitsWhileTheNewestBackupIsCutOff(t *testing.T) {
	b := makeUpCluster(1, 200).place(t, InMemory(), Name{0, 20}, Name{0, 50}, Name{60, 80})
	if deleted, err := Prune(t.Context(), b, 80); deleted > 0 || !errors.As(err, new(*Break)) {
		t.Error(deleted, err)
	}
}

func TestAPlaceIsKnownByItsManifests(t *testing.T) {
	ctx, b := t.Context(), makeUpCluster(1, 200).place(t, InMemory(), Name{0, 20})
	must(t, b.Delete(ctx, OwnerFile))
	if err := Claim(ctx, b, "new"); !strings.Contains(fmt.Sprint(err), `cluster "old"`) {
		t.Error("the claim gives", err)
	}
	must(t, Claim(ctx, b, "old"))

	must(t, WriteManifest(ctx, b, &Manifest{Cluster: "new", Timestamp: 50, Spans: []*Span{{Timestamp: 50}}}))
	deleted, errPrune := Prune(ctx, b, 50)
	_, errVerify := VerifyPlace(ctx, b, func(int, int) {})
	_, errFind := Find(ctx, b, 0)
	for _, err := range []error{errPrune, errVerify, errFind} {
		if deleted > 0 || !strings.Contains(fmt.Sprint(err), "two clusters") {
			t.Error(deleted, err)
		}
	}
	_, err := Find(ctx, b, 50)
	must(t, err)
}

// A page ends before a key's record, whether or not it had a version of that key.
func TestAFileEndsThoughEveryPageEndsWithinAKey(t *testing.T) {
	const count = 20
	key := func(i int) []byte { return fmt.Appendf(nil, "k%02d", i) }
	for _, versions := range []bool{false, true} {
		copier := Copy{Name: Name{Timestamp: 9}, Enough: func(*seampb.Changes) bool { return true }, Read: func(_ context.Context, read *seampb.Read) (*seampb.Changes, error) {
			page, i := new(seampb.Changes), 0
			_, _ = fmt.Sscanf(string(read.Key), "k%d", &i) // the first has no key
			if read.Changes.Progress != nil {
				page.Records = append(page.Records, &seampb.RequestRecord{Key: key(i), Id: make([]byte, 16), Timestamp: 7, Data: []byte{1}})
				i++
			}
			if page.More = i < count; page.More {
				page.Next, page.Progress = key(i), &seampb.Progress{Before: 8}
			}
			if page.More && versions {
				page.Versions = append(page.Versions, item(string(key(i)), "v"))
			}
			return page, nil
		}}
		var files, gotVersions, gotRecords uint64
		for b, rest := InMemory(), (keys.Span{}); files == 0 || len(rest.Start) > 0; files++ {
			spans, err := copier.To(t.Context(), b, rest, fmt.Sprint(files))
			must(t, err)
			gotVersions, gotRecords, rest.Start = gotVersions+spans[0].Versions, gotRecords+spans[0].Records, spans[0].End
		}
		if files != count || gotRecords != count || (gotVersions == count) != versions {
			t.Errorf("%d files have %d versions and %d records", files, gotVersions, gotRecords)
		}
	}
}

// withholding lists a file as before, and does not serve it.
func withholding(b Bucket, why error, files ...string) Bucket {
	return meddled{b, func(op, file string) error {
		if op == "read" && slices.Contains(files, file) {
			return why
		}
		return nil
	}}
}

func TestAnAuditFindsEveryFileThatIsListedAndNotServed(t *testing.T) {
	b := makeUpCluster(1, 200).place(t, InMemory(), twoChains[3:]...)
	for _, n := range twoChains[3:] {
		for _, file := range []string{n.File(), dataOf(t, b, n)} {
			for _, why := range []error{ErrWithheld, fs.ErrPermission} {
				known, q := new(Auditor), Audit{Cluster: "old", From: 80, At: 120, Moved: func() {}}
				_, err := known.Check(t.Context(), b, q)
				must(t, err)
				_, first := new(Auditor).Check(t.Context(), withholding(b, why, file), q)
				thorough := q
				thorough.Thorough = true
				_, again := known.Check(t.Context(), withholding(b, why, file), thorough)
				_, later := known.Check(t.Context(), withholding(b, why, file), q)
				if !errors.Is(first, why) || !errors.Is(again, why) || !errors.Is(later, why) {
					t.Errorf("with %s refused, a first check gives %v, a thorough one %v, and the next %v", file, first, again, later)
				}
			}
		}
	}
}

func TestAPlaceIsKnownThoughItsOldestFilesAreArchived(t *testing.T) {
	b := makeUpCluster(1, 200).place(t, InMemory(), twoChains...)
	must(t, Claim(t.Context(), b, "old"))
	files := []string{OwnerFile}
	for i, n := range twoChains {
		files = append(files, n.File())
		archived := withholding(b, ErrWithheld, files...)
		if ours, err := Inspect(t.Context(), archived, "old"); ours != (i < len(twoChains)-1) || ours != (err == nil) {
			t.Errorf("with %v archived, it is ours: %v, %v", files, ours, err)
		}
		if _, err := Inspect(t.Context(), archived, "another"); !errors.Is(err, ErrTaken) {
			t.Errorf("with %v archived, another cluster gets %v", files, err)
		}
	}
}

// Before release 0.3 no place was claimed, and two clusters could share one.
func TestAnArchivedBackupMayBeAnotherClusters(t *testing.T) {
	for _, claimed := range []bool{false, true} {
		ctx, b := t.Context(), makeUpCluster(1, 200).place(t, InMemory(), Name{0, 20})
		if !claimed {
			must(t, b.Delete(ctx, OwnerFile))
		}
		must(t, WriteManifest(ctx, b, &Manifest{Cluster: "new", Timestamp: 50, Spans: []*Span{{Timestamp: 50}}}))
		b = withholding(b, ErrWithheld, Name{0, 20}.File())
		if _, err := Find(ctx, b, 0); !errors.Is(err, ErrWithheld) {
			t.Errorf("claimed: %v; a restore of the latest time gives %v", claimed, err)
		}
		if err := Claim(ctx, b, "new"); !errors.Is(err, ErrTaken) {
			t.Errorf("claimed: %v; the later cluster's claim gives %v", claimed, err)
		}
		if deleted, err := Prune(ctx, b, 50); deleted > 0 || !errors.Is(err, ErrWithheld) {
			t.Errorf("claimed: %v; a prune deletes %d files, and gives %v", claimed, deleted, err)
		}
	}
}
