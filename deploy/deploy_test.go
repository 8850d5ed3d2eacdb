// Package deploy holds tests that keep the files beside it true to the program.
package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestMetricsExist(t *testing.T) {
	samples, err := localtest.Launch(t, local.Config{Nodes: 1}).Node(0).Metrics(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	exported := map[string]bool{}
	for sample := range samples {
		name, _, _ := strings.Cut(sample, "{")
		exported[name] = true
	}
	guides, _ := filepath.Glob("../docs/*.md")
	// The reference has a test of its own, and names a histogram without its suffixes.
	guides = slices.DeleteFunc(guides, func(path string) bool { return path == referencePage })
	for _, path := range append(guides, "alerts.yml", "grafana-dashboard.json") {
		for _, name := range regexp.MustCompile(`\b(seam|process)_\w+`).FindAllString(read(t, path), -1) {
			if !exported[name] {
				t.Errorf("%s names %s, which a node does not export", path, name)
			}
		}
	}
}

func TestUnitUsesRealFlags(t *testing.T) {
	env := map[string]string{}
	for _, m := range regexp.MustCompile(`(?m)^(\w+)=(.*)$`).FindAllStringSubmatch(read(t, "seam.env"), -1) {
		env[m[1]] = m[2]
	}
	line := regexp.MustCompile(`ExecStart=\S+ (.*)`).FindStringSubmatch(strings.ReplaceAll(read(t, "seam.service"), "\\\n", ""))[1]
	args := strings.Fields(os.Expand(line, func(name string) string { return env[name] }))
	// Everything is parsed before the last flag is refused.
	out, _ := exec.Command(localtest.Binary(t), append(args, "--log-level", "last")...).CombinedOutput()
	if !strings.Contains(string(out), `--log-level "last"`) {
		t.Errorf("seam %s: %s", args, out)
	}
}
