package mvcc

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
)

const statements, statementBytes = 40, 16 << 10

func statement(i int, ts int64) []byte {
	value := make([]byte, statementBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(i), byte(ts)}).Read(value)
	return value
}

// statementsAt returns a disk with one table, whose layout is the same whatever the values are.
func statementsAt(t *testing.T, l layout, values int64) (disk *vfs.MemFS, path string, content []byte) {
	disk = vfs.NewCrashableMem()
	e := must(Open(disk, "db", Options{MemTableBytes: 8 << 20, ValuesInTables: l}))
	b := e.NewBatch()
	for i := range statements {
		b.Put(numbered("k", i), Version{Timestamp: 1, Created: 1, Count: 1, Value: statement(i, values)})
	}
	check(t, errors.Join(b.Commit(), flush(e), e.Close()))
	for _, name := range tables(disk) {
		if all := must(io.ReadAll(must(disk.Open("db/" + name)))); len(all) > len(content) {
			path, content = "db/"+name, all
		}
	}
	return disk, path, content
}

// overwrite changes a file in place, so also for those who have it open.
func overwrite(t *testing.T, disk vfs.FS, path string, offset int, data []byte) {
	f := must(disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	must(f.WriteAt(slices.Clone(data), int64(offset)))
	check(t, f.Close())
}

func TestStaleSectorsOfATableAreDamageToEveryReader(t *testing.T) {
	eachLayout(t, func(t *testing.T, l layout) {
		_, _, older := statementsAt(t, l, 1)
		const key, piece = statements / 2, 64 << 10
		judge := func(item *seampb.Item) bool {
			if bytes.Equal(item.GetValue(), statement(key, 1)) {
				t.Error("a value of the older table was read")
			}
			return true
		}
		for name, read := range map[string]func(*Engine) error{
			"a lookup": func(e *Engine) error {
				item, err := e.Get(numbered("k", key), never, Tombstones{})
				judge(item)
				return err
			},
			"a scan": func(e *Engine) error {
				v := must(e.PinForScan(everything, Tombstones{}))
				defer v.Close()
				return v.Scan(never, judge)
			},
			"an export": func(e *Engine) error {
				v := must(e.Pin(everything, Tombstones{}))
				defer v.Close()
				_, _, err := v.Export(1 << 30)
				return err
			},
		} {
			disk, path, _ := statementsAt(t, l, 2)
			e := must(Open(disk, "db", Options{MemTableBytes: 8 << 20}))
			from := (bytes.Index(older, statement(key, 1)) - piece/3) &^ 4095
			overwrite(t, disk, path, from, older[from:from+piece])
			if err := read(e); !errors.Is(err, ErrDamaged) {
				t.Errorf("%s gave %v", name, err)
			}
			_ = e.Close() // it may have failed
		}
	})
}

// The twin has the same name, size and keys.
func TestTwinOfATableIsDamage(t *testing.T) {
	eachLayout(t, func(t *testing.T, l layout) {
		_, _, twin := statementsAt(t, l, 1)
		for _, running := range []bool{false, true} {
			disk, path, own := statementsAt(t, l, 2)
			equal(t, len(twin), len(own))
			if !running {
				overwrite(t, disk, path, 0, twin)
			}
			e, err := Open(disk, "db", Options{MemTableBytes: 8 << 20})
			if err == nil {
				overwrite(t, disk, path, 0, twin)
				_, err = e.Get(numbered("k", statements/2), never, Tombstones{})
				_ = e.Close() // it has failed
			}
			if !errors.Is(err, ErrDamaged) {
				t.Errorf("swapped while running: %v; got %v", running, err)
			}
		}
	})
}

// The blocks in the middle of a long record have nothing but their order to tell them apart.
func TestMisplacedBlockOfALogIsDamage(t *testing.T) {
	const block = 32 << 10
	disk, value := vfs.NewCrashableMem(), make([]byte, 6*block)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	e := must(Open(disk, "db", Options{MemTableBytes: 8 << 20}))
	defer e.Close()
	b := e.NewBatch()
	b.Put([]byte("k"), Version{Timestamp: 1, Created: 1, Count: 1, Value: value})
	check(t, errors.Join(b.Commit(), e.Sync()))
	after := disk.CrashClone(vfs.CrashCloneCfg{})
	log := "db/" + slices.Max(slices.DeleteFunc(must(after.List("db")), func(name string) bool { return !strings.HasSuffix(name, ".log") }))
	overwrite(t, after, log, 3*block, must(io.ReadAll(must(after.Open(log))))[2*block:3*block])
	if _, err := Open(after, "db", Options{Vouched: e.Durable()}); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
