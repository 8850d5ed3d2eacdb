package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/checker"
)

// aloneScript leaves each node in turn as the only replica of every range. It must answer
// reads of the past by itself, also after a restart.
func aloneScript() Script {
	const keys = 10
	return Script{nodes: 3, direct: true, settings: []string{neverMerge}, demands: workloadDemands(1), play: func(r *run) error {
		r.startWorkload()
		if err := r.carve(keys, 100); err != nil {
			return err
		}
		for i, n := range r.cluster.Nodes() {
			var reads []checker.Op
			for k := range keys {
				put, err := r.insist(r.ctx, r.goClients[0], checker.Op{Kind: checker.Put, Key: r.bulkKey(k), Value: r.newLabel(100)})
				if err != nil {
					return err
				}
				reads = append(reads, checker.Op{Kind: checker.Get, Key: put.Key, At: put.TS, Local: true})
			}
			readAll := func() error {
				return inParallel(keys, keys, func(k int) error {
					_, err := r.insist(r.ctx, r.etcd[i], reads[k])
					return err
				})
			}
			others := slices.Delete(slices.Clone(r.cluster.Nodes()), i, i+1)
			err := inOrder(
				readAll, // so it has applied the writes
				func() error { r.kill(others...); return sleep(r.ctx, 3*time.Second) },
				readAll,
				func() error { r.kill(n); return r.start(n) },
				readAll,
				func() error { return r.start(others...) },
				r.awaitWhole,
			)
			if err != nil {
				return fmt.Errorf("with %v alone: %w", n, err)
			}
		}
		return nil
	}}
}

// spaceScript deletes most of the data. One node misses that, and another restarts while it is still history.
func spaceScript() Script {
	const keys, size = 3000, 50 << 10
	settings := []string{"history.keep=" + historyKeep.String(), "node.memory=256MiB", "log.max-bytes=32MiB"}
	return Script{nodes: 3, direct: true, settings: settings, demands: workloadDemands(1), play: func(r *run) error {
		if err := errors.Join(r.fill(keys, size, new(atomic.Int64)), r.awaitWhole()); err != nil {
			return err
		}
		r.startWorkload()
		nodes := r.cluster.Nodes()
		r.kill(nodes[0])
		_, err := r.insist(r.ctx, r.goClients[0], checker.Op{Kind: checker.DeleteSpan, Key: r.bulkKey(0), End: r.bulkKey(keys)})
		deleted := r.now()
		if err := errors.Join(err, r.start(nodes[0]), r.awaitWhole()); err != nil {
			return err
		}
		r.kill(nodes[1])
		if err := r.start(nodes[1]); err != nil {
			return err
		}
		return inParallel(len(nodes), len(nodes), func(i int) error {
			err := await(r.ctx, historyKeep+2*time.Minute, func(context.Context) error {
				used := bytesIn(filepath.Join(nodes[i].Dir, "store", "state"))
				return expect(used < keys*size/4, "%v still has %d MiB of the %d that were deleted", nodes[i], used>>20, keys*size>>20)
			})
			r.measure("%v was watched for %v after the delete", nodes[i], rounded(r.now()-deleted))
			return err
		})
	}}
}

// bytesIn sums the sizes of the files under a folder, which may come and go meanwhile.
func bytesIn(dir string) (total int64) {
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Stat(path); err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

// keptScript has a node set one store aside after another, until the oldest is due to be deleted.
// By then another node is down, so it must stay until that one is back.
func keptScript() Script {
	const newerOnes = 3
	return Script{nodes: 3, direct: true, settings: []string{neverMerge}, demands: workloadDemands(1), play: func(r *run) error {
		r.startWorkload()
		victim, away := r.cluster.Node(0), r.cluster.Node(1)
		for range newerOnes {
			if err := errors.Join(r.fill(200, 4000, new(atomic.Int64)), r.awaitWhole(), r.loseTables(victim), r.awaitWhole()); err != nil {
				return err
			}
		}
		r.kill(away, victim)
		// No node sets a store aside while its ranges lack a majority. But they can lose one just after.
		store := filepath.Join(victim.Dir, "store")
		if err := errors.Join(os.Rename(store, fmt.Sprint(store, ".aside.", newerOnes+1)), r.start(victim)); err != nil {
			return err
		}
		kept := setAside(victim)
		sleep(r.ctx, 30*time.Second)
		if now := setAside(victim); !slices.Equal(now, kept) {
			return fmt.Errorf("while the ranges had one good replica, what was kept went from %v to %v", kept, now)
		}
		if err := errors.Join(r.start(away), r.awaitWhole()); err != nil {
			return err
		}
		took, err := r.timed(func(context.Context) error {
			return expect(len(setAside(victim)) <= newerOnes, "the oldest of %v was never deleted", kept)
		})
		r.measure("%d stores were kept while a node was down, and the oldest went %v after the cluster was whole", len(kept), took)
		return err
	}}
}

// loseTables restarts a node without its engine's files, and waits until it has set its store aside.
func (r *run) loseTables(n *local.Node) error {
	r.kill(n)
	r.note("delete the engine's files of %v", n)
	before := setAside(n)
	if err := errors.Join(os.RemoveAll(filepath.Join(n.Dir, "store", "state")), r.start(n)); err != nil {
		return err
	}
	return await(r.ctx, settleLimit, func(context.Context) error {
		isNew := func(dir string) bool { return !slices.Contains(before, dir) }
		return expect(slices.ContainsFunc(setAside(n), isNew), "%v has not set its store aside", n)
	})
}

func setAside(n *local.Node) []string {
	dirs, _ := filepath.Glob(filepath.Join(n.Dir, "store.aside*")) // the pattern is well formed
	return dirs
}
