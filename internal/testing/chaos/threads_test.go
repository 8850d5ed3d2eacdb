package chaos

import (
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/seamkv/seam/internal/testing/threads"
)

// After a rename, a storm would otherwise go on passing while it delayed nothing there.
func TestEveryAimNamesCodeThatExists(t *testing.T) {
	tree, err := filepath.Abs("../../..")
	if err != nil {
		t.Fatal(err)
	}
	_, sites, err := threads.Overlay(tree, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, site := range slices.Concat(gateAim.sites, engineAim.sites, clearingAim.sites, lifecycleAim.sites, fetchAim.sites, longFetchAim.sites, replicationAim.sites, transactionsAim.sites) {
		if !slices.ContainsFunc(sites, regexp.MustCompile(sitePattern(site)).MatchString) {
			t.Errorf("there is no statement in %s", site)
		}
	}
}
