package node

import (
	"log/slog"
	"testing"
)

// The store runs before the node serves, and the node's own client may then ask for its routes, which come with the system's status.
func TestSystemStatusCanBeAskedForAsSoonAsTheStoreRuns(t *testing.T) {
	cfg := Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Insecure: true, Logger: slog.New(slog.DiscardHandler)}
	if err := cfg.complete(); err != nil {
		t.Fatal(err)
	}
	n := newNode(cfg)
	defer n.Close()
	for i, step := range n.steps() {
		if err := step(); err != nil {
			t.Fatal(err)
		} else if runs, answers := n.instance.Load() != nil, n.systemStatus() != nil; runs != answers {
			t.Errorf("after step %d the store runs: %v, and the node has a status: %v", i, runs, answers)
		}
	}
}
