package chaos

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/checker"
)

const (
	diskFull = "seam_disk_full"
	reopens  = "seam_store_reopens_total"
)

func diskImage(n *local.Node) string { return n.Dir + ".ext4" }

// mountDisk moves a node's folder onto a new file system of its own.
func (r *run) mountDisk(n *local.Node, mebibytes int) error {
	r.kill(n)
	saved, err := n.Copy()
	if err != nil {
		return err
	}
	image := diskImage(n)
	r.cleanups = append(r.cleanups, func() {
		command(context.Background(), "umount", n.Dir)
		os.Remove(image)
	})
	return inOrder(
		func() error { return command(r.ctx, "mkfs.ext4", "-q", "-m0", image, fmt.Sprint(mebibytes, "M")) },
		func() error { return command(r.ctx, "mount", "-o", "loop", image, n.Dir) },
		func() error { return os.CopyFS(n.Dir, os.DirFS(saved)) },
		func() error { return r.start(n) },
		r.awaitWhole,
	)
}

// ballast takes all but so many bytes of the free space on a node's disk, which
// mountDisk must have made. It replaces any earlier ballast.
func (r *run) ballast(n *local.Node, leave int) error {
	path := filepath.Join(n.Dir, "ballast")
	size := r.metric(n, "seam_disk_free_bytes") - leave
	if old, err := os.Stat(path); err == nil {
		size += int(old.Size())
	}
	r.note("leave %v with %d MiB", n, leave>>20)
	if err := command(r.ctx, "fallocate", "-l", strconv.Itoa(size), path); err != nil && leave > 0 {
		return err // with nothing to leave, running out of space is as good
	}
	return nil
}

func (r *run) dropBallast(n *local.Node) error {
	r.note("give %v its space back", n)
	return os.Remove(filepath.Join(n.Dir, "ballast"))
}

func hungDiskScript() Script {
	return Script{nodes: 3, direct: true, settings: []string{neverMerge}, play: func(r *run) error {
		victim := r.cluster.Node(0)
		if err := r.mountDisk(victim, 2048); err != nil {
			return err
		}
		thaw := func() error { return command(context.Background(), "fsfreeze", "--unfreeze", victim.Dir) }
		defer thaw() // not even SIGKILL ends a process that waits for a frozen disk
		return r.underLedger(r.ledgerOf(100), func(t *traffic) error {
			err := r.loseLeaders(t, victim, "has a frozen disk", func() error { return command(r.ctx, "fsfreeze", "--freeze", victim.Dir) })
			began := r.now()
			sleep(r.ctx, 15*time.Second)
			r.measure("while it stayed frozen: %s", t.since(began))
			return errors.Join(err, r.comeBack(t, victim, thaw))
		})
	}}
}

// oneFullDiskScript fills one disk of three with the cluster's own writes, and
// then adds a node, to which its replicas can go.
func oneFullDiskScript() Script {
	return Script{nodes: 3, direct: true, settings: []string{neverMerge}, play: func(r *run) error {
		victim := r.cluster.Node(0)
		if err := r.mountDisk(victim, 512); err != nil {
			return err
		}
		return r.underLedger(r.ledgerOf(50), func(t *traffic) error {
			began := r.now()
			if err := errors.Join(r.awaitBalance(), r.fill(10_000, 50<<10, new(atomic.Int64))); err != nil {
				return err
			}
			sleep(r.ctx, 5*time.Second)
			led, failures := r.metric(victim, leadersGauge), r.metric(victim, reopens)
			r.measure("with more written than its disk holds, %v has %d MiB free, leads %d ranges and has failed %d times; %s",
				victim, r.metric(victim, "seam_disk_free_bytes")>>20, led, failures, t.since(began))
			err := errors.Join(expect(r.metric(victim, diskFull) == 1, "the disk did not fill"),
				expect(led == 0, "the full node still leads"), expect(r.metric(victim, "seam_store_up") == 1, "the full node is down"))
			began = r.now()
			_, added := r.cluster.Add(r.ctx)
			err = errors.Join(err, added, await(r.ctx, rearrangeLimit, r.whole))
			r.measure("%v after a fourth node joined the cluster was whole; replicas %v; %s",
				rounded(r.now()-began), r.metrics(r.cluster.Nodes(), replicaGauge), t.since(began))
			return err
		})
	}}
}

