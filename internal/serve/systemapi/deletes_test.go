package systemapi

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

func nthSpan(i int) keys.Span {
	return keys.Span{Start: fmt.Appendf(nil, "%05d", i), End: fmt.Appendf(nil, "%05d", i+1)}
}

func TestNoFloodHidesADelete(t *testing.T) {
	var list, all deletions
	rng := rand.New(rand.NewPCG(1, 2))
	for i := range 3000 {
		d := deletion{time: int64(i), caller: rng.Uint32N(3), call: rng.Uint32N(100), span: nthSpan(rng.IntN(90_000)), count: 1, piece: i%2 == 0}
		all = append(all, d)
		list.add(d)
	}
	for _, d := range all {
		if !slices.ContainsFunc(list, func(o deletion) bool { return o.caller == d.caller && o.span.Covers(d.span) }) {
			t.Fatalf("no entry covers %+v", d)
		}
	}
	counted, size := 0, 0
	for _, d := range list {
		counted, size = counted+d.count, size+d.size()
	}
	if counted != len(all) || size > maxFolded {
		t.Errorf("it counts %d of %d, in %d bytes", counted, len(all), size)
	}
	if list.add(deletion{caller: 9, span: nthSpan(1), count: 1}); list[len(list)-1].entry().Detail != `["00001", "00002")` {
		t.Error("another caller has no entry of its own")
	}
}

func TestPiecesOfOneCallAreJoined(t *testing.T) {
	for pieces, want := range map[int]string{9: `["00000", "00009")`, 900: `900 spans within ["00000", "00900")`} {
		nodes := make([]deletions, 3)
		nodes[0].add(deletion{time: 1, span: nthSpan(2), count: 1, piece: true, unsure: true})
		for i := range pieces {
			nodes[i%3].add(deletion{time: int64(1000 - i), span: nthSpan(i), count: 1, piece: true})
		}
		var entries []*seampb.AuditEntry
		for _, d := range slices.Concat(nodes...) {
			entries = append(entries, d.entry())
		}
		if got := joinPieces(entries); len(entries) > 10 || len(got) != 1 || got[0].Detail != want || got[0].Time != int64(1001-pieces) {
			t.Errorf("%d pieces have %d entries, which are joined to %v", pieces, len(entries), got)
		}
	}
}
