//go:build knownbugs

package backup

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestRivalIsFoundAfterManyOtherBackups(t *testing.T) {
	if knownbug.Shows(t, "drill-place-synced-back") {
		return
	}
	ctx, b, real := t.Context(), InMemory(), new(Authors)
	write := func(all *Authors, at int64) {
		all.Note(uint32(at), "place", at)
		must(t, WriteManifest(ctx, b, &Manifest{Cluster: "c", Timestamp: at, Spans: []*Span{{Timestamp: at}}, Author: uint32(at), Authors: all.Latest()}))
	}
	write(real, 10)
	write(real.CloneVT(), 20)
	for i := range authorsPerManifest {
		real.Note(uint32(30+i), "elsewhere", int64(30+i))
	}
	write(real, 1000)
	reach, err := ReadReach(ctx, b, 20)
	must(t, err)
	if reach.Fork.Before(20) == 0 {
		t.Error("a restore of the drill's time sees no fork")
	}
}