func allFullDisksScript() Script {
	const n = 50
	return Script{nodes: 3, direct: true, settings: []string{neverMerge}, play: func(r *run) error {
		nodes := r.cluster.Nodes()
		each := func(do func(*local.Node) error) error {
			return inParallel(len(nodes), 1, func(i int) error { return do(nodes[i]) })
		}
		if err := errors.Join(each(func(n *local.Node) error { return r.mountDisk(n, 512) }), r.carve(n, 100)); err != nil {
			return err
		}
		return r.duringLedger(r.ledgerOf(20), func(*traffic) error {
			recovery := func() error {
				began := r.now()
				err := errors.Join(each(r.dropBallast), r.writeAll(n))
				r.measure("every range took a write %v after space returned", rounded(r.now()-began))
				return errors.Join(err, r.awaitWhole())
			}
			return inOrder(
				func() error { return each(func(n *local.Node) error { return r.ballast(n, 50<<20) }) },
				func() error { return await(r.ctx, settleLimit, r.reaches(nodes, diskFull, len(nodes))) },
				func() error { return r.expectNoPuts(n, 3*time.Second) },
				func() error {
					_, deleted := r.insist(r.ctx, r.goClients[0], checker.Op{Kind: checker.DeleteSpan, Key: r.bulkKey(0), End: r.bulkKey(n / 2)})
					_, read := r.insist(r.ctx, r.goClients[0], checker.Op{Kind: checker.Scan, Key: r.bulkKey(0), End: r.bulkKey(n)})
					return errors.Join(deleted, read)
				},
				recovery,
				func() error { return each(func(n *local.Node) error { return r.ballast(n, 0) }) },
				func() error { return sleep(r.ctx, 2*time.Second) },
				func() error { return r.expectNoPuts(n, 10*time.Second) },
				recovery,
			)
		})
	}}
}

// neededDiskScript fills, under load, the disk of a node without which there is no majority.
func neededDiskScript() Script {
	const n = 50
	return Script{nodes: 3, direct: true, settings: []string{neverMerge, "node.dead-after=5s"}, play: func(r *run) error {
		full, dead := r.cluster.Node(0), r.cluster.Node(1)
		if err := errors.Join(r.mountDisk(full, 512), r.carve(n, 100)); err != nil {
			return err
		}
		return r.duringLedger(r.ledgerOf(20), func(t *traffic) error {
			r.kill(dead)
			err := errors.Join(r.writeAll(n), r.ballast(full, 24<<20), sleep(r.ctx, 3*time.Second))
			began := r.now()
			inParallel(n, n, func(i int) error {
				for _, kind := range []checker.Kind{checker.Delete, checker.Get} {
					r.do(r.ctx, r.goClients[0], progressLimit, checker.Op{Client: 800 + i, Kind: kind, Key: r.bulkKey(i), Required: true})
				}
				return nil
			})
			r.measure("%d ranges took a delete and a current read in %v", n, rounded(r.now()-began))
			began = r.now()
			ready := make(chan error, 1) // a new node is not ready until every range is whole
			go func() { _, err := r.cluster.Add(r.ctx); ready <- err }()
			err = errors.Join(err, r.writeAll(n))
			r.measure("they took a put %v after a fourth node began to join", rounded(r.now()-began))
			t.stop()
			return errors.Join(err, expect(r.metric(full, reopens) == 0, "the full store failed"), r.dropBallast(full), r.start(dead), <-ready)
		})
	}}
}

