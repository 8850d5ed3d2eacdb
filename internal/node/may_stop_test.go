package node_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/cli"
)

// seam runs a command through a machine, and returns all that it prints.
func (m *machine) seam(args ...string) (out string, ok bool) {
	var printed bytes.Buffer
	code := cli.Main(append(args, "--insecure", "--endpoints", m.listen), &printed, &printed)
	return printed.String(), code == 0
}

func TestNodeMayStopOnlyOnceADeadFellowIsReplaced(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.settings.NodeDeadAfter = 2 * time.Second
	all := s.found(3)
	if out, ok := all[1].seam("node", "may-stop"); !ok {
		t.Fatalf("in a cluster that is well: %s", out)
	}
	s.powerOff(all[0])
	eventually(t, "a refusal that names the dead node", func() bool {
		out, ok := all[1].seam("node", "may-stop")
		return !ok && strings.Contains(out, all[0].addr)
	})
	spare := s.add(1, all...)[0]
	s.start(spare)
	if out, ok := all[1].seam("node", "may-stop", "--wait", "1m"); !ok {
		t.Fatalf("once there is a spare: %s", out)
	}
	s.powerOff(all[1])
	s.expect("old", all[2], spare)
}
