package deploy

import (
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/testing/reference"
)

const referencePage = "../docs/reference.md"

func TestReferenceListsTheSettings(t *testing.T) {
	rows := [][]string{{"name", "default", "meaning"}}
	for _, d := range new(settings.Default()).Definitions() {
		rows = append(rows, []string{"`" + d.Name + "`", d.Value(), strings.ToUpper(d.Meaning[:1]) + d.Meaning[1:] + "."})
	}
	reference.Check(t, referencePage, "settings", rows)
}

func TestReferenceListsTheMetrics(t *testing.T) {
	response, err := http.Get(localtest.Start(t, local.Config{Nodes: 1}).Node(0).URL() + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	rows := [][]string{{"name", "meaning"}}
	for _, m := range regexp.MustCompile(`(?m)^# HELP (seam_\w+) (.*)`).FindAllStringSubmatch(string(text), -1) {
		rows = append(rows, []string{"`" + m[1] + "`", m[2]})
	}
	reference.Check(t, referencePage, "metrics", rows)
}

func TestReferenceNamesEveryError(t *testing.T) {
	names := regexp.MustCompile(`(?m)^Err\w+`).FindAllString(read(t, "../client/names.txt"), -1)
	text := read(t, referencePage)
	for _, name := range slices.AppendSeq(names, maps.Keys(apipb.Error_Reason_value)) {
		if !strings.Contains(text, "`"+name+"`") {
			t.Errorf("%s does not name %s", referencePage, name)
		}
	}
}
