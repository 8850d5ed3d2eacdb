package baselines

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/audit"
)

// contents is an archive's contents.json: what the release that saved it had told its client.
type contents struct {
	// Found counts what was in the folders, such as holds.
	Found    map[string]int
	Requests []request
	Versions []version
	// Final is every key, once each request that is not lost has applied.
	Final map[string]string
	// Earlier has times that a place can restore.
	Earlier []moment
	// Archived has the keys that were moved to an archive.
	Archived map[string]string
}

// A moment is every key at a timestamp.
type moment struct {
	At    int64
	Final map[string]string
}

// A request has an ID, and perhaps a date.
type request struct {
	Kind, ID, Key, Other string
	Amount, Date         int64
	// Timestamp is 0 if it was declined, or had no answer.
	Timestamp int64
	// Lost means that a recovery gave it up.
	Declined, Lost bool
	// Doubted means that the release itself answered its repeat with "outcome unknown", after a salvage.
	Doubted bool
	// unconfirmed marks a transaction from before a recovery. Its record cannot show that all its writes were kept.
	unconfirmed bool
}

func (c contents) markUnconfirmed() {
	for i := range slices.IndexFunc(c.Requests, func(q request) bool { return q.Lost }) {
		q := &c.Requests[i]
		q.unconfirmed = q.Kind == "transfer" || q.Kind == "archive"
	}
}

// A version is what a key held at a timestamp.
type version struct {
	Key, Value                     string
	At, Modified, Created, Version int64
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// unpack durably writes an archive's folders into dir.
func unpack(t *testing.T, archive string, disk vfs.FS, dir string) (c contents) {
	f, err := os.Open("testdata/" + archive + ".tar.zst")
	must(t, err)
	defer f.Close()
	plain, err := zstd.NewReader(f, zstd.WithDecoderLowmem(true))
	must(t, err)
	defer plain.Close()
	folders := []string{path.Dir(dir)}
	for files := tar.NewReader(plain); ; {
		h, err := files.Next()
		if err == io.EOF {
			break
		}
		must(t, err)
		switch name := path.Join(dir, h.Name); {
		case h.Typeflag == tar.TypeDir:
			must(t, disk.MkdirAll(name, 0o700))
			folders = append(folders, name)
		case path.Base(name) == "contents.json":
			must(t, json.NewDecoder(files).Decode(&c))
			if path.Dir(archive) == "9dd52c34" {
				c.markUnconfirmed()
			}
		default:
			out, err := disk.Create(name, vfs.WriteCategoryUnspecified)
			must(t, err)
			data := make([]byte, h.Size)
			_, err = io.ReadFull(files, data)
			must(t, err)
			_, err = out.Write(data)
			must(t, errors.Join(err, out.Sync(), out.Close()))
		}
	}
	for _, name := range folders {
		d, err := disk.OpenDir(name)
		must(t, err)
		must(t, errors.Join(d.Sync(), d.Close()))
	}
	return c
}

func (q request) send(ctx context.Context, db *client.Client) (timestamp int64, err error) {
	id := client.RequestID(q.ID)
	if q.Date != 0 {
		id = client.DatedRequestID(q.ID, q.Date)
	}
	var one client.Result
	var many client.TxnResult
	switch key, other := []byte(q.Key), []byte(q.Other); q.Kind {
	case "transfer":
		many, err = db.Commit(ctx, client.NewTxn().Transfer(key, other, q.Amount, client.Floor(-1e6)), id)
	case "add":
		one, err = db.Add(ctx, key, q.Amount, id)
	case "put":
		one, err = db.Put(ctx, key, other, id)
	case "delete-span":
		one.Timestamp, err = db.DeleteSpan(ctx, key, other, id)
	case "archive":
		many, err = db.Commit(ctx, client.NewTxn().DeleteSpan(key, other).Add([]byte("account/archived"), 1), id)
	case "statement":
		line := []client.Field{client.CommitTime(), client.Text(" "), client.BalanceOf(key), client.Text(" "), client.SequenceOf(key)}
		many, err = db.Commit(ctx, client.NewTxn().Add(key, q.Amount, client.MustExist()).PutEntry(other, line), id)
	case "branch":
		many, err = db.Commit(ctx, client.NewTxn().If(other, client.VersionIs(0)).Put(other, key).Else().Add(key, q.Amount), id)
		if errors.Is(err, client.ErrConditionFailed) { // it took the other branch
			err = nil
		}
	}
	return max(one.Timestamp, many.Timestamp), err
}

// answered reports whether a repeat may have such an answer.
func (q request) answered(timestamp int64, err error) bool {
	switch {
	case q.Lost, q.unconfirmed:
		return errors.Is(err, client.ErrUnknownOutcome)
	case q.Doubted && errors.Is(err, client.ErrUnknownOutcome):
		return true
	case q.Declined:
		return errors.Is(err, client.ErrBelowFloor)
	}
	return err == nil && (q.Timestamp == 0 || q.Timestamp == timestamp)
}

// verify repeats every request, and then requires every version and key, on replicas that agree. It adds some keys to Final.
func (c contents) verify(t *testing.T, endpoints []string) {
	db, err := client.New(client.Config{Endpoints: endpoints, Insecure: true, Timeout: time.Minute})
	must(t, err)
	defer db.Close()
	for _, q := range slices.Backward(c.Requests) { // so that no put hides a delete that was repeated
		if timestamp, err := q.send(t.Context(), db); !q.answered(timestamp, err) {
			t.Fatalf("the repeat of %+v got timestamp %d and error %v", q, timestamp, err)
		}
	}
	for _, want := range c.Versions {
		r, err := db.Get(t.Context(), []byte(want.Key), client.At(want.At))
		if got := (version{want.Key, string(r.Value), want.At, r.Modified, r.Created, r.Version}); err != nil || got != want {
			t.Fatalf("read %+v and error %v, want %+v", got, err, want)
		}
	}
	count := 0
	for item, err := range db.Iterate(t.Context(), nil, nil) {
		must(t, err)
		if count++; c.Final[string(item.Key)] != string(item.Value) {
			t.Errorf("%s is %.20q, want %.20q", item.Key, item.Value, c.Final[string(item.Key)])
		}
	}
	if count != len(c.Final) {
		t.Errorf("there are %d keys, want %d", count, len(c.Final))
	}
	ranges, err := db.Ranges(t.Context(), nil, nil)
	must(t, err)
	for _, r := range ranges { // each takes new writes, even one that was frozen
		key := append(slices.Clone(r.Start), "\x00new"...)
		_, err := db.Commit(t.Context(), client.NewTxn().Put(key, key))
		must(t, err)
		c.Final[string(key)] = string(key)
	}
	operator := admin.New(endpoints, nil)
	defer operator.Close()
	if report, err := audit.Run(t.Context(), operator, audit.Options{StallTimeout: time.Minute}); err != nil || !report.OK || !report.Complete {
		t.Errorf("seam check: %+v, error %v", report, err)
	}
}
