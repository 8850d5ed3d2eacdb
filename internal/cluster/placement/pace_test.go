package placement

import "testing"

func TestPaceFallsWhileCountsAreAboutToChange(t *testing.T) {
	for _, c := range []struct {
		name string
		// The first three of six stores lead 100 ranges each.
		replicas    [6]int
		last        Status
		least, most float64
	}{
		{"nothing under way", [6]int{300, 300, 300}, Live, 1, 1},
		{"a few moves", [6]int{300, 300, 300, 5, 5, 5}, Live, 0.9, 1},
		{"enough moves to fill the new stores", [6]int{300, 300, 300, 50, 50, 50}, Live, slowestPace, 0.3},
		{"a silent store", [6]int{150, 150, 150, 150, 150, 150}, Silent, 1, 1},
		{"a dead store under repair", [6]int{150, 150, 200, 150, 150, 150}, Dead, slowestPace, slowestPace},
		{"a dead store's last words", [6]int{150, 150, 300, 150, 150, 150}, Dead, 1, 1},
	} {
		facts := parseStores("a1 b2 c3 a4 b5 c6")
		for i := range facts {
			facts[i].Replicas, facts[i].Leaders = c.replicas[i], 100*oneIf(i < Replication)
		}
		facts[5].Status = c.last
		if got := NewCluster(facts).pace; got < c.least || got > c.most {
			t.Errorf("%s: the pace is %.2f, want %v to %v", c.name, got, c.least, c.most)
		}
	}
}
