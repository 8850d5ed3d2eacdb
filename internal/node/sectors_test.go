//go:build system

package node_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/node"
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
		if offset := bytes.Index(content, value); offset >= 0 && !inPack(content[:offset], len(value)) {
			return path, content, offset
		}
	}
	t.Fatal("no table holds the value")
	return "", nil, 0
}

// inPack reports whether a value that follows some bytes is in one of the engine's packs, which nothing
// reads once their buffer is flushed. Only there does a version come straight after its length.
func inPack(before []byte, size int) bool {
	const longestHeader = 40
	for header := range min(longestHeader, len(before)) {
		if bytes.HasSuffix(before[:len(before)-header], binary.AppendUvarint(nil, uint64(header+size))) {
			return true
		}
	}
	return false
}

// stopFlushed leaves a node stopped, with all that it has applied in tables.
func stopFlushed(t *testing.T, c *testcluster.Cluster, i int) {
	time.Sleep(time.Second)
	c.Restart(i)
	c.WaitHealthy()
	c.Stop(i)
}

// One write of a table is lost, or is read from the wrong place, so that 64 KiB of it hold
// what an older table has at the same offset, or in its middle if it ends before that.
func TestStaleSectorsGiveNoWrongAnswer(t *testing.T) {
	const keys, size, piece = 60, 16 << 10, 64 << 10
	c := testcluster.Start(t, testcluster.Config{})
	kv := connect(t, c.Endpoints(), nil)
	write := func(round int) (path string, content []byte, middle int) {
		for i := range keys {
			_, err := kv.Put(t.Context(), statementKey(i), blobOf(i, round, size))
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
	stale := from
	if stale >= len(older) { // only the newer has been compacted with the rounds before it
		stale = len(older) / 2 &^ 4095
	}
	copy(newer[from:from+piece], older[stale:])
	if bytes.Contains(newer, blobOf(keys/2, 3, size)) {
		t.Fatalf("the piece from %d of %d bytes spared the value at %d of %d", stale, len(older), middle, len(newer))
	}
	must(t, os.WriteFile(path, newer, 0o600))
	c.Restart(0)
	c.WaitHealthy()

	key, want := statementKey(keys/2), blobOf(keys/2, 3, size)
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

func statementKey(i int) []byte { return fmt.Appendf(nil, "statement/%04d", i) }

// writeStatements fills some ranges, and returns the stores of the first two nodes.
func writeStatements(t *testing.T, c *testcluster.Cluster, kv *client.Client, ranges, perRange, size int) [2]uint64 {
	for r := 1; r < ranges; r++ {
		must(t, kv.Split(t.Context(), statementKey(r*perRange)))
	}
	for i := range ranges * perRange {
		_, err := kv.Put(t.Context(), statementKey(i), blobOf(i, 1, size))
		must(t, err)
	}
	return [2]uint64{c.Node(0).StoreID(), c.Node(1).StoreID()}
}

func flipBitOf(t *testing.T, dir string, value []byte) {
	path, content, offset := tableWith(t, dir, value)
	content[offset+100] ^= 1
	must(t, os.WriteFile(path, content, 0o600))
}

func awaitReplacement(t *testing.T, c *testcluster.Cluster, i int, old uint64, meanwhile func()) {
	t.Helper()
	for end := time.Now().Add(2 * time.Minute); c.Node(i).StoreID() == old; time.Sleep(time.Second) {
		if time.Now().After(end) {
			t.Fatalf("the store of node %d was not replaced", i)
		}
		meanwhile()
	}
}

func checkStatements(t *testing.T, kv *client.Client, n, size int) {
	t.Helper()
	for i := range n {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		got, err := kv.Get(ctx, statementKey(i))
		if cancel(); err != nil || !bytes.Equal(got.Value, blobOf(i, 1, size)) {
			t.Fatalf("%s has %d bytes: %v", statementKey(i), len(got.Value), err)
		}
	}
}

// Two nodes each have one flipped bit, in different ranges. So every range has at least two intact
// replicas, and all but two have three. No write may be lost, and the ranges must serve.
func TestTwoFlippedBitsLeaveEveryRangeItsMajority(t *testing.T) {
	const ranges, perRange, size = 12, 80, 16 << 10
	c := testcluster.Start(t, testcluster.Config{Settings: func(s *settings.Settings) {
		s.SnapshotRate = 1 << 20 // so that refilling a node takes a while, as it does at any real size
	}})
	kv := connect(t, c.Endpoints(), nil)
	stores, rotten := writeStatements(t, c, kv, ranges, perRange, size), [2]int{perRange / 2, 5*perRange + perRange/2}
	for i, key := range rotten {
		stopFlushed(t, c, i)
		flipBitOf(t, c.Dir(i), blobOf(key, 1, size))
		c.Restart(i)
		c.WaitHealthy()
	}
	replaced := func() bool { return c.Node(0).StoreID() != stores[0] || c.Node(1).StoreID() != stores[1] }
	found := func() bool {
		status, _ := c.Admin(2).Status(t.Context(), &seampb.StatusRequest{})
		return slices.ContainsFunc(status.GetNodes(), (*seampb.NodeStatus).GetDraining) || replaced()
	}
	for r := range ranges {
		eventually(t, "a leader to move", func() bool {
			return found() || kv.TransferLeader(briefly(t), statementKey(r*perRange), c.Node(1+r/(ranges/2)).StoreID()) == nil
		})
	}

	// A read meets the first. Nothing but the repair meets the second, unless a compaction
	// has met one already, in which case the repair may be over.
	read := rotten[:1]
	if found() {
		read = rotten[:]
	}
	meet := func(i int) {
		_, _ = kv.Get(briefly(t), statementKey(rotten[i]), client.Recent(), client.OnNode(c.Node(i).Addr()))
	}
	eventually(t, "the first store to be replaced", func() bool { // only the second has a refill to wait for
		meet(0)
		return replaced()
	})
	for i := range read {
		awaitReplacement(t, c, i, stores[i], func() { meet(i) })
	}
	awaitReplacement(t, c, 1, stores[1], func() {})
	checkStatements(t, kv, ranges*perRange, size)
}

// The same, but that writes need the two places, and both nodes meet theirs as soon as they start.
func TestWritesToTwoBadPlacesLeaveEveryRangeItsMajority(t *testing.T) {
	const ranges, perRange, size = 4, 20, 16 << 10
	for _, harm := range []string{"a flipped bit", "an unreadable sector"} {
		t.Run(harm, func(t *testing.T) {
			t.Parallel()
			disk := &scarredDisk{FS: vfs.Default}
			c := testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) { cfg.FS = disk }})
			kv := connect(t, c.Endpoints(), nil)
			stores, rotten := writeStatements(t, c, kv, ranges, perRange, size), [2]int{perRange / 2, perRange + perRange/2}
			for i := range stores {
				stopFlushed(t, c, i)
				c.Restart(i)
				c.WaitHealthy()
			}
			for i, key := range rotten {
				if c.Stop(i); harm == "a flipped bit" {
					flipBitOf(t, c.Dir(i), blobOf(key, 1, size))
				} else {
					path, _, offset := tableWith(t, c.Dir(i), blobOf(key, 1, size))
					disk.locked(func() { disk.addScar(path, int64(offset+size/2), int64(offset+size/2+512)) })
				}
			}
			var writers sync.WaitGroup
			for i, key := range rotten {
				c.Restart(i)
				writers.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					defer cancel()
					if _, err := kv.Put(ctx, statementKey(key), blobOf(key, 1, size)); err != nil {
						t.Error(err)
					}
				})
			}
			writers.Wait()
			for i, old := range stores {
				awaitReplacement(t, c, i, old, func() {})
			}
			checkStatements(t, kv, ranges*perRange, size)
			c.WaitHealthy()
		})
	}
}

