package architecture

import (
	"regexp"
	"strconv"
	"testing"
)

var (
	rule     = regexp.MustCompile(`(?m)^- \*\*R(\d+)\. \w[^*]*\.\*\*`)
	citation = regexp.MustCompile(`\bR(\d+)\b`)
)

func TestRulesAreNamedInOrderAndCitationsExist(t *testing.T) {
	rules := rule.FindAllStringSubmatch(read(t, "../../../docs/architecture.md"), -1)
	for i, r := range rules {
		if r[1] != strconv.Itoa(i+1) {
			t.Fatalf("R%s stands where R%d should", r[1], i+1)
		}
	}
	for _, f := range sources(t) {
		for _, comment := range f.Comments {
			for _, cited := range citation.FindAllStringSubmatch(comment.Text(), -1) {
				if n, _ := strconv.Atoi(cited[1]); n > len(rules) {
					t.Errorf("%v: there is no rule %s", f.place(comment), cited[0])
				}
			}
		}
	}
}
