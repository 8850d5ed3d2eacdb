package sleep

import (
	"testing"
	"time"
)

// A deadline that is put on the grid is never missed for it.
func TestOnGridOnlyShortens(t *testing.T) {
	for d := time.Duration(0); d < 5*grid; d += grid / 7 {
		if got := OnGrid(d); got > d || got <= d-grid || d < grid && got != d {
			t.Errorf("%v became %v", d, got)
		}
	}
}
