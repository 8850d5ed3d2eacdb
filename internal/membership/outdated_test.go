package membership

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/cluster/quorum"
)

// Stores 1 to 3 made 100 syncs, and then began new incarnations. The proof of that comes last, in parts.
func TestOnlyBackupsThatPassedForSoundAreOutdated(t *testing.T) {
	old, all := [3]uint64{99, 99, 99}, []uint64{1, 2, 3}
	for name, c := range map[string]struct {
		// syncs is what the disks hold. A range trusts those of some stores, after it knows others to be old.
		syncs                [3]uint64
		known, trusted, want []uint64
		sole                 bool
	}{
		"three backups":                  {syncs: old, trusted: all, want: all},
		"one of them known to be old":    {syncs: old, known: all[:1], trusted: all, want: all[1:]},
		"two backups":                    {syncs: [3]uint64{99, 99, 100}, trusted: all, want: all[:2]},
		"a power cut":                    {syncs: [3]uint64{100, 100, 101}, trusted: all, sole: true},
		"one backup in a power cut":      {syncs: [3]uint64{99, 100, 100}, trusted: all},
		"one beside a voter that's gone": {syncs: [3]uint64{99, 100, 100}, trusted: all[:2], sole: true, want: all[:1]},
		"restores in turn":               {syncs: old},
		"restores that were known of":    {syncs: old, known: all, trusted: all},
	} {
		leader, how := started(9, 9), quorum.Shared
		if c.sole {
			how = quorum.Sole
		}
		var news []*Record
		for i, syncs := range c.syncs {
			store := uint64(i + 1)
			original := started(store, store)
			call(original, leader)
			restored := rebooted(original, syncs)
			if call(restored, leader); slices.Contains(c.known, store) {
				leader.Witness(store, store, 100)
			}
			if slices.Contains(c.trusted, store) {
				leader.Trust(store, restored.self.Incarnation, store, how)
			}
			further := &Facts{Version: 1, Incarnation: store, Usage: &Usage{Syncs: 100}}
			news = append(news, leader.record(store), &Record{Store: store, Tenure: original.tenure, Facts: further})
		}
		if got := leader.View(time.Time{}).Outdated; got != nil {
			t.Errorf("%s: %v are outdated with no proof", name, got)
		}
		order := rand.New(rand.NewPCG(1, 1))
		for range 20 {
			s := started(8, 8)
			order.Shuffle(len(news), func(i, j int) { news[i], news[j] = news[j], news[i] })
			s.Hear(news...)
			if got := rebooted(s, 1).View(time.Time{}).Outdated; !slices.Equal(got, c.want) {
				t.Fatalf("%s: %v are outdated, after %v", name, got, news)
			}
			for _, store := range c.want { // as in the folder of an earlier version
				s.Hear(&Record{Store: store, Trusts: []*Trust{{Incarnation: store, Syncs: 99, Kind: Trust_FORGIVEN}}})
			}
			if s.Hear(news...); s.View(time.Time{}).Outdated != nil {
				t.Fatalf("%s: old news undoes an operator's word", name)
			}
		}
	}
}

func TestPeerThatIsKeptOutIsStillHeardToKnowOfOldDisks(t *testing.T) {
	for _, gone := range []bool{false, true} {
		s, witness := started(8, 8), started(9, 9)
		for store := uint64(1); store <= forkCopies; store++ {
			original := started(store, store)
			restored := rebooted(original, 99)
			s.Hear(restored.record(store))
			s.Trust(store, restored.self.Incarnation, store, quorum.Shared)
			witness.Hear(rebooted(original, 100).record(store))
		}
		if gone {
			s.Hear(&Record{Store: 9, Mark: &Mark{Kind: Mark_GONE}})
		}
		if _, err := s.Vet(witness.Peer(), witness.Endings()); err == nil {
			t.Error("the other side of a fork is let in")
		}
		if got := s.View(time.Time{}).Outdated; (got == nil) != gone {
			t.Errorf("with the witness gone (%v), %v are outdated", gone, got)
		}
	}
}

// Two ranges have different leaders, and each took one backup for sound. Their other voters are only unrefuted, and may be as old.
func TestBackupsInDifferentQuorumsAreOutdated(t *testing.T) {
	s, backups := started(8, 8), []uint64{1, 2}
	for _, store := range backups {
		id, original := identityOf("c"), started(store, store)
		self := Self{Store: 10 + store, Incarnation: 10 + store, Boot: 1}
		leader := NewProtocol(self, &Saved{id, &Records{Cluster: "c"}}, time.Minute, time.Unix(int64(store), 0))
		leader.Enter(leader.Prepare(id, 0))

		restored := rebooted(original, 99)
		leader.Hear(restored.record(store))
		leader.Trust(store, restored.self.Incarnation, store, quorum.Shared)
		further := &Facts{Version: 1, Incarnation: store, Usage: &Usage{Syncs: 100}}
		s.Hear(leader.record(store), &Record{Store: store, Tenure: original.tenure, Facts: further})
	}
	if got := s.View(time.Time{}).Outdated; !slices.Equal(got, backups) {
		t.Errorf("%v are outdated, want %v", got, backups)
	}
}
