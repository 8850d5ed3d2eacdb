//go:build knownbugs

package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// A reader that is far behind takes a short period in each round, and so pays for its whole backlog each time.
func TestChangesSkipWhatIsNewer(t *testing.T) {
	if knownbug.Shows(t, "feed-never-catches-up") {
		return
	}
	e := openEngine(t, vfs.NewMem())
	fill(t, e, "a", 3, 2)
	fill(t, e, "b", 20_000, 3)
	check(t, flush(e))
	period, h := Period{Since: 1, Through: 2}, listedHistory{room: 1000}
	v := must(e.PinChanges(keys.Span{}, Tombstones{}, period))
	defer v.Close()
	_, _, err := v.Changes(period, nil, NoRecords, &h)
	if check(t, err); len(h.lines) != 3 || v.steps() > 1000 {
		t.Errorf("it took %d steps to find %d changes", v.steps(), len(h.lines))
	}
}
