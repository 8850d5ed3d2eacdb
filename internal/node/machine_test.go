package node

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/seamkv/seam/internal/base/settings"
)

func TestMemoryFitsTheMachineAndTheContainer(t *testing.T) {
	none := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	for name, c := range map[string]struct {
		ram, container memlimit.Provider
		want           int64
	}{
		"a large machine":                  {memlimit.Limit(64 << 30), none, 4 << 30},
		"a small machine":                  {memlimit.Limit(4 << 30), none, 3 << 30},
		"a small container":                {memlimit.Limit(64 << 30), memlimit.Limit(2 << 30), 1536 << 20},
		"a container larger than its host": {memlimit.Limit(1 << 30), memlimit.Limit(8 << 30), 768 << 20},
	} {
		var log strings.Builder
		cfg := Config{Settings: settings.Default(), Logger: slog.New(slog.NewTextHandler(&log, nil))}
		cfg.fitToMemory(c.ram, c.container)
		if got := cfg.Settings.NodeMemory; got != c.want || (log.Len() > 0) != (got < 4<<30) {
			t.Errorf("%s: node.memory is %d, want %d; the log has %q", name, got, c.want, &log)
		}
	}
}

func TestDefaultRoomForLogsFollowsASmallMemory(t *testing.T) {
	for set, want := range map[string]int64{
		"":                                      3 << 30,
		"node.memory=512MiB":                    1 << 30,
		"node.memory=512MiB log.max-bytes=4GiB": 4 << 30,
	} {
		given, err := settings.Parse(strings.Fields(set))
		cfg := Config{Settings: given, Logger: slog.New(slog.DiscardHandler)}
		if cfg.fitToMemory(memlimit.Limit(2 << 30)); err != nil || cfg.Settings.LogMaxBytes != want {
			t.Errorf("with %q in a container of 2 GiB, log.max-bytes is %d, want %d (error: %v)", set, cfg.Settings.LogMaxBytes, want, err)
		}
	}
}