// fullStartScript starts a node whose disk has no room to flush what it recovers.
func fullStartScript() Script {
	return Script{nodes: 3, direct: true, settings: []string{neverMerge}, play: func(r *run) error {
		victim := r.cluster.Node(0)
		if err := r.mountDisk(victim, 512); err != nil {
			return err
		}
		return r.underLedger(r.ledgerOf(20), func(*traffic) error {
			sleep(r.ctx, 5*time.Second)
			r.kill(victim)
			// With a second link to each of its files, the node cannot make room by deleting old logs.
			if err := command(r.ctx, "cp", "-al", filepath.Join(victim.Dir, "store"), filepath.Join(victim.Dir, "links")); err != nil {
				return err
			}
			_ = command(r.ctx, "dd", "if=/dev/zero", "bs=64K", "conv=fsync", "of="+filepath.Join(victim.Dir, "ballast")) // until it fails
			if err := r.start(victim); err != nil {
				return err
			}
			const vigil = 20 * time.Second
			sleep(r.ctx, vigil)
			busy := r.metric(victim, "process_cpu_seconds_total")
			err := errors.Join(expect(r.metric(victim, diskFull) == 1, "the node does not say that its disk is full"),
				expect(r.metric(victim, "seam_store_up") == 0, "the store opened"), expect(busy < int(vigil.Seconds())/10, "the node is busy"))
			r.measure("in %v without room it took under %d s of CPU, and has %d MiB", vigil, busy+1, r.metric(victim, "process_resident_memory_bytes")>>20)
			stopping, cancel := context.WithTimeout(r.ctx, 5*time.Second)
			defer cancel()
			began := r.now()
			err = errors.Join(err, victim.Stop(stopping))
			r.measure("it exited %v after SIGTERM", rounded(r.now()-began))
			err = errors.Join(err, r.start(victim), sleep(r.ctx, 10*time.Second), r.dropBallast(victim))
			up, opened := r.timed(r.reaches([]*local.Node{victim}, "seam_store_up", 1))
			r.measure("its store opened %v after space returned", up)
			return errors.Join(err, opened, r.awaitWhole(), expect(r.metric(victim, rebuilds) == 0, "the store was set aside"))
		})
	}}
}

// expectNoPuts keeps writing to n bulk keys, and fails if any write is acknowledged.
func (r *run) expectNoPuts(n int, vigil time.Duration) error {
	watching, stop := context.WithTimeout(r.ctx, vigil)
	defer stop()
	var refused atomic.Int64
	err := inParallel(n, n, func(i int) error {
		for sleep(watching, 100*time.Millisecond) == nil {
			op := r.do(r.ctx, r.anyAPI(i), time.Second, checker.Op{Client: 800 + i, Kind: checker.Put, Key: r.bulkKey(i), Value: r.newLabel(100)})
			if op.Outcome == checker.OK {
				return fmt.Errorf("a write that could not be stored was acknowledged: %v", op)
			}
			refused.Add(1)
		}
		return nil
	})
	r.measure("%d writes were not acknowledged in %v", refused.Load(), vigil)
	return err
}

// fsyncScript fails every fsync of a node without which there is no majority.
func fsyncScript() Script {
	const n = 20
	return Script{nodes: 3, direct: true, settings: []string{neverMerge}, play: func(r *run) error {
		if err := r.carve(n, 100); err != nil {
			return err
		}
		return r.duringLedger(r.ledgerOf(20), func(*traffic) error {
			victim := r.cluster.Node(0)
			r.kill(r.cluster.Node(2))
			mend, err := r.failSyncs(victim)
			if err != nil {
				return err
			}
			err = r.expectNoPuts(n, 8*time.Second)
			mend()
			began := r.now()
			err = errors.Join(err, r.writeAll(n))
			r.measure("every range took a write %v after fsync worked again; the store was reopened %d times", rounded(r.now()-began), r.metric(victim, reopens))
			return errors.Join(err, expect(r.metric(victim, reopens) > 0, "the store did not notice"), r.heal())
		})
	}}
}

func (r *run) failSyncs(n *local.Node) (mend func(), err error) {
	r.note("fail every fsync of %v", n)
	return r.tamperWithSyncs(n, "error=EIO")
}

