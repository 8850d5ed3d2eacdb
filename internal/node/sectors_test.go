//go:build system

package node_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// blobOf returns bytes that do not compress, and are the same for the same arguments.
func blobOf(key, round, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(key), byte(key >> 8), byte(round)}).Read(value)
	return value
}

// tableWith returns the table of a stopped node that holds a value, and where.
func tableWith(t *testing.T, dir string, value []byte) (path string, content []byte, offset int) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(dir, "store", "state", "*.sst"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		must(t, err)
		if offset := bytes.Index(content, value); offset >= 0 {
			return path, content, offset
		}
	}
	t.Fatal("no table holds the value")
	return "", nil, 0
}

// stopFlushed leaves a node stopped, with all that it has applied in tables.
func stopFlushed(t *testing.T, c *testcluster.Cluster, i int) {
	time.Sleep(time.Second)
	c.Restart(i)
	c.WaitHealthy()
	c.Stop(i)
}

// One write of a table is lost, or is read from the wrong place, so that 64 KiB of it hold
// what an older table has at the same offset.
func TestStaleSectorsGiveNoWrongAnswer(t *testing.T) {
	const keys, size, piece = 60, 16 << 10, 64 << 10
	c := testcluster.Start(t, testcluster.Config{})
	kv := connect(t, c.Endpoints(), nil)
	name := func(i int) []byte { return fmt.Appendf(nil, "statement/%04d", i) }
	write := func(round int) (path string, content []byte, middle int) {
		for i := range keys {
			_, err := kv.Put(t.Context(), name(i), blobOf(i, round, size))
			must(t, err)
		}
		stopFlushed(t, c, 0)
		return tableWith(t, c.Dir(0), blobOf(keys/2, round, size))
	}
	var older []byte
	for round := 1; round <= 2; round++ {
		_, older, _ = write(round)
		c.Restart(0)
		c.WaitHealthy()
	}
	path, newer, middle := write(3)
	from := (middle - piece/3) &^ 4095
	copy(newer[from:from+piece], older[from:])
	must(t, os.WriteFile(path, newer, 0o600))
	c.Restart(0)
	c.WaitHealthy()

	key, want := name(keys/2), blobOf(keys/2, 3, size)
	judge := func(how string, got client.Result, err error) {
		if err == nil && !bytes.Equal(got.Value, want) {
			t.Errorf("%s gave version %d of %s (found: %v), though version 3 was acknowledged", how, got.Version, key, got.Found)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	time.Sleep(time.Second)
	for range 5 {
		got, err := kv.Get(ctx, key, client.At(kv.Now()), client.OnNode(c.Node(0).Addr()))
		if judge("a follower read", got, err); err == nil {
			break
		}
	}
	if kv.TransferLeader(ctx, key, c.Node(0).StoreID()) == nil {
		got, err := kv.Get(ctx, key)
		judge("a current read", got, err)
		if _, err := kv.CompareAndSwap(ctx, key, blobOf(keys/2, 2, size), []byte("swapped")); err == nil {
			t.Error("a compare-and-swap against the value of version 2 was acknowledged")
		}
	}
}
