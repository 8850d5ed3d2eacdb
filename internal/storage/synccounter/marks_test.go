//go:build linux

package synccounter

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/seamkv/seam/internal/storage/synccounter/countertest"
)

func TestMarksOutliveTheirProcessUntilNobodyLooksForThem(t *testing.T) {
	const count = 2 * marksStep
	dir := countertest.Dir(t)
	f, err := Open(dir, 1)
	must(t, err)
	for value := range uint64(count) {
		f.NewMark().Store(1 + value)
	}
	must(t, f.Close())

	f, err = Open(dir, 1)
	must(t, err)
	kept := f.FindMark(count)
	if kept == nil || f.FindMark(count+1) != nil {
		t.Fatal("the marks are not those that were left")
	}
	given := map[*atomic.Uint64]bool{kept: true}
	for range count - 1 {
		given[f.NewMark()] = true
	}
	if f.FreeMark(kept); f.NewMark() != kept || len(given) != count || len(f.marks.words) != count {
		t.Errorf("%d words were given out, and the file has %d", len(given), len(f.marks.words))
	}
	must(t, f.Close())
	must(t, Remove(dir, 1))
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}
