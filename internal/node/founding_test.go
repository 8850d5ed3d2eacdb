package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/internal/testing/crashfs"
)

// An outage is what a power cut would leave on some machines' disks, just before one of them takes a step.
type outage struct {
	step  string
	disks []*crashfs.FS
}

// blankDisks is the outage before any machine has run.
func blankDisks(count int) (o outage) {
	for range count {
		o.disks = append(o.disks, crashfs.New())
	}
	return o
}

// powerOn starts machines on what an outage left. The function that it returns turns them off, and gives the outage
// at each step that they took: before they replaced a file in their folders, and before each sync since CLUSTER first was.
func (s *site) powerOn(machines []*machine, from outage) (powerOff func() []outage) {
	var (
		mu      sync.Mutex
		disks   = syncedOf(from.disks)
		outages []outage
		bound   bool
	)
	s.settings.LogMaxBytes = 1 << 20 // since each outage copies the log's files
	for i, m := range machines {
		m.dir, m.fs = "/new/data", errorfs.Wrap(disks[i], errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock() // which holds up every machine's next step
			defer mu.Unlock()
			file := strings.TrimSuffix(filepath.Base(op.Path), ".new")
			switch {
			case op.Kind == errorfs.OpRename && slices.Contains([]string{"PROMISE", "CLUSTER", "PEERS"}, file):
				bound = bound || file == "CLUSTER"
				outages = append(outages, outage{fmt.Sprintf("%s, %d replaces %s", from.step, i, file), syncedOf(disks)})
			case bound && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.Contains(op.Path, "/store/"):
				outages = append(outages, outage{fmt.Sprintf("%s, %d syncs its store", from.step, i), syncedOf(disks)})
			}
			return nil
		}))
	}
	for _, m := range machines {
		if err := m.tryStart(); err != nil {
			s.t.Fatalf("after cuts as%s: %v", from.step, err)
		}
	}
	return func() []outage {
		for _, m := range machines {
			defer os.RemoveAll(m.memory) // a test has thousands of outages
		}
		s.powerOff(machines...)
		return outages
	}
}

func syncedOf(disks []*crashfs.FS) (left []*crashfs.FS) {
	for _, disk := range disks {
		left = append(left, disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	return left
}

// cutsOfAFounding founds a cluster on new machines, and returns the outage at each step.
func (s *site) cutsOfAFounding(all []*machine) []outage {
	powerOff := s.powerOn(all, blankDisks(len(all)))
	_, err := s.operator(all[0]).Init(s.t.Context(), false)
	must(s.t, err)
	return powerOff()
}

// cutAgainAndAgain restarts a lone founder after an outage, and then after each outage in that start, and so on.
func (s *site) cutAgainAndAgain(founder *machine, from outage, times int) {
	powerOff := s.powerOn([]*machine{founder}, from)
	ranges, doubt, founded := founder.node.Founded()
	outages := powerOff()
	if founded && (ranges != 1 || doubt != "") {
		s.t.Fatalf("after cuts as%s: it has %d ranges, and its doubt is %q", from.step, ranges, doubt)
	}
	for _, next := range outages {
		if times > 1 {
			s.cutAgainAndAgain(founder, next, times-1)
		}
	}
}

// Until the founder has recorded a cluster, init is simply run again.
func TestFounderEndsWithItsRangeWhereverItsPowerIsCutThreeTimes(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	lone, times := s.add(1), 3
	if testing.Short() {
		times = 2
	}
	for _, cut := range s.cutsOfAFounding(lone) {
		s.cutAgainAndAgain(lone[0], cut, times)
	}
}

// finishFounding starts machines after an outage, repeats init if the first is in no cluster, and waits until they are whole.
func (s *site) finishFounding(all []*machine, from outage) []outage {
	s.t.Logf("after cuts as%s", from.step)
	powerOff := s.powerOn(all, from)
	if _, _, founded := all[0].node.Founded(); !founded {
		_, err := s.operator(all[0]).Init(s.t.Context(), false)
		must(s.t, err)
	}
	s.awaitWhole(all...)
	s.put("new", all...)
	return powerOff()
}

// The founder has named that store on its disk, and the reboot discards the store as unused.
func TestFounderDoesNotWaitForAStoreThatLostPowerAsItWasLetIn(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.add(2)
	cuts := s.cutsOfAFounding(all)
	s.finishFounding(all, cuts[slices.IndexFunc(cuts, func(o outage) bool { return strings.HasSuffix(o.step, "1 replaces CLUSTER") })])
}

func TestNewDataFolderOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	lone := s.add(1)
	cuts := s.cutsOfAFounding(lone)
	s.powerOn(lone, cuts[len(cuts)-1])
	if _, _, founded := lone[0].node.Founded(); !founded {
		t.Error("the cluster is lost")
	}
}

// Each of these disks is just what a power cut would have left. But the nodes in --join may have gone on since.
func TestCopyFromDuringAFoundingServesNoEmptyRange(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.add(2)
	cuts := s.cutsOfAFounding(all)
	s.finishFounding(all, cuts[len(cuts)-1])
	joined := slices.IndexFunc(cuts, func(o outage) bool { return strings.HasSuffix(o.step, "1 replaces CLUSTER") })
	for _, cut := range cuts[:joined] {
		t.Logf("a copy from when%s", cut.step)
		powerOff := s.powerOn(all[:1], cut)
		s.expectOnly("new", 300*time.Millisecond, all[0])
		powerOff()
	}
}
