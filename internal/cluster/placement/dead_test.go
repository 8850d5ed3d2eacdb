package placement

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestOnlyAZoneThatFallsSilentTogetherIsSpared(t *testing.T) {
	const deadAfter = time.Minute
	// A letter is a store on a machine of its own: live, silent, dead, or dead for longer than a zone is waited for.
	states := map[rune]Store{
		'L': {}, 's': {Status: Silent, SilentFor: time.Second}, 'd': {Status: Dead, SilentFor: 2 * deadAfter},
		'o': {Status: Dead, SilentFor: ZoneDeadAfter(deadAfter)}, 'w': {Status: Dead}, // wiped
	}
	for zones, dead := range map[string]int{
		"dd LL LL": 0, "ds LL LL": 0, "dddL LLLL LLLL": 0, "ddo LL LL": 1,
		"d L L L": 1, "dL LL LL": 1, "ddL LLL LLL": 2, "oo LL LL": 2, "do LL LL": 2, "ww LL LL": 2, "dL dL LL": 2, "dddddddL": 7,
	} {
		var stores []Store
		for zone, letters := range strings.Fields(zones) {
			for _, letter := range letters {
				s := states[letter]
				s.Zone, s.Machine = fmt.Sprint("z", zone), fmt.Sprint("m", len(stores))
				stores = append(stores, s)
			}
		}
		SpareZones(stores, deadAfter)
		got := 0
		for _, s := range stores {
			got += oneIf(s.Status == Dead)
		}
		if got != dead {
			t.Errorf("%s: %d are dead, want %d", zones, got, dead)
		}
	}

	oneMachine := []Store{states['d'], states['d'], {Zone: "b"}}
	oneMachine[0].Zone, oneMachine[1].Zone = "a", "a"
	if SpareZones(oneMachine, deadAfter); oneMachine[0].Status != Dead {
		t.Error("two stores of one machine pass for a zone")
	}
}
