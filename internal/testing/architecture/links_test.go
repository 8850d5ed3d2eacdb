package architecture

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	link    = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	heading = regexp.MustCompile(`(?m)^#+ (.*)`)
	// A heading loses these to become an anchor.
	punctuation = regexp.MustCompile(`[^\w -]`)
)

func TestLinksLeadSomewhere(t *testing.T) {
	top, _ := filepath.Glob("../../../*.md")
	nested, _ := filepath.Glob("../../../*/*.md")
	deeper, _ := filepath.Glob("../../../*/*/*.md")
	for _, document := range slices.Concat(top, nested, deeper) {
		for _, match := range link.FindAllStringSubmatch(read(t, document), -1) {
			target, anchor := document, match[2]
			if match[1] != "" {
				target = filepath.Join(filepath.Dir(document), match[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", document, err)
			} else if anchor != "" && !slices.Contains(anchors(read(t, target)), anchor) {
				t.Errorf("%s: %s has no heading for #%s", document, target, anchor)
			}
		}
	}
}

func TestTheIndexListsEveryGuide(t *testing.T) {
	index := read(t, "../../../docs/README.md")
	guides, _ := filepath.Glob("../../../docs/[a-z]*.md")
	for _, guide := range guides {
		if name := filepath.Base(guide); !strings.Contains(index, "]("+name+")") {
			t.Errorf("docs/README.md does not list %s", name)
		}
	}
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func anchors(document string) (all []string) {
	for _, match := range heading.FindAllStringSubmatch(document, -1) {
		all = append(all, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return all
}
