//go:build knownbugs && system

package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/knownbug"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// Another file fills the log's disk. Long keys make the deletes use up what is left of the log's last file.
func TestNodeServesDeletesAndReadsWhileItsLogDiskIsFull(t *testing.T) {
	if knownbug.Shows(t, "full-log-disks-stop-the-cluster") {
		return
	}
	disk := t.TempDir()
	if err := unix.Mount("log", disk, "tmpfs", 0, "size=400m"); err != nil {
		t.Skipf("no disk can be mounted here: %v", err)
	}
	t.Cleanup(func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, cfg *node.Config) { cfg.LogDir = disk }})
	kv := connect(t, c.Endpoints(), nil)
	const batches, each = 40, 100
	forEachKey := func(what string, add func(txn *client.Txn, key []byte)) {
		for batch := range batches {
			txn := client.NewTxn()
			for i := range each {
				add(txn, fmt.Appendf(nil, "%02d/%02d/%0900d", batch, i, 0))
			}
			if _, err := kv.Commit(t.Context(), txn); err != nil {
				t.Fatalf("after %d %s: %v", batch*each, what, err)
			}
		}
	}
	forEachKey("puts", func(txn *client.Txn, key []byte) { txn.Put(key, nil) })

	junk, err := os.Create(filepath.Join(disk, "junk"))
	must(t, err)
	defer junk.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = junk.Write(block)
	}
	forEachKey("deletes", func(txn *client.Txn, key []byte) { txn.Delete(key) })
	_, err = kv.Scan(t.Context(), nil, nil)
	must(t, err)
}
