package settings

import (
	"strings"
	"testing"
	"time"
)

func TestParse(t *testing.T) {
	for _, tc := range []struct {
		set  string
		want func(*Settings)
	}{
		{"", func(*Settings) {}},
		{"range.max-bytes=8KiB", func(s *Settings) { s.RangeMaxBytes, s.RangeMinBytes = 8<<10, 2<<10 }},
		{"range.min-bytes=8KiB", func(s *Settings) { s.RangeMinBytes = 8 << 10 }},
		{"range.min-bytes=1GiB", func(s *Settings) { s.RangeMaxBytes, s.RangeMinBytes = 4<<30, 1<<30 }},
		{"range.min-bytes=8KiB range.max-bytes=8192", func(s *Settings) { s.RangeMaxBytes, s.RangeMinBytes = 8<<10, 8<<10 }},
		{"range.split-load=100", func(s *Settings) { s.RangeSplitLoad, s.RangeColdLoad = 100, 25 }},
		{"log.max-entries=100 log.max-entries=8", func(s *Settings) { s.LogMaxEntries = 8 }},
		{"range.merge-after=1s history.keep=1s node.dead-after=1s", func(s *Settings) {
			s.RangeMergeAfter, s.HistoryKeep, s.NodeDeadAfter = time.Second, time.Second, time.Second
		}},
		{"node.memory=1.5GiB snapshot.rate=10MB", func(s *Settings) { s.NodeMemory, s.SnapshotRate = 3<<29, 10e6 }},
	} {
		want := Default()
		tc.want(&want)
		got, err := Parse(strings.Fields(tc.set))
		if want.given = got.given; err != nil || got != want {
			t.Errorf("%q: got %+v, %v; want %+v", tc.set, got, err, want)
		}
	}
}

func TestParseExplainsMistakes(t *testing.T) {
	for set, want := range map[string]string{
		"history.keep":          "write NAME=VALUE",
		"history.kept=1s":       `unknown setting "history.kept": try history.keep`,
		"colour=blue":           "try range.max-bytes",
		"history.keep=5":        "not a time",
		"history.keep=-5s":      "least value, 1s",
		"history.keep=2000000h": "not a time",
		"range.max-bytes=big":   "not a size",
		"snapshot.rate=1,5GiB":  "decimal comma",
		"snapshot.rate=0,125G":  "decimal comma",
		"range.max-bytes=1,000": "least value, 1KiB",
		"range.max-bytes=-1":    "not a size",
		"range.max-bytes=9EiB":  "not a size",
		"range.max-bytes=0":     "least value, 1KiB",
		"log.max-entries=8KiB":  "not a whole number",
		"log.max-entries=0":     "least value, 1",

		"range.max-bytes=8KiB range.min-bytes=1MiB": "range.min-bytes (1MiB) is above range.max-bytes (8KiB)",
	} {
		if _, err := Parse(strings.Fields(set)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", set, err, want)
		}
	}
}

// Whatever is accepted can be written down and read back.
func FuzzParse(f *testing.F) {
	f.Add("")
	f.Add("range.max-bytes=8KiB history.keep=1h0m30s")
	f.Fuzz(func(t *testing.T, set string) {
		s, err := Parse(strings.Fields(set))
		if err != nil || max(s.RangeMaxBytes, s.RangeSplitLoad, s.LogMaxBytes, s.NodeMemory, s.SnapshotBudget, s.SnapshotRate) > 1<<53 {
			return
		}
		var written []string
		for _, d := range s.Definitions() {
			written = append(written, d.Name+"="+d.Value())
		}
		again, err := Parse(written)
		if again.given, again.rangeMaxSet = s.given, s.rangeMaxSet; err != nil || again != s {
			t.Fatalf("%q was read back as %+v, %v", written, again, err)
		}
	})
}
