//go:build !race

package scenario

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/testing/sim"
)

// levelRanges counts the ranges in which a node has all but the last few seconds of the writes.
func levelRanges(s *Script, n *sim.Node) (level int) {
	closed := map[uint64]int64{}
	for _, info := range s.Nodes[0].Store().Replicas() {
		closed[info.Route.GetRange().GetId()] = info.Closed
	}
	for _, info := range n.Store().Replicas() {
		if info.Closed > closed[info.Route.GetRange().GetId()]-int64(5*time.Second) {
			level++
		}
	}
	return level
}

// writeInTurn writes each of the keys in turn, for as long as the script runs.
func writeInTurn(s *Script, keys []string, every time.Duration, bytes int) {
	var write func()
	turn := 0
	write = func() {
		turn++
		put := &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: fmt.Appendf(nil, "%0*d", bytes, turn)}
		s.Do(&seampb.Request{Write: &seampb.Write{Key: []byte(keys[turn%len(keys)]), Mutation: put}}, time.Second, nil)
		s.After(every, write)
	}
	write()
}

// paceSnapshots lets a node take one step of a snapshot in each period. A small one has two:
// it is staged, and then installed.
func paceSnapshots(s *Script, n *sim.Node, period time.Duration) {
	steps := n.Hold(func(w sim.Work) bool { return w.Task == "snapshot" })
	var step func()
	step = func() {
		steps.Step()
		s.After(period, step)
	}
	step()
}

// catchUpSlowly has C return to a busy range whose log is too short for it.
func catchUpSlowly(t *testing.T, step time.Duration, then string) {
	t.Parallel()
	config := Config()
	config.Settings.LogMaxEntries = 64
	s := start(t, config)
	do(t, s, "transfer a A", "crash C kill")
	writeInTurn(s, []string{"a"}, step/200, 10)
	c := s.Nodes[2]
	paceSnapshots(s, c, step)
	s.RunFor(step * 5 / 4)
	do(t, s, "start C", then)
	if installed := c.Store().Stats().SnapshotsApplied; installed > 3 || levelRanges(s, c) != 1 {
		t.Errorf("C has installed %d snapshots of one range:\n%s", installed, s.Status())
	}
}

// A sender that gave up on an install would let go of the log, and the snapshot would be too old once installed.
func TestFollowerCatchesUpThoughAnInstallTakesEightSeconds(t *testing.T) {
	catchUpSlowly(t, 4*time.Second, "run 3m")
}

// The first snapshot is given up on as hung. The receiver then knows how slow it is.
func TestFollowerCatchesUpThoughEachStepTakesHalfAMinute(t *testing.T) {
	catchUpSlowly(t, 30*time.Second, "run 10m")
}

// The log is held until the follower has replayed it, and not only for a moment after the install.
func TestFollowerCatchesUpThoughItIsSlowToResumeAfterASnapshot(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.LogMaxEntries = 8
	s := start(t, config)
	do(t, s, "transfer a A", "crash C kill")
	writeInTurn(s, []string{"a"}, 20*time.Millisecond, 10)
	do(t, s, `
		run 5s
		watch installed snapshot INSTALLED
		start C
		until-held installed
		drop late ^C>A r1
		run 5s
		release late
		run 5s`)
	if c := s.Nodes[2]; c.Store().Stats().SnapshotsApplied != 1 || levelRanges(s, c) != 1 {
		t.Errorf("C has installed %d snapshots:\n%s", c.Store().Stats().SnapshotsApplied, s.Status())
	}
}

// C installs three snapshots a second, as a loaded node does, and keeps up with the log until it is down for
// 10 s. It then takes 32 at once, so each waits for seconds behind the others.
func TestFollowerCatchesUpAtThreeSnapshotsASecond(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Still = false // so that leaders spread
	config.Settings.HistoryKeep, config.Settings.NodeMemory = 5*time.Second, 16<<20
	s := start(t, config)
	keys, c := config.Keys[:100], s.Nodes[2]
	for _, key := range keys[1:] {
		do(t, s, "split "+key)
	}
	paceSnapshots(s, c, 160*time.Millisecond)
	writeInTurn(s, keys, 5*time.Millisecond, 1000)
	if do(t, s, "run 30s"); levelRanges(s, c) != len(keys) {
		t.Fatalf("C is behind before any fault:\n%s", s.Status())
	}
	do(t, s, "crash C kill", "run 10s", "start C", "run 3m")
	if level := levelRanges(s, c); level != len(keys) {
		t.Errorf("3 minutes after its restart C has installed %d snapshots, and is level in %d ranges of %d", c.Store().Stats().SnapshotsApplied, level, len(keys))
	}
}

