package mutants

import (
	"flag"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const root = "../.."

var rewrite = flag.Bool("rewrite", false, "bring the table in docs/mutants.md up to date")

func load(t *testing.T) []*Mutant {
	table, err := Load(root)
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func TestEveryMutantStillApplies(t *testing.T) {
	for _, m := range load(t) {
		if files, err := m.apply(root); err != nil || len(files) == 0 {
			t.Errorf("%v changes nothing: %v", m, err)
		}
	}
}

func TestEveryRuleHasAMutant(t *testing.T) {
	table := load(t)
	for i := 1; i <= 19; i++ {
		rule := fmt.Sprint("R", i)
		if !slices.ContainsFunc(table, func(m *Mutant) bool { return m.Rule == rule }) {
			t.Errorf("%s has none", rule)
		}
	}
}

// The document ends with the table.
func TestDocumentListsEveryMutant(t *testing.T) {
	const document, header = root + "/docs/mutants.md", "| Mutant | The guard that it takes out | Caught by |\n|---|---|---|\n"
	text, err := os.ReadFile(document)
	if err != nil {
		t.Fatal(err)
	}
	want, _, _ := strings.Cut(string(text), header)
	want += header
	for _, m := range load(t) {
		want += fmt.Sprintf("| %v | %s | %s |\n", m, m.Guard, caughtBy(m))
	}
	if *rewrite {
		if err := os.WriteFile(document, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if string(text) != want {
		t.Error(`docs/mutants.md is out of date: run "go test ./internal/mutants -rewrite"`)
	}
}

func caughtBy(m *Mutant) string {
	if m.Spare != "" {
		return "Nothing: it is a spare. " + m.Spare
	}
	var names []string
	for _, test := range m.Tests {
		name := strings.TrimPrefix(test.Name, "TestScripts/")
		if folder := path.Base(test.Package); folder != "scenario" {
			name = folder + "." + name
		}
		names = append(names, "`"+name+"`")
	}
	return strings.Join(names, ", ")
}
