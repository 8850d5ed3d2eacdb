package mutants

import (
	"fmt"
	"slices"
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
