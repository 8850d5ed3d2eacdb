package mvcc

import (
	"errors"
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
		comparison := pinWrites(t, Tombstones{}, 0, a, b).Compare(20, c.tombstones, c.threshold)
		later := pinWrites(t, c.tombstones, c.threshold, c.later...)
		var err error
		for done := false; !done && err == nil; {
			var chunk []byte
			if chunk, done, err = later.Export(1); err == nil {
				err = comparison.Add(chunk)
			}
		}
		if errors.Is(err, ErrDiffers) != c.differs || err != nil && !c.differs {
			t.Errorf("%s: %v", name, err)
		}
		comparison.Close()
		later.Close()
	}
}
