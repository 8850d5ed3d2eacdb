package repair

import (
	"cmp"
	"context"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/membership/inquiry"
	"github.com/seamkv/seam/internal/ops/admin"
)

// Unspared returns the parts of some spans that may need a store. It takes no more writes, so a range that has once done without it always can.
func Unspared(ctx context.Context, ranges *admin.Client, readings *admin.Readings, store uint64, spans []keys.Span) (pending []keys.Span, why error) {
	tiling, err := ranges.Confirm(ctx, spans...)
	if err != nil {
		return spans, err
	}
	var spared []keys.Span
	for _, piece := range tiling.Pieces(spans...) {
		if err := inquiry.MayGiveUp(store, []keys.Span{piece}, tiling, func(uint64) bool { return false }); err != nil {
			pending, why = append(pending, piece), cmp.Or(why, err)
		} else {
			spared = append(spared, piece)
		}
	}
	if err := ranges.Readable(ctx, store, spared, tiling, readings); err != nil {
		return spans, cmp.Or(why, err)
	}
	return pending, why
}
