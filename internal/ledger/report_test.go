package ledger

import "testing"

func TestHouseLeavesOutAnEarlierRunThatOneShardEndedLate(t *testing.T) {
	early := House{Added: 10, Before: 100, Total: 37} // the other then added 7 more in the run before
	late := House{Added: 20, Before: 107, Total: 25}
	for _, sum := range []House{early.plus(late), late.plus(early)} {
		if sum.Total != 30 || sum.Added != 30 {
			t.Errorf("the account grew by 30, and the sum is %+v", sum)
		}
	}
}
