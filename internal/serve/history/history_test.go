package history

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestAStormPushesOutOnlyItsOwnKind(t *testing.T) {
	h := New()
	log := h.Logger(slog.New(slog.DiscardHandler))
	log.With("store", 7).Error("the store has stopped", "cause", strings.Repeat("\xff", 1<<20))
	for i := range 1000 {
		log.Info("snapshot installed", "range", i)
		log.Debug("chatter")
		h.AddSample(&seampb.Sample{Time: int64(i)})
	}
	r := h.Read()
	if first := r.Events[0]; len(r.Events) != 1+maxEach || first.Level != "error" || !strings.HasPrefix(first.Detail, "store=7 cause=") || len(first.Detail) > maxDetail {
		t.Errorf("%d events, of which the first is %v", len(r.Events), first)
	}
	if last := r.Events[maxEach]; last.Detail != "range=999" || len(r.Samples) != maxSamples || r.Samples[maxSamples-1].Time != 999 {
		t.Errorf("%d samples, and the last event is %v", len(r.Samples), last)
	}
}
