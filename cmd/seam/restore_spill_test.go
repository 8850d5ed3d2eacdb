package main

import (
	"errors"
	"fmt"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/txn/plan"
)

func TestSpilledRequestKeepsItsAnswerThroughADoubt(t *testing.T) {
	t.Parallel()
	connect := func(c *local.Cluster) *client.Client {
		kv, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
		must(t, err)
		t.Cleanup(func() { kv.Close() })
		return kv
	}
	old, s := startCluster(t, local.Config{Nodes: 1, Settings: []string{"range.max-bytes=8KiB", "range.min-bytes=1KiB", "request.max-bytes=16KiB"}})
	kv, key, ctx := connect(old), []byte("n"), t.Context()
	var total, date int64
	eventually(t, "the key spilled", func() bool {
		for range 50 {
			total, date = total+1, kv.Now()
			_, err := kv.Add(ctx, key, 1, client.DatedRequestID(fmt.Sprint(total), date))
			must(t, err)
		}
		status, _ := kv.TransactionStatus(ctx, client.RequestID(string(plan.SpillID(key, fmt.Append(nil, total)))))
		return status.State == client.RequestApplied
	})
	dir := t.TempDir()
	s.backup(dir)
	bucket, err := backup.Open(dir)
	must(t, err)
	m, err := backup.ReadManifest(ctx, bucket)
	must(t, err)
	for _, span := range m.Spans { // as a salvage would that had lost nothing, and could not tell
		span.Doubtful = true
	}
	must(t, errors.Join(bucket.Delete(ctx, m.Name().File()), backup.WriteManifest(ctx, bucket, m)))

	restored, s := startCluster(t, local.Config{Nodes: 1})
	s.restore(dir)
	s.ok("doubt", "clear", "", "")
	kv = connect(restored)
	if r, err := kv.Add(ctx, key, 1, client.DatedRequestID(fmt.Sprint(total), date)); err != nil || r.Total != total {
		t.Errorf("the repeat of add %d got %+v, %v", total, r, err)
	}
	if _, err := kv.Add(ctx, key, 1, client.DatedRequestID("unrecorded", date)); !errors.Is(err, client.ErrForgotten) {
		t.Errorf("an ID whose record may be lost got %v", err)
	}
	s.prints(fmt.Sprintln(total), "get", "n")
}
