// Package mutants shows that the tests have teeth. It takes out one guard of the
// rules at a time, and requires the tests that are named for it to fail.
//
// A mutant is a substitution in the source, which the compiler sees through an
// overlay, so the product has no switches for it. They are listed in table.txt:
//
//	R8 short-name
//		What the guard ensures.
//		in internal/kv/raftgroup/follow_admit.go
//		- the text to replace, which must occur once
//		+ what replaces it
//		by internal/testing/sim/scenario TestScripts/some_case TestOtherCase
//
// Consecutive "-" lines match whatever their indentation, and "in" begins another
// substitution. A guard that only backs up another has "spare" and the reason, in
// the place of "by". Only a test's own process has the mutant, so one that runs the
// seam program cannot catch it.
package mutants

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// tablePath is relative to the root of the tree, as are all other paths.
const tablePath = "internal/testing/mutants/table.txt"

// Mutant is the source with one guard taken out.
type Mutant struct {
	Rule, Name, Guard string
	// Tests must each fail. There are none if Spare says why not.
	Tests []Test
	Spare string
	edits []*edit
}

// Test names a test, or a subtest, and its package's folder.
type Test struct{ Package, Name string }

type edit struct {
	path     string
	old, new []string
}

func (m *Mutant) String() string { return m.Rule + " " + m.Name }

// Load reads a tree's table.
func Load(tree string) (table []*Mutant, err error) {
	text, err := os.ReadFile(filepath.Join(tree, tablePath))
	if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(string(text), "\n") {
		word, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		switch {
		case word == "" || word == "#":
		case line[0] != '\t':
			table = append(table, &Mutant{Rule: word, Name: rest})
		case len(table) == 0 || !table[len(table)-1].parse(word, rest):
			return nil, fmt.Errorf("%s:%d: unexpected line", tablePath, i+1)
		}
	}
	return table, nil
}

func (m *Mutant) parse(word, rest string) bool {
	last := len(m.edits) - 1
	switch {
	case m.Guard == "":
		m.Guard = word + " " + rest
	case word == "in":
		m.edits = append(m.edits, &edit{path: rest})
	case word == "-" && last >= 0:
		m.edits[last].old = append(m.edits[last].old, regexp.QuoteMeta(rest))
	case word == "+" && last >= 0:
		m.edits[last].new = append(m.edits[last].new, rest)
	case word == "by":
		folder, names, _ := strings.Cut(rest, " ")
		for name := range strings.FieldsSeq(names) {
			m.Tests = append(m.Tests, Test{folder, name})
		}
	case word == "spare":
		m.Spare = strings.TrimSpace(m.Spare + " " + rest)
	default:
		return false
	}
	return true
}

// apply returns the text of each file that the mutant changes.
func (m *Mutant) apply(tree string) (map[string]string, error) {
	files := make(map[string]string)
	for _, e := range m.edits {
		text, seen := files[e.path]
		if !seen {
			data, err := os.ReadFile(filepath.Join(tree, e.path))
			if err != nil {
				return nil, err
			}
			text = string(data)
		}
		found := regexp.MustCompile(strings.Join(e.old, `\s*`)).FindAllStringIndex(text, -1)
		if len(found) != 1 {
			return nil, fmt.Errorf("it matches %d places in %s, not 1: bring %s up to date", len(found), e.path, tablePath)
		}
		files[e.path] = text[:found[0][0]] + strings.Join(e.new, "\n") + text[found[0][1]:]
	}
	return files, nil
}
