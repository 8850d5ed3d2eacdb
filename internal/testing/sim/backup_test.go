//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestBackupsInStorms(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstBackupSeed, 6)), false)
	if total.Stores[judgedImages] < 20 || total.Stores[restoredBackups] == 0 || total.Stores[openedStandbys] == 0 {
		t.Errorf("the backups did too little: %v", total.Stores)
	}
}

// Whoever is too far behind gets an error, and never a gap.
func TestChangesBehindTheGCThresholdAreRefused(t *testing.T) {
	c := emptyCluster(t)
	since := c.require(mutate("a", &seampb.Mutation{Kind: seampb.Mutation_PUT})).Timestamp
	c.require(mutate("a", &seampb.Mutation{Kind: seampb.Mutation_DELETE}))
	changes := func() *seampb.Response {
		read := &seampb.Read{Mode: seampb.Read_AT, Shape: seampb.Read_CHANGES, Timestamp: c.Clock(), Confirmed: true, Changes: &seampb.ChangesQuery{Since: since}}
		return c.unjudged(&seampb.Request{Read: read}, progressLimit, nil).Wait()
	}
	if r := changes(); len(r.Changes.GetVersions()) != 1 {
		t.Fatalf("at first the changes are%s", fields(r))
	}
	c.RunFor(c.config.Settings.HistoryKeep + 2*time.Minute)
	if r := changes(); r.Error.GetCode() != seampb.Error_TOO_OLD {
		t.Errorf("once they are collected the changes are%s", fields(r))
	}
}
