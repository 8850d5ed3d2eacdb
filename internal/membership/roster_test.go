package membership

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
)

func facts(store uint64, addr string, version int64) *Record {
	return &Record{Store: store, Facts: &Facts{Addr: addr, Version: version}}
}

func expectStatus(t *testing.T, v *View, store uint64, want placement.Status) {
	t.Helper()
	if got, ok := v.Cluster.Store(store); !ok || got.Status != want {
		t.Errorf("store %d has status %d (known: %t), want %d", store, got.Status, ok, want)
	}
}

func TestSilenceTurnsToDeath(t *testing.T) {
	r, start := newRoster(place{1, "a"}, time.Minute), time.Now()
	r.merge(facts(2, "b", 1))
	r.alive[place{2, "b"}] = true
	r.mention(3)
	v := r.view(start)
	expectStatus(t, v, 2, placement.Live)
	expectStatus(t, v, 3, placement.Silent)

	delete(r.alive, place{2, "b"})
	v = r.view(start.Add(time.Second))
	expectStatus(t, v, 2, placement.Live) // it may yet refute the rumor
	v = r.view(start.Add(3 * time.Second))
	expectStatus(t, v, 2, placement.Silent)
	if !v.expires.Equal(start.Add(time.Minute)) {
		t.Errorf("the view expires after %v", v.expires.Sub(start))
	}
	v = r.view(v.expires)
	expectStatus(t, v, 2, placement.Silent)
	expectStatus(t, v, 3, placement.Dead)
}

func TestMissedHeartbeatsStartTheClock(t *testing.T) {
	r, start := newRoster(place{1, "a"}, time.Minute), time.Now()
	version := int64(0)
	report := func(store uint64, missed ...uint64) *View {
		version++
		record := facts(store, string(rune('a'+store-1)), version)
		record.Facts.Usage = &Usage{Missed: missed}
		r.merge(record)
		r.alive[place{store, record.Facts.Addr}] = true
		return r.view(start)
	}
	report(4)
	expectStatus(t, report(2, 4), 4, placement.Live)
	expectStatus(t, report(3, 4), 4, placement.Silent)
	expectStatus(t, report(2), 4, placement.Live)
	expectStatus(t, report(1, 4), 4, placement.Silent)

	expectStatus(t, r.view(start.Add(time.Minute-1)), 4, placement.Silent)
	if m, _ := r.view(start.Add(time.Minute)).Member(4); m.Status != placement.Dead || !m.Unusable {
		t.Errorf("a store that answers only gossip is %+v", m)
	}
}

func TestStoresThatWereCutOffAreNotBelievedAtOnce(t *testing.T) {
	r, start := newRoster(place{1, "a"}, time.Minute), time.Now()
	version := int64(0)
	report := func(stores []uint64, missed ...uint64) *View {
		for _, store := range stores {
			version++
			record := facts(store, string(rune('a'+store-1)), version)
			record.Facts.Usage = &Usage{Missed: missed}
			r.merge(record)
			r.alive[place{store, record.Facts.Addr}] = true
		}
		return r.view(start)
	}
	rest, zone := []uint64{2, 3}, []uint64{4, 5}
	report([]uint64{2, 3, 4, 5})
	expectStatus(t, report(rest, zone...), 4, placement.Silent)
	expectStatus(t, report(zone, rest...), 2, placement.Live) // the old news arrives first
	v := report(rest)
	expectStatus(t, v, 2, placement.Live)
	expectStatus(t, v, 4, placement.Live)
	if !v.expires.Equal(start.Add(credibleAfter)) {
		t.Fatalf("the view expires after %v", v.expires.Sub(start))
	}
	expectStatus(t, r.view(v.expires), 2, placement.Silent) // since they still say so
}

func TestOnlyANewStoreDisplacesAnother(t *testing.T) {
	r := newRoster(place{1, "a"}, time.Minute)
	r.merge(facts(2, "b", 1))
	r.merge(&Record{Store: 3, Facts: &Facts{Addr: "b", Version: 2, Moved: true}})
	expectStatus(t, r.view(time.Now()), 2, placement.Silent)

	r.merge(facts(4, "b", 3))
	r.alive[place{4, "b"}] = true
	expectStatus(t, r.view(time.Now()), 2, placement.Dead)
	delete(r.alive, place{4, "b"})
	expectStatus(t, r.view(time.Now()), 2, placement.Dead)

	r.merge(facts(2, "b", 4)) // the old disk is put back
	r.merge(facts(4, "b", 3)) // and the rumor comes again
	r.alive[place{2, "b"}] = true
	expectStatus(t, r.view(time.Now()), 2, placement.Live)
	expectStatus(t, r.view(time.Now()), 4, placement.Dead)
}

