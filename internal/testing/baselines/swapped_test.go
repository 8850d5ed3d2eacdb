package baselines

import (
	"bytes"
	"errors"
	"math"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
)

var foreign = []byte("what a copy wrote")

// alterOneValue does to a stopped node what a table from a copy of its folder would. It returns the key, and when the value was current.
func alterOneValue(t *testing.T, dir string, overwritten bool) (key []byte, at int64) {
	engine, err := mvcc.Open(vfs.Default, dir+"/store/state", mvcc.Options{})
	must(t, err)
	view, err := engine.Pin(keys.Span{}, mvcc.Tombstones{})
	must(t, err)
	must(t, view.Scan(math.MaxInt64-1, func(item *seampb.Item) bool {
		if key, at = bytes.Clone(item.Key), item.Modified; overwritten {
			at--
		}
		return overwritten != (item.Version > 1)
	}))
	view.Close()
	b := engine.NewBatch()
	v, err := b.Get(key, at, mvcc.Tombstones{})
	must(t, err)
	v.Value = foreign
	b.Damage(key, v)
	must(t, errors.Join(b.Commit(), engine.Close()))
	return key, at
}

func TestValueThatWasSwappedBeforeTheUpgradeIsNeverServed(t *testing.T) {
	t.Parallel()
	upgradeWithAForeignValue(t, false)
}

func TestOldVersionThatWasSwappedBeforeTheUpgradeIsNeverServed(t *testing.T) {
	t.Parallel()
	upgradeWithAForeignValue(t, true)
}

// addRecord gives a stopped node a record that only a copy of its folder has made.
func addRecord(t *testing.T, dir string, kind mvcc.RecordKind) {
	engine, err := mvcc.Open(vfs.Default, dir+"/store/state", mvcc.Options{})
	must(t, err)
	view, err := engine.Pin(keys.Span{}, mvcc.Tombstones{})
	must(t, err)
	b := engine.NewBatch()
	must(t, view.Scan(math.MaxInt64-1, func(item *seampb.Item) bool {
		b.PutRecord(item.Key, mvcc.RecordID{Kind: kind, ID: [16]byte(foreign)}, item.Modified, steps.AppendRecord(nil, 1, &seampb.Response{Timestamp: item.Modified}))
		return false
	}))
	view.Close()
	must(t, errors.Join(b.Commit(), engine.Close()))
}

func TestRequestIDThatWasSwappedBeforeTheUpgradeIsFound(t *testing.T) {
	t.Parallel()
	upgradeWithAForeignRecord(t, mvcc.NamedRecord)
}

func TestRecordOfACallThatWasSwappedBeforeTheUpgradeIsFound(t *testing.T) {
	t.Parallel()
	upgradeWithAForeignRecord(t, mvcc.AttemptRecord)
}

func upgradeWithAForeignRecord(t *testing.T, kind mvcc.RecordKind) {
	dir := t.TempDir()
	unpack(t, "ef3e152a/spans", vfs.Default, dir)
	addRecord(t, dir+"/node0", kind)
	c := startChecking(t, nil, dir, forever, forever)
	c.WaitStatus("the node to have compared everything", func(*seampb.StatusResponse) bool {
		_, marked := os.Stat(dir + "/node0/store/UNCOMPARED")
		return marked != nil
	})
	c.Kill(0)
	engine, err := mvcc.Open(vfs.Default, dir+"/node0/store/state", mvcc.Options{})
	must(t, err)
	defer engine.Close()
	view, err := engine.Pin(keys.Span{}, mvcc.Tombstones{})
	must(t, err)
	defer view.Close()
	must(t, view.Records(func(r mvcc.Record) error {
		if r.ID.ID == [16]byte(foreign) {
			return errors.New("the node serves with the copy's record")
		}
		return nil
	}))
}

func upgradeWithAForeignValue(t *testing.T, overwritten bool) {
	dir := t.TempDir()
	unpack(t, "ef3e152a/spans", vfs.Default, dir)
	key, at := alterOneValue(t, dir+"/node0", overwritten)
	when := client.Recent()
	if overwritten {
		when = client.At(at)
	}
	c := startChecking(t, nil, dir, forever, forever)
	db, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true, Timeout: time.Second})
	must(t, err)
	defer db.Close()
	c.WaitStatus("the node to answer, and to have compared everything", func(*seampb.StatusResponse) bool {
		got, err := db.Get(t.Context(), key, when, client.OnNode(c.Node(0).Addr()))
		if err == nil && bytes.Equal(got.Value, foreign) {
			t.Fatalf("%q reads as %q", key, got.Value)
		}
		_, marked := os.Stat(dir + "/node0/store/UNCOMPARED")
		return err == nil && marked != nil
	})
}