// tamperWithSyncs has strace inject a fault into each of a node's syncs.
func (r *run) tamperWithSyncs(n *local.Node, fault string) (mend func(), err error) {
	const calls = "fsync,fdatasync"
	strace := exec.CommandContext(r.ctx, "strace", "-f", "-o", os.DevNull, "-p", strconv.Itoa(n.PID()), "-e", "trace="+calls, "-e", "inject="+calls+":"+fault)
	messages, err := strace.StderrPipe()
	if err == nil {
		err = strace.Start()
	}
	if err != nil {
		return nil, err
	}
	attached, err := bufio.NewReader(messages).ReadString('\n')
	r.note("%q", attached)
	return func() {
		strace.Process.Signal(syscall.SIGTERM)
		strace.Wait()
	}, err
}

// corruptScript damages a different node each time, once the last is whole again.
func corruptScript() Script {
	const n = 4000
	settings := []string{neverMerge, "range.check-every=5s", "node.memory=256MiB"}
	return Script{nodes: 3, settings: settings, play: func(r *run) error {
		if err := r.fill(n, 4001, new(atomic.Int64)); err != nil {
			return err
		}
		return r.underLedger(r.ledgerOf(20), func(*traffic) error {
			nodes := r.cluster.Nodes()
			return inOrder(
				func() error { return r.damageFiles(nodes[0], "log/*") },
				func() error { return r.damageFiles(nodes[1], "state/*.sst") },
				func() error { return r.damageSnapshots(nodes[2], "x4001 ") },
				func() error { return r.damageEntry(nodes[1], n+1) },
				r.awaitChecks,
				func() error { return r.damageReplica(nodes[0], n) },
			)
		})
	}}
}

// disputedScript refills one replica while another is wrong. A leader and its copy are one opinion,
// so nobody may be outvoted, and the range waits for an operator to name the replica to keep (R22).
func disputedScript() Script {
	return Script{nodes: 3, settings: []string{neverMerge, "history.keep=2s"}, play: func(r *run) error {
		nodes, kv := r.cluster.Nodes(), r.goClients[0]
		wrong, refilled := nodes[0], nodes[2]
		key, value := []byte("disputed"), expand(r.newLabel(333)) // unrecorded, as the record's writes ask what they replaced
		put := func(ctx context.Context) error { return failure(kv.Put(ctx, key, []byte(value))) }
		isRight := func(ctx context.Context) error {
			got, err := kv.Get(ctx, key)
			return errors.Join(err, expect(string(got.Value) == value, "the key has %.20q", got.Value))
		}
		insist := func(try func(context.Context) error) func() error {
			return func() error { return await(r.ctx, settleLimit, try) }
		}
		return inOrder(
			func() error { return r.writeAll(100) },
			func() error { return r.garble(wrong, blindSpot, insist(put)) },
			func() error { return r.noteLost(refilled) },
			func() error { r.kill(refilled); return errors.Join(refilled.Wipe(), r.start(refilled)) },
			insist(r.reaches(nodes[:2], disputedGauge, 2)),
			func() error {
				ctx, cancel := context.WithTimeout(r.ctx, requestTimeout)
				defer cancel()
				return expect(failure(kv.Get(ctx, key)) != nil && r.whole(r.ctx) != nil, "the range is disputed, and passes for sound")
			},
			func() error { return expect(r.total(nodes, divergedCount) == 0, "a replica was outvoted") },
			func() error {
				return r.seam(r.ctx, nil, append([]string{"node", "remove", "--force", "--no-wait"}, r.lost...)...)
			},
			func() error { return r.seam(r.ctx, nil, "range", "keep", string(key), nodes[1].Addr) },
			func() error { return r.seam(r.ctx, nil, "node", "drain", "--cancel", wrong.Addr) },
			r.awaitWhole,
			insist(isRight),
		)
	}}
}

// damageFiles flips a bit near the start of some of a store's files.
func (r *run) damageFiles(n *local.Node, pattern string) error {
	r.kill(n)
	paths, err := filepath.Glob(filepath.Join(n.Dir, "store", pattern))
	for _, path := range paths {
		if data, _ := os.ReadFile(path); len(data) > 8<<10 {
			data[5000] ^= 1
			err = errors.Join(err, os.WriteFile(path, data, 0))
		}
	}
	if err := errors.Join(err, r.start(n)); err != nil {
		return err
	}
	found, err := r.timed(r.reaches([]*local.Node{n}, rebuilds, 1))
	if err != nil {
		return err
	}
	whole, err := r.timed(r.rebuilt)
	r.measure("damage to %s was found after %v, and the store was rebuilt in %v more", pattern, found, whole)
	return err
}

