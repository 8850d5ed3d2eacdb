package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// listedHistory ends a page after so many lines.
type listedHistory struct {
	lines []string
	room  int
}

func versionLine(key []byte, v Version) string {
	return fmt.Sprintf("%q at %d: %d %.8s", key, v.Timestamp, v.Count, v.Value)
}

func recordLine(r Record) string { return fmt.Sprintf("%q has %x at %d", r.Key, r.ID.ID, r.Timestamp) }

func (h *listedHistory) add(line string)               { h.lines, h.room = append(h.lines, line), h.room-1 }
func (h *listedHistory) Version(key []byte, v Version) { h.add(versionLine(key, v)) }
func (h *listedHistory) Record(r Record)               { h.add(recordLine(r)) }
func (h *listedHistory) Full() bool                    { return h.room <= 0 }

// A pair of replicas has one history. The first keeps span deletes as tombstones, and the second as versions.
type pairOfReplicas struct {
	engines    [2]*Engine
	tombstones [2]Tombstones
	keys       [][]byte
	// These are newest first.
	versions map[string][]Version
	records  map[string][]Record
}

func (p *pairOfReplicas) live(key []byte) bool {
	return len(p.versions[string(key)]) > 0 && p.versions[string(key)][0].Live()
}

func (p *pairOfReplicas) write(t *testing.T, rnd *rand.Rand, ts int64) {
	batches := [2]*Batch{p.engines[0].NewBatch(), p.engines[1].NewBatch()}
	put := func(key []byte, v Version, to ...*Batch) {
		p.versions[string(key)] = slices.Insert(p.versions[string(key)], 0, v)
		for _, b := range to {
			check(t, b.Put(key, v))
		}
	}
	i := rnd.IntN(len(p.keys))
	switch key, n := p.keys[i], rnd.IntN(40); {
	case n == 0:
		deleted := keys.Span{Start: key}
		if j := i + 1 + rnd.IntN(8); j < len(p.keys) {
			deleted.End = p.keys[j]
		}
		p.tombstones[0] = p.tombstones[0].Add(deleted, ts)
		for _, key := range p.keys {
			if deleted.Contains(key) && p.live(key) {
				put(key, Version{Timestamp: ts}, batches[1])
			}
		}
	case n < 5 && p.live(key):
		put(key, Version{Timestamp: ts}, batches[:]...)
	case n < 15:
		r := Record{Key: key, ID: RecordID{RecordKind(rnd.IntN(2)), [recordIDSize]byte{byte(rnd.IntN(3))}}, Timestamp: ts}
		for _, b := range batches {
			b.PutRecord(r.Key, r.ID, r.Timestamp, []byte("answer"))
		}
		if r.ID.Kind == NamedRecord {
			p.records[string(key)] = slices.Insert(p.records[string(key)], 0, r)
		}
	default:
		put(key, Version{Timestamp: ts, Created: 1, Count: ts, Value: fmt.Appendf(nil, "%-500d", ts)}, batches[:]...)
	}
	for i, b := range batches {
		if check(t, b.Commit()); rnd.IntN(150) == 0 {
			check(t, flush(p.engines[i]))
		}
	}
}

func (p *pairOfReplicas) want(span keys.Span, period Period, records bool) (lines []string) {
	for _, key := range p.keys {
		if !span.Contains(key) {
			continue
		}
		for _, v := range p.versions[string(key)] {
			if v.Timestamp > period.Through {
				continue
			}
			if v.Timestamp > period.Since && (period.Since != 0 || v.Live()) {
				lines = append(lines, versionLine(key, v))
			}
			if period.Since == 0 {
				break
			}
		}
		for _, r := range slices.SortedStableFunc(slices.Values(p.records[string(key)]), func(a, b Record) int { return int(a.ID.ID[0]) - int(b.ID.ID[0]) }) {
			if records && r.Timestamp > period.Since {
				lines = append(lines, recordLine(r))
			}
		}
	}
	return lines
}

