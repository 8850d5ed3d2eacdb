package sim

import (
	"slices"
	"testing"
)

func TestTransactions(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstTxnSeed, 12)), false)
	for name, n := range map[string]int{transacted: total.Stores[transacted], recovered: total.Stores[recovered], "deaths": total.Faults["caller dies"]} {
		if n == 0 {
			t.Errorf("there were no %s", name)
		}
	}
}

func TestTransactionsReplayExactly(t *testing.T) {
	t.Parallel()
	runSeeds(t, slices.Collect(Seeds(FirstTxnSeed+100, 1)), true)
}

// A caller's clock is years ahead, and its Commit is repeated.
func TestACommitBornInTheFutureEnds(t *testing.T) {
	t.Parallel()
	runSeeds(t, []uint64{FirstTxnSeed + 267}, false)
}
