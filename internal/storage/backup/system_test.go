package backup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
)

const second = int64(1e9)

// A settingsChange gives the settings a value at so many seconds. One of an earlier release has no undo.
type settingsChange struct {
	at    int64
	value string
	old   bool
}

// manifestAfter returns one that ends at so many seconds, and was written after some changes.
func manifestAfter(since, end int64, changes []settingsChange) *Manifest {
	m, value := &Manifest{Since: since * second, Timestamp: end * second, Spans: []*Span{{}}}, ""
	add := func(key string, message interface{ MarshalVT() ([]byte, error) }) {
		encoded, _ := message.MarshalVT()
		m.System = append(m.System, &seampb.SystemRecord{Key: key, Value: encoded})
	}
	for i, c := range changes {
		if add(fmt.Sprint(adminPrefix, i), &seampb.AuditEntry{Time: c.at * second, Action: "config set", Detail: c.value}); !c.old {
			add(fmt.Sprint(seampb.UndoPrefix, i), seampb.UndoOf("settings", []byte(value), []byte(c.value), c.at*second))
		}
		value = c.value
	}
	m.System = append(m.System, &seampb.SystemRecord{Key: "settings", Value: []byte(value)})
	return m
}

func TestImageHasNoLaterSettings(t *testing.T) {
	undone := []settingsChange{{at: 5, value: "a=1"}, {at: 12, value: "a=1 b=2"}, {at: 14, value: "a=11 b=2"}, {at: 16, value: "a=1 b=2"}, {at: 22, value: "b=2"}}
	old := []settingsChange{{5, "a=1", true}, {12, "a=2", true}, {16, "a=3", true}}
	for _, test := range []struct {
		changes []settingsChange
		// The full backup is of 10 s, and was written after so many of the changes.
		inFull  int
		at      int64
		want    string
		entries int
		exact   bool
	}{
		{undone, 3, 10, "a=1", 1, true},
		{undone, 1, 11, "a=1", 1, true},
		{undone, 3, 12, "a=1 b=2", 2, true},
		{undone, 1, 15, "a=11 b=2", 3, true},
		{undone, 1, 20, "a=1 b=2", 4, true},
		{old, 1, 11, "a=1", 1, true},
		{old, 1, 13, "a=1, then a=2", 2, true},
		{old, 3, 13, "a=3", 2, false},
		{old, 1, 17, "a=3", 3, true},
	} {
		im := &Image{at: test.at * second, base: manifestAfter(0, 10, test.changes[:test.inFull])}
		if test.at > 10 {
			im.changes = []*Manifest{manifestAfter(10, 20, test.changes)}
		}
		records, redo, exact := im.System()
		got := string(records[0].Value)
		for _, e := range redo {
			got += ", then " + e.Detail
		}
		if got != test.want || len(records) != 1+test.entries || exact != test.exact || len(im.Outline().System) != len(records) {
			t.Errorf("%+v: got %v, and exact is %v", test, records, exact)
		}
	}
}

func TestImageHasNoLaterThresholdAndLosesNoDoubt(t *testing.T) {
	base := &Manifest{Timestamp: 10, Spans: []*Span{{End: []byte("m"), RequestThreshold: 2}, {Start: []byte("m"), Doubt: 7, Intact: 5}}}
	later := &Manifest{Since: 10, Timestamp: 20, Spans: []*Span{{RequestThreshold: 18}}}
	for at, want := range map[int64]string{15: "[2 18 0] [2 18 7] ", 20: "[18 0 0] [18 0 0] "} {
		got := ""
		for _, s := range (&Image{at: at, base: base, changes: []*Manifest{later}}).Outline().Spans {
			got += fmt.Sprintf("%v ", []int64{s.RequestThreshold, s.DatedThreshold, s.Doubt})
		}
		if got != want {
			t.Errorf("at %d the thresholds and doubts are %s, not %s", at, got, want)
		}
	}
}

// Cluster version 2 gave such a refusal no timestamp.
func TestImageHasNoLaterRefusal(t *testing.T) {
	b := InMemory()
	for _, n := range []Name{{0, 10}, {10, 20}} {
		spans, err := WriteFile(t.Context(), b, n.DataPrefix()+"0", func(w *Writer) error {
			w.Begin(&Span{Since: n.Since, Timestamp: n.Timestamp})
			for _, stamp := range []int64{n.Timestamp - 8, n.Timestamp - 2, n.Timestamp + 7} {
				w.PutRecord(mvcc.Record{Key: []byte("k"), ID: mvcc.RecordID{Kind: mvcc.NamedRecord, ID: [16]byte{byte(stamp)}}, Timestamp: stamp, Data: []byte("spoiled")})
			}
			w.PutRecord(mvcc.Record{Key: []byte("mark"), ID: mvcc.RecordID{Kind: mvcc.NamedRecord}, Timestamp: n.Timestamp + 50, Data: steps.UnknownRecord()})
			return nil
		})
		must(t, err)
		must(t, WriteManifest(t.Context(), b, &Manifest{Cluster: "old", Since: n.Since, Timestamp: n.Timestamp, Spans: spans}))
	}
	image, err := Find(t.Context(), b, 15)
	must(t, err)
	var stamps []int64
	must(t, image.Scan(t.Context(), keys.Span{}, func(c *Chunk) error {
		for _, r := range c.Records {
			stamps = append(stamps, r.Timestamp)
		}
		return nil
	}))
	if slices.Sort(stamps); !slices.Equal(stamps, []int64{2, 8, 12, 60, 70}) {
		t.Errorf("the records have the stamps %v", stamps)
	}
}