// Each page comes from either replica, and may end within a key.
func TestChangesAreTheSameHoweverTheyAreStoredAndPaged(t *testing.T) {
	const writes = 1000
	for seed := range uint64(6) {
		rnd := rand.New(rand.NewPCG(seed, 0))
		p := pairOfReplicas{engines: [2]*Engine{openEngine(t, vfs.NewMem()), openEngine(t, vfs.NewMem())}, versions: map[string][]Version{}, records: map[string][]Record{}}
		for i := range 15 {
			p.keys = append(p.keys, numbered("k", i), append(numbered("k", i), 0))
		}
		for ts := range int64(writes) {
			p.write(t, rnd, ts+1)
		}
		for range 200 {
			period, records := Period{Through: 1 + rnd.Int64N(writes)}, rnd.IntN(2) == 0
			period.Since = max(period.Through-rnd.Int64N([]int64{5, 100, 2 * writes}[rnd.IntN(3)]), 0)
			whole := keys.Span{Start: [][]byte{nil, p.keys[rnd.IntN(10)]}[rnd.IntN(2)], End: [][]byte{nil, p.keys[10+rnd.IntN(20)]}[rnd.IntN(2)]}
			var h listedHistory
			var progress *seampb.Progress
			for rest, more := whole, true; more; more = progress != nil || keys.CompareEnds(rest.Start, rest.End) < 0 {
				from := rnd.IntN(2)
				v, err := p.engines[from].PinChanges(rest, p.tombstones[from], period, map[bool]Wanted{true: NamedRecords}[records])
				check(t, err)
				h.room = 1 + rnd.IntN([]int{3, 1000}[rnd.IntN(2)])
				rest.Start, progress, err = v.Changes(period, progress, map[bool]Wanted{true: NamedRecords}[records], &h)
				v.Close()
				check(t, err)
			}
			if want := p.want(whole, period, records); !slices.Equal(h.lines, want) {
				t.Fatalf("seed %d, %v in %+v:\ngot  %q\nwant %q", seed, whole, period, h.lines, want)
			}
		}
	}
}

func TestChangesSkipWhatIsOlder(t *testing.T) {
	e := openEngine(t, vfs.NewMem())
	fill(t, e, "k", 20_000, 1)
	check(t, flush(e))
	fill(t, e, "k", 3, 2)
	period, h := Period{Since: 1, Through: 2}, listedHistory{room: 1000}
	v := must(e.PinChanges(keys.Span{}, Tombstones{}, period, NamedRecords))
	defer v.Close()
	next, _, err := v.Changes(period, nil, NamedRecords, &h)
	if check(t, err); len(h.lines) != 3 || len(next) > 0 || v.Steps() > 1000 {
		t.Errorf("it took %d steps to find %d changes before %q", v.Steps(), len(h.lines), next)
	}
}

// A reader that is far behind takes a short period in each round, and must not pay for its whole backlog each time.
func TestChangesSkipWhatIsNewer(t *testing.T) {
	e := openEngine(t, vfs.NewMem())
	fill(t, e, "a", 3, 2)
	fill(t, e, "b", 20_000, 3)
	check(t, flush(e))
	period, h := Period{Since: 1, Through: 2}, listedHistory{room: 1000}
	v := must(e.PinChanges(keys.Span{}, Tombstones{}, period, NoRecords))
	defer v.Close()
	_, _, err := v.Changes(period, nil, NoRecords, &h)
	if check(t, err); len(h.lines) != 3 || v.Steps() > 1000 {
		t.Errorf("it took %d steps to find %d changes", v.Steps(), len(h.lines))
	}
}

func TestChangesKeepARecordThatWasStampedAfterTheirPeriod(t *testing.T) {
	e := openEngine(t, vfs.NewMem())
	b := e.NewBatch()
	b.PutRecord([]byte("k"), RecordID{Kind: NamedRecord}, 3, []byte("committed at 2"))
	check(t, b.Commit())
	check(t, flush(e))
	period, h := Period{Since: 1, Through: 2}, listedHistory{room: 1000}
	v := must(e.PinChanges(keys.Span{}, Tombstones{}, period, NamedRecords))
	defer v.Close()
	_, _, err := v.Changes(period, nil, NamedRecords, &h)
	if check(t, err); len(h.lines) != 1 {
		t.Errorf("it found %q", h.lines)
	}
}
