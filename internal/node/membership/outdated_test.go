package membership

import "testing"

// Stores 1 to 3 were heard to make 100 syncs, and then began new incarnations.
func TestOnlyBackupsThatPassedForSoundAreOutdated(t *testing.T) {
	further := func(store uint64) *Record {
		return &Record{Store: store, Facts: &Facts{Version: 1, Incarnation: store, Usage: &Usage{Syncs: 100}}}
	}
	type sides struct {
		ours    []*Protocol
		witness *Protocol
	}
	knownOld := func(stores ...uint64) func(sides) {
		return func(s sides) {
			for _, store := range stores {
				s.ours[0].Witness(store, store, 100)
			}
		}
	}
	old := [4]uint64{99, 99, 99, 100}
	for name, c := range map[string]struct {
		// syncs is what the disks of stores 1 to 4 hold. Store 1 judges.
		syncs  [4]uint64
		change func(sides)
		want   bool
	}{
		"three backups":                   {syncs: old, want: true},
		"one of them known to be old":     {syncs: old, change: knownOld(2), want: true},
		"a power cut":                     {syncs: [4]uint64{100, 100, 101, 100}},
		"two backups":                     {syncs: [4]uint64{99, 99, 100, 100}},
		"a sound disk beside three":       {syncs: [4]uint64{100, 99, 99, 99}},
		"restores that were known of":     {syncs: old, change: knownOld(2, 3)},
		"a witness that has been removed": {syncs: old, change: func(s sides) { s.ours[0].Hear(&Record{Store: 9, Mark: &Mark{Kind: Mark_GONE}}) }},
		"an operator's word":              {syncs: old, change: func(s sides) { s.ours[0].Accept() }},
		"disks that their machines knew to be old": {syncs: old, change: func(s sides) {
			for _, p := range s.ours[1:3] {
				p.tenure.RewoundAt = 99
				p.succeed(p.tenure)
				s.ours[0].Hear(p.record(p.self.Store))
			}
		}},
		"a witness that has admitted them": {syncs: old, change: func(s sides) { s.witness.Hear(s.ours[0].Records()...) }},
	} {
		s := sides{witness: started(9, 9)}
		for i, syncs := range c.syncs {
			store := uint64(i + 1)
			original := started(store, store)
			call(original, s.witness)
			s.witness.Hear(further(store))
			s.ours = append(s.ours, rebooted(original, syncs))
			s.ours[0].Hear(s.ours[i].record(store))
		}
		if c.change != nil {
			c.change(s)
		}
		if got := s.ours[0].outdated(s.witness.Peer(), s.witness.Endings()); got != c.want {
			t.Errorf("%s: outdated is %v", name, got)
		}
		if s.witness.outdated(s.ours[0].Peer(), s.ours[0].Endings()) {
			t.Errorf("%s: the witness is outdated", name)
		}
	}
}
