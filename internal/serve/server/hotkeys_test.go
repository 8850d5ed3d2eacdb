package server

import (
	"strconv"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/arena"
)

func TestHotKeyStandsOutAmongManyColdOnes(t *testing.T) {
	var h hotKeys
	const requests = 2_000_000
	for i := range requests {
		key := strconv.Itoa(i)
		if i%10 == 0 {
			key = "house"
		}
		h.note(arena.Outside(&seampb.Request{Read: &seampb.Read{Key: []byte(key)}}), 0)
	}
	want := requests / 10 / hotWindow.Seconds()
	if hot := h.get(hotWindow); len(hot) != 1 || string(hot[0].Key) != "house" || hot[0].Rate < want/2 || hot[0].Rate > want*3/2 {
		t.Errorf("got %v, want the house at about %v", hot, want)
	}
	if hot := h.get(2 * hotWindow); len(hot) > 0 {
		t.Errorf("an idle node has %v", hot)
	}
}
