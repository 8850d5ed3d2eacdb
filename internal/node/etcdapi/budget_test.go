package etcdapi

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/memory"
)

func TestOnlyLargeResponsesAreRefusedAndOnlyBecauseOfOthers(t *testing.T) {
	const limit = 4 << 20
	pool := memory.NewPool(limit, 1)
	ctx := memory.WithAccount(t.Context(), pool.Open("client", false, func() { t.Error("it was dropped") }, time.Now()))
	huge, small, large := claimFor(ctx), claimFor(ctx), claimFor(ctx)
	if huge.resize(limit+1) != nil || huge.resize(limit+2) != nil || small.resize(smallResponse) != nil || large.resize(smallResponse+1) == nil {
		t.Error("the wrong calls were refused")
	}
	huge.release()
	if err := large.resize(limit); err != nil {
		t.Error(err)
	}
	small.release()
	if large.release(); pool.Used() != 0 {
		t.Errorf("%d bytes are still counted", pool.Used())
	}
}
