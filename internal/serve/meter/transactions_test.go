package meter

import (
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTheSlowestAreLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		m := Transactions{Logger: slog.New(slog.NewTextHandler(&log, nil))}
		for _, window := range [][]time.Duration{{3, 9, 1, 7, 8, 2, 6}, {5}} {
			for _, took := range window {
				m.NoteSlow([]byte("id\n"), Applied, took*time.Second, func() []any { return nil })
			}
			time.Sleep(slowWindow)
			synctest.Wait()
		}
		want := []string{"took=9s slow_in_2s=7", "took=8s slow_in_2s=7", "took=7s slow_in_2s=7", "took=6s slow_in_2s=7", "took=5s slow_in_2s=1"}
		if got := regexp.MustCompile(`took=.*`).FindAllString(log.String(), -1); !slices.Equal(got, want) || strings.Count(log.String(), "\n") != len(want) {
			t.Errorf("the log has\n%s", &log)
		}
	})
}
