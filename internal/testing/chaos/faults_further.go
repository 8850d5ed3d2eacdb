package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// furtherFaults are dealt only by a replay, and only if they are named.
var furtherFaults = map[string]func(strike) error{
	"none": strike.wait,
	"long-pause": func(s strike) error {
		s.hold = 8 * time.Second
		return s.pause(1)
	},
	"pause-all": func(s strike) error {
		s.hold *= 3
		return s.pause(len(s.nodes))
	},
	"hail":       func(s strike) error { return s.hail(harry) },
	"slow-hail":  func(s strike) error { return s.hail(harrySlowDisk) },
	"replace":    strike.replace,
	"clock-one":  func(s strike) error { return s.skewClocks(1) },
	"clock-most": func(s strike) error { return s.skewClocks(s.majority()) },
	"clock-all":  func(s strike) error { return s.skewClocks(len(s.nodes)) },
	"power-one":  func(s strike) error { return s.cutPower(1) },
	"power-most": func(s strike) error { return s.cutPower(s.majority()) },
	"power-all":  func(s strike) error { return s.cutPower(len(s.nodes)) },
}

// A hailstone harms one node. wait sleeps for a random time up to the one given, or until the hail ends.
type hailstone func(s strike, n *local.Node, wait func(time.Duration) bool) error

// hail has short faults overlap: each node is harmed again and again on its own schedule, while links come and go.
func (s strike) hail(do hailstone) error {
	s.note("hail begins")
	defer s.note("hail ends")
	ctx, cancel := context.WithTimeout(s.ctx, 3*s.hold)
	defer cancel()
	wait := func(longest time.Duration) bool { return sleep(ctx, rand.N(longest)) == nil }
	return inParallel(len(s.nodes)+1, len(s.nodes)+1, func(i int) (err error) {
		if i < len(s.nodes) {
			for err == nil && ctx.Err() == nil {
				err = do(s, s.nodes[i], wait)
			}
			return err
		}
		for wait(1500 * time.Millisecond) {
			cut := rand.Uint64() & rand.Uint64() & rand.Uint64() // one link in eight
			s.setLinks(link{cut: true}, func(from, to int) bool { return cut>>((from*len(s.nodes)+to)%64)&1 == 1 })
		}
		return nil
	})
}

// harry pauses a node, or kills and starts it.
func harry(s strike, n *local.Node, wait func(time.Duration) bool) error {
	switch {
	case !wait(3 * time.Second):
		return nil
	case rand.N(3) == 0:
		s.note("pause %v", n)
		n.Pause()
		defer n.Resume()
		wait(1500 * time.Millisecond)
		return nil
	}
	s.kill(n)
	wait(300 * time.Millisecond)
	return s.start(n)
}

// harrySlowDisk makes a node's syncs slow, and may kill it while one waits. What it has said
// by then must not rest on what it had yet to write.
func harrySlowDisk(s strike, n *local.Node, wait func(time.Duration) bool) error {
	delay := 20 * time.Millisecond << rand.N(6)
	s.note("delay every fsync of %v by %v", n, delay)
	mend, err := s.tamperWithSyncs(n, fmt.Sprint("delay_enter=", delay.Microseconds()))
	if err != nil {
		return err
	}
	if !wait(5 * time.Second) {
		mend()
		return nil
	}
	s.kill(n)
	mend()
	return s.start(n)
}

// skewClocks sets some clocks wrong and the others right. They stay so while other faults follow.
func (s strike) skewClocks(wrong int) (err error) {
	sizes := []time.Duration{2 * time.Second, 20 * time.Second, time.Hour, 365 * 24 * time.Hour}
	skew := time.Duration(1-2*s.IntN(2)) * sizes[s.IntN(len(sizes))]
	s.note("set the clocks of %v off by %v, and the others right", s.nodes[:wrong], skew)
	for _, n := range s.nodes[wrong:] {
		err = errors.Join(err, setSkew(n, 0))
	}
	for _, n := range s.nodes[:wrong] {
		err = errors.Join(err, setSkew(n, skew))
	}
	return errors.Join(err, s.wait())
}

// replace removes a node, in good order or by force, and has its machine join again. It needs four nodes.
func (s strike) replace() error {
	n, force := s.nodes[0], s.IntN(2) == 0
	id, err := s.storeOn(n)
	if err := errors.Join(err, s.awaitWhole()); err != nil {
		return err
	}
	s.note("remove %v, by force: %v", n, force)
	args := []string{"node", "remove", id}
	if force {
		s.kill(n)
		args = append(args, "--force", "--no-wait")
	}
	if err := await(s.ctx, settleLimit, func(ctx context.Context) error { return s.seam(ctx, nil, args...) }); err != nil {
		return err
	}
	if !force {
		s.kill(n)
		err = n.Wipe()
	}
	return errors.Join(err, s.start(n))
}

// detached is the condition that nothing, such as another mount namespace, keeps a node's file system alive.
// A mount would otherwise bring back the one that was shut down.
func detached(n *local.Node) func(context.Context) error {
	return func(ctx context.Context) error {
		devices, err := exec.CommandContext(ctx, "losetup", "--associated", diskImage(n)).Output()
		return errors.Join(err, expect(len(devices) == 0, "the disk of %v is still in use: %s", n, devices))
	}
}

// cutPower makes nodes lose whatever they have not synced. It needs root, since each node's
// folder becomes a file system of its own, which is then shut down without a flush.
func (s strike) cutPower(victims int) error {
	for _, n := range s.nodes {
		if hasOwnDisk(n) {
			continue
		}
		if err := errors.Join(s.mountDisk(n, 1500), command(s.ctx, "sync", "-f", n.Dir)); err != nil {
			return err
		}
	}
	if err := s.declareLost(); err != nil {
		return err
	}
	nodes := s.nodes[:victims]
	s.note("cut the power of %v", nodes)
	for _, n := range nodes {
		n.Pause()
	}
	err := inParallel(len(nodes), len(nodes), func(i int) error {
		n := nodes[i]
		err := shutDownDisk(n)
		n.Kill()
		return errors.Join(err, command(s.ctx, "umount", n.Dir), await(s.ctx, settleLimit, detached(n)), command(s.ctx, "mount", "-o", "loop", diskImage(n), n.Dir))
	})
	if s.IntN(3) > 0 {
		err = errors.Join(err, s.reboot(nodes...))
	}
	s.hold /= 3
	return errors.Join(err, s.wait(), s.start(nodes...))
}
