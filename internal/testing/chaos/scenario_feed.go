package chaos

import (
	"errors"
	"time"
)

// feedScript has the ledger compare a feed with its acknowledged writes and its archival, during a storm.
func feedScript() Script {
	return Script{nodes: 4, settings: override(StormSettings, []string{"range.max-bytes=256KiB", "history.keep=5m"}), play: func(r *run) error {
		cfg := withArchival(r.ledgerOf(20), 2*time.Minute)
		cfg.Feed = true
		t, err := r.startLedger(cfg)
		if err != nil {
			return err
		}
		err = errors.Join(r.dealNamed([]string{"kill", "kill-all", "flap", "stop", "pause", "wipe", "partition"}, 0), r.heal())
		t.stop()
		if err := errors.Join(err, t.wait()); err != nil {
			return err
		}
		all := t.report.Feeds.All
		r.measure("the feed had %d changes, through %d merges; delay p50 %.0f ms, longest %.0f ms", all.Count, t.report.Merges, all.P50, all.Max)
		return expect(t.report.ArchivedSpans > 0, "nothing was archived")
	}}
}
