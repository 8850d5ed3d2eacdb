package mvcc

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type comparedWrite struct {
	key   string
	at    int64
	value string // or none, for a deletion
}

func pinWrites(t *testing.T, tombstones Tombstones, threshold int64, writes ...comparedWrite) *View {
	e, all := openEngine(t, vfs.NewMem()), span("", "")
	b := e.NewBatch()
	for _, w := range writes {
		v := Version{Timestamp: w.at}
		if w.value != "" {
			v.Created, v.Count, v.Value = w.at, 1, []byte(w.value)
		}
		check(t, b.Put([]byte(w.key), v))
	}
	if check(t, b.Commit()); threshold > 0 {
		collect(t, e, all, tombstones, GCOptions{Closed: 100, GCThreshold: threshold})
	}
	return must(e.Pin(all, tombstones))
}

// The older side has every write up to 20.
func TestComparisonObjectsOnlyToWhatLaterWritesCannotExplain(t *testing.T) {
	a, b := comparedWrite{"a", 10, "1"}, comparedWrite{"b", 10, "1"}
	for name, c := range map[string]struct {
		later      []comparedWrite
		tombstones Tombstones
		threshold  int64
		differs    bool
	}{
		"the same":                   {later: []comparedWrite{a, b}},
		"later writes":               {later: []comparedWrite{a, b, {"a", 30, "2"}, {"b", 30, ""}, {"c", 21, "1"}}},
		"those, collected":           {later: []comparedWrite{a, b, {"a", 30, "2"}, {"b", 30, ""}}, threshold: 40},
		"a span delete, collected":   {later: []comparedWrite{a, b}, tombstones: Tombstones{}.Add(span("", ""), 30), threshold: 40},
		"another value":              {later: []comparedWrite{a, {"b", 10, "2"}}, threshold: 40, differs: true},
		"another value, overwritten": {later: []comparedWrite{{"a", 10, "2"}, {"a", 30, "3"}, b}, differs: true},
		"a stray key":                {later: []comparedWrite{a, b, {"c", 20, "1"}}, threshold: 40, differs: true},
		"the first key lost":         {later: []comparedWrite{b}, differs: true},
		"the last key lost":          {later: []comparedWrite{a}, differs: true},
	} {
		for _, bounds := range [][]string{{"", ""}, {"", "a", "b", "c", "d", ""}} {
			comparison, older := NewComparison(c.tombstones, c.threshold, 0), pinWrites(t, Tombstones{}, 0, a, b)
			for i, end := range bounds[1:] {
				comparison.Include(must(older.e.Pin(span(bounds[i], end), Tombstones{})), 20, 0)
			}
			err := compare(comparison, pinWrites(t, c.tombstones, c.threshold, c.later...))
			if errors.Is(err, ErrDiffers) != c.differs || err != nil && !c.differs {
				t.Errorf("%s, against %d views: %v", name, len(bounds)-1, err)
			}
			comparison.Close()
			older.Close()
		}
	}
}

// compare closes the later view.
func compare(comparison *Comparison, later *View) (err error) {
	defer later.Close()
	for done := false; !done && err == nil; {
		var chunk []byte
		if chunk, done, err = later.Export(1); err == nil {
			err = comparison.Add(chunk)
		}
	}
	return err
}

// The views are of different times, and none is of b.
func TestComparisonJudgesEachViewByItsOwnTime(t *testing.T) {
	for lacked, differs := range map[string]bool{"a": false, "b": false, "c": true} {
		comparison, older := NewComparison(Tombstones{}, 0, 0), pinWrites(t, Tombstones{}, 0)
		comparison.Include(must(older.e.Pin(span("a", "b"), Tombstones{})), 20, 0)
		comparison.Include(must(older.e.Pin(span("c", "d"), Tombstones{})), 40, 0)
		if err := compare(comparison, pinWrites(t, Tombstones{}, 0, comparedWrite{lacked, 30, "1"})); errors.Is(err, ErrDiffers) != differs {
			t.Errorf("with a later %s: %v", lacked, err)
		}
		comparison.Close()
		older.Close()
	}
}

// A store that missed a large delete has far more than the snapshot, and its range may commit nothing until that is installed.
func TestComparisonDoesNotReadWhatWasDeletedLongAgo(t *testing.T) {
	var writes []comparedWrite
	for i := range 1000 {
		writes = append(writes, comparedWrite{fmt.Sprintf("k%03d", i), 10, "1"})
	}
	comparison, older := NewComparison(Tombstones{}, 40, 0), pinWrites(t, Tombstones{}, 0, writes...)
	defer comparison.Close()
	comparison.Include(older, 20, 0)
	check(t, compare(comparison, pinWrites(t, Tombstones{}, 0, writes[500])))
	if steps := older.Steps(); steps > 10 {
		t.Errorf("a snapshot of one key took %d steps through the old data", steps)
	}
}

// The older side has every write up to 20, and the records up to 5 are forgotten.
func TestComparisonCoversTheRecordsOfRequestIDs(t *testing.T) {
	pin := func(records ...comparedWrite) *View {
		e := openEngine(t, vfs.NewMem())
		b := e.NewBatch()
		for _, key := range []string{"a", "b", "c"} {
			check(t, b.Put([]byte(key), Version{Timestamp: 10, Created: 10, Count: 1, Value: []byte("1")}))
		}
		for _, r := range records {
			b.PutRecord([]byte(r.key), RecordID{Kind: NamedRecord}, r.at, []byte(r.value))
		}
		check(t, b.Commit())
		return must(e.Pin(span("", ""), Tombstones{}))
	}
	expired, paid := comparedWrite{"a", 5, "paid"}, comparedWrite{"b", 10, "paid"}
	for name, c := range map[string]struct {
		later   []comparedWrite
		differs bool
	}{
		"the same":           {[]comparedWrite{expired, paid}, false},
		"one gone, one more": {[]comparedWrite{paid, {"c", 21, "paid"}}, false},
		"another answer":     {[]comparedWrite{{"b", 10, "declined"}}, true},
		"a lost record":      {[]comparedWrite{expired}, true},
		"a stray record":     {[]comparedWrite{paid, {"c", 20, "paid"}}, true},
	} {
		for _, threshold := range []int64{0, 40} {
			comparison, older, later := NewComparison(Tombstones{}, threshold, 5), pin(expired, paid), pin(c.later...)
			if sums := []uint64{must(older.DigestRequests(span("", ""), 5, 20)), must(later.DigestRequests(span("", ""), 5, 20))}; (sums[0] != sums[1]) != c.differs {
				t.Errorf("%s: the digests are %v", name, sums)
			}
			comparison.Include(older, 20, 0)
			if err := compare(comparison, later); errors.Is(err, ErrDiffers) != c.differs {
				t.Errorf("%s, with history from %d: %v", name, threshold, err)
			}
			comparison.Close()
		}
	}
}
