package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/net/transport"
)

// foundWithASpare returns three voters, and a fourth node that has no replica.
func foundWithASpare(t *testing.T) (s *site, voters []*machine, spare *machine) {
	s = newSite(t)
	s.gated = true
	voters = s.found(3)
	spare = s.add(1, voters...)[0]
	s.setCuts(func(_, _ *machine, lane transport.Lane) bool { return lane == transport.Lane_BULK })
	s.start(spare)
	for _, m := range append(slices.Clone(voters), spare) {
		eventually(t, "the fourth node to join", func() bool { return len(m.status().GetNodes()) == 4 })
	}
	return s, voters, spare
}

// All three voters are put back to before a split, which only a node with no replica remembers.
func TestSalvageDoubtsARangeThatSplitAfterItsBackups(t *testing.T) {
	t.Parallel()
	s, voters, witness := foundWithASpare(t)
	backups := []string{voters[0].backUp(), voters[1].backUp(), voters[2].backUp()}
	must(t, s.client(voters...).Split(t.Context(), []byte("c")))
	s.put("new", voters...)
	witness.hearGoOn(voters...)
	eventually(t, "the fourth node to hear of the split", func() bool { return witness.status().GetRanges() == 2 })
	// The nodes never meet. Or the fourth might tell the others, or they might record each other and pass for sound.
	s.setCuts(func(_, _ *machine, _ transport.Lane) bool { return true })
	s.startOn(backups, voters...)

	operator := s.operator(append(voters, witness)...)
	for _, run := range []string{"the first run", "a second run"} {
		found, err := operator.FindSurvivors(t.Context(), t.TempDir())
		must(t, err)
		must(t, found.End(t.Context()))
		for sign, dropOther := range map[string]func(*salvage.Survivor){
			"the split":           func(v *salvage.Survivor) { v.Heard = nil },
			"the counts of syncs": func(v *salvage.Survivor) { v.Known = nil },
		} {
			var survivors []*salvage.Survivor
			for _, v := range found.Survivors {
				v = proto.CloneOf(v)
				dropOther(v)
				survivors = append(survivors, v)
			}
			for _, source := range salvage.Plan(survivors, nil) {
				if source.Support != salvage.Support_MINORITY {
					t.Errorf("%s ignores %s, and takes a span that lacks writes from %v", run, sign, source)
				}
			}
		}
	}
}

// The three voters are put back, record each other and serve. Only the fourth node, which they never meet, has heard them get further.
func TestSalvageDoubtsOldCopiesThatNoNodeAloneKnowsToBeOld(t *testing.T) {
	t.Parallel()
	s, voters, witness := servingOnOldCopies(t)
	s.expectNoSpanVouchedFor(append(voters, witness)...)
}

func servingOnOldCopies(t *testing.T) (s *site, voters []*machine, witness *machine) {
	s, voters, witnesses, backups := stoppedWithWitnesses(t, 1)
	all := slices.Concat(voters, witnesses)
	s.start(all...)
	s.awaitWhole(all...)
	s.put("new", all...)
	witnesses[0].hearGoOn(voters...)
	s.isolate(witnesses...)
	s.restoreTogether(voters, backups)
	s.expect("old", voters...)
	return s, voters, witnesses[0]
}

func (s *site) expectNoSpanVouchedFor(all ...*machine) {
	t := s.t
	for _, run := range []string{"the first run", "a second run"} {
		found, err := s.operator(all...).FindSurvivors(t.Context(), t.TempDir())
		must(t, err)
		must(t, found.End(t.Context()))
		for _, source := range salvage.Plan(found.Survivors, nil) {
			if !source.Doubtful() || source.Complete != 0 {
				t.Errorf("%s vouches for a span that lacks a write: %v", run, source)
			}
		}
	}
}

// The copy runs at another address, and is the command's only endpoint. It names the originals, which are in use.
func TestSalvageOfAStrayCopyEndsNoNodeOfTheOriginals(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"with a new node", "without its list of peers"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, voters, spare := foundWithASpare(t)
			originals, stray := append(slices.Clone(voters), spare), s.add(1)[0]
			time.Sleep(time.Second) // for the spare's address to be saved
			stray.dir = voters[0].backUp()
			s.powerOff(voters[0]) // its peers remember a reboot through a restart, and tell the copy by it
			s.start(voters[0])
			s.awaitWhole(originals...)
			s.put("new", voters...)
			spare.hearGoOn(voters...)
			s.kill(originals...)

			if name == "without its list of peers" {
				must(t, os.Remove(filepath.Join(stray.dir, "PEERS")))
			}
			if s.start(stray); name == "with a new node" {
				s.start(s.add(1, stray)...)
			}
			time.Sleep(2 * time.Second)
			s.start(originals...)
			s.expect("new", voters...)
			run, err := s.operator(stray).FindSurvivors(t.Context(), t.TempDir())
			if err != nil && strings.Contains(err.Error(), "copies") {
				return
			}
			must(t, err)
			isOriginal := func(v *salvage.Survivor) bool { return slices.Contains(addrsOf(originals...), run.Addrs[v.Store]) }
			if slices.ContainsFunc(run.Survivors, isOriginal) {
				t.Fatal("it would end an original")
			}
		})
	}
}