// A voter with a full disk is sent a snapshot only by a range that cannot do without it. Here its replica of the
// left neighbor is from before the split, and so in the way. The neighbor could do without it, but must catch it up.
func TestFullVoterIsFilledPastAStaleNeighbor(t *testing.T) {
	t.Parallel()
	t.Run("B may take its place", func(t *testing.T) { fillPastAStaleNeighbor(t, true) })
	t.Run("nobody can", func(t *testing.T) { fillPastAStaleNeighbor(t, false) })
}

func fillPastAStaleNeighbor(t *testing.T, replaceable bool) {
	config := Config()
	config.Settings.LogMaxEntries = 4
	s := start(t, config)
	do(t, s, `
		transfer a A
		put m 1
		drop deaf ^.>C (r\d|snapshot)
		split m
		transfer m A
		fill a c 10
		run 2s

		# Only the right half moves from B to D.
		drop stay ^.>D (r1 |snapshot OFFER.* r1 )
		join
		leave B
		until ^D r2 .*live$
		until-no ^B r2
		stay B
		run 2s`)
	if !replaceable {
		do(t, s, `drop back ^.>B (r2 |snapshot OFFER.* r2 )`)
	}
	do(t, s, `
		space C exhausted
		run 1s
		release deaf
		crash D kill
		run 10s`)
	if got, err := s.Run("delete m"); err != nil || got != "" {
		t.Fatalf("A and C are up, and the range takes no delete: %s%v\n%s", got, err, s.Status())
	}
}

// C's disk has all its reserve, so it takes writes. But a snapshot may use only a third of that.
func TestVoterWithNoRoomForASnapshotIsReplacedWhereThereIsRoom(t *testing.T) {
	t.Parallel()
	const disk = 2 << 20
	config := Config()
	config.Settings.LogMaxEntries = 4
	s := start(t, config)
	do(t, s, "transfer a A", "crash C kill", "fill a e 4000", "run 5s", "start C")
	s.Nodes[2].Store().SetFree(storeenv.Reserve(disk), disk)
	do(t, s, "run 30s", "until ^C r1 ", "put a 1") // with nowhere to go, it keeps its vote
	if levelRanges(s, s.Nodes[2]) != 0 {
		t.Fatal("C had room after all")
	}
	do(t, s, "join", "until-no ^C r1 ", "until ^D r1 .*live$")
}

func TestSnapshotIsUrgentOnlyIfItsRangeCannotCommitWithoutIt(t *testing.T) {
	t.Parallel()
	for third, want := range map[string]bool{"run 1s": false, "crash B kill": true} {
		config := Config()
		config.Settings.LogMaxEntries = 4
		s := start(t, config)
		do(t, s, "transfer a A", "crash C kill", "fill a c 10", "run 5s", third, "run 5s")
		var offered *wire.SnapshotHeader
		s.Hold(func(p sim.Packet) bool {
			offered = cmp.Or(offered, p.Batch.Transfer.GetHeader())
			return false
		})
		if do(t, s, "start C", "run 10s"); offered == nil || offered.Needed != want {
			t.Errorf("after %q, C is offered %v", third, offered)
		}
	}
}

// outrun has C return to a range that fills its logs in about 2 s, and take so long over each step of a snapshot.
// It returns the longest time for which the range applied nothing.
func outrun(t *testing.T, step, lasting time.Duration) (s *Script, stopped time.Duration) {
	return outrunBy(t, step, lasting, func(s *Script) { writeInTurn(s, []string{"a"}, 50*time.Millisecond, 8<<10) })
}