// damageSnapshots wipes a node, and for a time garbles some bytes on their way to it.
func (r *run) damageSnapshots(n *local.Node, bytes string) error {
	r.kill(n)
	r.setLinks(link{garble: bytes, mask: oneBit}, func(_, to int) bool { return to == n.Index })
	err := errors.Join(n.Wipe(), r.start(n), sleep(r.ctx, 8*time.Second))
	refused, incomplete := r.metric(n, badFrames), r.whole(r.ctx) != nil
	r.network.set(nil)
	whole, rebuilt := r.timed(r.rebuilt)
	r.measure("%d frames were refused while snapshots were garbled, and the node was whole %v afterwards", refused, whole)
	// One that was installed would also keep the node from being whole, until a consistency check found it.
	installed := !incomplete || r.total(r.cluster.Nodes(), divergedCount) > 0
	return errors.Join(err, rebuilt, expect(refused > 0, "no frame was refused"), expect(!installed, "a garbled snapshot was installed"))
}

// awaitChecks waits for three consistency checks a range. Until one has agreed, a replica that
// came by snapshot is no second opinion, and a difference can only leave its range disputed (R22).
func (r *run) awaitChecks() error {
	nodes := r.cluster.Nodes()
	ranges, err := r.ranges(r.ctx)
	_, unchecked := r.timed(r.reaches(nodes, checkCount, r.total(nodes, checkCount)+3*len(ranges)))
	return errors.Join(err, unchecked)
}

const badFrames = "seam_peer_bad_frames_total"

// garbleValue writes a bulk key, whose value is changed on its way to a follower on n.
func (r *run) garbleValue(n *local.Node, key int, mask string) error {
	return r.garble(n, mask, func() error {
		return failure(r.insist(r.ctx, r.goClients[0], checker.Op{Kind: checker.Put, Key: r.bulkKey(key), Value: r.newLabel(333)}))
	})
}

// garble changes a value of 333 bytes as it is written, on its way to a follower on n. It leaves n drained.
func (r *run) garble(n *local.Node, mask string, write func() error) error {
	if err := r.seam(r.ctx, nil, "node", "drain", n.Addr); err != nil {
		return err
	}
	r.setLinks(link{garble: "x333 ", mask: mask}, func(_, to int) bool { return to == n.Index })
	defer r.network.set(nil)
	return errors.Join(write(), sleep(r.ctx, time.Second))
}

// damageEntry flips a bit of a log entry on the wire, which must not reach a disk.
func (r *run) damageEntry(n *local.Node, key int) error {
	err := errors.Join(r.garbleValue(n, key, oneBit), r.seam(r.ctx, nil, "node", "drain", "--cancel", n.Addr))
	_, whole := r.timed(r.rebuilt)
	refused, stored := r.metric(n, badFrames), r.total(r.cluster.Nodes(), divergedCount) > 0
	r.measure("%d frames were refused while a log entry was garbled", refused)
	return errors.Join(err, whole, expect(refused > 0, "no frame was refused"), expect(!stored, "a garbled entry was stored"))
}

// damageReplica changes a value in a way that the frame's checksum cannot see, as
// bad memory might before it was taken. The follower stores it under good checksums.
func (r *run) damageReplica(n *local.Node, key int) error {
	err := r.garbleValue(n, key, blindSpot)
	found, notFound := r.timed(r.reaches(r.cluster.Nodes(), divergedCount, 1))
	err = errors.Join(err, notFound, r.seam(r.ctx, nil, "node", "drain", "--cancel", n.Addr))
	whole, rebuilt := r.timed(r.rebuilt)
	r.measure("a replica with one wrong value was found to have diverged after %v, and rebuilt in %v more", found, whole)
	return errors.Join(err, rebuilt)
}
