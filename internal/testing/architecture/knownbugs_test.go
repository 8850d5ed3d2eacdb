package architecture

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestKnownIssuesAreThoseThatTestsShow(t *testing.T) {
	tree, marked, listed := os.DirFS("../../.."), map[string]bool{}, map[string]bool{}
	mark := regexp.MustCompile(`knownbug\.Shows\(t, "([^"]+)"\)`)
	err := fs.WalkDir(tree, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(tree, path)
		for _, found := range mark.FindAllSubmatch(source, -1) {
			if marked[string(found[1])] = true; !strings.HasPrefix(string(source), "//go:build knownbugs") {
				t.Errorf("%s marks a test, and lacks the build tag knownbugs", path)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	_, issues, _ := strings.Cut(read(t, "../../../README.md"), "\n## Known issues\n")
	issues, _, _ = strings.Cut(issues, "\n## ")
	issues += read(t, "../../../docs/known-issues.md")
	for _, row := range regexp.MustCompile("(?m)^\\| `(.+?)` \\|").FindAllStringSubmatch(issues, -1) {
		for bug := range strings.SplitSeq(row[1], "`, `") {
			listed[bug] = true
		}
	}
	if !maps.Equal(marked, listed) {
		t.Errorf("tests show %v, and the known issues are %v", slices.Sorted(maps.Keys(marked)), slices.Sorted(maps.Keys(listed)))
	}
}
