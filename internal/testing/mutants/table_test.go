package mutants

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const root = "../../.."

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

// A test that has moved or been renamed would otherwise be missed until all the mutants are run.
func TestEveryNamedTestExists(t *testing.T) {
	sources := make(map[string]string)
	for _, m := range load(t) {
		for _, test := range m.Tests {
			folder := filepath.Join(root, test.Package)
			if _, read := sources[folder]; !read {
				sources[folder] = testSource(t, folder)
			}
			function, script, _ := strings.Cut(test.Name, "/")
			found := strings.Contains(sources[folder], "func "+function+"(")
			if function == "TestScripts" {
				_, err := os.Stat(filepath.Join(folder, "testdata", script))
				found = found && err == nil
			}
			if !found {
				t.Errorf("%v: %s has no %s", m, test.Package, test.Name)
			}
		}
	}
}

func testSource(t *testing.T, folder string) string {
	var all strings.Builder
	paths, _ := filepath.Glob(filepath.Join(folder, "*_test.go"))
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		all.Write(text)
	}
	return all.String()
}

func TestNoTwoMutantsShareAName(t *testing.T) {
	seen := make(map[string]bool)
	for _, m := range load(t) {
		if seen[m.String()] {
			t.Errorf("%v is there twice", m)
		}
		seen[m.String()] = true
	}
}
