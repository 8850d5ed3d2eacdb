package main

import (
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
)

func TestReaderOfARestoredClusterIsToldThatItsCursorIsGone(t *testing.T) {
	t.Parallel()
	create := func(name string) []string { return []string{"cursor", "create", name, "--prefix", "j/"} }
	_, old := startCluster(t, local.Config{Nodes: 1})
	place := t.TempDir()
	old.ok(create("early")...)
	old.ok(create("dropped")...)
	standby := standBy(t, place, old.backup(place).Timestamp, func(shell) {})
	old.ok(create("late")...)
	old.ok("cursor", "drop", "dropped")
	old.ok("put", "j/unread", "paid")
	old.backup(place)
	standby.ok("open")

	restoredFrom := func(place string) shell {
		_, s := startCluster(t, local.Config{Nodes: 1})
		s.restore(place)
		return s
	}
	restored, second := restoredFrom(place), t.TempDir()
	restored.backup(second)
	for _, s := range []shell{standby, restored, restoredFrom(second)} {
		s.prints("[]\n", "cursor", "list", "--json")
		s.ok(create("dropped")...)
		for _, name := range []string{"early", "late"} {
			s.fails(3, "before a restore", create(name)...)
			s.ok("cursor", "drop", name)
			s.ok(create(name)...)
		}
	}
}