// Two nodes each find a flipped bit as they start, in the first block of a table. Their
// logs and votes are sound, and so is nearly all of their data.
func TestTwoStoresThatFindBadTablesAsTheyOpenLeaveRangesTheirMajority(t *testing.T) {
	t.Parallel()
	checkTwoDamagedStarts(t, func(dir string, value []byte) {
		path, _, _ := tableWith(t, dir, value)
		flipBitAt(t, path, 100)
	})
}

// Each of two nodes has a flipped bit in its manifest, and another near the end of every table, where its own records and the indexes are.
func TestTwoStoresThatCannotOpenLeaveRangesTheirMajority(t *testing.T) {
	t.Parallel()
	checkTwoDamagedStarts(t, func(dir string, _ []byte) {
		manifests, _ := filepath.Glob(filepath.Join(dir, "store", "state", "MANIFEST-*"))
		flipBitAt(t, slices.Max(manifests), 100)
		tables, _ := filepath.Glob(filepath.Join(dir, "store", "state", "*.sst"))
		for _, path := range tables {
			flipBitAt(t, path, -6000)
		}
	})
}

// Two nodes each find a flipped bit in their Raft log, at different entries.
func TestTwoStoresWithBadLogsLeaveRangesTheirMajority(t *testing.T) {
	t.Parallel()
	key := 0
	checkTwoDamagedStarts(t, func(dir string, _ []byte) {
		key += 10
		flipLogged(t, dir, key)
	})
}

func TestTwoStoresWithBadEngineLogsLeaveRangesTheirMajority(t *testing.T) {
	t.Parallel()
	checkTwoDamagedStarts(t, func(dir string, _ []byte) { flipBitAt(t, slices.Max(filesOf(dir, "state/*.log")), 20) })
}

func TestTwoStoresWithoutKeysOrMarkersLeaveRangesTheirMajority(t *testing.T) {
	t.Parallel()
	checkTwoDamagedStarts(t, func(dir string, _ []byte) {
		for _, path := range append(filesOf(dir, "state/KEY"), filesOf(dir, "state/marker.*")...) {
			must(t, os.Remove(path))
		}
	})
}

// flipBitAt counts a negative offset from the end, as far as the file goes.
func flipBitAt(t *testing.T, path string, offset int) {
	content, err := os.ReadFile(path)
	must(t, err)
	if offset < 0 {
		offset = max(len(content)+offset, 0)
	}
	content[offset] ^= 1
	must(t, os.WriteFile(path, content, 0o600))
}

// checkTwoDamagedStarts harms the folders of two stopped nodes that hold a value.
func checkTwoDamagedStarts(t *testing.T, harm func(dir string, value []byte)) {
	const ranges, perRange, size = 4, 20, 16 << 10
	c := testcluster.Start(t, testcluster.Config{})
	kv := connect(t, c.Endpoints(), nil)
	writeStatements(t, c, kv, ranges, perRange, size)
	for i := range 2 {
		stopFlushed(t, c, i)
		c.Restart(i)
		c.WaitHealthy()
	}
	for i := range 2 {
		c.Stop(i)
		harm(c.Dir(i), blobOf(perRange/2, 1, size))
	}
	for i := range 2 {
		c.Restart(i)
	}
	checkStatements(t, kv, ranges*perRange, size)
}