func outrunBy(t *testing.T, step, lasting time.Duration, write func(*Script)) (s *Script, stopped time.Duration) {
	t.Parallel()
	config := Config()
	config.Settings.LogMaxBytes, config.Settings.HistoryKeep, config.Settings.NodeMemory = 512<<10, time.Second, 64<<20
	config.Settings.SnapshotBudget = 64 << 20
	s = start(t, config)
	do(t, s, "transfer a A", "crash C kill")
	write(s)
	paceSnapshots(s, s.Nodes[2], step)
	do(t, s, "run 3s", "start C")
	const tick = 100 * time.Millisecond
	var writes uint64
	for now, movedAt := tick, tick; now < lasting; now += tick {
		s.RunFor(tick)
		for _, n := range s.Nodes {
			if size := n.Store().Stats().LogBytes; size > config.Settings.LogMaxBytes {
				t.Fatalf("after %v, a node's logs have %d KiB", now, size>>10)
			}
		}
		if count := s.Nodes[0].Store().Stats().Writes; count > writes {
			writes, movedAt = count, now
		}
		stopped = max(stopped, now-movedAt)
	}
	return s, stopped
}

func TestSnapshotFinishesThoughWritesWouldFillTheLogsMeanwhile(t *testing.T) {
	expectToCatchUp(t, 2*time.Second)
}

func expectToCatchUp(t *testing.T, step time.Duration) {
	s, _ := outrun(t, step, 2*time.Minute)
	expectToStayLevel(t, s)
}

func expectToStayLevel(t *testing.T, s *Script) {
	c := s.Nodes[2]
	installed := c.Store().Stats().SnapshotsApplied
	if do(t, s, "run 30s"); c.Store().Stats().SnapshotsApplied > installed || levelRanges(s, c) != 1 {
		t.Errorf("C is still behind after %d snapshots:\n%s", installed, s.Status())
	}
}

func TestSnapshotsThatKeepComingTooLateStopWritesOnlyBriefly(t *testing.T) {
	if _, stopped := outrun(t, 8*time.Second, 2*time.Minute); stopped > 6*time.Second {
		t.Errorf("writes stopped for %v", stopped)
	}
}

func TestFirstSlowSnapshotStopsWritesOnlyBriefly(t *testing.T) {
	if _, stopped := outrun(t, 30*time.Second, 20*time.Second); stopped > 6*time.Second {
		t.Errorf("writes stopped for %v", stopped)
	}
}

func TestWritesAreRationedUntilASlowSnapshotIsOfUse(t *testing.T) {
	expectRationing(t, func(s *Script) writer {
		return func(value []byte, then func(*seampb.Response)) {
			put := &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: value}
			s.Do(&seampb.Request{Write: &seampb.Write{Key: []byte("a"), Mutation: put}}, time.Minute, then)
		}
	})
}

func TestTransactionsAreRationedUntilASlowSnapshotIsOfUse(t *testing.T) {
	expectRationing(t, func(s *Script) writer {
		coordinator := s.NewCoordinator("X")
		return func(value []byte, then func(*seampb.Response)) {
			put := &seampb.Step{Kind: seampb.Step_PUT, Key: []byte("a"), Value: value}
			coordinator.Transact(&seampb.Txn{RequestId: append([]byte("a"), value[len(value)-8:]...), Then: []*seampb.Step{put}}, time.Minute, then)
		}
	})
}

type writer func(value []byte, then func(*seampb.Response))

// expectRationing has three callers, each of which waits for its answer before it writes again.
func expectRationing(t *testing.T, connect func(*Script) writer) {
	var longest time.Duration
	s, _ := outrunBy(t, 4*time.Second, 90*time.Second, func(s *Script) {
		send, turn := connect(s), 0
		var write func()
		write = func() {
			began := s.TrueTime()
			turn++
			send(fmt.Appendf(nil, "%0*d", 8<<10, turn), func(*seampb.Response) {
				longest = max(longest, time.Duration(s.TrueTime()-began))
				s.After(150*time.Millisecond, write)
			})
		}
		for range 3 {
			write()
		}
	})
	if expectToStayLevel(t, s); longest > 20*time.Second {
		t.Errorf("a write took %v", longest)
	}
}
