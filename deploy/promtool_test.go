//go:build system

package deploy

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

func promtool(t *testing.T, stdin io.Reader, args ...string) {
	t.Helper()
	cmd := exec.Command("promtool", args...)
	cmd.Stdin = stdin
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %s: %v\n%s", args, err, out)
	}
}

func TestAlerts(t *testing.T) {
	promtool(t, nil, "check", "config", "--syntax-only", "prometheus.yml")
	promtool(t, nil, "check", "rules", "alerts.yml")
	promtool(t, nil, "test", "rules", "alerts_test.yml")
}

func TestMetricsFollowConventions(t *testing.T) {
	resp, err := http.Get(localtest.Start(t, local.Config{Nodes: 1}).Node(0).URL() + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	promtool(t, resp.Body, "check", "metrics")
}

// promtool parses queries only as rules, so each of the dashboard's becomes one.
func TestDashboardQueries(t *testing.T) {
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr, RefID string }
		}
	}
	text := strings.ReplaceAll(read(t, "grafana-dashboard.json"), "$__rate_interval", "1m")
	if err := json.Unmarshal([]byte(text), &dashboard); err != nil {
		t.Fatal(err)
	}
	var rules []any
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules = append(rules, map[string]any{"record": "query", "expr": target.Expr, "labels": map[string]string{"of": panel.Title + target.RefID}})
		}
	}
	file, _ := json.Marshal(map[string]any{"groups": []any{map[string]any{"name": "dashboard", "rules": rules}}})
	path := filepath.Join(t.TempDir(), "rules.yml")
	if err := os.WriteFile(path, file, 0o600); err != nil || len(rules) == 0 {
		t.Fatalf("%d queries: %v", len(rules), err)
	}
	promtool(t, nil, "check", "rules", path)
}
