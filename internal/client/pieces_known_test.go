//go:build knownbugs

package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestRepeatsByNewClientsFinishASpanDelete(t *testing.T) {
	if knownbug.Shows(t, "span-delete-by-new-clients") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 1)
		f.keepPieces(map[string]*seampb.Response{})
		for range 20 {
			if _, err := f.client(Config{}).DeleteSpan(briefly(t, 100*time.Millisecond), []byte("a"), []byte("z"), RequestID("archive")); err == nil {
				return
			}
		}
		t.Error("no repeat finished it")
	})
}