// The records on a restored disk are as old as the rest of it. Store 2 may have had
// its address back since, and may alone hold what this disk has forgotten (R19).
func TestSavedRecordsAloneReplaceNobody(t *testing.T) {
	r := newRoster(place{1, "a"}, time.Minute)
	r.merge(facts(2, "b", 1))
	r.merge(facts(4, "b", 3))
	expectStatus(t, r.view(time.Now()), 2, placement.Silent)
}

func TestRecordsMergeInAnyOrder(t *testing.T) {
	mark := func(kind Mark_Kind, version int64) *Record {
		return &Record{Store: 2, Mark: &Mark{Kind: kind, Version: version}}
	}
	for _, marks := range [][]*Record{ // the winner is first
		{mark(Mark_GONE, 1), mark(Mark_LEAVING, 2), mark(Mark_NONE, 3)},
		{mark(Mark_NONE, 3), mark(Mark_LEAVING, 2)},
		{mark(Mark_LEAVING, 2), mark(Mark_NONE, 2)},
	} {
		records := append(marks, facts(2, "old", 1), facts(2, "new", 2))
		for range 50 {
			r := newRoster(place{1, "a"}, time.Minute)
			for _, i := range rand.Perm(len(records)) {
				r.merge(records[i])
			}
			got := r.changes(0)[0]
			if got.Facts.Addr != "new" || got.Mark != marks[0].Mark || r.merge(got) != unchanged {
				t.Fatalf("got %v", got)
			}
		}
	}
}

func TestNeighborsMakeASmallWorld(t *testing.T) {
	const n = 1000
	rnd, all := rand.New(rand.NewPCG(1, 2)), make([]place, n)
	for i := range all {
		all[i].store = rnd.Uint64N(1 << 53)
	}
	edges := map[place][]place{}
	for i, p := range all {
		for _, q := range pickNeighbors(p.store, append(append([]place(nil), all[:i]...), all[i+1:]...)) {
			edges[p], edges[q] = append(edges[p], q), append(edges[q], p)
		}
	}
	degree, diameter := 0, 0
	for _, from := range all[:100] {
		hops := map[place]int{from: 0}
		for queue := []place{from}; len(queue) > 0; queue = queue[1:] {
			degree, diameter = max(degree, len(edges[queue[0]])), max(diameter, hops[queue[0]])
			for _, q := range edges[queue[0]] {
				if _, seen := hops[q]; !seen {
					hops[q], queue = hops[queue[0]]+1, append(queue, q)
				}
			}
		}
		if len(hops) != n {
			t.Fatalf("news reaches only %d nodes", len(hops))
		}
	}
	if t.Logf("at most %d neighbors and %d hops", degree, diameter); degree > 16 || diameter > 8 {
		t.Fail()
	}
}

func TestFileTellsDamageFromANewerFormat(t *testing.T) {
	if err := decodeFile(encodeFile(fileVersion+1, nil), new(Identity)); !errors.Is(err, ErrNewerFormat) {
		t.Errorf("got %v", err)
	}
	body, _ := (&Identity{Cluster: "c"}).MarshalVT()
	for i := range encodeFile(fileVersion, body) {
		data := encodeFile(fileVersion, body)
		data[i] ^= 2
		if err := decodeFile(data, new(Identity)); !errors.Is(err, errDamaged) {
			t.Errorf("with byte %d changed: %v", i, err)
		}
	}
}

func FuzzRecords(f *testing.F) {
	body, _ := (&Records{Records: []*Record{facts(2, "b", 1), {Store: 1, Mark: &Mark{Kind: Mark_GONE}}}}).MarshalVT()
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		decodeFile(body, new(Identity))
		records := new(Records)
		if decodeFile(encodeFile(fileVersion, body), records) != nil {
			return
		}
		r := newRoster(place{1, "a"}, time.Minute)
		for _, record := range records.Records {
			r.merge(record)
		}
		r.view(time.Now())
	})
}

func TestCallOffVoidsOnlyTheMarksBeforeItInAnyOrder(t *testing.T) {
	before, callOff := &Record{Store: 2, Mark: &Mark{Kind: Mark_GONE, Version: 9}}, &Record{Store: 2, WriteOff: &WriteOff{Version: 1, CallOffs: 1}}
	fastClock := &Record{Store: 2, WriteOff: &WriteOff{Version: 9, Stands: true}}
	for name, c := range map[string]struct {
		later *Mark
		gone  bool
	}{
		"nothing follows": {nil, false},
		"a new removal":   {&Mark{Kind: Mark_GONE, Version: 2, CallOffs: 1}, true},
		"it is disowned":  {&Mark{Kind: Mark_GONE, Disowned: true}, true},
	} {
		records := []*Record{before, callOff, fastClock, {Store: 2, Mark: c.later}}
		for range 200 {
			rand.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
			r := newRoster(place{store: 1}, time.Minute)
			for _, record := range records {
				r.merge(record)
			}
			if r.entries[2].gone() != c.gone {
				t.Fatalf("%s: %v leaves %v", name, records, r.entries[2].Record)
			}
		}
	}
}
