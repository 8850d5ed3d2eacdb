package backupapi

import (
	"log/slog"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/storage/backup"
)

func TestRoundOutlastsAPruneAndNotALoss(t *testing.T) {
	first, parent, second := backup.Name{Timestamp: 1}, backup.Name{Since: 1, Timestamp: 2}, backup.Name{Timestamp: 2}
	for left, want := range map[backup.Name]codes.Code{second: codes.OK, first: codes.OutOfRange, parent: codes.OutOfRange} {
		r := &round{
			Service: New(Config{Logger: slog.New(slog.DiscardHandler)}), bucket: backup.InMemory(),
			name: backup.Name{Since: 2, Timestamp: 3}, restsOn: []string{first.File(), parent.File()},
		}
		spans := []*backup.Span{{Since: left.Since, Timestamp: left.Timestamp}}
		if err := backup.WriteManifest(t.Context(), r.bucket, &backup.Manifest{Cluster: "c", Since: left.Since, Timestamp: left.Timestamp, Spans: spans}); err != nil {
			t.Fatal(err)
		}
		if err := r.checkPlace(t.Context()); status.Code(err) != want {
			t.Errorf("with only %v left: %v", left, err)
		}
	}
}
