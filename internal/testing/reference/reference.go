// Package reference keeps the generated tables of docs/reference.md current.
package reference

import (
	"flag"
	"os"
	"strings"
	"testing"
)

// Off by default, so that a stale table fails its test. "make reference" turns it on.
var update = flag.Bool("update-reference", false, "rewrite the generated tables of the reference")

// Check fails unless the page has these rows between the markers of a name. The first row is the heading.
func Check(t *testing.T, page, name string, rows [][]string) {
	t.Helper()
	text, err := os.ReadFile(page)
	if err != nil {
		t.Fatal(err)
	}
	begin, end := "<!-- begin "+name+" -->\n", "<!-- end "+name+" -->"
	before, rest, _ := strings.Cut(string(text), begin)
	got, after, found := strings.Cut(rest, end)
	switch want := table(rows); {
	case !found:
		t.Errorf("%s has no markers for the %s", page, name)
	case *update:
		if err := os.WriteFile(page, []byte(before+begin+want+end+after), 0o644); err != nil {
			t.Error(err)
		}
	case got != want:
		t.Errorf(`the %s in %s are out of date: run "make reference"`, name, page)
	}
}

func table(rows [][]string) string {
	var b strings.Builder
	for i, row := range rows {
		b.WriteString("| " + strings.Join(row, " | ") + " |\n")
		if i == 0 {
			b.WriteString(strings.Repeat("| --- ", len(row)) + "|\n")
		}
	}
	return "\n" + b.String() + "\n"
}
