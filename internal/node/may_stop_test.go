package node_test

import (
	"bytes"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cli"
)

// seam runs a command through a machine, and returns all that it prints.
func (m *machine) seam(args ...string) (out string, ok bool) {
	var printed bytes.Buffer
	code := cli.Main(append(args, "--insecure", "--endpoints", m.listen), &printed, &printed)
	return printed.String(), code == 0
}

func TestNodeMayStopOnlyOnceADeadFellowIsReplaced(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.settings.NodeDeadAfter = 2 * time.Second
	all := s.found(3)
	if out, ok := all[1].seam("node", "may-stop"); !ok {
		t.Fatalf("in a cluster that is well: %s", out)
	}
	s.powerOff(all[0])
	eventually(t, "a refusal that names the dead node", func() bool {
		out, ok := all[1].seam("node", "may-stop")
		return !ok && strings.Contains(out, all[0].addr)
	})
	spare := s.add(1, all...)[0]
	s.start(spare)
	if out, ok := all[1].seam("node", "may-stop", "--wait", "1m"); !ok {
		t.Fatalf("once there is a spare: %s", out)
	}
	s.powerOff(all[1])
	s.expect("old", all[2], spare)
}

// A lookout holds up each write that has some words in it, until it is released.
type lookout struct {
	words    string
	seen     atomic.Bool
	released chan struct{}
}

func (l *lookout) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(l.words)) {
		l.seen.Store(true)
		<-l.released
	}
	return len(data), nil
}

// tapped returns a stand-in for the machine's commands, which shows its answers to a writer before it passes them on.
func (m *machine) tapped(answers io.Writer) *machine {
	listener, err := net.Listen("tcp", m.site.address())
	must(m.site.t, err)
	m.site.t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", m.listen)
			if err != nil {
				near.Close()
				continue
			}
			go func() { io.Copy(io.MultiWriter(answers, near), far); near.Close() }()
			go func() { io.Copy(far, near); far.Close() }()
		}
	}()
	return &machine{listen: listener.Addr().String()}
}

func TestMayStopAsksAboutTheStoreThatNowHasTheAddress(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	renewed := all[2]
	s.awaitAcquainted(all)
	renewed.replaceDisk("")

	status := &lookout{words: renewed.addr, released: make(chan struct{})}
	via := all[0].tapped(status)
	var command sync.WaitGroup
	defer command.Wait()
	defer close(status.released)
	command.Go(func() {
		if out, ok := via.seam("node", "may-stop", renewed.addr, "--wait", "30s"); !ok {
			t.Error(out)
		}
	})
	eventually(t, "a status that has only the old store", status.seen.Load)
	s.start(renewed)
}

func TestLostRangeHoldsUpNoBystander(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.settings.FirstReplicas = settings.Default().FirstReplicas
	all := s.found(3)
	if out, ok := all[0].seam("range", "split", "k"); !ok {
		t.Fatal(out)
	}
	all = append(all, s.add(2, all...)...)
	s.start(all[3:]...)
	var voters, others []*machine
	eventually(t, "five replicas of the first range, and three of the second", func() bool {
		if s.ailment(all...) != "" {
			return false
		}
		// The voters are read last, and while no move is under way, so that they are still the same when two are powered off.
		tiling, err := s.operator(all...).Confirm(t.Context(), keys.Span{})
		if err != nil {
			return false
		} else if second, err := tiling.Ranges(keys.Span{Start: []byte("k")}); err != nil || len(second[0].Route.Range.Members) != 3 {
			return false
		}
		votes := func(m *machine) bool {
			return slices.Contains(tiling.Voters(keys.Span{Start: []byte("k")}), m.node.StoreID())
		}
		others = slices.DeleteFunc(slices.Clone(all), votes)
		voters = slices.DeleteFunc(slices.Clone(all), func(m *machine) bool { return !votes(m) })
		return len(voters) == 3 && len(tiling.Voters(keys.Span{End: []byte("k")})) == 5
	})
	s.powerOff(voters[:2]...)
	eventually(t, "a setting to change", func() bool { _, ok := others[0].seam("config", "set", "node.dead-after=2s"); return ok })

	// The first range can spare a node once it has replaced the two.
	added := s.add(2, others...)
	s.start(added...)
	added[0].awaitReady()
	eventually(t, "a bystander to be drained", func() bool { _, ok := others[0].seam("node", "drain"); return ok })
	if out, ok := voters[2].seam("node", "may-stop"); ok {
		t.Errorf("of the lost range's last node, it says: %s", out)
	}

	var both sync.WaitGroup // each waits for the lost range a few times
	both.Go(func() {
		if out, ok := others[1].seam("node", "remove", voters[2].node.Addr()); ok || !strings.Contains(out, "no range has confirmed") {
			t.Errorf("of the removal of the lost range's last node, it says: %s", out)
		}
	})
	if out, ok := others[1].seam("node", "remove", others[0].node.Addr()); !ok {
		t.Errorf("of a bystander's removal, it says: %s", out)
	}
	both.Wait()
}
