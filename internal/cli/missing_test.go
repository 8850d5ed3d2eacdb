package cli

import (
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestStatusNamesAWipedStoreUntilItIsGone(t *testing.T) {
	var out strings.Builder
	err := describeCluster(&seampb.StatusResponse{Departed: []*seampb.NodeStatus{
		{Store: 71, State: seampb.NodeStatus_DEAD, Displaced: true}, {Store: 72, State: seampb.NodeStatus_GONE},
	}}).write(&out)
	if got := out.String(); err != nil || !strings.Contains(got, "Store 71") || !strings.Contains(got, "--force") || strings.Contains(got, "72") {
		t.Errorf("got %q, %v", got, err)
	}
}
