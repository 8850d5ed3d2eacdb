//go:build system

package etcdapi_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestPythonClient(t *testing.T) {
	for _, secure := range []bool{false, true} {
		var dir string
		cluster := testcluster.Start(t, testcluster.Config{Nodes: 1, Secure: secure, Prepare: func(_ int, cfg *node.Config) {
			dir, cfg.Settings = cfg.CertsDir, settings.Default() // with the memory for many large calls at once
		}})
		// The system's Python is the one that its packages are installed for.
		cmd := exec.CommandContext(t.Context(), "/usr/bin/python3", "testdata/client.py", cluster.Endpoints()[0])
		if secure {
			cmd.Args = append(cmd.Args, filepath.Join(dir, "ca.crt"), filepath.Join(dir, "client.key"), filepath.Join(dir, "client.crt"))
		}
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("secure=%t: %v\n%s", secure, err, out)
		}
	}
}
