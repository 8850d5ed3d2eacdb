//go:build knownbugs

package systemapi

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Nothing writes the trail, as when the first range has no majority.
func TestManyCallersDeleteSpansWithoutTheFirstRange(t *testing.T) {
	if knownbug.Shows(t, "audit-backlog-refuses-callers") {
		return
	}
	s := New(Config{FS: vfs.NewMem(), Store: func() (Store, error) { return new(soleVoter), nil }, Nodes: func() []*seampb.Address { return nil }})
	go s.keepSpool(t.Context())
	for i := range 1000 {
		spans := []keys.Span{nthSpan(i)}
		settle, err := s.AuditDeletes(&seampb.Actor{Name: "archiver", Addr: fmt.Sprintf("host%d:1", i)}, Deletes{Spans: spans})
		if err != nil {
			t.Fatalf("after %d hosts: %v", i, err)
		}
		settle(Deletes{Spans: spans, Timestamp: 1})
	}
}
