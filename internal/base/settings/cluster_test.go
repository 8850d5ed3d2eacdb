package settings

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestChange(t *testing.T) {
	for _, c := range []struct{ cluster, set, unset, want string }{
		{"history.keep=1h", "range.max-bytes=8192 history.keep=90s", "", "[range.max-bytes=8KiB history.keep=1m30s] <nil>"},
		{"history.keep=1h log.max-entries=8", "", "history.keep request.keep", "[log.max-entries=8] <nil>"},
		{"range.max-bytes=8KiB", "range.min-bytes=9KiB", "", "range.min-bytes (9KiB) is above range.max-bytes (8KiB)"},
		{"", "history.keep=1h node.memory=1GiB", "", "node.memory is not for the whole cluster"},
		{"", "history.keep=soon", "", "is not a time"},
		{"", "", "history.kept", "unknown setting"},
		{"from.a-later-release=1 replicas=7 history.keep=1h", "log.max-entries=8", "", "[log.max-entries=8 history.keep=1h] <nil>"},
	} {
		if got := fmt.Sprintln(Change(strings.Fields(c.cluster), strings.Fields(c.set), strings.Fields(c.unset))); !strings.Contains(got, c.want) {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestOwnSettingsOverrideTheClusters(t *testing.T) {
	for _, c := range []struct{ own, cluster, want string }{
		{"history.keep=2m", "history.keep=1h request.keep=1h", "request.keep=1h"},
		{"", "range.max-bytes=8KiB from.a-later-version=1 node.memory=1GiB", "range.max-bytes=8KiB range.min-bytes=2KiB"},
		{"range.max-bytes=8KiB", "range.min-bytes=4KiB", "range.max-bytes=8KiB range.min-bytes=4KiB"},
		{"range.max-bytes=8KiB", "range.min-bytes=1MiB", "range.max-bytes=8KiB range.min-bytes=2KiB"},
		{"range.min-bytes=1MiB", "range.max-bytes=8KiB", "range.max-bytes=4MiB range.min-bytes=1MiB"},
	} {
		own, _ := Parse(strings.Fields(c.own))
		want, _ := Parse(strings.Fields(c.want))
		if want.given = own.given; own.Over(strings.Fields(c.cluster)) != want {
			t.Errorf("%+v: got %+v", c, own.Over(strings.Fields(c.cluster)))
		}
	}
}

func TestRetiredSettingStopsNothingAndCannotBeSet(t *testing.T) {
	const old = "log.copy-rate=1MiB"
	if _, err := ParseOwn([]string{old}); err != nil {
		t.Errorf("a node's own: %v", err)
	}
	if got, err := Change([]string{old}, []string{"replicas=5"}, nil); err != nil || !slices.Contains(got, "replicas=5") {
		t.Errorf("beside the cluster's, a change gives %v and %v", got, err)
	}
	if _, err := Change(nil, []string{old}, nil); err == nil {
		t.Error("it was set")
	}
}

func TestAnotherClustersSettingsGiveWay(t *testing.T) {
	got := Beneath([]string{"range.max-bytes=8KiB"}, []string{"range.min-bytes=1MiB", "from.a-later-release=1", "history.keep=1h"})
	if want := []string{"range.max-bytes=8KiB", "history.keep=1h"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// Once a cluster has stored a setting that 0.4 does not know, that release can change no other, and restore none of its backups.
// So a new one must be refused until cluster version 5, before it is added here.
func TestReleaseFourKnowsEverySettingThatAClusterCanStore(t *testing.T) {
	known := strings.Fields(`backup.rate cursor.max-bytes history.keep log.max-entries node.dead-after node.drop-after node.slow-factor
		range.check-every range.cold-load range.max-bytes range.merge-after range.min-bytes range.split-load
		replicas replicas.first request.keep request.max-bytes request.slow-after snapshot.rate txn.spread-from`)
	for _, d := range new(Default()).Definitions() {
		if !d.PerNode() && !slices.Contains(known, d.Name) {
			t.Error(d.Name, "is new")
		}
	}
}
