package membership

import "testing"

func TestOnlyAKnownOldCopyWhoseAddressIsTakenCountsAsDisplaced(t *testing.T) {
	record := func(incarnation, syncs uint64) *Record {
		return &Record{Store: 1, Facts: &Facts{Addr: "a", Incarnation: incarnation},
			Tenure: &Tenure{Boot: incarnation, Incarnation: incarnation, Ended: []*Ended{{Incarnation: 1, Syncs: syncs}}}}
	}
	for name, spoil := range map[string]func(holder, copied *Record){
		"":                             func(_, _ *Record) {},
		"it ran elsewhere":             func(_, c *Record) { c.Facts.Addr = "b" },
		"that address was another's":   func(_, c *Record) { c.Facts.Incarnation = 1 },
		"its side took it for sound":   func(_, c *Record) { c.Lost = nil },
		"the holder is no newer":       func(h, _ *Record) { h.Tenure.Ended[0].Syncs = 90 },
		"it has succeeded that holder": func(_, c *Record) { c.Tenure.EndedBoots = []uint64{2} },
	} {
		holder, copied := record(2, 100), record(3, 90)
		copied.Lost = []*Ended{{Incarnation: 1, Syncs: 100}}
		if spoil(holder, copied); holder.displaced(copied) != (name == "") {
			t.Errorf("%q is judged wrongly", name)
		}
	}
}
