package cli

import (
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestStatusNamesNodesThatShareAMachineUnderTwoNames(t *testing.T) {
	var out strings.Builder
	err := describeCluster(&seampb.StatusResponse{Nodes: []*seampb.NodeStatus{
		{Addr: "a:1", Machine: "a", Kernel: 1}, {Addr: "a:2", Machine: "a", Kernel: 1}, {Addr: "b:1", Machine: "b", Kernel: 1},
		{Addr: "c:1", Machine: "c", Kernel: 2}, {Addr: "d:1", Machine: "d"}, {Addr: "e:1", Machine: "e"}, {Addr: "127.0.0.1:1", Machine: "trial", Kernel: 2},
	}}).write(&out)
	if text := out.String(); err != nil || !strings.Contains(text, "b:1 shares a machine with a:1") || strings.Count(text, "shares a machine") != 1 {
		t.Errorf("%s%v", text, err)
	}
}
