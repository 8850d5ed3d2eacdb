package architecture

import (
	"regexp"
	"testing"
)

var (
	rule     = regexp.MustCompile(`(?m)^- \*\*R(\d+)\. \w[^*]*\.\*\*`)
	citation = regexp.MustCompile(`\bR(\d+)\b`)
)

func TestRulesAreNamedOnceAndCitationsExist(t *testing.T) {
	rules := rule.FindAllStringSubmatch(read(t, "../../../docs/architecture.md"), -1)
	named := map[string]bool{} // a later rule stands with its subject, so the numbers are in no order
	for _, r := range rules {
		if named[r[1]] {
			t.Errorf("two rules are named R%s", r[1])
		}
		named[r[1]] = true
	}
	for _, f := range sources(t) {
		for _, comment := range f.Comments {
			for _, cited := range citation.FindAllStringSubmatch(comment.Text(), -1) {
				if !named[cited[1]] {
					t.Errorf("%v: there is no rule %s", f.place(comment), cited[0])
				}
			}
		}
	}
}
