package placement

import "testing"

const rangeBytes = 1 << 20

// sized returns nine stores with 900 ranges, in 30 runs.
func sized(t *testing.T, size func(i int) int64) *model {
	t.Parallel()
	m := newModel(t, 1)
	m.addStores(9, 3)
	m.spreadRanges(30, 30)
	for i, r := range m.ranges {
		r.Bytes = size(i)
	}
	for i := range m.stores {
		m.stores[i].DiskBytes = 2000 * rangeBytes
	}
	return m
}

// rest runs the model, and returns the moves of its last 100 seconds.
func (m *model) rest(seconds int) (late int) {
	for range seconds - 100 {
		m.tick()
	}
	early := m.moves
	for range 100 {
		m.tick()
	}
	m.t.Logf("%d moves, of which %d late; %s", m.moves, m.moves-early, m)
	return m.moves - early
}

func TestSmallDiskIsNotFilled(t *testing.T) {
	m := sized(t, func(int) int64 { return rangeBytes })
	m.stores[0].DiskBytes = 320 * rangeBytes // an even share is 300
	m.addStores(1, 3)
	joiner := &m.stores[9]
	joiner.DiskBytes = 100 * rangeBytes
	for range 200 {
		if m.tick(); joiner.FreeBytes < joiner.DiskBytes/8 {
			t.Fatalf("second %d: the new disk has %d replicas", m.now, joiner.Replicas)
		}
	}
	late := m.rest(200)
	if s := m.stores[0]; s.FreeBytes < s.DiskBytes/4 || joiner.Replicas < 40 || late > 5 {
		t.Errorf("the small disks hold %d and %d replicas, with %d late moves", s.Replicas, joiner.Replicas, late)
	}
}

func TestLargeRangesAreSpread(t *testing.T) {
	m := sized(t, func(int) int64 { return rangeBytes / 100 })
	crowded := m.ranges[0].Members[0].Store
	for _, r := range m.ranges {
		if r.Members[0].Store == crowded {
			r.Bytes = rangeBytes
		}
	}
	late := m.rest(500)
	for _, s := range m.stores {
		if s.Bytes > 140*rangeBytes { // the mean is 101
			t.Errorf("a store has %d MiB in %d replicas", s.Bytes>>20, s.Replicas)
		}
	}
	if !m.even(replicas, 0.15) || late > 10 {
		t.Errorf("%d late moves: %s", late, m)
	}
}

func TestDyingRangesStay(t *testing.T) {
	m := sized(t, func(int) int64 { return 0 })
	for _, r := range m.ranges {
		r.Dying = true
	}
	m.addStores(3, 3)
	if m.rest(100); m.moves > 0 {
		t.Errorf("%d replicas of deleted data were moved", m.moves)
	}
}
