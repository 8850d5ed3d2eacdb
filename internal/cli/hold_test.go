package cli

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/storage/backup"
)

type hungPlace struct {
	backup.Bucket
	until <-chan struct{}
}

func (p hungPlace) Create(context.Context, string, func(io.Writer) error) error {
	<-p.until
	return nil
}

func TestInterruptedRestoreDoesNotWaitForItsHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // which fails if it hangs
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		new(session).hold(ctx, hungPlace{backup.InMemory(), t.Context().Done()}, admin.Hold{Base: 5})()
	})
}
