package plan

import "testing"

// With another spelling, a repeat would miss the record that an earlier release made.
func TestSpillIDNeverChanges(t *testing.T) {
	if got := SpillID([]byte("house"), []byte("fee-17")); string(got) != "house\x005b939d41ffb6fd4afaf8ae2e706eb792" {
		t.Errorf("got %q", got)
	}
}
